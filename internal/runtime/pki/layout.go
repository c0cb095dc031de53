// Package pki creates, rotates and loads a deployment's certificates, bearer tokens and signing keys.
//
// They live in one secrets directory. Every file that a node reads may list several values, and a node reloads them
// while it runs, so a rotation needs no restart.
//
//	trusted.pem        certificate authorities that nodes and clients trust    all machines
//	nodes/NAME.pem     a node's certificate and private key                    that node
//	accepted/KIND      SHA-256 digests of the accepted bearer tokens           all nodes
//	keys/PURPOSE       HMAC keys; the first signs and all verify               edges and pop-agents
//	signing/PROVIDER/  keys for signed URLs; see package signing                edges
//	tokens/KIND        the bearer token that a client presents                 that client
//	authority.pem      the issuing certificate and private key                 no node
package pki

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Credential is a kind of bearer token.
type Credential string

// The credentials.
const (
	// Admin may use the whole admin API.
	Admin Credential = "admin"
	// ReadOnly may use the admin API's queries, the dashboard and the metrics.
	ReadOnly Credential = "read-only"
	// NodeAPI may use the /v1/node/ operations of edges and ledgers, such as the freeze. It exists so that no edge ever sees an Admin token.
	NodeAPI Credential = "node-api"
	// Pop may send PoP reports and call the gate for any PoP. A provider gets NewProviderCredential instead.
	Pop Credential = "pop"
	// LogStream may send batches of player reports and CDN logs on behalf of any session and PoP.
	LogStream Credential = "log-stream"
	// Backend may create playback sessions.
	Backend Credential = "backend"
)

// Credentials lists every Credential but the providers'.
var Credentials = []Credential{Admin, ReadOnly, NodeAPI, Pop, LogStream, Backend}

// KeyPurpose says what a key signs.
type KeyPurpose string

// The key purposes.
const (
	// PlaybackKey signs the tokens that identify a playback session.
	PlaybackKey KeyPurpose = "playback"
	// DirectiveKey signs the directives that players echo.
	DirectiveKey KeyPurpose = "directive"
)

// KeyPurposes lists every KeyPurpose.
var KeyPurposes = []KeyPurpose{PlaybackKey, DirectiveKey}

const (
	trustedFile       = "trusted.pem"
	authorityFile     = "authority.pem"
	acceptedDirectory = "accepted"
	nodesDirectory    = "nodes"
)

func buildNodePath(directory, name string) string {
	return filepath.Join(directory, nodesDirectory, name+".pem")
}

func buildAcceptedPath(directory string, credential Credential) string {
	return filepath.Join(directory, acceptedDirectory, string(credential))
}

func buildTokenPath(directory string, credential Credential) string {
	return filepath.Join(directory, "tokens", string(credential))
}

func buildKeyPath(directory string, purpose KeyPurpose) string {
	return filepath.Join(directory, "keys", string(purpose))
}

// ReadToken returns the bearer token of credential from the secrets directory.
func ReadToken(directory string, credential Credential) (string, error) {
	data, err := os.ReadFile(buildTokenPath(directory, credential))
	if err != nil {
		return "", fmt.Errorf("read the %s token: %w", credential, err)
	}
	return strings.TrimSpace(strings.TrimPrefix(string(data), byteOrderMark)), nil
}

// WriteSecret replaces the file at path atomically, so that a reloading node never reads a partial file.
func WriteSecret(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	temporaryPath := path + ".new"
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	// Without the sync, a power loss can replace the only copy of a secret with an empty file.
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}
