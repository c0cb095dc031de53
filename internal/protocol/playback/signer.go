package playback

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"hash"
	"slices"
	"sync"

	"kiwara.example/steer/internal/runtime/pki"
)

// Purpose separates the uses of a signed State: text signed for one purpose is invalid for the others.
type Purpose byte

// The purposes.
const (
	// Token is the playback token: a session's first state, which stays in its media URLs on every path.
	Token Purpose = iota + 1
	// Reload is the state in RELOAD-URI.
	Reload
	// GateState is the state with which a gate renews a grant.
	GateState
)

// The text form is the session in hexadecimal, on which a load balancer can hash, and then the rest of the state, the
// key's identifier and the truncated HMAC in base64.
const (
	sessionSize = 8
	keyIDSize   = 4
	macSize     = 16
	binarySize  = stateSize + keyIDSize + macSize
	// textLength is the length of a signed State.
	textLength         = 2*sessionSize + ((binarySize-sessionSize)*8+5)/6
	version1TextLength = 2*sessionSize + ((version1Size+keyIDSize+macSize-sessionSize)*8+5)/6
)

var encoding = base64.RawURLEncoding.Strict()

// Signer signs and verifies states. It is safe for concurrent use.
type Signer struct {
	purpose    Purpose
	keyPurpose pki.KeyPurpose
	getKeys    func(pki.KeyPurpose) []pki.Key
	macStates  sync.Pool
}

// macState keeps a keyed HMAC, because keying one costs three times as much as using it.
type macState struct {
	keyID   uint32
	mac     hash.Hash
	data    [binarySize]byte
	message [1 + stateSize + keyIDSize]byte
	digest  [sha256.Size]byte
}

// NewSigner returns a signer for purpose. It calls getKeys for each operation; the first key signs, and all verify.
func NewSigner(purpose Purpose, getKeys func(pki.KeyPurpose) []pki.Key) *Signer {
	signer := &Signer{purpose: purpose, keyPurpose: pki.DirectiveKey, getKeys: getKeys}
	if purpose == Token {
		signer.keyPurpose = pki.PlaybackKey
	}
	signer.macStates.New = func() any { return &macState{} }
	return signer
}

// AppendSigned appends the signed text form of state, which is safe in a URL path, a query and JSON.
func (s *Signer) AppendSigned(text []byte, state *State) []byte {
	work := s.macStates.Get().(*macState)
	key := s.getKeys(s.keyPurpose)[0]
	defer s.macStates.Put(work)
	signed := binary.BigEndian.AppendUint32(state.appendBinary(work.data[:0]), key.ID)
	copy(work.data[len(signed):], work.computeMAC(key, s.purpose, signed))
	return encoding.AppendEncode(hex.AppendEncode(text, work.data[:sessionSize]), work.data[sessionSize:])
}

// Verify returns the state that text holds, if its signature is valid. The caller checks State.ExpiresAt. It ignores what follows a
// dot, which is where a playback token has the signatures for the providers.
func (s *Signer) Verify(text []byte) (state State, valid bool) {
	work := s.macStates.Get().(*macState)
	defer s.macStates.Put(work)
	size, isWellFormed := decodeText(&work.data, text)
	if !isWellFormed {
		return State{}, false
	}
	keys := s.getKeys(s.keyPurpose)
	keyID := binary.BigEndian.Uint32(work.data[size:])
	keyIndex := slices.IndexFunc(keys, func(key pki.Key) bool { return key.ID == keyID })
	signed := work.data[:size+keyIDSize]
	if keyIndex < 0 || !hmac.Equal(work.data[len(signed):][:macSize], work.computeMAC(keys[keyIndex], s.purpose, signed)) {
		return State{}, false
	}
	return decodeState(work.data[:size]), true
}

// DecodeUnverified is Verify without the check of the signature. Anyone can forge its result, which may therefore only route a request.
func DecodeUnverified(text []byte) (state State, isWellFormed bool) {
	var data [binarySize]byte
	size, isWellFormed := decodeText(&data, text)
	if !isWellFormed {
		return State{}, false
	}
	return decodeState(data[:size]), true
}

// decodeText writes the binary form of text to data, and returns the size of the state with which that starts.
func decodeText(data *[binarySize]byte, text []byte) (size int, isWellFormed bool) {
	text, _, _ = bytes.Cut(text, []byte("."))
	// A CDN tells sessions apart by the text, so each state has only one valid spelling.
	if len(text) != textLength && len(text) != version1TextLength || slices.ContainsFunc(text[:2*sessionSize], isUpperCase) {
		return 0, false
	}
	_, hexErr := hex.Decode(data[:sessionSize], text[:2*sessionSize])
	length, base64Err := encoding.Decode(data[sessionSize:], text[2*sessionSize:])
	return sessionSize + length - keyIDSize - macSize, hexErr == nil && base64Err == nil && length == encoding.DecodedLen(len(text)-2*sessionSize)
}

func isUpperCase(character byte) bool { return character >= 'A' && character <= 'Z' }

// computeMAC authenticates purpose and signed.
func (w *macState) computeMAC(key pki.Key, purpose Purpose, signed []byte) []byte {
	if w.mac == nil || w.keyID != key.ID {
		w.keyID = key.ID
		w.mac = hmac.New(sha256.New, key.Secret)
	}
	w.mac.Reset()
	w.mac.Write(append(append(w.message[:0], byte(purpose)), signed...))
	return w.mac.Sum(w.digest[:0])[:macSize]
}
