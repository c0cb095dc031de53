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
	failureStep    = failureTimeout / 10
	// A file is read every refreshInterval for refreshDuration after a request, so that the next request finds a recent version.
	refreshInterval = time.Second
	refreshDuration = 15 * time.Second
	// entityTagLifetime is the time for which downloads are conditional. The ETag of nginx is the same for two versions of one size and second.
	entityTagLifetime = time.Second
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
	// entityTag is that of the version's content, which was last transferred at transferredAt. Only a download uses them.
	entityTag     string
	transferredAt time.Time
}

// fileVersion is the result of the reads so far.
type fileVersion struct {
	// content is from the last successful read, which ended at textAt, or is nil. err is from the last read, which ended at readAt.
	content        *fileContent
	err            error
	textAt, readAt time.Time
	// awaitedSince is the start of the first download after textAt, or zero.
	awaitedSince time.Time
	// awaitedStepCount counts the failureSteps since then. Unlike the clock, it omits a pause of this process.
	awaitedStepCount int
}

// isFailing reports whether no download has succeeded for failureTimeout.
func (v *fileVersion) isFailing() bool {
	return time.Duration(v.awaitedStepCount)*failureStep >= failureTimeout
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
		f.countAwaitedSteps(f.version.textAt)
	}
	f.downloaded = make(chan struct{})
	go f.runDownload(source, f.version.content)
}

// countAwaitedSteps advances awaitedStepCount while the version is that of textAt.
func (f *remoteFile) countAwaitedSteps(textAt time.Time) {
	time.AfterFunc(failureStep, func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if f.version.textAt.Equal(textAt) && !f.version.isFailing() {
			f.version.awaitedStepCount++
			f.countAwaitedSteps(textAt)
		}
	})
}

func (f *remoteFile) runDownload(source fileSource, known *fileContent) {
	if time.Since(f.transferredAt) >= entityTagLifetime {
		f.entityTag = ""
	}
	content, entityTag, err := source.download(known, f.entityTag)
	if f.entityTag == "" || content != known {
		f.transferredAt = time.Now()
	}
	f.entityTag = entityTag
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	if err == nil {
		f.version = fileVersion{content: content, textAt: now}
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

// download returns known, which may be nil, if the file has not changed. An entityTag, that of known, spares the transfer then.
func (s fileSource) download(known *fileContent, entityTag string) (content *fileContent, newEntityTag string, err error) {
	request, err := http.NewRequest(http.MethodGet, s.url, nil)
	if err != nil {
		return nil, "", err
	}
	if entityTag != "" {
		request.Header.Set("If-None-Match", entityTag)
	}
	response, err := s.client.Do(request)
	if err != nil {
		return nil, "", err
	}
	defer response.Body.Close()
	name := response.Request.URL.Redacted()
	switch status := response.StatusCode; {
	case status == http.StatusNotModified && entityTag != "":
		return known, entityTag, nil
	case status == http.StatusNotFound:
		return nil, "", fmt.Errorf("%w: GET %s: 404", errNotShared, name)
	case status != http.StatusOK:
		return nil, "", fmt.Errorf("GET %s: %d %s", name, status, http.StatusText(status))
	}
	body := takeBuffer()
	defer buffers.Put(body)
	if _, err = body.ReadFrom(io.LimitReader(response.Body, manifest.MaxBytes+1)); body.Len() > manifest.MaxBytes {
		return nil, "", fmt.Errorf("%w: %s is larger than %d bytes", errNotShared, name, manifest.MaxBytes)
	}
	//nolint:staticcheck // A comparison with string(body.Bytes()) copies nothing, unlike one with body.String().
	if content = known; err == nil && (known == nil || known.text != string(body.Bytes())) {
		if content = (&fileContent{text: body.String()}); s.validate != nil {
			err = s.validate(content.text)
		}
	}
	if err != nil {
		return nil, "", fmt.Errorf("GET %s: %w", name, err)
	}
	return content, response.Header.Get("ETag"), nil
}
