// Package upgrade checks that this build opens what earlier releases have stored. The scripts in testdata made each directory
// there with that release's binary. Never edit one. Its secrets protect nothing.
package upgrade
