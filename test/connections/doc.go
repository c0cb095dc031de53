// Package connections tests and measures an edge's public address from outside, with real processes and one TLS
// connection for each player. It uses only the documented commands, so the flag -binary can name any release. The tests
// need Linux, nginx with its stream module, and the build tag extended. docs/performance.md has the commands.
package connections
