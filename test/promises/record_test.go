//go:build extended

package promises

import (
	"fmt"
	"slices"
	"time"

	"kiwara.example/steer/internal/admin"
	"kiwara.example/steer/internal/config"
)

// All times in this package are milliseconds from the start of budget window 0, on the test's monotonic clock.
const (
	reportIntervalMs = 2000
	replyTimeoutMs   = 1000
	segmentMs        = 1000
	maxBufferMs      = 3000
	noPop            = -1
	noRung           = -1
	noTime           = int64(-1) << 60

	regionCount = 2
	ispCount    = 3
	deviceCount = 2
	cohortCount = regionCount * ispCount * deviceCount
	shardCount  = 3

	standardDollarsPerGB = 0.02
	premiumDollarsPerGB  = 0.08
	// capKbps is the bitrate per viewer that the cap pays for. Every viewer could use the highest rung.
	capKbps = 2400
)

var (
	ladderKbps = []int{365, 730, 1100, 2000, 3000, 4500, 6000}
	edgeNames  = []string{"edge-0", "edge-1", "edge-2"}
	agentNames = []string{"pop-agent-0", "pop-agent-1"}
	pops       = []config.Pop{
		{Name: "alpha-r0", Provider: "alpha", Region: "r0"}, {Name: "bravo-r0", Provider: "bravo", Region: "r0"},
		{Name: "cobalt-r0", Provider: "cobalt", Region: "r0"}, {Name: "alpha-r1", Provider: "alpha", Region: "r1"},
		{Name: "bravo-r1", Provider: "bravo", Region: "r1"}, {Name: "cobalt-r1", Provider: "cobalt", Region: "r1"},
	}
)

// record is everything that the clients sent and received, and what the nodes' files held after the run.
type record struct {
	// HasRecovered means that the viewers played again within progressTimeout of the last fault.
	HasRecovered bool
	Exchanges    []exchange
	Adverts      []advert
	Writes       []write
	Reads        []read
	// Field is nil for the packed workloads, whose players download nothing and are billed at their ceilings.
	Field            *fieldProfile
	Downloads        []download
	Commitments      []commitment
	Offers           []offer
	DeclaredHeadroom int64
	GateKills        []gateKill
	EdgeSamples      []edgeSample
	Stops            []stop
	EdgeLoss         edgeLoss
	Restore          *restore
	EdgePartitions   []edgePartition
	// Unconfirmed has the periods without a ledger, Holds those in which a ceiling may fall by one rung only, and
	// Blackouts those in which every node was down.
	Unconfirmed, Holds, Blackouts []period
	BudgetSamples                 []budgetSample
	Spend                         []admin.SpendRow
	OriginUnixMs                  int64
	// Applied is what the edges logged, in order of time. Replays is the output of steer audit replay, by node.
	Applied []appliedLine
	Replays map[string][]replayLine
	// Crashes describes each exit of a node that no fault explains.
	Crashes []string

	WindowMs int64
	// All controllers and ledgers were down from OutageStartMs to OutageEndMs. No fault was active after HealedMs.
	OutageStartMs, OutageEndMs, HealedMs, EndMs int64
}

// ceiling is a rung that holds until HoldUntilMs, is one lower until ReducedUntilMs, and then the lowest. Without
// ReducedUntilMs, as in version 1 of the packed format, it falls by one rung each second.
type ceiling struct {
	Rung                        int
	HoldUntilMs, ReducedUntilMs int64
}

func (c ceiling) findRung(timeMs int64) int {
	if timeMs < c.HoldUntilMs {
		return c.Rung
	}
	if timeMs < c.ReducedUntilMs {
		return max(0, c.Rung-1)
	}
	if c.ReducedUntilMs != 0 {
		return 0
	}
	return max(0, c.Rung-1-int((timeMs-c.HoldUntilMs)/1000))
}

// integrateBits returns the bits of a player that downloads at c from startMs to endMs.
func (c ceiling) integrateBits(startMs, endMs int64) (bitCount int64) {
	for startMs < endMs {
		rung := c.findRung(startMs)
		stepEndMs := endMs
		if rung > 0 {
			stepEndMs = min(endMs, c.HoldUntilMs+int64(c.Rung-rung)*1000)
		}
		bitCount += int64(ladderKbps[rung]) * (stepEndMs - startMs)
		startMs = stepEndMs
	}
	return bitCount
}

// exchange is one request of a player, with the reply if the player took it.
type exchange struct {
	Session      uint64
	Cohort, Edge int
	// Path is the PoP that the request names.
	Path   int
	IsHTTP bool
	// IsUndirected marks a move that no edge asked for, and IsPushed a directive that answers no report.
	IsUndirected, IsPushed, IsResuming bool
	// IsFallback marks the undirected move of a module player that reaches no edge.
	IsFallback bool
	// IsLeaving marks the end of the session at SentMs, whether or not an edge learned of it.
	IsLeaving bool
	// MeasuredMs is noTime for a request without measurements, and TakenMs for a lost or late reply.
	SentMs, MeasuredMs, TakenMs int64
	// MoveTo is noPop, and Ceiling.Rung is noRung, if the reply does not change them.
	MoveTo  int
	Ceiling ceiling
}

