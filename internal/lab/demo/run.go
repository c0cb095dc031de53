package demo

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/runtime/pki"
	"kiwara.example/steer/web"
)

// Run serves the demo page on a free loopback port until ctx is done, and prints its progress to output.
func Run(ctx context.Context, options Options, output io.Writer) error {
	playersDirectory, err := installPlayers(ctx, output)
	if err != nil {
		return err
	}
	// Each run is a new deployment, so it cannot use the secrets and stores of an earlier one.
	options.Directory, err = os.MkdirTemp(options.Directory, "demo-")
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "Starting the cluster, the live stream and two nginx origins in %s (about 15 s)\n", options.Directory)
	options.Regions = []string{"local"}
	options.Stream.Picture = Picture{Height: 360, FramesPerSecond: 25}
	service, err := Start(ctx, options)
	if err != nil {
		return err
	}
	defer service.Close()
	site, err := service.NewSite(playersDirectory)
	if err != nil {
		return err
	}
	siteURL, err := service.startHTTPServer(site)
	if err != nil {
		return err
	}
	operatorHints, err := service.formatOperatorHints()
	if err != nil {
		return err
	}
	siteURL += "/"
	if options.HasSharedPlaylists {
		siteURL += "?without-module"
	}
	fmt.Fprintf(output, "Open %s in Chrome. Ctrl-C stops everything.\n%s", siteURL, operatorHints)
	<-ctx.Done()
	return nil
}

// formatOperatorHints returns the dashboard's URL, and the variables that direct the operator's commands at the cluster.
func (s *Service) formatOperatorHints() (string, error) {
	token, err := pki.ReadToken(s.Cluster.SecretsDirectory, pki.ReadOnly)
	if err != nil {
		return "", err
	}
	dashboardURL := pki.BuildBaseURL(s.ListNodes(config.RoleLedger)[0].AdminAddress)
	return fmt.Sprintf("dashboard  %s/#token=%s\ncommands   export STEER_DEPLOYMENT=%s STEER_SECRETS=%s\n",
		dashboardURL, token, s.Cluster.GetDeploymentPath(), s.Cluster.SecretsDirectory), nil
}

// installPlayers returns a node_modules directory, in the user's cache, with the players that the lock file pins.
func installPlayers(ctx context.Context, output io.Writer) (string, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	lockFile, _ := web.Demo.ReadFile("package-lock.json")
	packageFile, _ := web.Demo.ReadFile("package.json")
	directory := filepath.Join(cache, "steer", fmt.Sprintf("players-%.8x", sha256.Sum256(lockFile)))
	modules := filepath.Join(directory, "node_modules")
	// npm writes this file last.
	if _, err := os.Stat(filepath.Join(modules, ".package-lock.json")); err == nil {
		return modules, nil
	}
	fmt.Fprintf(output, "Installing hls.js, dash.js and Shaka Player with npm into %s\n", directory)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	for name, content := range map[string][]byte{"package.json": packageFile, "package-lock.json": lockFile} {
		if err := os.WriteFile(filepath.Join(directory, name), content, 0o644); err != nil {
			return "", err
		}
	}
	command := exec.CommandContext(ctx, "npm", "ci", "--omit=dev", "--ignore-scripts", "--no-audit", "--no-fund")
	command.Dir = directory
	if log, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("the demo installs its players with npm: %w\n%s", err, bytes.TrimSpace(log))
	}
	return modules, nil
}
