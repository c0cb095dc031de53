package explain

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/controller"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/audit"
	"kiwara.example/steer/internal/storage/vfs"
)

const (
	term = 7
	// busyCohort changes in every record, and quietCohort only in the records 1 and quietChangeIndex.
	busyCohort       topology.CohortID = 0
	quietCohort      topology.CohortID = 1
	quietChangeIndex                   = 2000
)

func getRecordTime(index int) clock.Millis { return roletest.Start + clock.Millis(index)*clock.Second }

// writeLog writes one record a second. Each also changes otherChangeCount of 160 other cohorts, which have 21 paths.
func writeLog(t testing.TB, fileSystem vfs.FS, directory string, recordCount, otherChangeCount int) audit.Log {
	log := audit.NewLog(fileSystem, directory, 0)
	machine := controller.NewStateMachine(nil)
	writer := audit.NewWriter(log, machine, slog.New(slog.DiscardHandler))
	random := rand.New(rand.NewPCG(1, 2))
	_, err := writer.Load(audit.Position{}, machine.Snapshot())
	require.NoError(t, err)
	for index := 1; index <= recordCount; index++ {
		at := getRecordTime(index)
		buildLease := func(cohort topology.CohortID) *message.Lease {
			return &message.Lease{
				Cohort: uint32(cohort), Pops: []uint32{0, 1}, Weights: []uint32{750, 250}, CeilingsKbps: []uint32{uint32(index), 730},
				Explanation: &message.Explanation{Reason: message.Reason_REASON_POP_CAPACITY, Limit: message.Limit_LIMIT_BUDGET,
					SubjectPop: 1, RunnerUpPop: 2, RunnerUpGap: 125},
			}
		}
		record := &message.ShardRecord{
			Epoch: term, IssuedAtMs: int64(at), TelemetryOldestMs: int64(at) - 2500, BudgetConfirmed: true,
			Changes: []*message.Lease{buildLease(busyCohort)},
			Figures: &message.PlanFigures{LevelKbps: 4200, Pops: []*message.PopFigures{{
				Pop: 1, TargetKbps: 900, WorstSizePercent: 150, WorstCapacityPercent: 80, ViewerCount: 40, LossCost: 250,
			}}},
		}
		if index == 1 || index == quietChangeIndex {
			record.Changes = append(record.Changes, buildLease(quietCohort))
		}
		if index == 1 {
			record.Defaults = &message.ShardDefaults{Lease: &message.Lease{Hold: true, Pops: []uint32{1}, Weights: []uint32{1000}, CeilingsKbps: []uint32{2000}}}
		}
		for range otherChangeCount {
			other := buildLease(topology.NewCohortID(0, 2+random.IntN(40), random.IntN(4)))
			for pop := range uint32(19) {
				other.Pops = append(other.Pops, pop+2)
				other.Weights = append(other.Weights, random.Uint32N(100))
				other.CeilingsKbps = append(other.CeilingsKbps, 5*random.Uint32N(1500))
			}
			record.Changes = append(record.Changes, other)
		}
		require.NoError(t, writer.Append(audit.Entry{Index: uint64(index), Term: term, At: at, Data: message.Encode(record)}))
	}
	require.NoError(t, writer.Close())
	return log
}

