package playback

import (
	"encoding/binary"
	"math"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// The length of an encoded State gives its version. Each version appends fields to the previous one.
const (
	// version1Size holds the session, five 48-bit fields, the cohort and four 16-bit fields.
	version1Size = 8 + 5*6 + 4 + 4*2
	// stateSize, of version 2, adds two 48-bit, two 16-bit and two 8-bit fields.
	stateSize = version1Size + 2*6 + 2*2 + 2
)

// These flags share a byte with the kind of player.
const (
	coversManifestBit = 0x80
	forbidsRaiseBit   = 0x40
	isUnpaidBit       = 0x20
	lacksGroupBit     = 0x10
)

func appendTimes(buffer []byte, instants ...clock.Millis) []byte {
	for _, instant := range instants {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(instant>>32))
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(instant))
	}
	return buffer
}

func appendShorts(buffer []byte, values ...uint16) []byte {
	for _, value := range values {
		buffer = binary.BigEndian.AppendUint16(buffer, value)
	}
	return buffer
}

func (s *State) appendBinary(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, s.Session)
	// PollDueAt is a lower bound, so its distance from IssuedAt may saturate.
	clockAndPollDelay := clock.Millis(s.Ceiling.Clock)<<16 | min(max(s.PollDueAt-s.IssuedAt, 0), math.MaxUint16)
	buffer = appendTimes(buffer, s.ExpiresAt, s.IssuedAt, clockAndPollDelay, s.MovedAt, s.Ceiling.CeilingUntil)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(s.Cohort))
	buffer = appendShorts(buffer, uint16(s.Ceiling.Kbps), uint16(s.Path), uint16(s.PreviousPath), uint16(s.PricedPath))
	buffer = appendTimes(buffer, s.Ceiling.ReducedUntil, s.Ceiling.IdleUntil)
	buffer = appendShorts(buffer, uint16(s.Channel), s.MaxKbps)
	kindAndFlags := byte(s.Kind)
	if s.Ceiling.CoversManifest {
		kindAndFlags |= coversManifestBit
	}
	if s.Ceiling.ForbidsRaise {
		kindAndFlags |= forbidsRaiseBit
	}
	if s.Ceiling.IsUnpaid {
		kindAndFlags |= isUnpaidBit
	}
	if s.LacksGroup {
		kindAndFlags |= lacksGroupBit
	}
	return append(buffer, kindAndFlags, s.Tab)
}

// decodeState reads data of length version1Size or stateSize.
func decodeState(data []byte) State {
	readTime := func(offset int) clock.Millis {
		return clock.Millis(binary.BigEndian.Uint64(data[offset-2:]) & (1<<48 - 1))
	}
	readShort := func(offset int) uint16 { return binary.BigEndian.Uint16(data[offset:]) }
	state := State{
		Session:      binary.BigEndian.Uint64(data[0:]),
		ExpiresAt:    readTime(8),
		IssuedAt:     readTime(14),
		PollDueAt:    readTime(14) + clock.Millis(readShort(24)),
		MovedAt:      readTime(26),
		Ceiling:      player.Grant{CeilingUntil: readTime(32), Kbps: uint32(readShort(42)), Clock: player.ClockID(binary.BigEndian.Uint32(data[20:]))},
		Cohort:       topology.CohortID(binary.BigEndian.Uint32(data[38:])),
		Path:         topology.PopID(readShort(44)),
		PreviousPath: topology.PopID(readShort(46)),
		PricedPath:   topology.PopID(readShort(48)),
		Kind:         player.Standard,
		LacksGroup:   true,
	}
	if len(data) == stateSize {
		state.Ceiling.ReducedUntil = readTime(50)
		state.Ceiling.IdleUntil = readTime(56)
		state.Channel = topology.ChannelID(readShort(62))
		state.MaxKbps = readShort(64)
		state.Kind = player.Kind(data[66] &^ (coversManifestBit | forbidsRaiseBit | isUnpaidBit | lacksGroupBit))
		state.Ceiling.CoversManifest = data[66]&coversManifestBit != 0
		state.Ceiling.ForbidsRaise = data[66]&forbidsRaiseBit != 0
		state.Ceiling.IsUnpaid = data[66]&isUnpaidBit != 0
		state.LacksGroup = data[66]&lacksGroupBit != 0
		state.Tab = data[67]
	}
	return state
}
