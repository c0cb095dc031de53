package popagent

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const declaredHeadroom = 120

// newDeclaredSettings returns settings with edgeCount edges, in which alpha-1 is declared.
func newDeclaredSettings(edgeCount int, hasStandby bool) *settings.Settings {
	deployment := roletest.NewDeployment()
	deployment.Pops[roletest.AlphaPop].CapacityKbps = 1e7
	deployment.Pops[roletest.AlphaPop].Headroom = declaredHeadroom
	if hasStandby {
		deployment.Nodes[len(deployment.Nodes)-1].StandbyPops = []string{"alpha-1"}
	}
	for number := 3; number <= edgeCount; number++ {
		deployment.Nodes = append(deployment.Nodes, config.Node{Name: fmt.Sprint("edge-", number), Role: config.RoleEdge, Regions: []string{"north"}})
	}
	current := settings.NewInitial(deployment)
	current.Version = 1
	return current
}

// edgeChange is a change of the edges of a declared PoP, while each edge leases its share to a fixed agent.
type edgeChange struct {
	before, after *settings.Settings
	// holders has the index of each edge's agent.
	holders []int
	// delays is the time after which each agent has the settings after.
	delays [2]clock.Millis
	// isRestarted makes the second agent release its PoPs and restart 2 s after it has those settings.
	isRestarted bool
}

// run returns the highest sum that the agents offer for one admission window, and the sum at the end.
func (c edgeChange) run() (highestCount, finalCount int64) {
	const changedAt = roletest.Start + 40*clock.Second
	var agents [2]*Agent
	var outboxes [2]*roletest.Outbox
	startAgent := func(index int, now clock.Millis, current *settings.Settings) {
		env, outbox := roletest.NewEnvironment(topology.NodeID(fmt.Sprint("agent-", index+1)), uint64(now)+uint64(index))
		env.Settings, env.StartedAt = current, now
		agents[index], outboxes[index] = New(env), outbox
	}
	exchangeMessages := func(now clock.Millis) {
		for round := range 6 {
			for _, sent := range roletest.Take[proto.Message](outboxes[round%2]) {
				agents[1-round%2].Receive(now, agents[round%2].env.Self, sent.Payload)
			}
		}
	}
	startAgent(0, roletest.Start, c.before)
	startAgent(1, roletest.Start, c.before)
	var offeredCounts [2][]int64
	for now := roletest.Start + heartbeatInterval; now < changedAt+90*clock.Second; now += heartbeatInterval {
		if c.isRestarted && now == changedAt+c.delays[1]+2*clock.Second {
			agents[1].HandOver(now)
			exchangeMessages(now)
			startAgent(1, now, c.after)
			if agents[0].inheritedAt == now {
				// The heir counts what both have granted.
				for step, count := range offeredCounts[1] {
					offeredCounts[0][step], offeredCounts[1][step] = offeredCounts[0][step]+count, 0
				}
			}
		}
		for index, agent := range agents {
			if now == changedAt+c.delays[index] {
				agent.Reconfigure(now, c.after)
			}
			agent.Tick(now)
		}
		exchangeMessages(now)
		var counts [2]int64
		for edgeIndex, index := range c.holders {
			edge := topology.NodeID(fmt.Sprint("edge-", edgeIndex+1))
			if agents[index].env.Settings.Topology.FindNode(edge) == nil {
				continue
			}
			requests := buildRequests(uint64(edgeIndex+1), now, now-heartbeatInterval, 0, 0)
			requests.Requests[0].LeaseHolder, requests.Requests[0].LeaseStartMs = agents[index].env.Incarnation, int64(roletest.Start)
			agents[index].Receive(now, edge, requests)
			for _, grant := range roletest.Take[*message.TokenGrants](outboxes[index])[0].Payload.Grants {
				counts[index] = grant.SpareCount
			}
		}
		var windowCount int64
		for index, count := range counts {
			offeredCounts[index] = append(offeredCounts[index], count)
			windowCount += slices.Max(offeredCounts[index][max(0, len(offeredCounts[index])-int((admissionWindow+tokenLifetime)/heartbeatInterval)):])
		}
		highestCount, finalCount = max(highestCount, windowCount), counts[0]+counts[1]
	}
	return highestCount, finalCount
}

