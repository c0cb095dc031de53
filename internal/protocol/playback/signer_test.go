package playback

import (
	"bytes"
	"testing"

	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/pki"
)

var (
	oldKey = pki.Key{ID: 1, Secret: []byte("old")}
	newKey = pki.Key{ID: 2, Secret: []byte("new")}

	exampleState = State{
		Session: 0xfedcba9876543210, ExpiresAt: 1<<48 - 1, IssuedAt: 1_799_000_000_001, PollDueAt: 1_799_000_000_002, MovedAt: 3,
		Ceiling: player.Grant{CeilingUntil: 1_799_000_000_004, Kbps: 65_535, Clock: 1<<player.ClockIDBits - 1}, Cohort: 0x01020304, Path: 5, PreviousPath: 65_535, PricedPath: 7,
	}
)

func newTestSigner(purpose Purpose, keys ...pki.Key) *Signer {
	return NewSigner(purpose, func(pki.KeyPurpose) []pki.Key { return keys })
}

func TestSignedStateSurvivesAKeyRotation(t *testing.T) {
	text := newTestSigner(Token, oldKey).AppendSigned(nil, &exampleState)
	if !bytes.HasPrefix(text, []byte("fedcba9876543210")) {
		t.Errorf("text is %s, expected the session as its prefix", text)
	}
	if state, valid := newTestSigner(Token, newKey, oldKey).Verify(text); !valid || state != exampleState {
		t.Errorf("Verify returned %+v, %v; expected %+v", state, valid, exampleState)
	}
	if _, valid := newTestSigner(Token, newKey).Verify(text); valid {
		t.Error("text that a removed key signed is valid")
	}
}

func TestTextIsInvalidForAnotherPurposeOrAfterAnyChange(t *testing.T) {
	signer := newTestSigner(Reload, oldKey)
	text := signer.AppendSigned(nil, &exampleState)
	if _, valid := newTestSigner(GateState, oldKey).Verify(text); valid {
		t.Error("a reload state is valid as a playback token")
	}
	for index := range text {
		for character := range 256 {
			changed := bytes.Clone(text)
			changed[index] = byte(character)
			if _, valid := signer.Verify(changed); valid != bytes.Equal(changed, text) {
				t.Fatalf("validity of %q is %v", changed, valid)
			}
		}
	}
}

func TestStateKeepsItsKindBesideCoversManifest(t *testing.T) {
	state := exampleState
	state.Kind = player.Passive
	state.Ceiling.CoversManifest = true
	if decoded := decodeState(state.appendBinary(nil)); decoded != state {
		t.Errorf("decoded %+v, expected %+v", decoded, state)
	}
}

// Tokens of 5a9f0395 name a ceiling group and have no flag for it.
func TestStateWithoutFlagsKeepsItsGroup(t *testing.T) {
	state := exampleState
	state.LacksGroup = true
	data := state.appendBinary(nil)
	if !decodeState(data).LacksGroup {
		t.Error("LacksGroup is false after a round trip, expected true")
	}
	data[stateSize-2] = byte(player.Standard)
	if decodeState(data).LacksGroup {
		t.Error("LacksGroup is true for a state without flags, expected false")
	}
}
