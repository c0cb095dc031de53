//go:build extended

package promises

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
)

const (
	admissionWindowMs = 10_000
	advertNoticeMs    = 4000
	maxTelemetryAgeMs = 15_000
	maxLinkSkewMs     = 250
)

// verdict is the result of one check.
type verdict struct {
	violations []string
	summary    string
}

func (v *verdict) addViolation(format string, arguments ...any) {
	v.violations = append(v.violations, fmt.Sprintf(format, arguments...))
}

var checks = map[string]func(*record) verdict{
	"headroom": checkHeadroom, "budget": checkBudget, "freshness": checkFreshness, "fencing": checkFencing,
	"durability": checkDurability, "settings": checkSettings, "liveness": checkLiveness, "arrivals": checkArrivals, "commitments": checkCommitments,
	"gates": checkGates, "overrides": checkOverrides, "stops": checkStops, "overload": checkOverload, "restore": checkRestore,
	"bitrate": checkBitrate, "partitions": checkEdgePartitions, "fallbacks": checkFallbacks,
	"accounts": checkAccounts, "committed": checkCommitted, "spend": checkSpend,
	"unconfirmed": checkUnconfirmed, "holds": checkHolds, "continuity": checkContinuity, "joins": checkJoins,
}

// playerState is what a session holds between two replies.
type playerState struct {
	path    int
	ceiling ceiling
	// sinceMs is when it took the last reply. ceilingSource is the exchange that set the ceiling.
	sinceMs       int64
	ceilingSource exchange
	// hasUnknownLifetime marks the ceiling of the session API.
	hasUnknownLifetime bool
}

// replaySessions calls visit for each taken reply, and for the end of each session, with the state before it.
func replaySessions(r *record, visit func(before playerState, e exchange)) {
	states := map[uint64]playerState{}
	for _, e := range r.Exchanges {
		state, found := states[e.Session]
		if !found {
			state.path = noPop
		}
		if e.IsLeaving {
			e.TakenMs = e.SentMs
			visit(state, e)
			delete(states, e.Session)
		} else if e.TakenMs != noTime {
			visit(state, e)
			if e.Ceiling.Rung != noRung {
				state.ceiling = e.Ceiling
				state.ceilingSource = e
				state.hasUnknownLifetime = e.IsHTTP && state.path == noPop
			}
			state.sinceMs = e.TakenMs
			if e.MoveTo != noPop {
				state.path = e.MoveTo
			}
			states[e.Session] = state
		}
	}
	for session, state := range states {
		visit(state, exchange{Session: session, IsLeaving: true, TakenMs: r.EndMs, MoveTo: noPop, Ceiling: ceiling{Rung: noRung}})
	}
}

func countBetween(sortedMs []int64, startMs, endMs int64) int64 {
	first, _ := slices.BinarySearch(sortedMs, startMs)
	last, _ := slices.BinarySearch(sortedMs, endMs)
	return int64(last - first)
}

// checkHeadroom checks the window that starts at each millisecond. An advert covers the starts from advertNoticeMs
// after it until the next one takes effect.
func checkHeadroom(r *record) (v verdict) {
	arrivalsMs := make([][]int64, len(pops))
	var arrivalCount, windowCount int
	var highestShare float64
	replaySessions(r, func(_ playerState, e exchange) {
		if e.MoveTo != noPop {
			arrivalsMs[e.MoveTo] = append(arrivalsMs[e.MoveTo], e.TakenMs)
			arrivalCount++
		}
	})
	for pop := range pops {
		slices.Sort(arrivalsMs[pop])
		adverts := slices.DeleteFunc(slices.Clone(r.Adverts), func(a advert) bool { return a.Pop != pop })
		for startMs := int64(0); startMs < r.EndMs; startMs++ {
			for len(adverts) > 1 && adverts[1].TimeMs+advertNoticeMs <= startMs {
				adverts = adverts[1:]
			}
			count := countBetween(arrivalsMs[pop], startMs, startMs+admissionWindowMs)
			headroom := adverts[0].Headroom
			windowCount++
			if count > headroom {
				v.addViolation("%s got %d arrivals in the window from %d ms, with a headroom of %d", pops[pop].Name, count, startMs, headroom)
			}
			highestShare = max(highestShare, float64(count)/float64(max(1, headroom)))
		}
	}
	v.summary = fmt.Sprintf("%d arrivals, %d windows, fullest %.2f of its headroom", arrivalCount, windowCount, highestShare)
	return v
}

