package durable

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/storage/vfs"
)

// messageFormatVersion is the version of a file that holds one message. Version 1 was the bare message.
const messageFormatVersion = 2

// WriteMessage atomically replaces the file at path by content and its checksum.
func WriteMessage(fileSystem vfs.FS, path string, content proto.Message) error {
	return WriteOwnedMessage(fileSystem, path, content, "")
}

// WriteOwnedMessage is WriteMessage for content that is known to belong to the deployment deploymentID.
func WriteOwnedMessage(fileSystem vfs.FS, path string, content proto.Message, deploymentID string) error {
	stored := &message.StoredFile{FormatVersion: messageFormatVersion, Content: message.Encode(content), DeploymentId: deploymentID}
	return WriteFile(fileSystem, path, AppendFrame(nil, stored))
}

// ReadMessage is the inverse of WriteMessage. It returns ErrDamaged if the file fails its checksum.
func ReadMessage(fileSystem vfs.FS, path string, content proto.Message) error {
	_, err := ReadOwnedMessage(fileSystem, path, content)
	return err
}

// ReadOwnedMessage is the inverse of WriteOwnedMessage.
func ReadOwnedMessage(fileSystem vfs.FS, path string, content proto.Message) (deploymentID string, err error) {
	data, err := ReadFrames(fileSystem, path)
	if err != nil {
		return "", err
	}
	stored := &message.StoredFile{}
	if size, err := ParseFrame(data, stored); err != nil || size != len(data) {
		return "", fmt.Errorf("%s: %w", path, ErrDamaged)
	}
	if stored.FormatVersion != messageFormatVersion {
		return "", fmt.Errorf("%s: %w %d, expected %d", path, ErrFormatVersion, stored.FormatVersion, messageFormatVersion)
	}
	return stored.DeploymentId, proto.Unmarshal(stored.Content, content)
}
