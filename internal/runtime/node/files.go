package node

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/durable"
	"kiwara.example/steer/internal/storage/vfs"
)

// diskUsageInterval is the period at which a node measures the free space of its data directory.
const diskUsageInterval = 10 * clock.Second

// dataFiles is the part of a Node that keeps the small files of its data directory.
//
// A directory that does not name its owner is of format version 1, or has a damaged identity file. It may be foreign, and
// its settings may have no checksum. Unless their own file names this deployment, the node obeys them, but
// passes nothing on until another node has confirmed or replaced them. It names the directory once its replicas, if it has
// any, have recovered too.
type dataFiles struct {
	fileSystem    vfs.FS
	dataDirectory string
	deploymentID  string
	files         *durable.FileSet
	// unstoredIdentity is nil once the directory names its owner.
	unstoredIdentity *message.Identity
	// isUnconfirmed is set while the settings and unconfirmedFreeze may be foreign.
	isUnconfirmed     bool
	unconfirmedFreeze *message.Freeze
	// setAside, which may be nil, are unconfirmed settings that earlier ones have replaced. The ledger takes them if most nodes have the same.
	setAside *settings.Settings
	// lastWrite follows all earlier writes.
	lastWrite *durable.Task
	// copiedRecordsVersion is the argument of SetCopiedRecordsVersion, or nil.
	copiedRecordsVersion *uint64

	diskUsage           vfs.DiskUsage
	diskUsageMeasuredAt clock.Millis
}

// openDataDirectory refuses a foreign directory, and reads the stored settings and freeze. A damaged file is skipped,
// since peers have both.
func (n *Node) openDataDirectory(options Options) error {
	n.dataFiles = dataFiles{
		fileSystem: options.FileSystem, dataDirectory: options.DataDirectory, deploymentID: options.DeploymentID,
		files: durable.NewFileSet(options.FileSystem, options.DataDirectory, options.RunInBackground, n.logger),
	}
	if err := durable.CreateDirectory(n.fileSystem, n.dataDirectory); err != nil {
		return fmt.Errorf("create the data directory: %w", err)
	}
	identity := &message.Identity{DeploymentId: options.DeploymentID, Node: string(n.self), Role: string(n.role)}
	isIdentified, err := datadir.CheckIdentity(n.fileSystem, n.dataDirectory, identity)
	if err != nil {
		return err
	}
	if !isIdentified {
		n.unstoredIdentity = identity
	} else if _, err := n.files.Read(datadir.IdentityFile, identity); err != nil {
		return err
	}
	storedFreeze := &message.Freeze{}
	storedSettings := &message.Settings{}
	_, freezeErr := n.readFile(datadir.FreezeFile, storedFreeze)
	hasOwnSettings, settingsErr := n.readFile(datadir.SettingsFile, storedSettings)
	setAside := &message.Settings{}
	_, setAsideErr := n.readFile(datadir.UnconfirmedSettingsFile, setAside)
	if err := errors.Join(freezeErr, settingsErr, setAsideErr); err != nil {
		return err
	}
	if setAside.Version != 0 {
		n.setAside, _ = settings.Decode(setAside) // The node decoded it before it stored it.
	}
	if storedFreeze.ChangedAtMs != 0 {
		n.freeze = storedFreeze
	}
	if !isIdentified && !hasOwnSettings && (n.freeze != nil || storedSettings.Version != 0) {
		n.isUnconfirmed = true
		n.unconfirmedFreeze = n.freeze
	}
	if storedSettings.Version == 0 {
		return nil
	}
	if isIdentified && !hasOwnSettings {
		// An earlier release wrote the file.
		n.writeFile(datadir.SettingsFile, storedSettings)
	}
	if decoded, err := settings.Decode(storedSettings); err != nil {
		n.logger.Error("stored settings rejected", "version", storedSettings.Version, "error", err)
	} else {
		n.setSettings(decoded)
	}
	return nil
}

