package edge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

// changeDeployment returns d with one random change that is permitted while running. edge-2 serves every region.
func changeDeployment(random *rand.Rand, d config.Deployment) *config.Deployment {
	d.Nodes = slices.Clone(d.Nodes)
	addPop := func(region string) {
		name := fmt.Sprint("pop", len(d.Pops))
		d.Pops = append(slices.Clip(d.Pops), config.Pop{Name: name, Provider: d.Providers[len(d.Providers)-1].Name, Region: region})
		d.Nodes[6].Pops = append(slices.Clip(d.Nodes[6].Pops), name)
	}
	switch random.IntN(6) {
	case 0:
		name := fmt.Sprint("region", len(d.Regions))
		d.Regions = append(slices.Clip(d.Regions), config.Region{Name: name, Neighbors: []string{"north"}})
		d.Nodes[1].Regions = append(slices.Clip(d.Nodes[1].Regions), name)
		addPop(name)
	case 1:
		d.Providers = append(slices.Clip(d.Providers), config.Provider{Name: fmt.Sprint("provider", len(d.Providers)), PricePerGB: 0.002})
		addPop(d.Regions[random.IntN(len(d.Regions))].Name)
	case 2:
		d.ISPs = append(slices.Clip(d.ISPs), fmt.Sprint("isp", len(d.ISPs)))
	case 3:
		d.DeviceClasses = append(slices.Clip(d.DeviceClasses), config.DeviceClass{Name: fmt.Sprint("device", len(d.DeviceClasses)), MaxKbps: 3000})
	default:
		d.Nodes[0].Regions = nil
		for _, index := range random.Perm(len(d.Regions))[random.IntN(len(d.Regions)):] {
			d.Nodes[0].Regions = append(d.Nodes[0].Regions, d.Regions[index].Name)
		}
	}
	d.ApplyDefaults()
	return &d
}

// Several viewers share each session identifier, and each request goes to a random edge.
func TestEveryRequestIsAnsweredWhileRegionsProvidersAndPopsChange(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		deployment := newGatedDeployment()
		f := newRegionFixture(deployment)
		var viewers []*testViewer
		for step := range 600 {
			if step%25 == 0 {
				deployment = changeDeployment(random, *deployment)
				for _, e := range f.edges {
					e.Reconfigure(f.now, settings.NewInitial(deployment))
				}
			}
			f.advance(clock.Second / 10)
			edgeIndex := random.IntN(2)
			if step%5 == 0 {
				region := topology.RegionID(random.IntN(len(deployment.Regions)))
				cohort := topology.NewCohortID(region, random.IntN(len(deployment.ISPs)), random.IntN(len(deployment.DeviceClasses)))
				v := &testViewer{regionFixture: f, state: playback.NewState(random.Uint64N(20), cohort, f.now+clock.Hour), source: polling.FromToken}
				v.state.Kind = player.Kind(random.IntN(int(player.KindCount)))
				f.edges[edgeIndex].Join(f.now, &v.state)
				viewers = append(viewers, v)
			}
			v := viewers[random.IntN(len(viewers))]
			pops := f.edges[0].GetTopology().Regions[v.state.Cohort.Region()].Pops
			p := v.buildPoll()
			p.Source = polling.Source(random.IntN(int(polling.FromGate) + 1))
			p.State.PreviousPath = pops[random.IntN(len(pops))]
			p.Pathway = pops[random.IntN(len(pops))]
			record := polling.Record{State: v.state, Measurement: p.Measurement}
			record.Measurement.At = f.now
			f.edges[edgeIndex].HandleRecords(f.now, []polling.Record{record})
			polls := []polling.Poll{p}
			f.edges[edgeIndex].HandlePolls(f.now, polls)
			if len(polls[0].Pathways.List()) == 0 {
				t.Fatalf("seed %d, step %d: the reply %+v lists no pathway", seed, step, polls[0].Reply)
			}
			v.state = polls[0].State
		}
	}
}

func TestSessionThatIsAdmittedAgainTakesItsNewCohort(t *testing.T) {
	f := newRegionFixture(roletest.NewDeployment())
	f.join(player.Standard)
	f.advance(2 * clock.Second)
	state := playback.NewState(1, topology.NewCohortID(0, 1, 0), f.now+clock.Hour)
	f.edges[0].Join(f.now, &state)
	if cohort := f.edges[0].request.Report.Cohort; cohort != state.Cohort {
		t.Errorf("the overrides of cohort %d were applied to a session of cohort %d", cohort, state.Cohort)
	}
}