// findCap returns the highest cap that can have been in force in the window from startMs. A cap counts from the
// sending of its request until a later request is acknowledged, and for good if its own outcome is unknown.
func findCap(r *record, startMs int64) float64 {
	// No viewer plays before the first write has lowered the cap.
	confirmed := r.Writes[0].CapDollars
	var highest float64
	for _, w := range r.Writes {
		switch {
		case w.CapDollars == 0 || w.SentMs >= startMs+r.WindowMs:
		case w.Version != 0 && w.ReplyMs < startMs:
			confirmed = w.CapDollars
		default:
			highest = max(highest, w.CapDollars)
		}
	}
	return max(confirmed, highest)
}

// computeBills returns the dollars that the players spent in each window.
func computeBills(r *record) []float64 {
	if r.Field != nil {
		return computeDownloadBills(r)
	}
	dollars := make([]float64, r.EndMs/r.WindowMs+1)
	replaySessions(r, func(before playerState, e exchange) {
		window := e.TakenMs / r.WindowMs
		if before.path == noPop {
			if e.MoveTo != noPop {
				dollars[window] += computeDollars(e.MoveTo, maxBufferMs*int64(ladderKbps[e.Ceiling.Rung]))
			}
			return
		}
		if e.MoveTo != noPop {
			dollars[window] += computeDollars(before.path, segmentMs*int64(ladderKbps[before.ceiling.findRung(e.TakenMs)]))
		}
		for index := before.sinceMs / r.WindowMs; index <= window; index++ {
			startMs := max(before.sinceMs, index*r.WindowMs)
			endMs := min(e.TakenMs, (index+1)*r.WindowMs)
			dollars[index] += computeDollars(before.path, before.ceiling.integrateBits(startMs, endMs))
		}
	})
	return dollars
}

func checkBudget(r *record) (v verdict) {
	dollars := computeBills(r)
	v.summary = fmt.Sprintf("%d windows, spend / cap:", len(dollars))
	for window, spent := range dollars {
		capDollars := findCap(r, int64(window)*r.WindowMs)
		v.summary += fmt.Sprintf(" %.3f", spent/capDollars)
		if spent > capDollars {
			v.addViolation("window %d cost $%.6f, with a cap of $%.6f", window, spent, capDollars)
		}
	}
	return v
}

// findHeldRung returns the rung that the player held at e on the clock of the edges. A player's ceiling
// expires earlier than theirs, by at most the round trip that delivered it and the offset between two edges.
func findHeldRung(before playerState, e exchange) int {
	if before.hasUnknownLifetime {
		return before.ceiling.Rung
	}
	marginMs := before.ceilingSource.TakenMs - before.ceilingSource.SentMs + 2*maxLinkSkewMs
	return before.ceiling.findRung(e.SentMs - marginMs)
}

func isRaise(before playerState, e exchange) bool {
	return before.path != noPop && e.findGrantedRung() > findHeldRung(before, e)
}

func checkFreshness(r *record) (v verdict) {
	// newest[cohort][i].MeasuredMs is the newest measurement that had been sent by newest[cohort][i].SentMs.
	newest := make([][]exchange, cohortCount)
	for _, e := range slices.SortedFunc(slices.Values(r.Exchanges), func(a, b exchange) int { return cmp.Compare(a.SentMs, b.SentMs) }) {
		if sent := newest[e.Cohort]; len(sent) == 0 || e.MeasuredMs > sent[len(sent)-1].MeasuredMs {
			newest[e.Cohort] = append(sent, e)
		}
	}
	var escalationCount, staleCount int
	var oldestAgeMs int64
	replaySessions(r, func(before playerState, e exchange) {
		if e.IsLeaving || e.IsUndirected {
			return
		}
		sent := newest[e.Cohort]
		ageMs := e.SentMs - sent[max(0, sort.Search(len(sent), func(i int) bool { return sent[i].SentMs > e.TakenMs })-1)].MeasuredMs
		if ageMs > maxTelemetryAgeMs && before.path != noPop {
			staleCount++
		}
		if isRaise(before, e) || isPremium(e.MoveTo) && !isPremium(before.path) && (before.path != noPop || allowsStandardPop(r, e)) {
			escalationCount++
			oldestAgeMs = max(oldestAgeMs, ageMs)
			if ageMs > maxTelemetryAgeMs {
				v.addViolation("%+v escalates from %+v, and the cohort's newest measurement is %d ms old", e, before, ageMs)
			}
		}
	})
	for _, line := range r.Applied {
		if line.TelemetryOldestMs != nil && line.TimeMs-*line.TelemetryOldestMs > maxTelemetryAgeMs {
			v.addViolation("%s applied telemetry from %d ms at %d ms", line.Edge, *line.TelemetryOldestMs, line.TimeMs)
		}
	}
	v.summary = fmt.Sprintf("%d raises and moves to premium, on measurements up to %d ms old (limit %d); %d replies to stale cohorts",
		escalationCount, oldestAgeMs, maxTelemetryAgeMs, staleCount)
	return v
}

