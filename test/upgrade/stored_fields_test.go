package upgrade

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/storage/audit"
	"kiwara.example/steer/internal/storage/vfs"
)

// undeclaredFields has each field that a release has stored and that its message no longer declares, by what becomes of it.
var undeclaredFields = map[string][]string{
	"converted by the first leader of the ledger": {"MeterState.3", "PopMeter.2", "PopMeter.5", "PopMeter.6", "WindowSpend.5"},
	"the edges' accounts, whose processes an upgrade ends": {
		"LedgerRecord.50", "LedgerRecord.60", "LedgerRecord.61", "LedgerRecord.62", "LedgerSnapshot.4", "LedgerSnapshot.7", "RebuiltAccounts.3",
		"Round.5", "Round.8", "Round.40", "Round.50", "Round.60", "Round.61",
	},
	"a part of another field, which is read": {"Estimate.5", "PopMeter.3", "PopMeter.8", "ArrivalSums.7"},
	"a deduction from the spend":             {"LedgerSnapshot.70", "PopMeter.7", "Round.70", "WindowSpend.7"},
	"a mean that the next readings replace":  {"PopMeter.10", "PopMeter.11", "PopMeter.12", "Round.9"},
	"a forecast that the next plan replaces": {"PlanFigures.3", "PopFigures.5"},
}

// fieldCollector is an audit.Consumer that lists the unknown fields of a group's records and snapshots.
type fieldCollector struct {
	t                *testing.T
	record, snapshot proto.Message
	fields           map[string]bool
}

func (c fieldCollector) Restore(snapshot []byte) error {
	c.collectFields(snapshot, c.snapshot)
	return nil
}

func (c fieldCollector) Apply(entry audit.Entry) { c.collectFields(entry.Data, c.record) }

func (c fieldCollector) collectFields(data []byte, decoded proto.Message) {
	require.NoError(c.t, proto.Unmarshal(data, decoded))
	require.NoError(c.t, protorange.Range(decoded.ProtoReflect(), func(values protopath.Values) error {
		if nested, isMessage := values.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
			for unknown := nested.GetUnknown(); len(unknown) > 0; {
				number, _, length := protowire.ConsumeField(unknown)
				c.fields[fmt.Sprintf("%s.%d", nested.Descriptor().Name(), number)], unknown = true, unknown[length:]
			}
		}
		return nil
	}))
}

func TestEveryStoredFieldIsReadOrHasAReasonNotToBe(t *testing.T) {
	fields := map[string]bool{}
	collectors := map[string]fieldCollector{
		"data/ledger-1":     {t, &message.LedgerRecord{}, &message.LedgerSnapshot{}, fields},
		"data/controller-1": {t, &message.ShardRecord{}, &message.ShardSnapshot{}, fields},
	}
	for _, fixture := range slices.Concat(clusterFixtures, sourceFixtures) {
		for name, collector := range collectors {
			groups, err := audit.ListGroups(vfs.Default, filepath.Join(fixture, name))
			require.NoError(t, err)
			for _, group := range groups {
				log := audit.NewLog(vfs.Default, filepath.Join(fixture, name), group)
				// The first replay starts at the oldest snapshot, and the second at the newest.
				require.NoError(t, log.ReplayRange(audit.Beginning, audit.End, collector))
				require.NoError(t, log.Replay(audit.End, audit.End, collector))
			}
		}
	}
	if !fields["PopMeter.2"] || !fields["LedgerSnapshot.4"] {
		t.Fatalf("the fixtures have the unknown fields %v, expected PopMeter.2 and LedgerSnapshot.4 among them", fields)
	}
	for _, names := range undeclaredFields {
		for _, name := range names {
			delete(fields, name)
		}
	}
	for name := range fields {
		t.Errorf("a release has stored %s, which this one does not declare; read it, or add it to undeclaredFields", name)
	}
}
