// Package deploy holds the files that put steer on machines.
package deploy

import _ "embed" // Example is embedded.

// Example is the deployment file that steer init writes.
//
//go:embed example.yaml
var Example []byte