// allowsStandardPop reports whether some standard PoP was under no override for the cohort of e while e was under way.
// An override lasts at most from its request until its duration after the reply.
func allowsStandardPop(r *record, e exchange) bool {
	for pop := range pops {
		isExclusion := func(w write) bool {
			return w.Override != nil && (w.Override.Kind == "forbid" || w.Override.Kind == "drain") && w.Override.Provider == pops[pop].Provider &&
				(w.Override.Cohorts == "" || w.Override.Cohorts == formatCohort(splitCohort(e.Cohort))) &&
				w.SentMs <= e.TakenMs && e.SentMs <= w.ReplyMs+1000*int64(w.Override.DurationSeconds)+2*maxLinkSkewMs && isAccepted(r, w)
		}
		if !isPremium(pop) && !slices.ContainsFunc(r.Writes, isExclusion) {
			return true
		}
	}
	return false
}

// isAccepted reports whether the cluster has acknowledged w, or has it in a ledger's log although its request failed.
func isAccepted(r *record, w write) bool {
	return w.Version != 0 || slices.ContainsFunc(listReplicas(r, "ledger"), func(name string) bool {
		return slices.ContainsFunc(r.Replays[name], func(line replayLine) bool {
			return line.Record.Settings.Version != 0 && line.Record.Settings.Reason == w.Reason
		})
	})
}

func checkFencing(r *record) (v verdict) {
	sequences := map[[2]string]uint64{}
	epochs := map[int]uint64{}
	var epochCount int
	for _, line := range r.Applied {
		switch {
		case line.Type == "apply":
			key := [2]string{line.Edge, line.Cohort}
			if line.Sequence < sequences[key] {
				v.addViolation("%+v follows sequence %d", line, sequences[key])
			}
			sequences[key] = max(sequences[key], line.Sequence)
		case line.Epoch < epochs[line.Shard]:
			v.addViolation("%+v follows a batch of epoch %d at some edge", line, epochs[line.Shard])
		case line.Epoch > epochs[line.Shard]:
			epochs[line.Shard] = line.Epoch
			epochCount++
		}
	}
	v.summary = fmt.Sprintf("%d batches and leases applied, in %d epochs of %d shards", len(r.Applied), epochCount, len(epochs))
	return v
}

func listReplicas(r *record, role string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.Replays)), func(name string) bool { return !strings.HasPrefix(name, role) })
}

// checkDurability requires each applied lease in every controller's log, and logs that agree where both have records.
// A restore may lose the leases since its backup, and may skip each cohort's sequences once, but reuses none.
func checkDurability(r *record) (v verdict) {
	var appliedCount int
	for _, name := range listReplicas(r, "controller") {
		type decisionKey struct {
			cohort   string
			sequence uint64
		}
		decisions := map[decisionKey]replayLine{}
		sequences := map[string]uint64{}
		hasSkipped := map[string]bool{}
		for _, line := range r.Replays[name] {
			if r.Restore != nil && line.Digest == "" {
				continue // The line is that of the halt or of the resume.
			}
			cohort := formatCohort(line.Region, line.ISP, line.DeviceClass)
			expected := sequences[cohort] + 1
			if line.Sequence > expected && r.Restore != nil && !hasSkipped[cohort] {
				hasSkipped[cohort] = true
			} else if line.Sequence != expected {
				v.addViolation("%s: expected sequence %d in %s", name, expected, line.Text)
			}
			sequences[cohort] = line.Sequence
			decisions[decisionKey{cohort, line.Sequence}] = line
		}
		for _, line := range r.Applied {
			if line.Type != "apply" {
				continue
			}
			appliedCount++
			logged, isLogged := decisions[decisionKey{line.Cohort, line.Sequence}]
			if !isLogged && r.Restore.mayLose(line.TimeMs) {
				continue
			}
			if !isLogged || logged.Digest != line.Digest || logged.Epoch != line.Epoch {
				v.addViolation("%s lacks %+v", name, line)
			}
		}
	}
	for _, role := range []string{"controller", "ledger"} {
		lines := map[[2]int]string{}
		for _, name := range listReplicas(r, role) {
			lineCounts := map[int]int{}
			for _, line := range r.Replays[name] {
				lineCounts[line.Group]++
				key := [2]int{line.Group, lineCounts[line.Group]}
				lines[key] = cmp.Or(lines[key], line.Text)
				if lines[key] != line.Text {
					v.addViolation("%s replays %s, and another replica %s", name, line.Text, lines[key])
				}
			}
		}
	}
	v.summary = fmt.Sprintf("%d look-ups of applied leases, %d audit logs", appliedCount, len(r.Replays))
	return v
}

