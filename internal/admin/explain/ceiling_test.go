package explain

import (
	"log/slog"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/controller"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/storage/audit"
)

func TestCeilingAndItsLimitAreThoseOfTheRequestedTime(t *testing.T) {
	// Each step is one record, which issues a lease of 5,000 kbit/s or else renews it.
	steps := []struct {
		isIssued                                bool
		deviceMaxKbps, targetKbps, expectedKbps uint32
		plannedLimit                            message.Limit
		expectedLimit                           string
	}{
		{true, 7800, 0, 5000, message.Limit_LIMIT_BUDGET, "the spend price"},
		{true, 7800, 4998, 4998, message.Limit_LIMIT_BUDGET, "the spend price"},
		{true, 4800, 4700, 4700, message.Limit_LIMIT_DEVICE, "the spend price"},
		{true, 7800, 3200, 3200, message.Limit_LIMIT_CAPACITY, "the PoP's capacity price"},
		{false, 1100, 3200, 1100, message.Limit_LIMIT_CAPACITY, "the device class's highest bitrate"},
	}
	fileSystem := disk.New()
	machine := controller.NewStateMachine(nil)
	writer := audit.NewWriter(audit.NewLog(fileSystem, "data", 0), machine, slog.New(slog.DiscardHandler))
	_, err := writer.Load(audit.Position{}, machine.Snapshot())
	require.NoError(t, err)
	for index, step := range steps {
		record := &message.ShardRecord{Epoch: term, IssuedAtMs: int64(getRecordTime(index)), BudgetConfirmed: true, Figures: &message.PlanFigures{
			DeviceMaxKbps: []uint32{step.deviceMaxKbps}, Pops: []*message.PopFigures{{TargetKbps: step.targetKbps}},
		}}
		record.TelemetryOldestMs = record.IssuedAtMs
		if step.isIssued {
			record.Changes = []*message.Lease{{
				Pops: []uint32{0}, Weights: []uint32{1000}, CeilingsKbps: []uint32{5000}, Explanation: &message.Explanation{Limit: step.plannedLimit},
			}}
		}
		require.NoError(t, writer.Append(audit.Entry{Index: uint64(index + 1), Term: term, At: getRecordTime(index), Data: message.Encode(record)}))
	}
	require.NoError(t, writer.Close())
	deployment := roletest.NewDeployment()
	deployment.DeviceClasses[0].MaxKbps = 1100
	for index, step := range steps {
		explanation, err := Read(fileSystem, "data", topology.New(deployment), Query{busyCohort, getRecordTime(index), 1})
		require.NoError(t, err)
		decision := explanation.Decisions[0]
		if explanation.DeviceMaxKbps != step.deviceMaxKbps || decision.Paths[0].EffectiveCeilingKbps != step.expectedKbps ||
			!strings.Contains(strings.Join(decision.Reasons, " "), "bound by "+step.expectedLimit) {
			t.Errorf("record %d: %+v, expected %+v", index, explanation, step)
		}
	}
}
