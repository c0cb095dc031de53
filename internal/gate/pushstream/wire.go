// Package pushstream is the protocol of gate.PushPath, and its end at a self-run gate.
//
// A gate has one stream from each edge. Neither knows beforehand which gate of a PoP serves a session, or which edge it polls:
//
//   - An edge that directs a session to a PoP announces the grant to all gates of that PoP. A gate that serves the session subscribes.
//     Any other holds the line, unverified, for AnnouncementLifetime. Later grants go only to the subscribers.
//   - An edge that adopts a playing session sends all those gates only a Query.
//   - At a session's first request, a gate subscribes at every edge. An edge keeps nothing for a session that it does not have.
//   - An edge answers a subscription with the newest grant that the gate has missed, and starts each stream with a Query for each
//     of its sessions. So a restart of either end, or a lost stream, loses no cut.
//
// The edge's first line is its Unix time in ms. Each later line is empty as a heartbeat, a signed grant, or a command. A stream that
// has not been upgraded to Protocol has no commands, and carries all grants of the PoP.
package pushstream

import (
	"encoding/binary"
	"encoding/hex"
	"time"
)

// Protocol is the value of the Upgrade header.
const Protocol = "steer-grants"

// AnnouncementLifetime is the longest time for which an edge announces the grants of a session that no gate has subscribed to, and
// for which a gate holds one.
const AnnouncementLifetime = 10 * time.Second

// Command is the first byte of a line that goes on with a session's 16 hexadecimal digits.
type Command byte

// The commands.
const (
	// Query, from an edge, says that it has the session. In an announcement, a signed grant follows the digits.
	Query Command = '?'
	// Subscribe asks for the session's grants.
	Subscribe Command = '+'
	// Lookup is Subscribe from a gate that has no recent grant. An edge that has the session, on any PoP, answers with Query.
	Lookup Command = '*'
	// Unsubscribe ends a subscription, unless it is the session's last.
	Unsubscribe Command = '-'
)

// CommandLength is the length of a command with its session.
const CommandLength = 17

// AppendCommand appends a command without the end of its line.
func AppendCommand(text []byte, command Command, session uint64) []byte {
	var bytes [8]byte
	binary.BigEndian.PutUint64(bytes[:], session)
	return hex.AppendEncode(append(text, byte(command)), bytes[:])
}

// ParseCommand returns the command at the start of line. The caller checks that it is one which it expects.
func ParseCommand(line []byte) (command Command, session uint64, isValid bool) {
	if len(line) < CommandLength {
		return 0, 0, false
	}
	var bytes [8]byte
	_, err := hex.Decode(bytes[:], line[1:CommandLength])
	return Command(line[0]), binary.BigEndian.Uint64(bytes[:]), err == nil
}
