package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"kiwara.example/steer/internal/admin"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/config/yamlfile"
	"kiwara.example/steer/internal/edge/service"
	"kiwara.example/steer/internal/lab/supervised"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/popagent/httpapi"
	"kiwara.example/steer/internal/runtime/host"
	"kiwara.example/steer/internal/runtime/logging"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/runtime/pki"
	"kiwara.example/steer/internal/runtime/transport"
	"kiwara.example/steer/internal/storage/vfs"
)

// deploymentFlags locate a deployment's files.
type deploymentFlags struct {
	Deployment string `help:"Deployment file." default:"deployment.yaml" env:"STEER_DEPLOYMENT" placeholder:"FILE"`
	Secrets    string `help:"Directory of certificates, tokens and keys." default:"secrets" env:"STEER_SECRETS" placeholder:"DIR"`
}

// loadDeployment is checkDeployment for a file that is already in force. A time without a zone was then taken as UTC.
func (f *deploymentFlags) loadDeployment(checks ...config.Check) (*config.Deployment, error) {
	deployment, err := f.checkDeployment(checks...)
	if errors.Is(err, yamlfile.ErrNoTimeZone) {
		return deployment, nil
	}
	return deployment, err
}

// checkDeployment reads and validates the deployment file, also with checks.
func (f *deploymentFlags) checkDeployment(checks ...config.Check) (*config.Deployment, error) {
	deployment, err := config.Load(f.Deployment, checks...)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w; name the deployment file with --deployment or STEER_DEPLOYMENT", err)
	}
	return deployment, err
}

func printWarnings(deployment *config.Deployment) {
	for _, warning := range deployment.ListWarnings() {
		fmt.Fprintln(os.Stderr, "warning:", warning)
	}
}

// nodeFlags select one node of a deployment.
type nodeFlags struct {
	deploymentFlags
	Name string `help:"The node's name in the deployment file." required:"" env:"STEER_NAME"`
	Data string `help:"The node's data directory (default: data/NAME)." env:"STEER_DATA" placeholder:"DIR"`
}

// loadNode also applies the default of f.Data.
func (f *nodeFlags) loadNode() (*config.Deployment, config.Node, error) {
	deployment, err := f.loadDeployment(admin.CheckPolicy, ledger.CheckPrepaidSeats)
	if err != nil {
		return nil, config.Node{}, err
	}
	if f.Data == "" {
		f.Data = "data/" + f.Name
	}
	self, found := node.FindSelf(deployment, topology.NodeID(f.Name), vfs.Default, f.Data)
	if !found {
		return nil, config.Node{}, fmt.Errorf("%s has no node named %q", f.Deployment, f.Name)
	}
	return deployment, self, nil
}

type bootstrapCommand struct{ nodeFlags }

func (c *bootstrapCommand) Run() error {
	if _, err := c.checkDeployment(settings.CheckStoredSize); err != nil {
		return err
	}
	deployment, self, err := c.loadNode()
	if err != nil {
		return err
	}
	if self.Role != config.RoleController && self.Role != config.RoleLedger {
		return fmt.Errorf("%s has role %s; only controllers and ledgers are bootstrapped", self.Name, self.Role)
	}
	return node.Bootstrap(deployment, topology.NodeID(self.Name), vfs.Default, c.Data)
}

// nodeCommand runs a node of the role that the command is named after.
type nodeCommand struct {
	nodeFlags
	LogLevel   slog.Level `help:"Lowest level to log: debug, info, warn or error." default:"info" env:"STEER_LOG_LEVEL"`
	Supervised bool       `help:"Take faults from a launcher on standard input, and report to it." hidden:""`
}

// publicFlags belong to the roles that have a public address.
type publicFlags struct {
	PublicCertificate string        `help:"PEM file with a certificate chain for the public address, in place of the node's own." env:"STEER_PUBLIC_CERTIFICATE" placeholder:"FILE"`
	PublicKey         string        `help:"PEM file with that certificate's private key (default: the certificate's file)." env:"STEER_PUBLIC_KEY" placeholder:"FILE"`
	PublicListen      string        `help:"Local address to which NAT maps the public address (default: the public address)." env:"STEER_PUBLIC_LISTEN" placeholder:"HOST:PORT"`
	ShutdownDelay     time.Duration `help:"After SIGTERM, fail /readyz and serve on for this time, in which a balancer removes the node." default:"0s" env:"STEER_SHUTDOWN_DELAY"`
	IdleTimeout       time.Duration `help:"Close a connection to the public address after this time without a request." default:"11m" env:"STEER_IDLE_TIMEOUT"`
}

