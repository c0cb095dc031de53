package gate

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"slices"
	"strings"
	"sync"
)

const (
	grantVersion = 1
	macSize      = 16
)

// The flags of a Grant.
const (
	// RenewedByPlayer marks a grant that answers a poll or report of the player.
	RenewedByPlayer = 1 << iota
	// ForbidsRaise marks a grant that can extend or lower the session's present ceiling, but not raise it.
	ForbidsRaise
	// AwaitsPayment marks the grant for a PoP that costs more than the session has paid for, or for a player without a seat. It
	// admits no arrival.
	AwaitsPayment
	// EnforcedByPlayer marks the grant of a player that keeps to its ceiling itself.
	EnforcedByPlayer
	// CutWithoutReport marks a cut that an edge has decided between two reports, such as because the next one is overdue.
	CutWithoutReport
	// Unsteered marks the grant of a session that steering.mode does not steer.
	Unsteered
	// AwaitsSeat comes with AwaitsPayment if the session's only seat is in use at another PoP. It makes each download an arrival.
	AwaitsSeat
)

var encoding = base64.RawURLEncoding

// Grant is what one session may download from one PoP.
type Grant struct {
	// Session is in hexadecimal, as at the start of the playback token.
	Session string
	Pop     string
	Channel string
	// State is the session's signed state, which the gate sends back to renew the grant. Only a reply has it.
	State string
	// SignedAtMs is the edge's Unix time, from which the steps count.
	SignedAtMs int64
	// IssuedAtMs is the time of the session's last directive. It orders the grants of a session.
	IssuedAtMs int64
	// DirectedAtMs is the time at which an edge spent an admission token to send the session to Pop, or 0.
	DirectedAtMs int64
	// BucketMs is the capacity of the token bucket, as a duration of its refill rate.
	BucketMs int64
	Flags    int64
	// Steps are the ceiling, the reduced ceiling and the floor. The floor ends only for an idle session.
	Steps [3]Step
	// OverheadKbps is a rate for manifests and response headers, which is paid for until OverheadUntilMs. Only the reply
	// to a request for one has it.
	OverheadKbps, OverheadUntilMs int64
}

// Step is one part of a Grant.
type Step struct {
	// CeilingKbps is a nominal video bitrate, on the scale of Track.Kbps.
	CeilingKbps int64
	BucketKbps  int64
	UntilMs     int64
}

// limitSteps lowers the rates of each step of g to those of the step of limits with the same index.
func (g *Grant) limitSteps(limits []Step) {
	for index, limit := range limits {
		step := &g.Steps[index]
		step.CeilingKbps = min(step.CeilingKbps, limit.CeilingKbps)
		step.BucketKbps = min(step.BucketKbps, limit.BucketKbps)
	}
}

// Key signs the grants of one provider.
type Key [sha256.Size]byte

// DeriveKey returns the key of the provider token whose SHA-256 digest is tokenDigest. Nodes store that digest and the
// provider has the token, so the key needs no distribution, and rotates with the token.
func DeriveKey(tokenDigest [sha256.Size]byte) Key {
	mac := hmac.New(sha256.New, tokenDigest[:])
	mac.Write([]byte("steer gate grant"))
	return Key(mac.Sum(nil))
}

// NewKey returns the key of providerToken.
func NewKey(providerToken string) Key { return DeriveKey(sha256.Sum256([]byte(providerToken))) }

// keyedMAC is reused, because keying an HMAC costs more than using it.
type keyedMAC struct {
	key    Key
	hash   hash.Hash
	digest [sha256.Size]byte
}

var keyedMACs = sync.Pool{New: func() any { return &keyedMAC{} }}

func (k Key) appendMAC(text, payload []byte) []byte {
	mac := keyedMACs.Get().(*keyedMAC)
	defer keyedMACs.Put(mac)
	if mac.hash == nil || mac.key != k {
		mac.key = k
		mac.hash = hmac.New(sha256.New, mac.key[:])
	}
	mac.hash.Reset()
	mac.hash.Write(payload)
	return encoding.AppendEncode(text, mac.hash.Sum(mac.digest[:0])[:macSize])
}

// listFields returns the fields in the order of their encoding.
func (g *Grant) listFields() (numbers [5 + 3*len(Grant{}.Steps)]*int64, texts [4]*string) {
	count := copy(numbers[:], []*int64{&g.SignedAtMs, &g.IssuedAtMs, &g.DirectedAtMs, &g.BucketMs, &g.Flags})
	for index := range g.Steps {
		step := &g.Steps[index]
		count += copy(numbers[count:], []*int64{&step.CeilingKbps, &step.BucketKbps, &step.UntilMs})
	}
	return numbers, [...]*string{&g.Session, &g.Pop, &g.Channel, &g.State}
}

// AppendSigned appends the text form of g: its payload, and a dot and a MAC for each of keys. A provider has several
// keys while its token is rotated.
func (g *Grant) AppendSigned(text []byte, keys []Key) []byte {
	data := append(make([]byte, 0, 256), grantVersion)
	numbers, texts := g.listFields()
	for _, number := range numbers {
		data = binary.AppendVarint(data, *number)
	}
	for _, field := range texts {
		data = append(append(data, *field...), 0)
	}
	if g.OverheadKbps != 0 {
		data = binary.AppendVarint(binary.AppendVarint(data, g.OverheadKbps), g.OverheadUntilMs)
	}
	start := len(text)
	text = encoding.AppendEncode(text, data)
	end := len(text)
	for _, key := range keys {
		text = key.appendMAC(append(text, '.'), text[start:end])
	}
	return text
}

// VerifyGrant returns the grant that text holds, if one of keys signed it for pop.
func VerifyGrant(text, pop string, keys ...Key) (Grant, error) {
	parts := strings.Split(text, ".")
	isSigner := func(key Key) bool {
		expected := key.appendMAC(nil, []byte(parts[0]))
		return slices.ContainsFunc(parts[1:], func(mac string) bool { return hmac.Equal([]byte(mac), expected) })
	}
	if !slices.ContainsFunc(keys, isSigner) {
		return Grant{}, errors.New("the grant is not signed with this provider's key")
	}
	grant, err := decodeGrant(parts[0])
	if err == nil && grant.Pop != pop {
		return Grant{}, fmt.Errorf("the grant is for PoP %q, expected %q", grant.Pop, pop)
	}
	return grant, err
}

func decodeGrant(payload string) (grant Grant, err error) {
	data, err := encoding.DecodeString(payload)
	if err != nil || len(data) == 0 || data[0] != grantVersion {
		return Grant{}, fmt.Errorf("the grant is not of format version %d", grantVersion)
	}
	data = data[1:]
	numbers, texts := grant.listFields()
	for _, number := range numbers {
		value, size := binary.Varint(data)
		if size <= 0 {
			return Grant{}, errors.New("the grant is truncated")
		}
		*number = value
		data = data[size:]
	}
	rest := string(data)
	for _, field := range texts {
		*field, rest, _ = strings.Cut(rest, "\x00")
	}
	if kbps, size := binary.Varint([]byte(rest)); size > 0 {
		grant.OverheadKbps = kbps
		grant.OverheadUntilMs, _ = binary.Varint([]byte(rest[size:]))
	}
	return grant, nil
}
