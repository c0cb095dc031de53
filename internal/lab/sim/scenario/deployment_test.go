package scenario

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
)

var origin = time.Unix(1e9, 0)

func TestDefaultDeployment(t *testing.T) {
	s := Default()
	s.Audience.ExpectedCurve = Curve{{time.Minute, 0.5}}
	d := s.BuildDeployment(origin)
	topo := topology.New(d)
	if len(topo.Shards) != 50 || len(topo.Regions[0].Pops) != 21 || d.Budget.CapDollars != 2700 || !d.Budget.Origin.Equal(origin) {
		t.Errorf("%d shards, %d PoPs for r01, budget %+v", len(topo.Shards), len(topo.Regions[0].Pops), d.Budget)
	}
	if expected := []config.AudiencePoint{{At: origin.Add(time.Minute), Viewers: 2_000_000}}; !slices.Equal(d.Budget.ExpectedAudience, expected) {
		t.Errorf("forecast %v; expected %v", d.Budget.ExpectedAudience, expected)
	}
	if d.Player.RetryInterval != 4500*time.Millisecond {
		t.Errorf("retry_interval is %v", d.Player.RetryInterval)
	}
}

func TestEdgesAreBalancedAndHaveFewRegions(t *testing.T) {
	for _, size := range []struct{ viewers, regions, edges, maxRegionsPerEdge int }{{4e6, 20, 8, 8}, {60e6, 300, 120, 12}, {60e6, 300, 400, 6}} {
		s := Default()
		s.Audience.PeakViewers = size.viewers
		s.Topology.Regions = size.regions
		s.Cluster.Edges = size.edges
		d := s.BuildDeployment(origin)
		topo, loads := topology.New(d), map[topology.NodeID]float64{}
		for region, weight := range s.Topology.ComputeRegionWeights() {
			for _, edge := range topo.Regions[region].Edges {
				loads[edge] += weight * float64(size.edges) / float64(len(topo.Regions[region].Edges))
			}
		}
		for _, node := range d.Nodes {
			if load := loads[topology.NodeID(node.Name)]; load > 4.0/3 || len(node.Regions) > size.maxRegionsPerEdge {
				t.Errorf("%+v: %s has %.2f x the mean load and %d regions", size, node.Name, load, len(node.Regions))
			}
		}
	}
}

func TestEveryClusterIsValidAndSurvivesTheLossOfASiteOrAnAgent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := Default()
		s.Topology.Regions = rapid.IntRange(1, 30).Draw(t, "regions")
		s.Topology.RegionSkew = rapid.Float64Range(0, 4).Draw(t, "skew")
		s.Topology.ISPsPerRegion = rapid.IntRange(1, 4).Draw(t, "isps")
		s.Topology.Providers = s.Topology.Providers[:rapid.IntRange(1, 3).Draw(t, "providers")]
		s.Topology.Providers[0].PopsPerRegion = rapid.IntRange(2, 4).Draw(t, "pops")
		s.Cluster.Edges = rapid.IntRange(2, 80).Draw(t, "edges")
		s.Cluster.PopAgents = rapid.IntRange(2, len(s.ListPops())).Draw(t, "agents")
		s.Cluster.Sites = []string{"a", "b", "c", "d", "e"}[:rapid.IntRange(2, 5).Draw(t, "sites")]
		d := s.BuildDeployment(origin)
		if err := errors.Join(s.Validate(), d.Validate()); err != nil {
			t.Fatal(err)
		}
		topo := topology.New(d)
		for id, region := range topo.Regions {
			sites := map[string]bool{}
			agents := map[topology.NodeID]bool{}
			for _, edge := range region.Edges {
				sites[topo.FindNode(edge).Site] = true
			}
			for _, pop := range topo.Pops {
				if int(pop.Region) == id {
					agents[pop.Agent] = true
					if standby := topo.FindNode(pop.StandbyAgent); standby == nil || standby.Site == topo.FindNode(pop.Agent).Site {
						t.Fatalf("%s has the agent %s and the standby %q, expected two sites", pop.Name, pop.Agent, pop.StandbyAgent)
					}
				}
			}
			if len(sites) < 2 || len(agents) < 2 {
				t.Fatalf("%s has edges in %d sites and %d pop-agents", region.Name, len(sites), len(agents))
			}
		}
	})
}

func TestFailuresAtEqualPositionsInAllSitesActAsIndependentOnes(t *testing.T) {
	const (
		stride    = 10
		siteCount = 3
	)
	s := Default()
	s.Audience.PeakViewers = 60e6
	s.Topology.Regions = 300
	s.Cluster.Edges = 330
	s.Cluster.PopAgents = 90
	topo := topology.New(s.BuildDeployment(origin))
	// Nodes fail together if their positions in their sites are equal modulo stride.
	failureGroups := map[topology.NodeID]int{}
	for _, role := range config.Roles {
		for index, name := range topo.ListNodes(role) {
			failureGroups[name] = index / siteCount % stride
		}
	}
	failTogether := func(nodes []topology.NodeID) bool {
		return !slices.ContainsFunc(nodes, func(name topology.NodeID) bool { return failureGroups[name] != failureGroups[nodes[0]] })
	}
	for _, region := range topo.Regions {
		sites := map[string]bool{}
		for _, edge := range region.Edges {
			sites[topo.FindNode(edge).Site] = true
		}
		if len(sites) != siteCount || len(region.Shards) > usefulShardCount {
			t.Errorf("%s has edges in %d sites, and %d shards", region.Name, len(sites), len(region.Shards))
		}
	}
	regionCount := sliceutil.CountMatches(topo.Regions, func(region topology.Region) bool { return failTogether(region.Edges) })
	popCount := sliceutil.CountMatches(topo.Pops, func(pop topology.Pop) bool { return failTogether(pop.ListAgents()) })
	t.Logf("over all %d offsets, %d regions lose their edges and %d PoPs their pop-agents", stride, regionCount, popCount)
	// Independent failures would take 1% of the regions and 10% of the PoPs, summed over the offsets.
	if 100*regionCount > 3*len(topo.Regions) || 100*popCount > 20*len(topo.Pops) {
		t.Error("expected at most 3% of the regions and 20% of the PoPs")
	}
}
