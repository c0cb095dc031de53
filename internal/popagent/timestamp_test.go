package popagent

import (
	"testing"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestRetiredPopsNeedNotConfirmTheClock(t *testing.T) {
	for _, isRetired := range []bool{false, true} {
		deployment := roletest.NewDeployment()
		for index := range deployment.Pops {
			deployment.Pops[index].Retired = isRetired
		}
		deployment.Pops[0].Retired = false
		deployment.Pops[0].CapacityKbps = 1e6
		deployment.Pops[0].Headroom = 100
		env, outbox := roletest.NewEnvironment("agent-1", 1)
		env.Settings = settings.NewInitial(deployment)
		New(env).Tick(env.StartedAt + telemetry.MaxValidFor + clock.Second)
		if hasSent := len(roletest.Take[*message.MeterReadings](outbox)) > 0; hasSent != isRetired {
			t.Errorf("with the self-run PoPs retired: %t, the agent has sent MeterReadings: %t", isRetired, hasSent)
		}
	}
}
