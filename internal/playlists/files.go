package playlists

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"kiwara.example/steer/internal/gate/manifest"
)

const (
	// readTimeout bounds a download, which continues after the request that started it.
	readTimeout = 4 * time.Second
	// maxVersionAge is the time for which the last good version of a playlist replaces one that is late or unreadable.
	maxVersionAge = 4 * time.Second
	// failureTimeout is the time for which a file may fail or hang before another rendition replaces it. A file in use has then been tried
	// for that long by the time that its version is too old.
	failureTimeout = 2500 * time.Millisecond
	// A file is read every refreshInterval for refreshDuration after a request, so that the next request finds a recent version.
	refreshInterval = time.Second
	refreshDuration = 15 * time.Second
)

// remoteFile is a file of the packager, with at most one download at a time.
type remoteFile struct {
	mutex   sync.Mutex
	version fileVersion
	// downloaded is nil unless a download is running, and is closed at its end.
	downloaded chan struct{}
	// refreshUntil is the time until which timer starts further downloads.
	refreshUntil time.Time
	timer        *time.Timer
}

// fileVersion is the result of the reads so far.
type fileVersion struct {
	// text is from the last successful read, which ended at textAt. err is from the last read, which ended at readAt.
	text           string
	err            error
	textAt, readAt time.Time
	// awaitedSince is the start of the first download after textAt, or zero.
	awaitedSince time.Time
}

// isFailing reports whether no download has succeeded for failureTimeout.
func (v *fileVersion) isFailing() bool {
	return !v.awaitedSince.IsZero() && time.Since(v.awaitedSince) >= failureTimeout
}

func (v *fileVersion) isRecent() bool { return time.Since(v.textAt) <= maxVersionAge }

// fileSource says how to read a remoteFile.
type fileSource struct {
	client *http.Client
	url    string
	// lifetime is the time for which one read serves all requests.
	lifetime time.Duration
	// refreshDuration is 0 for a file that is read only on request.
	refreshDuration time.Duration
	// validate returns an error for a body that must not replace the last good one. It may be nil.
	validate func(text string) error
}

// startRead starts a download unless the version is younger than source.lifetime. downloaded is nil if none is running.
func (f *remoteFile) startRead(source fileSource) (version fileVersion, downloaded <-chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.refreshUntil = time.Now().Add(source.refreshDuration)
	f.startDownload(source)
	return f.version, f.downloaded
}

// startDownload needs f.mutex.
func (f *remoteFile) startDownload(source fileSource) {
	if f.downloaded != nil || time.Since(f.version.readAt) < source.lifetime {
		return
	}
	if f.timer != nil {
		f.timer.Stop()
	}
	if f.version.awaitedSince.IsZero() {
		f.version.awaitedSince = time.Now()
	}
	f.downloaded = make(chan struct{})
	go f.runDownload(source)
}

func (f *remoteFile) runDownload(source fileSource) {
	text, err := source.download()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	if err == nil {
		f.version = fileVersion{text: text, textAt: now}
	}
	f.version.err, f.version.readAt = err, now
	close(f.downloaded)
	f.downloaded = nil
	if now.Before(f.refreshUntil) {
		f.timer = time.AfterFunc(max(refreshInterval, source.lifetime), func() {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.startDownload(source)
		})
	}
}

// read returns the newest version. It waits for a download until deadline, or only until recentDeadline if there is a recent version or
// the file is failing.
func (f *remoteFile) read(source fileSource, recentDeadline, deadline time.Time) fileVersion {
	version, downloaded := f.startRead(source)
	if downloaded == nil {
		return version
	}
	if version.isRecent() || version.isFailing() {
		deadline = recentDeadline
	}
	if !time.Now().Before(deadline) {
		return version
	}
	select {
	case <-downloaded:
	case <-time.After(time.Until(deadline)):
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.version
}

func (s fileSource) download() (string, error) {
	response, err := s.client.Get(s.url)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	name := response.Request.URL.Redacted()
	if response.StatusCode == http.StatusNotFound {
		return "", fmt.Errorf("%w: GET %s: 404", errNotShared, name)
	} else if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("GET %s: %d %s", name, response.StatusCode, http.StatusText(response.StatusCode))
	}
	content, err := io.ReadAll(io.LimitReader(response.Body, manifest.MaxBytes+1))
	if len(content) > manifest.MaxBytes {
		return "", fmt.Errorf("%w: %s is larger than %d bytes", errNotShared, name, manifest.MaxBytes)
	}
	text := string(content)
	if err == nil && s.validate != nil {
		err = s.validate(text)
	}
	if err != nil {
		return "", fmt.Errorf("GET %s: %w", name, err)
	}
	return text, nil
}
