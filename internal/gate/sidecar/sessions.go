package sidecar

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/steer/internal/gate"
)

const stateVersion = 1

type session struct {
	gate.Session
	id uint64
	// edge is the source of the session's last grant, or nil.
	edge atomic.Pointer[node]
}

// sessionTable maps session names to *session.
type sessionTable struct{ entries sync.Map }

func (t *sessionTable) findOrCreate(name string) *session {
	entry, found := t.entries.Load(name)
	if !found {
		entry, _ = t.entries.LoadOrStore(strings.Clone(name), &session{id: parseSessionName(name)})
	}
	return entry.(*session)
}

func (t *sessionTable) deleteExpired(now time.Time) {
	for name, entry := range t.entries.Range {
		if entry.(*session).IsExpired(now) {
			t.entries.Delete(name)
		}
	}
}

// The state file is JSON Lines: a stateHeader, and then a savedSession for each session.
type (
	stateHeader  struct{ Version int }
	savedSession struct {
		Name    string
		Session *gate.Session
	}
)

// save replaces the file at path. It does not sync, because all sessions are idle after a restart of the machine.
func (t *sessionTable) save(path string) error {
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	// writer keeps its first error for Flush.
	writer := bufio.NewWriter(file)
	encoder := json.NewEncoder(writer)
	_ = encoder.Encode(stateHeader{Version: stateVersion})
	for name, entry := range t.entries.Range {
		_ = encoder.Encode(savedSession{Name: name.(string), Session: &entry.(*session).Session})
	}
	if err := errors.Join(writer.Flush(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

func (t *sessionTable) load(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	var header stateHeader
	if err := decoder.Decode(&header); err != nil || header.Version != stateVersion {
		return fmt.Errorf("%s is not a state file of version %d", path, stateVersion)
	}
	for decoder.More() {
		entry := &session{}
		saved := savedSession{Session: &entry.Session}
		if err := decoder.Decode(&saved); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		entry.id = parseSessionName(saved.Name)
		t.entries.Store(saved.Name, entry)
	}
	return nil
}
