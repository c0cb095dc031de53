// Package scenarios holds the scenario files, and embeds the one that runs without a file.
package scenarios

import _ "embed" // Required by go:embed.

// Demo is the content of demo.yaml.
//
//go:embed demo.yaml
var Demo []byte
