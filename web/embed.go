// Package web holds the browser module that an edge serves, and the demo page.
package web

import "embed"

// PlayerModule is the ES module that connects hls.js, dash.js and Shaka Player to an edge.
//
//go:embed player.js
var PlayerModule []byte

// Demo is the demo page, and the npm manifests that pin the players that it loads.
//
//go:embed demo package.json package-lock.json
var Demo embed.FS
