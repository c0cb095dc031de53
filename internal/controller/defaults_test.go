package controller

import (
	"testing"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestLogRecordsEachChangeOfTheDefaultsOnce(t *testing.T) {
	f := newFixture(t)
	for _, topKbps := range []int{4500, 6000} {
		deployment := roletest.NewDeployment()
		deployment.LadderKbps[len(deployment.LadderKbps)-1], deployment.DeviceClasses[0].MaxKbps = topKbps, topKbps
		f.controller.Reconfigure(f.now, settings.NewInitial(deployment))
		f.runToBatch(10 * clock.Second)
		machine, restored := f.controller.leaders[0].getMachine(), NewStateMachine(nil)
		require.NoError(t, restored.Restore(machine.Snapshot()))
		if defaults := restored.GetDefaults(); defaults.GetLease().GetCeilingsKbps()[0] != uint32(topKbps) || defaults.DeviceMaxKbps[0] != uint32(topKbps) {
			t.Errorf("the snapshot has the defaults %v, expected ceilings of %d kbit/s", defaults, topKbps)
		}
		if machine.lastRecord.Defaults != nil {
			t.Error("the last record repeats the defaults")
		}
	}
}
