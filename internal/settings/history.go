package settings

import (
	"errors"
	"fmt"
	"slices"

	"kiwara.example/steer/internal/message"
)

// retainedVersionCount bounds the versions that a rollback can reach. The audit log keeps all of them.
const retainedVersionCount = 64

// ErrVersionConflict means that another change was committed after the version that a change was based on.
var ErrVersionConflict = errors.New("another change to the settings was committed first")

// History is the part of the ledger's replicated state that holds the settings. The zero value is empty.
type History struct {
	versions []*message.Settings
	current  *Settings
}

// Apply appends next if it directly follows the current version. On an error, nothing changes.
func (h *History) Apply(next *message.Settings) (*Settings, error) {
	if currentVersion := h.GetCurrentMessage().GetVersion(); next.Version != currentVersion+1 {
		return nil, fmt.Errorf("%w: version %d does not follow %d", ErrVersionConflict, next.Version, currentVersion)
	}
	decoded, err := Decode(next)
	if err != nil {
		return nil, err
	}
	retained := h.versions[max(0, len(h.versions)-retainedVersionCount+1):]
	h.versions, h.current = append(slices.Clone(retained), next), decoded
	return decoded, nil
}

// GetCurrent returns the newest version, or nil if the history is empty.
func (h *History) GetCurrent() *Settings { return h.current }

// GetCurrentMessage returns the newest version in encoded form, or nil if the history is empty.
func (h *History) GetCurrentMessage() *message.Settings {
	if len(h.versions) == 0 {
		return nil
	}
	return h.versions[len(h.versions)-1]
}

// Snapshot returns the retained versions. Later calls of Apply do not change the result.
func (h *History) Snapshot() *message.SettingsHistory {
	return &message.SettingsHistory{Versions: h.versions}
}

// Restore replaces the history with snapshot, which may be nil.
func (h *History) Restore(snapshot *message.SettingsHistory) error {
	restored := History{versions: snapshot.GetVersions()}
	if encoded := restored.GetCurrentMessage(); encoded != nil {
		var err error
		if restored.current, err = Decode(encoded); err != nil {
			return err
		}
	}
	*h = restored
	return nil
}
