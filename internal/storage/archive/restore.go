package archive

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/controller"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/audit"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/durable"
	"kiwara.example/steer/internal/storage/replica"
)

// RestoreOptions are the inputs of Restore.
type RestoreOptions struct {
	// Topology is that of the deployment file. Its nodes replace the backup's.
	Topology     *topology.Topology
	Self         *topology.Node
	DeploymentID string
	// BackupPaths are backups or data directories of nodes with the role of Self.
	BackupPaths []string
	// AllowsMissingShards starts a shard that no backup covers with a former host's history, or an empty one.
	AllowsMissingShards bool
	// Sign, which may be nil, signs a ledger's generation with the certificate authority's key.
	Sign func(data []byte) ([]byte, error)
	Now  clock.Millis
}

// RestoreResult describes a restored node.
type RestoreResult struct {
	Sources []replica.RestoreSource
	// Settings is the version that a ledger puts in force, or nil for a controller.
	Settings *message.Settings
}

// Restore rebuilds a controller or ledger in d, which must be empty, from backups on the same file system. Its groups
// start halted.
func (d Directory) Restore(options RestoreOptions) (result RestoreResult, err error) {
	self := options.Self
	restore := replica.RestoreOptions{FileSystem: d.FileSystem, DataDirectory: d.Path, Self: topology.NodeID(self.Name),
		BackupDirectories: options.BackupPaths, Now: options.Now}
	var freeze *message.Freeze
	switch self.Role {
	case config.RoleController:
		restore.Groups = controller.ListGroups(options.Topology)
		restore.AllowsMissingGroups = options.AllowsMissingShards
		restore.LeftGroups = map[string][]replica.GroupID{}
		for _, path := range options.BackupPaths {
			restore.LeftGroups[path] = Directory{d.FileSystem, path}.listLeftShards()
		}
		restore.EncodeHalt = func(source replica.RestoreSource, term uint64) ([]byte, error) {
			return controller.EncodeHalt(options.Now, term, describeLoss(source)), nil
		}
	case config.RoleLedger:
		restore.Groups = ledger.ListGroups(options.Topology)
		restore.EncodeHalt = func(source replica.RestoreSource, term uint64) (_ []byte, err error) {
			state := ledger.NewState()
			if err := source.Log.Replay(audit.End, audit.End, state); err != nil {
				return nil, err
			}
			if freeze, err = findAuditedFreeze(source.Log, state.GetLastFreezeTime(), freeze); err != nil {
				return nil, err
			}
			result.Settings, err = buildRestoredSettings(state, options)
			halt := &message.Halt{Term: term, AtMs: int64(options.Now), Reason: describeLoss(source), Settings: result.Settings}
			return message.Encode(&message.LedgerRecord{Change: &message.LedgerRecord_Halt{Halt: halt}}), err
		}
	default:
		return result, fmt.Errorf("%s has role %s; only controllers and ledgers are restored", self.Name, self.Role)
	}
	for _, path := range options.BackupPaths {
		if err := (Directory{d.FileSystem, path}).requireOwner(options.DeploymentID, self.Role); err != nil {
			return result, err
		}
	}
	identity := &message.Identity{DeploymentId: options.DeploymentID, Node: self.Name, Role: string(self.Role)}
	if _, err := datadir.CheckIdentity(d.FileSystem, d.Path, identity); err != nil {
		return result, err
	}
	samples, err := mergeLogSamples(d.FileSystem, options.BackupPaths)
	freeze, freezeErr := findNewestFreeze(d.FileSystem, options.BackupPaths, options.DeploymentID)
	if err = errors.Join(err, freezeErr); err != nil {
		return result, err
	}
	result.Sources, err = replica.Restore(restore)
	if err == nil {
		err = d.writeFreeze(freeze, options.DeploymentID)
	}
	if err == nil && result.Settings != nil {
		// The ledgers need each other's new addresses before they can commit the halt.
		err = durable.WriteOwnedMessage(d.FileSystem, filepath.Join(d.Path, datadir.SettingsFile), result.Settings, options.DeploymentID)
	}
	if err == nil && len(samples) > 0 {
		err = durable.WriteFile(d.FileSystem, filepath.Join(d.Path, datadir.LogSamplesFile), samples)
	}
	if err != nil {
		return result, err
	}
	return result, datadir.WriteIdentity(d.FileSystem, d.Path, identity)
}

// describeLoss returns the reason of the halt, by which the audit log records what the restore lost.
func describeLoss(source replica.RestoreSource) string {
	if source.LastAt == 0 {
		return "restored with no backup of its records; all earlier records are lost"
	}
	return fmt.Sprintf("restored from a backup that ends at record %d of %s; later records are lost",
		source.Last.Index, source.LastAt.Time().Format(time.RFC3339Nano))
}

func buildRestoredSettings(state *ledger.State, options RestoreOptions) (*message.Settings, error) {
	if state.GetSettings() == nil {
		return nil, errors.New("the backup ends before the first version of the settings")
	}
	restored, err := state.GetSettings().BuildRestored(options.Topology.Deployment, options.Now)
	if err != nil {
		return nil, fmt.Errorf("the deployment file does not continue the backup's settings: %w", err)
	}
	if options.Sign != nil {
		restored.Generation.Signature, err = options.Sign(settings.EncodeGeneration(restored))
	}
	return restored, err
}

// requireOwner cannot check the deployment of a backup of format version 1, which names none.
func (d Directory) requireOwner(deploymentID string, role config.Role) error {
	groups, err := d.listGroups()
	if err != nil {
		return err
	}
	identity, err := datadir.ReadIdentity(d.FileSystem, d.Path)
	if err != nil {
		return err
	}
	if identity != nil && identity.DeploymentId != deploymentID {
		return fmt.Errorf("%w: %s is a backup of %s, and the secrets are those of deployment %s",
			datadir.ErrForeign, d.Path, datadir.Describe(identity), deploymentID)
	}
	isLedger := false
	if len(groups) > 0 {
		isLedger, err = d.isLedgerLog(groups[0])
	}
	if err == nil && isLedger != (role == config.RoleLedger) {
		err = fmt.Errorf("%s is not the backup of a %s", d.Path, role)
	}
	return err
}