func TestChangeOfTheEdgesStaysWithinADeclaredHeadroom(t *testing.T) {
	for _, edgeCounts := range [][2]int{{2, 3}, {2, 4}, {3, 2}, {4, 3}} {
		before, after := newDeclaredSettings(edgeCounts[0], true), newDeclaredSettings(edgeCounts[1], true)
		for assignment := range 16 {
			holders := []int{assignment & 1, assignment >> 1 & 1, assignment >> 2 & 1, assignment >> 3}
			for _, delays := range [][2]clock.Millis{{0, 0}, {5 * clock.Second, 0}, {40 * clock.Second, 0}, {0, 40 * clock.Second}} {
				for _, isRestarted := range []bool{false, true} {
					highestCount, finalCount := edgeChange{before, after, holders, delays, isRestarted}.run()
					if highestCount > declaredHeadroom || finalCount != declaredHeadroom {
						t.Fatalf("edgeCounts = %v, holders = %v, delays = %v, isRestarted = %t: up to %d tokens for one window and %d at the end, expected %d",
							edgeCounts, holders, delays, isRestarted, highestCount, finalCount, declaredHeadroom)
					}
				}
			}
		}
	}
}

// buildNextSettings returns the version after before that has the nodes of next.
func buildNextSettings(t *testing.T, before, next *settings.Settings) *settings.Settings {
	draft, err := settings.NewDraft(before, roletest.Start, "test", "other nodes")
	require.NoError(t, err)
	draft.Deployment.Nodes = next.Topology.Deployment.Nodes
	_, after, err := draft.Build()
	require.NoError(t, err)
	return after
}

func TestAddedStandbyAndEdgeStayWithinADeclaredHeadroom(t *testing.T) {
	before := newDeclaredSettings(2, false)
	fromFile := newDeclaredSettings(3, true)
	fromFile.Version = 0
	for _, after := range []*settings.Settings{buildNextSettings(t, before, newDeclaredSettings(3, true)), fromFile} {
		for assignment := range 8 {
			holders := []int{assignment & 1, assignment >> 1 & 1, assignment >> 2}
			for _, delays := range [][2]clock.Millis{{0, 0}, {5 * clock.Second, 0}, {40 * clock.Second, 0}, {0, 40 * clock.Second}} {
				for _, isRestarted := range []bool{false, true} {
					highestCount, finalCount := edgeChange{before, after, holders, delays, isRestarted}.run()
					if highestCount > declaredHeadroom || finalCount != declaredHeadroom {
						t.Fatalf("version %d, holders = %v, delays = %v, isRestarted = %t: up to %d tokens for one window and %d at the end, expected %d",
							after.Version, holders, delays, isRestarted, highestCount, finalCount, declaredHeadroom)
					}
				}
			}
		}
	}
}

// The successor cannot tell the former agent and its edges from dead ones. The excess ends when that agent gets the settings.
func TestAgentThatWasReplacedWhileCutOffExceedsAHeadroomOnlyByTheAddedEdgesShare(t *testing.T) {
	before, replaced := newDeclaredSettings(2, false), newDeclaredSettings(3, false)
	nodes := replaced.Topology.Deployment.Nodes
	nodes[6].Pops, nodes[7].Pops = []string{"cobalt-1"}, []string{"alpha-1", "bravo-1"}
	change := edgeChange{before: before, after: buildNextSettings(t, before, replaced), holders: []int{0, 0, 1}, delays: [2]clock.Millis{40 * clock.Second, 0}}
	const addedShare = declaredHeadroom / 3
	highestCount, finalCount := change.run()
	if highestCount != declaredHeadroom+addedShare || finalCount != addedShare {
		t.Errorf("up to %d tokens for one window and %d at the end, expected %d and %d", highestCount, finalCount, declaredHeadroom+addedShare, addedShare)
	}
	require.ExpectedFailure(t, "outdated-agent-without-ledger", `160 tokens`, checkHeadroom(highestCount, declaredHeadroom))
}