// findGrantedRung returns the highest rung that e permits. X-GRANT also lists the steps that have already ended.
func (e exchange) findGrantedRung() int {
	if e.Ceiling.ReducedUntilMs == 0 {
		return e.Ceiling.Rung
	}
	return e.Ceiling.findRung(e.SentMs)
}

type advert struct {
	Pop              int
	TimeMs, Headroom int64
}

// write is an operator's change. Version is 0 if the request failed.
type write struct {
	Reason           string
	CapDollars       float64
	Override         *admin.OverrideRequest
	RepricedProvider string
	SentMs, ReplyMs  int64
	Version          uint64
	IsCommitted      bool
}

// read is an operator's query of the newest settings version.
type read struct {
	SentMs  int64
	Version uint64
}

type appliedLine struct {
	Type, Edge, Cohort, Digest string
	Shard                      int
	Epoch, Sequence            uint64
	TimeMs                     int64  `json:"t_ms"`
	TelemetryOldestMs          *int64 `json:"telemetry_oldest_ms"`
}

type replayLine struct {
	Group, Region, ISP int
	DeviceClass        int `json:"device_class"`
	Epoch, Sequence    uint64
	Digest             string
	Record             struct {
		Settings struct {
			Version uint64 `json:",string"`
			Reason  string
		}
	}
	// Text is the whole line.
	Text string
}

func splitCohort(cohort int) (region, isp, device int) {
	return cohort / (ispCount * deviceCount), cohort / deviceCount % ispCount, cohort % deviceCount
}

func formatCohort(region, isp, device int) string {
	return fmt.Sprintf("r%d/i%d/d%d", region, isp, device)
}

func findPop(name string) int {
	return slices.IndexFunc(pops, func(pop config.Pop) bool { return pop.Name == name })
}

func findPops(names []string) (indexes []int) {
	for _, name := range names {
		indexes = append(indexes, findPop(name))
	}
	return indexes
}

func isPremium(pop int) bool { return pop != noPop && pops[pop].Provider == "cobalt" }

func computeDollars(pop int, bitCount int64) float64 {
	if isPremium(pop) {
		return float64(bitCount) / 8e9 * premiumDollarsPerGB
	}
	return float64(bitCount) / 8e9 * standardDollarsPerGB
}

// findLadderRung returns the highest rung within kbps.
func findLadderRung(kbps int) (rung int) {
	for rung+1 < len(ladderKbps) && ladderKbps[rung+1] <= kbps {
		rung++
	}
	return rung
}

func buildDeployment(origin time.Time, windowMs int64, capDollars float64) *config.Deployment {
	deployment := &config.Deployment{
		LadderKbps: ladderKbps, Pops: pops, ISPs: []string{"i0", "i1", "i2"},
		Budget: config.Budget{Window: time.Duration(windowMs) * time.Millisecond, Origin: origin.UTC(), CapDollars: capDollars},
		// A short buffer and a long retry interval keep the reserves small, so that they cannot hide an overrun.
		Player: config.Player{SegmentDuration: segmentMs * time.Millisecond, MaxBuffer: maxBufferMs * time.Millisecond, RetryInterval: 4 * time.Second},
		Providers: []config.Provider{
			{Name: "alpha", PricePerGB: standardDollarsPerGB}, {Name: "bravo", PricePerGB: standardDollarsPerGB},
			{Name: "cobalt", PricePerGB: premiumDollarsPerGB, Tier: config.TierPremium},
		},
		Regions:       []config.Region{{Name: "r0", Neighbors: []string{"r1"}, ShardCount: 2}, {Name: "r1", Neighbors: []string{"r0"}}},
		DeviceClasses: []config.DeviceClass{{Name: "d0", MaxKbps: 6000}, {Name: "d1", MaxKbps: 6000}},
	}
	for _, role := range []config.Role{config.RoleLedger, config.RoleController, config.RoleEdge, config.RoleAggregator, config.RolePopAgent} {
		for index := range 3 {
			node := config.Node{Name: fmt.Sprintf("%s-%d", role, index), Role: role, Site: fmt.Sprintf("site-%d", index)}
			if role == config.RoleEdge {
				node.Regions = []string{"r0", "r1"}
			}
			for pop := range pops {
				if role == config.RolePopAgent && pop%len(agentNames) == index {
					node.Pops = append(node.Pops, pops[pop].Name)
				} else if role == config.RolePopAgent {
					node.StandbyPops = append(node.StandbyPops, pops[pop].Name)
				}
			}
			if index < 2 || role != config.RoleAggregator && role != config.RolePopAgent {
				deployment.Nodes = append(deployment.Nodes, node)
			}
		}
	}
	deployment.ApplyDefaults()
	return deployment
}
