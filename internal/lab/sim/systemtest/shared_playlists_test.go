package systemtest

import (
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// newSharedScenario returns players without the module on commercial CDNs, which lose 60% of their capacity from 20 to 50 s.
func newSharedScenario() *scenario.Scenario {
	s := newScenario(2 * time.Minute)
	s.Audience.PeakViewers = 1000
	s.Budget.CapRatio = 30
	s.Conditions = scenario.NewFieldConditions()
	s.Conditions.PlayerShares = scenario.PlayerShares{Standard: 0.6, Passive: 0.4}
	s.Conditions.Integrations = []scenario.Integration{scenario.IntegrationCommercial}
	s.Conditions.DisableGates, s.Conditions.SharedPlaylists = true, true
	s.Events = []scenario.Event{{At: 20 * time.Second, For: 30 * time.Second, Type: scenario.EventPopCapacity, Pops: "*", Factor: new(0.4)}}
	return s
}

// watchGroupRaises returns the times at which batches had new decisions that raise the first device class.
func (s *system) watchGroupRaises() *[]clock.Millis {
	var times []clock.Millis
	newest := map[[2]uint32]*message.GroupDecision{}
	s.Cluster.AddInterceptor(func(m *cluster.Message) {
		batch, _ := m.Payload.(*message.Batch)
		for _, next := range batch.GetGroups().GetDecisions() {
			key := [2]uint32{batch.Position.Shard, next.Pop}
			if next.Sequence > newest[key].GetSequence() {
				if group.GetCeiling(next, 0) > group.GetCeiling(newest[key], 0) && !next.IsFinal {
					times = append(times, m.SentAt)
				}
				newest[key] = next
			}
		}
	})
	return &times
}

func TestSharedPlaylistsRelieveCongestionAndRecover(t *testing.T) {
	t.Parallel()
	s := newSharedScenario()
	shared := startSystem(t, s, engine.Options{}).requirePromises()
	s = newSharedScenario()
	s.Conditions.SharedPlaylists = false
	unshared := startSystem(t, s, engine.Options{}).requirePromises()
	t.Logf("stall ratio %.4f with shared playlists, %.4f without", shared.StallRatio, unshared.StallRatio)
	if shared.StallRatio > unshared.StallRatio/2 {
		t.Error("shared playlists do not halve the stalls")
	}
	if before, after := computeMean(shared, 10, 20, getBitrate), computeMean(shared, 110, 120, getBitrate); after < 0.8*before {
		t.Errorf("the bitrate is %.0f kbit/s a minute after the incident, and was %.0f", after, before)
	}
}

func TestGroupsRiseOnlyWithEvidenceAndTheLedger(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		losesTelemetry bool
		killedRoles    []config.Role
		expectsRaise   bool
	}{
		"playlist requests and probes": {true, nil, true},
		"no probes":                    {true, []config.Role{config.RolePopAgent}, false},
		"no ledger":                    {false, []config.Role{config.RoleLedger}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSharedScenario()
			if c.losesTelemetry {
				s.Events = append(s.Events, scenario.Event{At: 45 * time.Second, For: 75 * time.Second, Type: scenario.EventTelemetryLoss, Fraction: 1,
					Cohorts: "*/*/" + s.Topology.DeviceClasses[0].Name})
			}
			system := startSystem(t, s, engine.Options{})
			for _, role := range c.killedRoles {
				system.scheduleFault(45*second, 0, (*cluster.Process).Kill, role)
			}
			times := system.watchGroupRaises()
			system.requirePromises()
			if hasRaise := len(*times) > 0 && (*times)[len(*times)-1] > 60*second; hasRaise != c.expectsRaise {
				t.Errorf("groups rose at %v ms, expected a raise after 60 s = %t", *times, c.expectsRaise)
			}
		})
	}
}

func TestFreezeHoldsTheGroups(t *testing.T) {
	t.Parallel()
	s := startSystem(t, newSharedScenario(), engine.Options{})
	s.scheduleFreeze(35 * second)
	s.RunUntil(38 * second)
	before := s.Plant.GetAudience().ListGroupSequences()
	s.requirePromises()
	if after := s.Plant.GetAudience().ListGroupSequences(); slices.Min(before) == 0 || !slices.Equal(before, after) {
		t.Errorf("the shards' sequences went from %v to %v in the freeze", before, after)
	}
}

func TestDecisionsThatReachNoEdgeChangeNoListedSegment(t *testing.T) {
	t.Parallel()
	const lostFrom, lostUntil = 26 * second, 34 * second
	s := startSystem(t, newSharedScenario(), engine.Options{})
	indexed := s.Cluster.GetTopology()
	var delivered group.Log
	var lostCount int
	s.Cluster.AddInterceptor(func(m *cluster.Message) {
		if batch, isBatch := m.Payload.(*message.Batch); isBatch && batch.Position.Shard == 0 {
			if m.IsLost = m.SentAt >= lostFrom && m.SentAt < lostUntil; m.IsLost {
				lostCount += len(batch.Groups.Decisions)
			} else {
				delivered.Apply(batch.Groups)
			}
		}
	})
	// An origin without a newer batch lists these segments under the last ceilings.
	listCeilings := func() (ceilings []uint32) {
		for _, pop := range indexed.Regions[0].Pops {
			for at := lostFrom; at < lostUntil-group.MaxDecisionWait; at += 100 {
				ceilings = append(ceilings, group.GetCeiling(delivered.GetHistory(pop).Find(indexed.Windows.Origin+at), 0))
			}
		}
		return ceilings
	}
	s.RunUntil(lostUntil - second)
	listed := listCeilings()
	s.requirePromises()
	if lostCount == 0 || !slices.Equal(listed, listCeilings()) {
		t.Errorf("after %d lost decisions, the ceilings of listed segments went from %v to %v", lostCount, slices.Compact(listed), slices.Compact(listCeilings()))
	}
}
