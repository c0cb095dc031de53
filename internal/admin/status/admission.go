package status

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/experience"
	"kiwara.example/steer/internal/protocol/message"
)

// The causes for which joiners wait. Each is the subject of a finding.
const (
	causeMoney    = "money"
	causeHeadroom = "headroom"
	causeReports  = "reports"
)

var causeTexts = map[string]string{
	causeMoney:    "money: the cap cannot pay for another viewer",
	causeHeadroom: "headroom: the PoPs take no more new viewers",
	causeReports:  "reports: no PoP's headroom reaches the edges",
}

// checkAdverts reports the PoPs whose reports arrive, but admit nobody for much of the time.
func (d *diagnosis) checkAdverts() {
	namesByProblem := map[string][]string{}
	var members []Member
	for index := range d.cluster.Pops {
		if pop := &d.cluster.Pops[index]; pop.advertProblem != "" && pop.Health != PopSilent && !pop.IsDrained {
			pop.Health = PopDegraded
			namesByProblem[pop.advertProblem] = append(namesByProblem[pop.advertProblem], pop.Name)
			members = append(members, Member{Name: pop.Name, Region: pop.Region})
		}
	}
	var problems []string
	for _, problem := range slices.Sorted(maps.Keys(namesByProblem)) {
		problems = append(problems, config.FormatNames(namesByProblem[problem])+" ("+problem+")")
	}
	d.addWithLabels(float64(len(members)), Warning, kindPopReportsUnusable, "", "PoPs admit few viewers or none", members, problems)
}

// listPopNames skips the ids that this node's settings lack.
func (d *diagnosis) listPopNames(ids []uint32) (names []string) {
	for _, id := range ids {
		if int(id) < len(d.cluster.Pops) {
			names = append(names, d.cluster.Pops[id].Name)
		}
	}
	return names
}

func (d *diagnosis) checkMeters() {
	names := d.listPopNames(d.getLiveStatus(topology.NodeID(d.cluster.Budget.Leader)).GetLedger().GetDoubtfulMeterPops())
	d.addForAll(Warning, kindMeterDoubtful, "", "Byte counters fell, jumped, were stuck or disagreed with the players' reports", names)
}

// joinerSet counts the waiting joiners of several edges. The retries of one joiner can reach each of them.
type joinerSet struct {
	sessions experience.Sketch
	// The result is between highestCount and totalCount, which are the maximum and the sum of the edges' counts.
	highestCount, totalCount int64
}

func (s *joinerSet) addEdge(edge *message.EdgeStatus) {
	s.sessions = s.sessions.BuildUnion(edge.GetWaitingSketch())
	s.highestCount, s.totalCount = max(s.highestCount, edge.GetWaitingCount()), s.totalCount+edge.GetWaitingCount()
}

func (s *joinerSet) estimateCount() int64 {
	return min(max(s.sessions.EstimateCount(), s.highestCount), s.totalCount)
}

// refusalCounter counts each refused joiner once, although every edge that its retries reach counts it as new.
type refusalCounter struct {
	// sessions has the joiners since the last time at which none waited. countedSum is their part that the views have counted.
	sessions   experience.Sketch
	countedSum float64
}

// removeRepeats lowers each RefusedPerSecond of cluster, whose waiting joiners are waiting.
func (c *refusalCounter) removeRepeats(cluster *Cluster, waiting experience.Sketch) {
	if waiting == nil {
		*c = refusalCounter{}
		return
	}
	c.sessions = c.sessions.BuildUnion(waiting)
	newShare := min(1, numeric.DivideOrZero(max(0, float64(c.sessions.EstimateCount())-c.countedSum), cluster.Audience.RefusedPerSecond))
	cluster.Audience.RefusedPerSecond *= newShare
	c.countedSum += cluster.Audience.RefusedPerSecond
	for index := range cluster.Regions {
		cluster.Regions[index].RefusedPerSecond *= newShare
	}
	for index := range cluster.ISPAudiences {
		cluster.ISPAudiences[index].RefusedPerSecond *= newShare
	}
}

// checkJoiners names the cause for which many joiners wait, or for which an edge admits none of its few.
func (d *diagnosis) checkJoiners() {
	waitingCount := d.cluster.WaitingCount
	areManyWaiting := waitingCount >= minStalledCount &&
		numeric.DivideOrZero(waitingCount, d.cluster.Audience.ViewerCount+waitingCount) >= highStallRatio
	joinersByCause := map[string]*joinerSet{}
	for _, id := range d.Settings.Topology.ListNodes(config.RoleEdge) {
		edge := d.getLiveStatus(id).GetEdge()
		if edge.GetWaitingCount() > 0 && (areManyWaiting || !edge.HasRecentArrival) {
			cause := d.findWaitingCause(id, edge.HasUnpaidArrival)
			joinersByCause[cause] = cmp.Or(joinersByCause[cause], &joinerSet{})
			joinersByCause[cause].addEdge(edge)
		}
	}
	for _, cause := range slices.Sorted(maps.Keys(joinersByCause)) {
		count := joinersByCause[cause].estimateCount()
		text := causeTexts[cause]
		ledger := d.getLiveStatus(topology.NodeID(d.cluster.Budget.Leader)).GetLedger()
		if fromMs := ledger.GetLimitingCapFromMs(); cause == causeMoney && fromMs != 0 {
			text = "money: the lower cap from " + toTime(fromMs).Format(time.RFC3339) + " cannot pay for another viewer who plays on until then"
		}
		if names := d.listPopNames(ledger.GetUnmeteredPops()); cause == causeMoney && len(names) > 0 {
			text += "; viewers that do not report can only be estimated on PoPs without a usable meter: " + config.FormatNames(names)
		}
		subject := "joiners are"
		if count == 1 {
			subject = "joiner is"
		}
		d.addWithMagnitude(float64(count), Warning, kindJoinersWaiting, cause, "%d %s waiting for %s", count, subject, text)
	}
}

func (d *diagnosis) findWaitingCause(edge topology.NodeID, hasUnpaidArrival bool) string {
	isHeadroomKnown := func(id topology.PopID) bool {
		pop := &d.cluster.Pops[id]
		return !pop.IsDrained && pop.advertProblem == "" && pop.Health != PopSilent && pop.Health != PopUnknown
	}
	switch {
	case hasUnpaidArrival:
		return causeMoney
	case slices.ContainsFunc(d.Settings.Topology.ListEdgePops(edge), isHeadroomKnown):
		return causeHeadroom
	default:
		return causeReports
	}
}
