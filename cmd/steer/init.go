package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kiwara.example/steer/deploy"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/runtime/pki"
	"kiwara.example/steer/internal/signing"
)

type initCommand struct {
	deploymentFlags
	Renew bool `help:"Also replace the certificates that are still valid, such as after a change of address or before they expire."`
}

func (c *initCommand) Run() error {
	if _, err := os.Stat(c.Deployment); errors.Is(err, fs.ErrNotExist) {
		if err := os.WriteFile(c.Deployment, deploy.Example, 0o644); err != nil {
			return err
		}
		fmt.Printf("Wrote an example to %s. After editing its nodes, run steer init --renew.\n", c.Deployment)
	}
	deployment, err := config.Load(c.Deployment)
	if err != nil {
		return err
	}
	printWarnings(deployment)
	if err := c.issueCertificates(deployment.Nodes); err != nil {
		return err
	}
	createdCount, err := pki.CreateProviderTokens(c.Secrets, deployment.Providers)
	if createdCount > 0 {
		fmt.Printf("Created %d provider tokens. Give each provider only its own %s.\n", createdCount, filepath.Join(c.Secrets, "tokens", "provider-NAME"))
	}
	if err != nil {
		return err
	}
	keyPaths, err := signing.CreateKeys(c.Secrets, deployment.Providers)
	for _, path := range keyPaths {
		fmt.Printf("Created the signing key %s. Copy its directory to every edge.\n", path)
	}
	return err
}

func (c *initCommand) issueCertificates(nodes []config.Node) error {
	if !pki.Exists(c.Secrets) {
		if err := pki.Create(c.Secrets, nodes); err != nil {
			return err
		}
		fmt.Printf("Created an authority, %d node certificates, tokens and keys in %s.\n", len(nodes), c.Secrets)
		return nil
	}
	var count int
	var err error
	if c.Renew {
		count, err = pki.RenewCertificates(c.Secrets, nodes)
	} else {
		nodes = slices.DeleteFunc(nodes, func(node config.Node) bool { return pki.HasCertificate(c.Secrets, node) })
		count, err = len(nodes), pki.IssueCertificates(c.Secrets, nodes)
	}
	if err != nil {
		return err
	}
	fmt.Printf("Issued %d node certificates in %s.\n", count, c.Secrets)
	return nil
}

type rotateCommand struct {
	deploymentFlags
	Secret string           `arg:"" help:"authority, admin, read-only, node-api, pop, log-stream, backend, provider-NAME, signing-NAME, playback or directive."`
	Step   pki.RotationStep `arg:"" enum:"add,activate,retire" help:"add, then activate, then retire. Copy the changed files to every machine after each step."`
}

func (c *rotateCommand) Run() error {
	deployment, err := c.loadDeployment()
	if err != nil {
		return err
	}
	provider, isSigningKey := strings.CutPrefix(c.Secret, signing.SecretPrefix)
	if isSigningKey {
		err = signing.Rotate(c.Secrets, deployment.Providers, provider, c.Step)
	} else {
		err = pki.Rotate(c.Secrets, c.Secret, c.Step, deployment.Nodes)
	}
	if err != nil {
		return err
	}
	fmt.Printf("Done. Copy the changed files of %s to every machine; nodes load them within %v.\n", c.Secrets, pki.ReloadInterval)
	if isSigningKey && c.Step != pki.StepActivate {
		fmt.Printf("Update the keys that the CDN of %s accepts.\n", provider)
	}
	switch c.Step {
	case pki.StepAdd:
		fmt.Printf("Then run: steer rotate %s activate\n", c.Secret)
	case pki.StepActivate:
		fmt.Printf("Once no client or playback token depends on the old secret, run: steer rotate %s retire\n", c.Secret)
	case pki.StepRetire:
		fmt.Println("That completes the rotation.")
	}
	return nil
}
