package main

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
)

type versionCommand struct{}

// Run prints the module version, which the go command derives from the tag or commit of the checkout.
func (versionCommand) Run() error {
	build, found := debug.ReadBuildInfo()
	if !found {
		return errors.New("the binary has no build information")
	}
	fmt.Printf("steer %s %s %s/%s\n", build.Main.Version, build.GoVersion, runtime.GOOS, runtime.GOARCH)
	return nil
}