// Validate implements kong's hook.
func (f publicFlags) Validate() error {
	switch {
	case f.IdleTimeout < time.Second:
		return fmt.Errorf("--idle-timeout is %v, expected at least 1s", f.IdleTimeout)
	case f.ShutdownDelay < 0:
		return fmt.Errorf("--shutdown-delay is %v, expected at least 0s", f.ShutdownDelay)
	case f.PublicKey != "" && f.PublicCertificate == "":
		return errors.New("--public-key needs --public-certificate")
	}
	return nil
}

// playerFlags configure an edge's interface for players.
type playerFlags struct {
	AnonymousSessions bool `help:"Steer players that have no playback token. For trials only." env:"STEER_ANONYMOUS_SESSIONS"`
	BehindBalancer    bool `help:"Players connect through a layer-4 balancer: close a connection instead of naming another edge." env:"STEER_BEHIND_BALANCER"`
}

type edgeCommand struct {
	nodeCommand
	publicFlags
	playerFlags
}

type popAgentCommand struct {
	nodeCommand
	publicFlags
}

func (c *nodeCommand) Run(ctx context.Context, command *kong.Context) error {
	return c.runNode(ctx, config.Role(command.Selected().Name), publicFlags{}, func(*host.Host) {})
}

// edgeGCPercent suits a heap that is mostly the TLS state of long-lived connections. See journal/connections.md.
const edgeGCPercent = 40

func (c *edgeCommand) Run(ctx context.Context) error {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(edgeGCPercent)
	}
	return c.runNode(ctx, config.RoleEdge, c.publicFlags, func(h *host.Host) { service.Mount(h, service.Options(c.playerFlags)) })
}

func (c *popAgentCommand) Run(ctx context.Context) error {
	return c.runNode(ctx, config.RolePopAgent, c.publicFlags, httpapi.Mount)
}

func (c *nodeCommand) runNode(ctx context.Context, expectedRole config.Role, public publicFlags, mountRole func(*host.Host)) error {
	deployment, self, err := c.loadNode()
	if err != nil {
		return err
	}
	if self.Role != expectedRole {
		return fmt.Errorf("%s has role %s in %s, not %s", self.Name, self.Role, c.Deployment, expectedRole)
	}
	secrets, err := pki.OpenStore(c.Secrets, self)
	if err != nil {
		return fmt.Errorf("load the secrets that steer init creates: %w", err)
	}
	// A closed log pipe must not end the node.
	signal.Ignore(syscall.SIGPIPE)
	logWriter := logging.NewWriter(os.Stderr)
	defer logWriter.Flush()
	options := host.Options{
		Self: self, Deployment: deployment, Secrets: secrets, DataDirectory: c.Data,
		PublicCertificate:   pki.KeyPairFiles{CertificateFile: public.PublicCertificate, KeyFile: public.PublicKey},
		PublicListenAddress: public.PublicListen, IdleTimeout: public.IdleTimeout, ShutdownDelay: public.ShutdownDelay,
		Logger: slog.New(slog.NewJSONHandler(logWriter, &slog.HandlerOptions{Level: c.LogLevel})).With("node", self.Name),
	}
	options.Clock = host.NewSystemClock()
	options.Transport = transport.New(secrets, topology.New(deployment), options.Logger)
	var process *supervised.Process
	if c.Supervised {
		process, err = supervised.Attach(os.Stdin, os.Stdout, &options)
		if err != nil {
			return err
		}
	}
	h, err := host.New(options)
	if err != nil {
		return err
	}
	mountRole(h)
	admin.Mount(ctx, h)
	if process != nil {
		return process.Run(ctx, h)
	}
	return h.Run(ctx)
}