// readFile leaves content empty if the file is absent or damaged. It fails only for the format of a later release.
// isOwn reports whether the file names this deployment.
func (n *Node) readFile(name string, content proto.Message) (isOwn bool, err error) {
	deploymentID, err := n.files.Read(name, content)
	if errors.Is(err, durable.ErrDamaged) && n.unstoredIdentity != nil {
		// In format version 1, the file is the bare message.
		data, readErr := durable.ReadFile(n.fileSystem, filepath.Join(n.dataDirectory, name))
		err = errors.Join(readErr, proto.Unmarshal(data, content))
	}
	if errors.Is(err, durable.ErrFormatVersion) {
		return false, err
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Error("stored file is unreadable", "file", name, "error", err)
		proto.Reset(content)
	}
	return err == nil && deploymentID == n.deploymentID, nil
}

// writeFile stores content, which must not change, in the background. A node obeys an order that it cannot store.
func (n *Node) writeFile(name string, content proto.Message) {
	deploymentID := n.deploymentID
	if n.isUnconfirmed {
		deploymentID = ""
	}
	n.files.Write(name, content, deploymentID)
	n.lastWrite = n.files.GetLastWrite()
}

// GetLastWrite returns the write of the file that the node has changed last. Wait for it outside the node's calls.
func (n *Node) GetLastWrite() *durable.Task { return n.lastWrite }

// confirmSettings replaces unconfirmed settings by current, which is from a ledger or a peer, whatever their version is.
func (n *Node) confirmSettings(current *message.Settings) {
	if !n.isUnconfirmed || current == nil {
		return
	}
	if decoded, err := settings.Decode(current); err == nil && decoded.LacksRevision(n.settings.GetRevision()) {
		n.setAside = n.settings
		n.writeFile(datadir.UnconfirmedSettingsFile, n.setAside.GetMessage())
		n.logger.Warn("later settings of a directory that names no deployment are set aside, until a majority of the nodes has the same",
			"version", n.setAside.Version, "author", n.setAside.GetMessage().Author, "changes", n.setAside.GetMessage().Changes)
	}
	n.isUnconfirmed = false
	if !proto.Equal(current, n.settings.GetMessage()) && n.freeze == n.unconfirmedFreeze {
		// The freeze may be as foreign or as damaged as the settings. Peers have the right one.
		n.freeze = nil
	}
	n.applyFreeze()
	n.writeFile(datadir.FreezeFile, n.freeze)
	n.receivedVersion = 0
	n.replaceSettings(current)
}

// getConfirmedVersion returns the version of the settings that the node may name to its peers.
func (n *Node) getConfirmedVersion() uint64 {
	if n.isUnconfirmed {
		return 0
	}
	return n.settings.Version
}

// getConfirmedFreeze returns the freeze that the node may pass on, or nil.
func (n *Node) getConfirmedFreeze() *message.Freeze {
	if n.isUnconfirmed && n.freeze == n.unconfirmedFreeze {
		return nil
	}
	return n.freeze
}

func (n *Node) isRecovering() bool {
	return n.replicas != nil && n.replicas.IsRecovering()
}

// maintainDataDirectory names the directory once its content is confirmed, repairs its small files, and applies the audit
// log's retention.
func (n *Node) maintainDataDirectory() {
	n.files.CheckFiles(n.now)
	if n.unstoredIdentity != nil && !n.isUnconfirmed && !n.isRecovering() {
		n.writeFile(datadir.IdentityFile, n.unstoredIdentity)
		n.unstoredIdentity = nil
	}
	if n.replicas != nil && !n.isUnconfirmed {
		n.replicas.PruneAuditLogs(clock.FromDuration(n.settings.Topology.Deployment.AuditRetention))
	}
}

func (n *Node) buildDiskStatus() *message.DiskStatus {
	if n.now-n.diskUsageMeasuredAt >= diskUsageInterval {
		n.diskUsageMeasuredAt = n.now
		n.diskUsage, _ = n.fileSystem.GetDiskUsage(n.dataDirectory) // A total of 0 stands for an unknown size.
	}
	disk := &message.DiskStatus{TotalBytes: n.diskUsage.TotalBytes, AvailableBytes: n.diskUsage.AvailableBytes}
	if n.replicas != nil {
		disk.SyncMs = int64(n.replicas.MeasureSyncDuration())
	}
	return disk
}
