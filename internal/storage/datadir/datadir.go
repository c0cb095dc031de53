// Package datadir names the small files of a node's data directory, and checks whose the directory is.
package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/storage/durable"
	"kiwara.example/steer/internal/storage/vfs"
)

// Each of these files holds one message, as durable.WriteMessage stores it.
const (
	// IdentityFile holds a message.Identity. A directory of format version 1 has none.
	IdentityFile = "identity.pb"
	// SettingsFile and FreezeFile hold the operator's last orders, so that a restarted node obeys them without a ledger.
	SettingsFile = "settings.pb"
	FreezeFile   = "freeze.pb"
	// UnconfirmedSettingsFile holds settings of unknown origin that the ledger's earlier ones have replaced.
	UnconfirmedSettingsFile = "unconfirmed-settings.pb"
	// MetersFile holds a pop-agent's readings from the start of the budget window.
	MetersFile = "meters.pb"
	// PeersFile holds the settings versions that a pop-agent's peers have confirmed.
	PeersFile = "peers.pb"
	// PositionsFile holds the epoch and batch number that an edge has applied of each shard.
	PositionsFile = "positions.pb"
	// ClocksFile has an edge's message.StoredClocks.
	ClocksFile = "clocks.pb"
)

// MessageFiles lists the files above.
var MessageFiles = []string{IdentityFile, SettingsFile, FreezeFile, UnconfirmedSettingsFile, MetersFile, PeersFile, PositionsFile, ClocksFile}

// Frames are appended to each of these files.
const (
	// RaftStoreFile holds the Raft logs of a controller or ledger, as frames of message.StoreFrame.
	RaftStoreFile = "raft.log"
	// LogSamplesFile holds a ledger's samples of the CDN logs, as frames of message.LogChanges.
	LogSamplesFile = "samples.log"
)

// LogSamplesDigestFile is only in a backup. It has the SHA-256 of LogSamplesFile, which would look whole without its end, or with zeros there.
const LogSamplesDigestFile = "samples-digest.pb"

// The files of these directories of a ledger have the suffix MessageSuffix.
const (
	// HistoryDirectory has one message.StatusHistory in each file.
	HistoryDirectory = "history"
	// MinuteDirectory has the files of a minutes.Store.
	MinuteDirectory = "minutes"
	MessageSuffix   = ".pb"
)

// ErrForeign means that a data directory or a backup belongs to another deployment or node.
var ErrForeign = errors.New("foreign directory")

// ReadIdentity returns the owner of directory. It returns nil if the file is absent, damaged or unreadable. The content
// of such a directory must be confirmed by the node's peers.
func ReadIdentity(fileSystem vfs.FS, directory string) (*message.Identity, error) {
	identity := &message.Identity{}
	switch err := durable.ReadMessage(fileSystem, filepath.Join(directory, IdentityFile), identity); {
	case err == nil:
		return identity, nil
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) || durable.IsUnreadable(err):
		return nil, nil
	default:
		return nil, err
	}
}

// CheckIdentity reports whether directory names its owner, and returns ErrForeign if that is not expected.
func CheckIdentity(fileSystem vfs.FS, directory string, expected *message.Identity) (isIdentified bool, err error) {
	stored, err := ReadIdentity(fileSystem, directory)
	if stored == nil {
		return false, err
	}
	if !proto.Equal(stored, expected) {
		return false, fmt.Errorf("%w: %s belongs to %s, and this is %s; use this node's own directory, or an empty one",
			ErrForeign, directory, Describe(stored), Describe(expected))
	}
	return true, nil
}

// WriteIdentity makes identity the owner of directory.
func WriteIdentity(fileSystem vfs.FS, directory string, identity *message.Identity) error {
	return durable.WriteMessage(fileSystem, filepath.Join(directory, IdentityFile), identity)
}

// Describe returns a text such as "ledger ledger-1 of deployment 7QK2M4ZD".
func Describe(identity *message.Identity) string {
	return fmt.Sprintf("%s %s of deployment %s", identity.Role, identity.Node, identity.DeploymentId)
}

// ReadSettings returns the settings that are stored in directory.
func ReadSettings(fileSystem vfs.FS, directory string) (*settings.Settings, error) {
	stored := &message.Settings{}
	if err := durable.ReadMessage(fileSystem, filepath.Join(directory, SettingsFile), stored); err != nil {
		return nil, err
	}
	return settings.Decode(stored)
}