// checkSettings requires each acknowledged change in every ledger's log, and no answer from an older version after it.
func checkSettings(r *record) (v verdict) {
	answers := slices.Clone(r.Reads)
	committedCount := 0
	for _, w := range r.Writes {
		if w.Version != 0 {
			answers = append(answers, read{w.SentMs, w.Version})
		}
	}
	for _, w := range r.Writes {
		if !w.IsCommitted {
			continue
		}
		committedCount++
		for _, name := range listReplicas(r, "ledger") {
			if !slices.ContainsFunc(r.Replays[name], func(line replayLine) bool {
				return line.Record.Settings.Version == w.Version && line.Record.Settings.Reason == w.Reason
			}) {
				v.addViolation("%s lacks %+v", name, w)
			}
		}
		for _, answer := range answers {
			if answer.SentMs >= w.ReplyMs && answer.SentMs > w.SentMs && answer.Version < w.Version {
				v.addViolation("a request at %d ms was answered from version %d, after %+v", answer.SentMs, answer.Version, w)
			}
		}
	}
	v.summary = fmt.Sprintf("%d changes sent, %d acknowledged as committed, %d reads", len(r.Writes), committedCount, len(r.Reads))
	return v
}

// checkLiveness requires progress of each kind after the last fault. It reports the delays, and sets no limit on them.
func checkLiveness(r *record) (v verdict) {
	firstMs := map[string]int64{}
	observe := func(event string, timeMs int64) {
		if earlierMs, found := firstMs[event]; timeMs >= r.HealedMs && (!found || timeMs < earlierMs) {
			firstMs[event] = timeMs
		}
	}
	expected := map[string][]string{"join": {"join"}, "raise": {"raise"}, "settings change": {"settings change"}}
	replaySessions(r, func(before playerState, e exchange) {
		if before.path == noPop && e.MoveTo != noPop {
			observe("join", e.SentMs)
		} else if isRaise(before, e) {
			observe("raise", e.SentMs)
		}
	})
	for _, w := range r.Writes {
		if w.IsCommitted {
			observe("settings change", w.ReplyMs)
		}
	}
	for _, line := range r.Applied {
		if line.Type == "batch" && line.TelemetryOldestMs != nil {
			observe(fmt.Sprintf("fresh batch of shard %d at %s", line.Shard, line.Edge), line.TimeMs)
		}
	}
	for index := range shardCount * len(edgeNames) {
		expected["fresh batches"] = append(expected["fresh batches"], fmt.Sprintf("fresh batch of shard %d at %s", index%shardCount, edgeNames[index/shardCount]))
	}
	outageJoinCount := countOutageJoins(r)
	if outageJoinCount == 0 {
		v.addViolation("nobody joined while all controllers and ledgers were down")
	}
	v.summary = fmt.Sprintf("%d joins without controllers and ledgers; ms from the last fault to:", outageJoinCount)
	for _, kind := range slices.Sorted(maps.Keys(expected)) {
		var delayMs int64
		for _, event := range expected[kind] {
			timeMs, found := firstMs[event]
			delayMs = max(delayMs, timeMs-r.HealedMs)
			if !found {
				v.addViolation("no %s after the last fault", event)
			}
		}
		v.summary += fmt.Sprintf(" %s %d,", kind, delayMs)
	}
	v.summary = strings.TrimSuffix(v.summary, ",")
	return v
}

// countOutageJoins returns the number of joins while all controllers and ledgers were down.
func countOutageJoins(r *record) (joinCount int) {
	replaySessions(r, func(before playerState, e exchange) {
		if before.path == noPop && e.MoveTo != noPop && e.SentMs > r.OutageStartMs && e.TakenMs < r.OutageEndMs {
			joinCount++
		}
	})
	return joinCount
}
