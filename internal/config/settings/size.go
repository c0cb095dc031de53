package settings

import (
	"fmt"

	"kiwara.example/steer/internal/config"
)

const (
	// maxVersionBytes keeps a version within one Raft entry.
	maxVersionBytes = 4<<20 - 4<<10
	// maxDeploymentBytes leaves the rest of a version to the overrides, the list of changes and the edits of commands.
	maxDeploymentBytes = 3 << 20
)

// CheckStoredSize is the config.Check that the settings can hold a deployment. Their form of it has all defaults and full
// indentation, so it may be larger than its file.
func CheckStoredSize(deployment *config.Deployment) error {
	data, err := deployment.Marshal()
	if err != nil {
		return err
	}
	if len(data) > maxDeploymentBytes {
		return fmt.Errorf("the stored form of the deployment has %d bytes, above the limit of %d", len(data), maxDeploymentBytes)
	}
	_, err = config.Parse("the stored form of the deployment", data)
	return err
}
