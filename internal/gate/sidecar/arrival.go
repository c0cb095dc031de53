package sidecar

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/protocol/promise"
)

const (
	admissionWindow = promise.AdmissionWindowMs * time.Millisecond
	// recountInterval is the time between two admissions of an arrival that is late.
	recountInterval = time.Second
	// maxUncountedAge is the time after an admission's expiry until which the pop-agent still counts it against each new one.
	// That is an admission window, less the lifetime of the new admission and as much again for slack.
	maxUncountedAge = admissionWindow - 2*gate.AdmissionLifetime
	// minBufferedBytes is the size from which nginx may buffer a first segment. It exceeds nginx's output buffers, so the
	// first bytes are sent before the last are read.
	minBufferedBytes = 64 << 10
)

var errUncountedArrival = errors.New("the pop-agent has not counted an earlier arrival that was late")

// relayFirstSegment sends the file of decided, or else returns the response that replaces it. A redirect would leave the
// time of the arrival to the origin and to nginx. Here the admission is confirmed after the origin has answered, and the
// arrival stays counted until nginx has closed the connection, which it does after it has sent the file.
func (s *server) relayFirstSegment(writer http.ResponseWriter, request *http.Request, decided gate.Response) (failure gate.Response, isRelayed bool) {
	file, err := s.media.openFile(request, decided.MediaURI)
	if err != nil {
		return gate.Response{Status: http.StatusBadGateway}, false
	}
	defer file.Body.Close()
	if file.StatusCode != http.StatusOK && file.StatusCode != http.StatusPartialContent {
		return gate.Response{Status: file.StatusCode}, false
	}
	if !decided.Arrival.Confirm(request.Context()) {
		return gate.RefuseArrival(), false
	}
	finish, isCounted := s.arrivals.start(decided.Arrival.Admission)
	if !isCounted {
		decided.Arrival.Cancel()
		return gate.RefuseArrival(), false
	}
	defer finish()
	file.Header = selectHeaders(file.Header, "Content-Type", "Content-Range", "Content-Encoding", "Accept-Ranges")
	file.Header.Set("Steer-Kbps", strconv.FormatInt(decided.Kbps, 10))
	if decided.CMSD != "" {
		file.Header.Set("CMSD-Dynamic", decided.CMSD)
	}
	if file.ContentLength < minBufferedBytes {
		file.Header.Set("X-Accel-Buffering", "no")
	}
	if sendUntilClosed(writer, file) != nil {
		decided.Arrival.Cancel()
	}
	return gate.Response{}, true
}

// sendUntilClosed writes response, and waits until the peer has closed the connection. It returns an error unless the peer
// has read all of it.
func sendUntilClosed(writer http.ResponseWriter, response *http.Response) error {
	connection, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return err
	}
	defer connection.Close()
	response.Close = true
	writeErr := response.Write(connection)
	if tcp, isTCP := connection.(*net.TCPConn); isTCP && writeErr != nil {
		// The peer may still send the part that it has.
		_ = tcp.CloseWrite()
	}
	_, readErr := io.Copy(io.Discard, connection)
	return errors.Join(writeErr, readErr)
}

// arrivalTracker keeps each first segment counted at the pop-agent until it is known to have been sent.
//
// Invariant: the gate asks for a new admission only while every arrival that may share a window with it counts against it.
type arrivalTracker struct {
	requestAdmission func(ctx context.Context, query string) (hasBitrateLimit bool, err error)

	mutex sync.Mutex
	// admissions has the newest one of each arrival that may be sent, or may have been sent, after its expiry.
	admissions map[*gate.Admission]struct{}
	// earliestExpiry is no later than that of any present or future element of admissions, so that most arrivals need no scan.
	earliestExpiry time.Time
}

// start tracks an arrival under admission, which may be nil, until the call of finish. It fails if admission has expired.
func (t *arrivalTracker) start(admission *gate.Admission) (finish func(), isCounted bool) {
	if admission == nil {
		return func() {}, true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Now().After(admission.ExpiresAt) {
		return nil, false
	}
	if t.admissions == nil {
		t.admissions = map[*gate.Admission]struct{}{}
	}
	tracked := *admission
	t.admissions[&tracked] = struct{}{}
	sent := make(chan time.Time, 1)
	go t.keepCounted(&tracked, sent)
	return func() { sent <- time.Now() }, true
}

// keepCounted repeats admission until it covers the time that sent delivers, or that time has left every window. A viewer that
// reads slowly can delay that time, so the pop-agent refuses a late arrival only for lack of headroom.
func (t *arrivalTracker) keepCounted(admission *gate.Admission, sent <-chan time.Time) {
	var sentAt time.Time
	isDone := func() bool {
		return !sentAt.IsZero() && (!sentAt.After(admission.ExpiresAt) || time.Since(sentAt) > admissionWindow)
	}
	for !isDone() {
		select {
		case sentAt = <-sent:
		case <-time.After(recountInterval):
		}
		if isDone() {
			break
		}
		expiresAt := time.Now().Add(gate.AdmissionLifetime)
		if _, err := t.requestAdmission(context.Background(), admission.Query+"&late=1"); err == nil {
			t.mutex.Lock()
			admission.ExpiresAt = expiresAt
			t.mutex.Unlock()
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.admissions, admission)
}

// hasUncounted reports whether the pop-agent could give the headroom of a tracked arrival to another session.
func (t *arrivalTracker) hasUncounted() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if now.Sub(t.earliestExpiry) <= maxUncountedAge {
		return false
	}
	earliest := now
	for admission := range t.admissions {
		if now.Sub(admission.ExpiresAt) > maxUncountedAge {
			return true
		}
		if admission.ExpiresAt.Before(earliest) {
			earliest = admission.ExpiresAt
		}
	}
	t.earliestExpiry = earliest
	return false
}
