package settings

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/protocol/message"
)

// Limits of the history. The audit log keeps all versions.
const (
	// retainedVersionCount bounds the versions that changed the deployment.
	retainedVersionCount = 64
	// retainedOverrideVersionCount bounds the versions that changed only overrides.
	retainedOverrideVersionCount = 1000
)

// ErrVersionConflict means that another change was committed after the version that a change was based on.
var ErrVersionConflict = errors.New("another change to the settings was committed first")

// History is the part of the ledger's replicated state that holds the settings. The zero value is empty.
type History struct {
	versions []*message.Settings
	current  *Settings
}

// Apply appends next if it directly follows the current version. On an error, nothing changes.
func (h *History) Apply(next *message.Settings) (*Settings, error) {
	if currentVersion := h.GetCurrentMessage().GetVersion(); !isSuccessor(next, currentVersion) {
		return nil, fmt.Errorf("%w: version %d does not follow %d", ErrVersionConflict, next.Version, currentVersion)
	}
	decoded, err := Decode(next)
	if err != nil {
		return nil, err
	}
	h.versions = appendVersion(h.versions, next)
	h.current = decoded
	return decoded, nil
}

// appendVersion returns a new list of the versions to retain. Of one that changed only overrides and is not the newest,
// only the description stays.
func appendVersion(versions []*message.Settings, next *message.Settings) []*message.Settings {
	all := append(slices.Clone(versions), next)
	// A log of format 1 records no credentials, and must replay to its snapshots.
	if !slices.ContainsFunc(all, func(version *message.Settings) bool { return version.Credential != "" }) {
		return all[max(0, len(all)-retainedVersionCount):]
	}
	var deploymentIndices []int
	var deploymentYAML []byte
	for index, version := range all {
		if version.DeploymentYaml != nil && !bytes.Equal(version.DeploymentYaml, deploymentYAML) {
			deploymentYAML = version.DeploymentYaml
			deploymentIndices = append(deploymentIndices, index)
		} else if version.DeploymentYaml != nil && version != next {
			all[index] = proto.CloneOf(version)
			all[index].DeploymentYaml = nil
			all[index].Overrides = nil
			all[index].FileCap = ""
			all[index].ReplacedValues = nil
			all[index].FieldChanges = nil
			all[index].RemovedLedgers = nil
			all[index].FormerHosts = nil
			all[index].Generation = nil
			all[index].FormerPrices = nil
			all[index].FormerContracts = nil
		}
	}
	deploymentIndices = deploymentIndices[max(0, len(deploymentIndices)-retainedVersionCount):]
	all = all[deploymentIndices[0]:]
	excessCount := len(all) - len(deploymentIndices) - retainedOverrideVersionCount
	var retained []*message.Settings
	for _, version := range all {
		if version.DeploymentYaml == nil && excessCount > 0 {
			excessCount--
		} else {
			retained = append(retained, version)
		}
	}
	return retained
}

// FindVersion returns the version with that number, or the newest for 0, with its deployment. versions are those of a
// Snapshot. It returns nil if the version is not among them.
func FindVersion(versions []*message.Settings, number uint64) *message.Settings {
	var lastComplete *message.Settings
	for index, version := range versions {
		if version.DeploymentYaml != nil {
			lastComplete = version
		}
		if version.Version == number || number == 0 && index == len(versions)-1 {
			complete := proto.CloneOf(version)
			complete.DeploymentYaml = lastComplete.GetDeploymentYaml()
			complete.FileCap = lastComplete.GetFileCap()
			return complete
		}
	}
	return nil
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
		restored.current, err = Decode(encoded)
		if err != nil {
			return err
		}
	}
	*h = restored
	return nil
}