func TestReadFindsTheDecisionInForceAndItsRecord(t *testing.T) {
	fileSystem := disk.New()
	top := topology.New(roletest.NewDeployment())
	log := writeLog(t, fileSystem, "data", 6000, 0)
	read := func(cohort topology.CohortID, at clock.Millis, count int) (*Explanation, error) {
		return Read(fileSystem, "data", top, Query{cohort, at, count})
	}
	for _, c := range []struct {
		cohort                        topology.CohortID
		atIndex, issueIndex, sequence int
	}{
		{busyCohort, 1, 1, 1}, {busyCohort, 512, 512, 512}, {busyCohort, 513, 513, 513}, {busyCohort, 9000, 6000, 6000},
		{quietCohort, 1999, 1, 1}, {quietCohort, 2000, 2000, 2}, {quietCohort, 2600, 2000, 2}, {quietCohort, 5999, 2000, 2},
	} {
		explanation, err := read(c.cohort, getRecordTime(c.atIndex)+999, 1)
		require.NoError(t, err)
		if d := explanation.Decisions[0]; len(explanation.Decisions) != 1 || d.Sequence != uint64(c.sequence) || d.Epoch != term ||
			!d.IssuedAt.Equal(getRecordTime(c.issueIndex).Time()) || d.Paths[0] != (Path{"alpha-1", 0.75, 0, uint32(c.issueIndex), min(uint32(c.issueIndex), explanation.DeviceMaxKbps)}) ||
			d.TelemetryAgeMs != 2500 || !explanation.RenewedAt.Equal(getRecordTime(min(c.atIndex, 6000)).Time()) {
			t.Errorf("%+v: %+v", c, explanation)
		}
	}

	explanation, err := read(busyCohort, getRecordTime(3000), 3)
	require.NoError(t, err)
	if len(explanation.Decisions) != 3 || explanation.Decisions[2].Sequence != 2998 {
		t.Errorf("three decisions: %+v", explanation)
	}
	reasons := strings.Join(explanation.Decisions[0].Reasons, "\n")
	for _, expected := range []string{"bravo-1 has less capacity", "alpha-1. Its ceiling is bound by the spend price",
		"Runner-up: cobalt-1, with a score 0.125 lower", "affords 4200 kbit/s", "900 kbit/s on bravo-1",
		"up to 150% of their nominal size and 80% of its estimated capacity, with 40 viewers", "against the loss of bravo-1"} {
		if !strings.Contains(reasons, expected) {
			t.Errorf("the reasons lack %q:\n%s", expected, reasons)
		}
	}

	_, err = log.Prune(getRecordTime(4000), audit.Span{})
	require.NoError(t, err)
	for _, query := range []Query{{busyCohort, getRecordTime(0), 1}, {busyCohort, getRecordTime(3000), 1}, {1 << 4, getRecordTime(9000), 1}} {
		if _, err := read(query.Cohort, query.At, 1); !errors.Is(err, ErrNoDecision) {
			t.Errorf("%+v: error %v, expected ErrNoDecision", query, err)
		}
	}
	explanation, err = read(1<<4, getRecordTime(5000), 1)
	require.NoError(t, err)
	if d := explanation.Decisions[0]; d.Sequence != 0 || !slices.Equal(d.Paths, []Path{{"bravo-1", 1, 0, 2000, 2000}}) || d.Reasons[0] != defaultLeaseReason {
		t.Errorf("a cohort without a lease has the decision %+v, expected the recorded default", d)
	}
	explanation, err = read(quietCohort, getRecordTime(5999), 1)
	require.NoError(t, err)
	if d := explanation.Decisions[0]; d.Sequence != 2 || !d.IssuedAt.IsZero() {
		t.Errorf("a decision whose record is pruned: %+v", d)
	}
}

func TestEveryReasonAndLimitHasAText(t *testing.T) {
	if len(reasonTexts) != len(message.Reason_name)-1 || len(limitTexts) != len(message.Limit_name)-1 {
		t.Errorf("reasonTexts and limitTexts must cover %v and %v, except UNSPECIFIED", message.Reason_name, message.Limit_name)
	}
}

// BenchmarkReadDay reads from a day's log of a shard that changes 40 leases a second.
func BenchmarkReadDay(b *testing.B) {
	const recordCount = 86_400
	directory := b.TempDir()
	top := topology.New(roletest.NewDeployment())
	writeLog(b, vfs.Default, directory, recordCount, 40)
	for name, cohort := range map[string]topology.CohortID{"recent": busyCohort, "day-old": quietCohort} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				// The time is 4 minutes into a segment, so that the previous segment is also replayed.
				_, err := Read(vfs.Default, directory, top, Query{cohort, getRecordTime(recordCount - 140), 1})
				require.NoError(b, err)
			}
		})
	}
}
