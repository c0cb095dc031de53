package experience

import (
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/nodestatus"
)

// GroupCount is the number of random groups in an arm.
const GroupCount = 64

// NameArm returns the name of an arm in replies and exports.
func NameArm(isSteered bool) string {
	if isSteered {
		return "steered"
	}
	return "unsteered"
}

// Arm is the sample of the steered sessions, or of the rest. A hash puts each session into one group, the same on every edge.
// The groups are thus independent, and their spread gives the variance between sessions without a record of each.
type Arm struct {
	Groups [GroupCount]Totals `json:"groups"`
	// StateSessions and BitrateSessions are those that have added to StateSeconds and BitrateSeconds.
	StateSessions   Sketch `json:"state_sessions"`
	BitrateSessions Sketch `json:"bitrate_sessions"`
}

// AddSession counts one second of session, whose path has price.
func (a *Arm) AddSession(session *nodestatus.Session, price money.Price) {
	hash := hashSession(session.ID)
	group := &a.Groups[hash%GroupCount]
	stateSeconds, bitrateSeconds := group[StateSeconds], group[BitrateSeconds]
	group.AddSession(session, price, 1)
	if group[StateSeconds] > stateSeconds {
		a.StateSessions.add(hash / GroupCount)
	}
	if group[BitrateSeconds] > bitrateSeconds {
		a.BitrateSessions.add(hash / GroupCount)
	}
}

// Encode returns the wire form of a, which shares the sketches.
func (a *Arm) Encode() *message.ArmSample {
	sample := &message.ArmSample{StateSketch: a.StateSessions, BitrateSketch: a.BitrateSessions, GroupTotals: make([]int64, 0, GroupCount*totalCount)}
	for index := range a.Groups {
		for _, value := range &a.Groups[index] {
			sample.GroupTotals = append(sample.GroupTotals, int64(value))
		}
	}
	return sample
}

// AddSample adds sample, which may be nil, as lasting for seconds. It replaces the sketches, so a copy of a keeps its value.
func (a *Arm) AddSample(sample *message.ArmSample, seconds float64) {
	if len(sample.GetGroupTotals()) != GroupCount*totalCount {
		return
	}
	for index, value := range sample.GroupTotals {
		a.Groups[index/totalCount][index%totalCount] += float64(value) * seconds
	}
	a.StateSessions = a.StateSessions.BuildUnion(sample.StateSketch)
	a.BitrateSessions = a.BitrateSessions.BuildUnion(sample.BitrateSketch)
}

// SumGroups returns the totals of the whole arm.
func (a *Arm) SumGroups() (sum Totals) {
	for index := range a.Groups {
		sum.AddScaled(&a.Groups[index], 1)
	}
	return sum
}
