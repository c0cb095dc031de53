//go:build extended

package fuzz

import (
	"fmt"
	"slices"
	"testing"
)

// failedPlans are the plans that have ever failed. journal/fault-simulation.md describes the bugs.
// Allowances, floor reservations and their release belong to the budget design that those plans ran against.
var failedPlans = slices.Concat(
	// A new shard leader dropped the seats of restarted edges, which joiners had taken while the shard was down.
	[]*Plan{NewPlan(908)}, listReducedPlan(908, 5, 11, 111),
	// Sessions that reported at several edges after a pause renewed the floors of those that had left.
	[]*Plan{NewPlan(1390)}, listReducedPlan(1390, 0, 107),
	// The status added the overlapping bounds of a restore, and showed more than the cap as committed.
	[]*Plan{NewPlan(145), NewPlan(186), NewPlan(207), NewPlan(331), NewPlan(383)},
	// A peer sent a session away and back between two of its reports at one edge, which then raised it within its arrival window.
	listReducedPlan(667, 131),
	// Edges got too little money after a restore without their disks, or after crashes.
	listReducedPlan(12366, 109, 113, 115), listReducedPlan(37317, 113, 115), listReducedPlan(206464, 4, 111, 113), listReducedPlan(5920, 111, 113),
	listReducedPlan(17362, 104, 109, 130), listReducedPlan(200540, 4, 7, 12, 130), listReducedPlan(37164, 0, 109, 113, 129, 130),
	listReducedPlan(201747, 1, 7, 100), []*Plan{NewPlan(19470), NewPlan(2425)},
	// An edge missed a change of the ladder and its reversal.
	listReducedPlan(39013, 111, 123, 126),
	// A dip of an edge's money, or a report at another edge, cut a held ceiling.
	listReducedPlan(203274, 117, 133), listReducedPlan(202573, 1, 117, 129), listReducedPlan(207262, 0, 2, 4, 117), listReducedPlan(300020, 105, 125, 128, 131),
	// A restored ledger replaced the settings that an edge on a foreign directory had from a peer.
	listReducedPlan(42543, 0, 111, 113, 114, 133),
	// A waiting joiner without measurements kept its cohort fresh.
	listIdealPlans(7, 14, 34, 35, 46, 57, 64, 66, 69, 86, 113, 119, 155, 159, 160, 169, 171, 173, 196, 203, 234, 256, 280, 298, 308, 313, 314,
		317, 348, 363, 369, 394, 395),
	// Each change of the settings kept all aggregators from answering for 2 s.
	listReducedPlan(19361, 4, 11, 124),
	// An edge could not date an estimate that had changed since a poll at its peer.
	listReducedPlan(18966, 11, 103), listReducedPlan(35081, 104), listReducedPlan(35990, 0, 2, 3, 5),
	// The oracle missed an allowance that had been replaced since its last check.
	listReducedPlan(39802, 11, 12),
	// The echo of a fast clock made an old measurement look fresh.
	listIdealPlans(75201),
	// Two overlapping delays of player reports outlasted the faults, and the late reports used tokens.
	listIdealPlans(74541, 78099),
	// A clock offset near the limit left links unusable.
	listIdealPlans(508, 867, 1946, 1950, 14462, 17301),
	// A node learned late that its clock was wrong, or kept it because of the pop-agents' offset.
	listIdealPlans(56362),
	// After a wrong clock on all nodes, the others restarted only once the pop-agents were back.
	listIdealPlans(224, 840, 1205, 4795, 5541, 6270, 6615, 6774, 8909, 10374),
	// A majority with the pop-agents kept a common clock error of under 1 s.
	listIdealPlans(312, 403),
	// The oracle discarded a reply that its player took after exactly 1 s.
	listIdealPlans(2546),
	// A backlog of PoP reports hid that a clock was slow, and controllers with a larger offset kept aggregators from restarting.
	listIdealPlans(4609, 5349),
	// After a restart of all nodes, a small cohort just missed a round.
	listIdealPlans(23368, 8286),
	// The oracle learned of a peer's new floor reservations only at its next request.
	listIdealPlans(1061),
	// Slewing restarted a majority with a harmless offset, 12 s after its correction.
	listIdealPlans(29728, 48783),
	// Aggregators followed one peer before the pop-agents had answered their probes.
	listIdealPlans(42796),
	// A graceful stop outlasted the last fault, and the check of money did not wait for its floor reservations.
	listIdealPlans(70434),
	// An edge above its allowance paid for a moved session's ceiling with the floor reservation of its previous, premium path.
	listIdealPlans(84408),
	// Jitter restarted a pop-agent for a harmless offset.
	listIdealPlans(50293),
	// The liveness check of money expected a refund that a meter reset had made impossible.
	listIdealPlans(37576, 82459),
	// An edge with a wrong clock kept its sessions.
	listIdealPlans(81701),
	// Delayed headers of a dead incarnation displaced its successor's.
	listIdealPlans(26369, 64838),
	// The simulator did not record the clock of a leader that reached no aggregator.
	listIdealPlans(28333),
	// An aggregator waited for its window to fill after each gap in its events.
	listIdealPlans(3491),
	// A leader planned a hold from a state that its pending record then changed.
	listIdealPlans(83),
	// A link echoed delayed headers.
	listIdealPlans(2649, 3201, 3478, 5857),
	// The ledger granted the floor reservations of sessions that two edges both counted.
	listIdealPlans(5401),
	// Ledgers with wrong clocks committed a round in the future.
	listIdealPlans(596, 655, 785, 9243, 12930, 81400),
	// A pop-agent took 10 s to notice that the PoPs agreed with its corrected system clock.
	listIdealPlans(19, 632, 758, 987, 1026, 1112, 1219, 1306),
	// Delayed player reports outlasted the last fault.
	listIdealPlans(973),
	// The oracle sampled a planned leadership transfer, and counted the allowance of a dead incarnation.
	listIdealPlans(3227, 3587),
	// The oracle dated the directives of a dead incarnation by the clock of its successor.
	listIdealPlans(822, 1604, 2411, 2900, 3058),
	// The liveness check of money did not count the buffer reserve.
	listIdealPlans(190, 485, 522, 739, 1001, 1019, 1236, 1284, 1343, 1409, 1420, 1516, 1538, 1636, 1675, 1679, 1715, 1847),
	// A simulated module took a directive from a closed socket, or after a later one.
	listPlans(5949, 41279, 76275),
	// A restore during a jump of all clocks led to a lower epoch.
	listPlans(73348),
	listReducedPlan(73348, 11, 113),
	// A change after a restore discarded a provider that the nodes held.
	listReducedPlan(7820, 113, 124, 133),
	listReducedPlan(7833, 113, 125, 133),
	listReducedPlan(12025, 113, 126, 133),
	// A node with a damaged identity took the older settings of a lagging ledger.
	listReducedPlan(5621, 3, 4, 5, 133),
	// A late log line hid a fresh estimate from the aggregators.
	listPlans(30102),
	// The oracle expected a decision from measurements that no edge can date.
	listPlans(3665),
	// A price cut freed floors that the ledger had already released to their adopters.
	listPlans(3294),
	// An adoption was released at the price of a PoP that was no longer the cheapest.
	listPlans(147),
	// The oracle expected the ledger to apply the readings of a pop-agent with a wrong clock.
	listPlans(5276),
	listReducedPlan(19470, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 104, 118),
	// The oracle expected tokens that refused moves had used, or whose periodic advert was overdue.
	listPlans(41326, 48544),
	// A simulated PoP did not count an arrival that its gate had delayed by over a window.
	listPlans(3634),
	// A report crossed a cut in the previous reply.
	listPlans(90547),
	// Refused moves counted as arrivals.
	listPlans(27117),
	// The oracle forgot an offer that was still in force, and took the return to a grant for a raise.
	listPlans(47204, 330336),
	// A simulated gate dropped the arrival limit of a player that left and returned.
	listPlans(11258),
	// A simulated module took the reply to a poll that it had aborted by a failover.
	listPlans(26056),
	// The oracle expected an echo of a reply from an edge that had exited on a foreign directory.
	listPlans(71085),
	// A reply repeated a ceiling that its module had just ended.
	listPlans(79779),
	// A duplicated edge leased its share of a declared headroom twice.
	listReducedPlan(86717, 123),
	// A pop-agent's successor replayed an unacknowledged offer.
	listReducedPlan(82258, 100),
	// A paused pop-agent remembered an idle session.
	listReducedPlan(62722, 2, 3),
	// Restarted nodes forgot a bitrate limit.
	listReducedPlan(6464, 3, 5, 103),
	// A pop-agent with a fast clock used an offer before it was in force.
	listPlans(4531),
	// The oracle applied a push whose socket the player had closed.
	listPlans(4906, 50468),
	// A successor granted from an offer that it had not acknowledged.
	listPlans(82258, 45601),
	// A pop-agent that resumed from a pause still counted an idle session as present.
	listPlans(62722),
	// The oracle applied a directive that had missed its deadline, and judged a push that no player could get.
	listPlans(84388, 97654, 55713),
	// A lagging replica and one on a foreign directory together refuted the only complete log.
	listPlans(32711, 33237),
	// A poll was dated by the TTL of a gate's renewal.
	listPlans(34244),
	// An edge on a trial's directory had settings of the current version number, without its override.
	listPlans(85969),
	// The oracle judged a second process under an edge's name by the settings of the first.
	listPlans(16586),
	// The ledger granted released floors again.
	listPlans(21909, 70295),
	// The floor of a resumed session was not committed.
	listPlans(5323, 42145),
	// The oracle expected a fresh decision for a cohort whose few standard players had all just changed their path.
	listPlans(24620, 45138),
	// Reduced steps, or the allowances of dead edges, left no room for joiners.
	listPlans(4693, 5318, 16531, 70576, 90301, 311025),
	// The allowances that pace a window without shards also limited the next one.
	listPlans(86223),
	// The oracle expected money in a window that the charges for late meters had taken.
	listPlans(26866),
	// Two outliers were taken for a counter reset.
	listPlans(39149),
	// Prepaid floors overlapped a duplicate's allowance.
	listPlans(24221, 201437),
	// The oracle counted only one of two adoptions that differ in ReservedUntilMs.
	listPlans(72157, 78400),
	// The oracle missed an allowance that the ledger had committed and not sent.
	listPlans(89714),
	// A shard's new leader took its lack of capacity shares for a lack of headroom.
	listPlans(72446),
	// A ledger's new leader took the first bids for growth of the audience.
	listPlans(97987),
	// The oracle judged a resumption as a join in a poll, but as a move in a packed report.
	listReducedPlan(17418, 5),
	listReducedPlan(17657, 8, 106, 114),
	// A restarted edge took an old estimate for a new one, because the polls before it had none.
	listReducedPlan(9790, 0, 2, 104),
	// The oracle ignored the credit for a grant that preceded it.
	listPlans(49390),
	// The oracle counted adoptions that preceded an edge's delayed first allowance, whose ceilings the ledger never releases.
	listPlans(39118, 63509, 84375),
	// An edge reused the charge of a transferred session that returned with a grant from an unknown clock.
	listPlans(85543),
	listReducedPlan(85543, 0, 123),
	// A lag that was inferred for a true meter moved its bytes to another window of steer spend.
	listPlans(127, 195, 214),
	// The first bytes of a PoP that had been down were spread over its outage.
	listReducedPlan(1409, 105, 130),
	// An adopter without money released whole ceilings from the lasting limit of their issuer.
	listReducedPlan(22725, 105), listReducedPlan(25369, 1, 105), listReducedPlan(19921, 11, 105), listReducedPlan(8840, 0, 2, 123),
	// A fault that withholds measurements also cleared NoBucket, so a session had two different floors.
	listReducedPlan(16087, 0, 100, 105),
	// The oracle ignored that an edge may spend what it has cut from adopted grants.
	listReducedPlan(11502, 0, 7, 126), listReducedPlan(14506, 0, 1, 5, 100, 114), listReducedPlan(17208, 103, 123, 125),
	listReducedPlan(18554, 0, 2, 3, 5, 6, 7, 8, 9, 10, 11, 12, 14, 115, 116), listReducedPlan(21337, 111, 120, 123), listReducedPlan(22194, 0, 3, 5, 107),
	// The oracle counted a grant that had reached no player.
	listReducedPlan(12113, 1, 3, 5, 7, 127),
	// A transfer from before a price cut was released at the higher price.
	listReducedPlan(30516, 106, 124), listReducedPlan(32121, 1, 4, 105, 124),
	// A counter stuck during a gap in its readings, and the first reading refunded the whole gap.
	listReducedPlan(23150, 3, 108, 127), listReducedPlan(1281, 2, 130), listReducedPlan(1898, 0, 3, 4, 108, 115, 124, 130),
	// A counter fell behind while the ledger's leader lacked its readings or the edges' requests.
	listReducedPlan(11443, 0, 2, 5, 10, 11, 128), listReducedPlan(34704, 124, 128), listReducedPlan(35517, 108, 128),
	// Under a false lag, the first bytes of a PoP that had been down passed for a backlog.
	listReducedPlan(11376, 1, 2),
	// A change of leader lost a reading that waited for the next one.
	listReducedPlan(24690, 1, 118, 124, 129),
	// The floors of stopped processes left their successors too little money.
	listReducedPlan(4226, 111, 113, 130), listReducedPlan(19984, 5, 6, 130),
	// The first requests of restarted edges made a stuck counter pass for an idle PoP.
	listReducedPlan(18403, 1, 128),
	// After a price cut, the credits of adopted grants paid for other sessions.
	listReducedPlan(9, 115, 123, 124),
	// The first fresh decision was late after a change of the settings.
	listReducedPlan(28373, 104, 125, 133), listReducedPlan(30675, 3, 110, 114, 123, 125), listReducedPlan(35663, 104, 134), listPlans(40807),
	// The bytes of a gap in the readings were divided between two windows by time, although the pop-agent had the counter of the boundary.
	listReducedPlan(25963, 2, 112, 123),
	// A restore lost a rise of a price, and late readings from before it got the higher price.
	listReducedPlan(36165, 103, 113, 124), listReducedPlan(200990, 0, 1, 2, 3, 4, 5, 6, 7, 8, 109, 113, 124, 125),
	listReducedPlan(201861, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 113, 118, 122, 124),
	// A graceful stop counted as a crash, so the edges got no reserves after one more.
	listReducedPlan(15186, 101, 129),
	// A module's ceiling rose across two edges. No fix was aimed at that.
	listReducedPlan(32605, 1, 103, 123, 131),
	// The edges held too little money, for an unknown reason.
	listReducedPlan(35534, 106, 111, 130), listReducedPlan(38966, 0, 1, 2, 3, 4, 105, 110, 113, 123),
)

