package config

import (
	"fmt"

	"go.yaml.in/yaml/v4"

	"kiwara.example/steer/internal/config/yamlfile"
)

// Check is a validation beyond Deployment.Validate. It receives a valid deployment, and may return
// yamlfile.FieldErrors to have lines added.
type Check func(*Deployment) error

// Parse decodes a deployment, applies its defaults and validates it. Errors have the form name:line: message.
// With yamlfile.ErrNoTimeZone, it also returns the deployment.
func Parse(name string, data []byte, checks ...Check) (*Deployment, error) {
	return ParseChange(0, name, data, checks...)
}

// ParseChange is Parse for the file of an existing deployment. Its replicaCount replaces the default, unless that is 0.
func ParseChange(replicaCount int, name string, data []byte, checks ...Check) (*Deployment, error) {
	deployment := &Deployment{ReplicaCount: replicaCount}
	document, decodeErr := yamlfile.Decode(name, data, deployment)
	if document == nil {
		return nil, decodeErr
	}
	if document.IsEmpty() {
		return nil, fmt.Errorf("%s:1: the file is empty; steer init writes an example where there is no file", name)
	}
	deployment.ApplyDefaults()
	for _, check := range append([]Check{(*Deployment).Validate}, checks...) {
		if err := check(deployment); err != nil {
			return nil, document.Locate(err)
		}
	}
	return deployment, decodeErr
}

// Load parses the deployment file at path, whose nodes must have their addresses.
func Load(path string, checks ...Check) (*Deployment, error) {
	return LoadChange(0, path, checks...)
}

// LoadChange is Load with the replicaCount of ParseChange.
func LoadChange(replicaCount int, path string, checks ...Check) (*Deployment, error) {
	data, err := yamlfile.Read(path)
	if err != nil {
		return nil, err
	}
	return ParseChange(replicaCount, path, data, append([]Check{(*Deployment).RequireAddresses}, checks...)...)
}

// Marshal returns d as a deployment file.
func (d *Deployment) Marshal() ([]byte, error) { return yaml.Dump(d) }
