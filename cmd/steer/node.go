package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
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
	"kiwara.example/steer/internal/popagent/httpapi"
	"kiwara.example/steer/internal/runtime/host"
	"kiwara.example/steer/internal/runtime/logging"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/runtime/pki"
	"kiwara.example/steer/internal/runtime/transport"
	"kiwara.example/steer/internal/storage/replica"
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
	for _, warning := range topology.New(deployment).ListWarnings() {
		fmt.Fprintln(os.Stderr, "warning:", warning)
	}
}

// nodeFlags select one node of a deployment.
type nodeFlags struct {
	deploymentFlags
	Name string `help:"The node's name in the deployment file." env:"STEER_NAME"`
	Data string `help:"The node's data directory (default: data/NAME)." env:"STEER_DATA" placeholder:"DIR"`
}

// loadNode also applies the default of f.Data.
func (f *nodeFlags) loadNode() (*config.Deployment, config.Node, error) {
	if f.Name == "" {
		return nil, config.Node{}, errors.New("missing flags: --name")
	}
	deployment, err := f.loadDeployment(admin.CheckPolicy)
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

type bootstrapCommand struct {
	nodeFlags
	Until time.Time `help:"Succeed without a change if the store exists, or after this RFC 3339 time. For a script that precedes every start." placeholder:"TIME"`
}

func (c *bootstrapCommand) Run() error {
	if !c.Until.IsZero() && time.Now().After(c.Until) {
		return nil
	}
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
	err = node.Bootstrap(deployment, topology.NodeID(self.Name), vfs.Default, c.Data)
	if !c.Until.IsZero() && errors.Is(err, replica.ErrExists) {
		return nil
	}
	return err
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
	Pool         string `help:"Join this pool of the deployment file, with no data directory. --name is then the edge's name within the pool (default: random)." env:"STEER_POOL" placeholder:"NAME"`
	AdminAddress string `help:"With --pool: the admin address, at which the ledgers reach this edge." env:"STEER_ADMIN_ADDRESS" placeholder:"HOST:PORT"`
}

// loadEdge returns the named edge, or a new member of the pool.
func (c *edgeCommand) loadEdge() (*config.Deployment, config.Node, error) {
	if c.Pool == "" {
		deployment, self, err := c.loadNode()
		switch {
		case err == nil && self.IsPool:
			err = fmt.Errorf("%s is a pool in %s; join it with --pool %[1]s", self.Name, c.Deployment)
		case c.AdminAddress != "":
			err = errors.New("--admin-address needs --pool; a named edge has its admin_address in the deployment file")
		}
		return deployment, self, err
	}
	name, err := config.BuildMemberName(c.Pool, cmp.Or(c.Name, strings.ToLower(rand.Text()[:8])))
	if err != nil {
		return nil, config.Node{}, err
	}
	if _, _, err := net.SplitHostPort(c.AdminAddress); err != nil {
		return nil, config.Node{}, fmt.Errorf("--pool needs --admin-address HOST:PORT: %w", err)
	}
	deployment, self, err := (&nodeFlags{deploymentFlags: c.deploymentFlags, Name: c.Pool}).loadNode()
	if err == nil && !self.IsPool {
		err = fmt.Errorf("%s does not have pool: true in %s", c.Pool, c.Deployment)
	}
	self.Name, self.AdminAddress = name, c.AdminAddress
	return deployment, self, err
}

type popAgentCommand struct {
	nodeCommand
	publicFlags
}

func (c *nodeCommand) Run(ctx context.Context, command *kong.Context) error {
	return c.runNode(ctx, c.loadNode, config.Role(command.Selected().Name), publicFlags{}, func(*host.Host) {})
}

// edgeGCPercent suits a heap that is mostly the TLS state of long-lived connections. See journal/connections.md.
const edgeGCPercent = 40

func (c *edgeCommand) Run(ctx context.Context) error {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(edgeGCPercent)
	}
	c.BehindBalancer = c.BehindBalancer || c.Pool != ""
	return c.runNode(ctx, c.loadEdge, config.RoleEdge, c.publicFlags, func(h *host.Host) { service.Mount(h, service.Options(c.playerFlags)) })
}

func (c *popAgentCommand) Run(ctx context.Context) error {
	return c.runNode(ctx, c.loadNode, config.RolePopAgent, c.publicFlags, httpapi.Mount)
}

func (c *nodeCommand) runNode(ctx context.Context, load func() (*config.Deployment, config.Node, error), expectedRole config.Role, public publicFlags,
	mountRole func(*host.Host),
) error {
	deployment, self, err := load()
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