func TestResumptionAtAPeerKeepsItsArrivalCeiling(t *testing.T) {
	f := newRegionFixture(roletest.NewDeployment())
	v := f.join(player.Module)
	v.play(0, 10)
	f.arrivalKbps = 730
	f.advance(30 * clock.Second)
	resuming := v.buildPoll()
	resuming.Flags = player.Resuming
	arrivalKbps := v.send(1, resuming)
	for second := 2; second <= 10; second += 2 {
		if kbps := v.play(0, 1); arrivalKbps > 730 || kbps > arrivalKbps {
			t.Fatalf("the ceiling is %d kbit/s %d s after an arrival at %d kbit/s, with tokens for 730 kbit/s", kbps, second, arrivalKbps)
		}
	}
	if kbps := v.play(0, 3); kbps != 4500 {
		t.Errorf("the ceiling is %d kbit/s after the admission window, expected 4500", kbps)
	}
}

func TestNewTabKeepsItsArrivalCeiling(t *testing.T) {
	f := newRegionFixture(roletest.NewDeployment())
	f.arrivalKbps = 730
	f.advance(clock.Second)
	first := f.join(player.Module)
	second := *first
	for range 5 {
		for _, tab := range []*testViewer{first, &second} {
			f.advance(clock.Second)
			if kbps := tab.send(0, tab.buildPoll()); kbps > 730 {
				t.Fatalf("tab %d has %d kbit/s within 10 s of an arrival at 730 kbit/s", tab.state.Tab, kbps)
			}
		}
	}
	if first.state.Tab == second.state.Tab {
		t.Errorf("both tabs have the index %d", first.state.Tab)
	}
}

func TestAdoptedSessionDoesNotReturnToItsPreviousPathWithin65Seconds(t *testing.T) {
	f := newRegionFixture(roletest.NewDeployment())
	f.lease.Weights = []uint32{1000, 0, 0}
	f.lease.CeilingsKbps = []uint32{4500, 730, 730}
	v := f.join(player.Module)
	v.play(0, 5)
	v.state.ApplyDirective(roletest.AlphaPop, &player.Directive{IssuedAt: f.now, MoveTo: roletest.BravoPop})
	if v.play(1, 30); v.state.Path != roletest.BravoPop {
		t.Errorf("the session is back on PoP %d after %d ms", v.state.Path, v.state.MovedAt-roletest.Start)
	}
	if v.play(1, 30); v.state.Path != roletest.AlphaPop {
		t.Error("the session has not returned to the better PoP after 2 minutes")
	}
}

func TestSocketThatOpensAfterAResumptionAtAPeerKeepsItsArrivalCeiling(t *testing.T) {
	f := newRegionFixture(roletest.NewDeployment())
	v := f.join(player.Module)
	v.play(0, 15)
	opening := v.buildPoll()
	f.arrivalKbps = 730
	f.advance(clock.Second)
	resuming := v.buildPoll()
	resuming.Flags = player.Resuming
	arrivalKbps := v.send(1, resuming)
	opening.IsOpening, opening.HeldLimitKbps, opening.Pathway = true, arrivalKbps, v.state.Path
	if kbps := max(v.send(0, opening), v.play(0, 4)); arrivalKbps > 730 || kbps > arrivalKbps {
		t.Errorf("the ceiling reached %d kbit/s after an arrival at %d kbit/s, with tokens for 730 kbit/s", kbps, arrivalKbps)
	}
}

func TestSocketOfAModuleThatWaitedToResumeKeepsItsArrivalCeiling(t *testing.T) {
	f := newRegionFixture(roletest.NewDeployment())
	v := f.join(player.Module)
	v.play(0, 15)
	v.resume(1, 1, 15*clock.Second)
	opening := v.buildPoll()
	arrivalKbps := v.resume(1, 730, 0)
	opening.IsOpening, opening.Measurement.BitrateKbps, opening.Pathway = true, arrivalKbps, v.state.Path
	if kbps := max(v.send(0, opening), v.play(0, 4)); arrivalKbps > 730 || kbps > arrivalKbps {
		t.Errorf("the ceiling reached %d kbit/s after an arrival at %d kbit/s, with tokens for 730 kbit/s", kbps, arrivalKbps)
	}
}

func TestPollThatSeemsOlderThanARefusedResumptionKeepsItsArrivalCeiling(t *testing.T) {
	f := newRegionFixture(roletest.NewDeployment())
	v := f.join(player.Module)
	v.play(0, 15)
	v.resume(0, 1, 3*clock.Minute)
	v.resume(0, 1, 0)
	arrivalKbps := v.resume(1, 730, 0)
	if kbps := v.play(0, 4); arrivalKbps > 730 || kbps > arrivalKbps {
		t.Errorf("the ceiling reached %d kbit/s after an arrival at %d kbit/s, with tokens for 730 kbit/s", kbps, arrivalKbps)
	}
}

// resume asks for admission after delay, with tokens for tokenKbps, and returns the nominal ceiling of the reply.
func (v *testViewer) resume(edgeIndex int, tokenKbps int64, delay clock.Millis) uint32 {
	v.advance(delay + role.TickInterval)
	v.arrivalKbps = tokenKbps
	for _, e := range v.edges {
		v.renewPermissions(e)
	}
	resuming := v.buildPoll()
	resuming.Flags = player.Resuming
	return v.send(edgeIndex, resuming)
}
