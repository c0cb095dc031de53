package sidecar

import (
	"bufio"
	"bytes"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/steer/internal/gate"
)

// The versions of the state file. Each starts with a line that has a stateHeader as JSON.
const (
	// jsonStateVersion goes on with a line for each savedSession.
	jsonStateVersion = 1
	// stateVersion goes on with the name and the state of each session in encoding/gob, which is several times faster.
	stateVersion = 2
)

// stateChunkBytes is the size of the reads and writes of the state file.
const stateChunkBytes = 1 << 20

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
	if err := errors.Join(t.writeSessions(file), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// writeSessions encodes into memory, so that no session is locked during a write.
func (t *sessionTable) writeSessions(writer io.Writer) error {
	var chunk bytes.Buffer
	_ = json.NewEncoder(&chunk).Encode(stateHeader{Version: stateVersion})
	encoder := gob.NewEncoder(&chunk)
	for name, entry := range t.entries.Range {
		err := errors.Join(encoder.Encode(name), entry.(*session).CodeState(encoder.Encode))
		if err == nil && chunk.Len() >= stateChunkBytes {
			_, err = chunk.WriteTo(writer)
		}
		if err != nil {
			return err
		}
	}
	_, err := chunk.WriteTo(writer)
	return err
}

func (t *sessionTable) load(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	reader := bufio.NewReaderSize(file, stateChunkBytes)
	var header stateHeader
	line, _ := reader.ReadSlice('\n')
	if json.Unmarshal(line, &header) != nil || header.Version < jsonStateVersion || header.Version > stateVersion {
		return fmt.Errorf("%s is not a state file of version %d to %d", path, jsonStateVersion, stateVersion)
	}
	readSession := newSessionReader(reader, header.Version)
	for {
		entry := &session{}
		saved := savedSession{Session: &entry.Session}
		if err := readSession(&saved); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		entry.id = parseSessionName(saved.Name)
		t.entries.Store(saved.Name, entry)
	}
}

func newSessionReader(reader io.Reader, version int) func(*savedSession) error {
	if version == jsonStateVersion {
		decoder := json.NewDecoder(reader)
		return func(saved *savedSession) error { return decoder.Decode(saved) }
	}
	decoder := gob.NewDecoder(reader)
	return func(saved *savedSession) error {
		if err := decoder.Decode(&saved.Name); err != nil {
			return err
		}
		return saved.Session.CodeState(decoder.Decode)
	}
}