// firstBillingIndex is the Index of the price change. It and the later fault types can replace the players and the meters of a plan.
const firstBillingIndex = 124

// listPlans returns the plans that "steer fuzz" runs for seeds, and each also without the faults from firstBillingIndex on.
func listPlans(seeds ...uint64) (plans []*Plan) {
	for _, seed := range seeds {
		plans = append(plans, NewPlan(seed))
		indexes := NewPlan(seed).listFaultIndexes()
		if slices.Max(indexes) >= firstBillingIndex {
			plans = append(plans, NewPlan(seed).KeepFaults(slices.DeleteFunc(indexes, func(index int) bool { return index >= firstBillingIndex })))
		}
	}
	return plans
}

// listReducedPlan returns the plan of seed with only the faults of faultIndexes.
func listReducedPlan(seed uint64, faultIndexes ...int) []*Plan {
	return []*Plan{NewPlan(seed).KeepFaults(faultIndexes)}
}

// listIdealPlans returns each plan with ideal players and PoPs that seeds have had: with and without each optional
// fault, and with two aggregators.
func listIdealPlans(seeds ...uint64) (plans []*Plan) {
	for _, seed := range seeds {
		indexes := newIdealPlan(seed).listFaultIndexes()
		plans = append(plans, newIdealPlan(seed))
		for slices.Max(indexes) >= firstOptionalIndex {
			indexes = indexes[:len(indexes)-1]
			plans = append(plans, newIdealPlan(seed).KeepFaults(indexes))
		}
		oldest := newIdealPlan(seed).KeepFaults(indexes)
		if oldest.Scenario.Cluster.Aggregators != 2 {
			oldest.Scenario.Cluster.Aggregators = 2
			plans = append(plans, oldest)
		}
	}
	return plans
}

// addRetiredPopPlans returns plans, and each that appends a working PoP also with the retired one that its seed once had.
func addRetiredPopPlans(plans []*Plan) []*Plan {
	plans = slices.Clip(plans)
	for _, plan := range plans {
		if plan.BuildScenario().HasUnlistedPop {
			earlier := *plan
			earlier.NewPopProvider = ""
			plans = append(plans, &earlier)
		}
	}
	return plans
}

func TestSeedsThatOnceFailedPass(t *testing.T) {
	for _, plan := range addRetiredPopPlans(failedPlans) {
		t.Run(fmt.Sprint(plan.Seed), func(t *testing.T) {
			t.Parallel()
			if outcome := runPlan(t, plan); outcome.HasFailed() {
				t.Error(outcome.Describe())
			}
		})
	}
}
