// Command backend is an example of a service's backend. GET /play redirects a viewer to the manifest of a new session. It
// authenticates nobody, so add your own entitlement check.
//
// While no edge answers, viewers share the URL of a session that was created earlier. They go to the standard PoP without a gate
// that last admitted a session.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/alecthomas/kong"

	"kiwara.example/steer/internal/runtime/pki"
)

const (
	edgeTimeout = 2 * time.Second
	// joinTimeout is how long a viewer waits for room.
	joinTimeout     = 10 * time.Second
	retryInterval   = time.Second
	refreshInterval = 5 * time.Minute
)

var (
	errNoEdge = errors.New("no edge answers")
	errNoRoom = errors.New("no path has room for a new viewer")
)

type options struct {
	Listen           string        `default:"127.0.0.1:8080" help:"The address on which viewers ask."`
	Secrets          string        `default:"secrets" help:"A directory with trusted.pem and tokens/backend."`
	Edges            []string      `required:"" placeholder:"URL" help:"The edges of one region."`
	Channel          string        `help:"The channel's name. Default: the first."`
	Manifest         string        `required:"" help:"The output path of steer manifest, such as sport/stream-@KBPS@.m3u8."`
	FallbackInterval time.Duration `default:"100ms" help:"The least time between two viewers who start without an edge. Take them out of the PoPs' headroom."`
}

// session has the members of the session API's reply that the backend needs.
type session struct {
	Token          string   `json:"token"`
	BaseURL        string   `json:"base_url"`
	ManifestKbps   int      `json:"manifest_kbps"`
	Cohort         string   `json:"cohort"`
	Pathway        string   `json:"pathway"`
	Pathways       []string `json:"pathways"`
	AllowsFallback bool     `json:"allows_fallback"`
}

func (s *session) buildURL(manifestPath string) string {
	manifestPath = strings.ReplaceAll(manifestPath, "@KBPS@", strconv.Itoa(s.ManifestKbps))
	return fmt.Sprintf("%s/s/%s/%s?token=%[2]s", strings.TrimSuffix(s.BaseURL, "/"), s.Token, manifestPath)
}

// getPlainPath returns the path of the manifest that lists one PoP and no steering server.
func getPlainPath(manifestPath string) string {
	directory, name := path.Split(manifestPath)
	return directory + "plain-" + name
}

type backend struct {
	options
	client *http.Client
	// The fallback has the token of fallback, which is valid at every PoP, and the PoP of lastAdmitted.
	fallback, lastAdmitted atomic.Pointer[session]
	fallbackPermits        <-chan time.Time
}

// recordAdmission makes the fallback's PoP follow the edges' decisions, such as a drain. The pathways of a reply hold only for its cohort.
func (b *backend) recordAdmission(admitted *session) {
	if admitted.AllowsFallback {
		b.lastAdmitted.Store(admitted)
	} else if last := b.lastAdmitted.Load(); last != nil && last.Cohort == admitted.Cohort && !slices.Contains(admitted.Pathways, last.Pathway) {
		b.lastAdmitted.CompareAndSwap(last, nil)
	}
}

// buildFallbackURL returns "" if there is no fallback. A steering server would take all of its viewers for one.
func (b *backend) buildFallbackURL() string {
	fallback, last := b.fallback.Load(), b.lastAdmitted.Load()
	if fallback == nil || last == nil {
		return ""
	}
	moved := *fallback
	moved.BaseURL = last.BaseURL
	return moved.buildURL(getPlainPath(b.Manifest))
}

// createSession asks the edges in a random order, until one admits the session or refuses it.
func (b *backend) createSession(ctx context.Context, id uint64, fields map[string]string) (*session, error) {
	fields["channel"] = b.Channel
	body, _ := json.Marshal(fields)
	for _, index := range rand.Perm(len(b.Edges)) {
		if result, err := b.postSession(ctx, fmt.Sprintf("%s/v1/sessions?session=%016x", b.Edges[index], id), body); !errors.Is(err, errNoEdge) {
			return result, err
		}
	}
	return nil, errNoEdge
}

func (b *backend) postSession(ctx context.Context, url string, body []byte) (result *session, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := b.client.Do(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoEdge, err)
	}
	defer response.Body.Close()
	switch {
	case response.StatusCode == http.StatusCreated:
		result = &session{}
		if err = json.NewDecoder(response.Body).Decode(result); err == nil {
			b.recordAdmission(result)
		}
		return result, err
	case response.StatusCode == http.StatusTooManyRequests:
		return nil, errNoRoom
	case response.StatusCode >= http.StatusInternalServerError:
		return nil, errNoEdge
	}
	return nil, fmt.Errorf("the session API answers %s", response.Status)
}

// refreshFallback keeps a session whose signatures outlast an event.
func (b *backend) refreshFallback(ctx context.Context) {
	for ctx.Err() == nil {
		delay := refreshInterval
		if fallback, err := b.createSession(ctx, rand.Uint64(), map[string]string{"player": "passive"}); err == nil {
			b.fallback.Store(fallback)
		} else {
			log.Print("create the fallback session: ", err)
			delay = retryInterval
		}
		time.Sleep(delay)
	}
}

func (b *backend) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// A web player follows the redirect only if CORS permits it. Limit this to your own pages.
	writer.Header().Set("Access-Control-Allow-Origin", "*")
	address, _, _ := net.SplitHostPort(request.RemoteAddr)
	fields := map[string]string{"client_address": address, "user_agent": request.UserAgent(), "player": request.FormValue("player")}
	manifestPath := b.Manifest
	if strings.EqualFold(fields["player"], "passive") {
		// Without content steering, a player would take the first pathway of the manifest, whichever PoP has admitted it.
		manifestPath = getPlainPath(manifestPath)
	}
	id, timeout := rand.Uint64(), time.After(joinTimeout)
	for {
		created, err := b.createSession(request.Context(), id, fields)
		// An edge's refusal stands, so only the lack of an answer permits the fallback.
		var permits <-chan time.Time
		var fallbackURL string
		switch {
		case err == nil:
			http.Redirect(writer, request, created.buildURL(manifestPath), http.StatusFound)
			return
		case errors.Is(err, errNoEdge):
			if fallbackURL = b.buildFallbackURL(); fallbackURL != "" {
				permits = b.fallbackPermits
			}
		case !errors.Is(err, errNoRoom):
			http.Error(writer, err.Error(), http.StatusBadGateway)
			return
		}
		select {
		case <-permits:
			http.Redirect(writer, request, fallbackURL, http.StatusFound)
			return
		case <-timeout:
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		case <-request.Context().Done():
			return
		case <-time.After(retryInterval):
		}
	}
}

func main() {
	b := &backend{}
	kong.Parse(&b.options)
	var err error
	if b.client, err = pki.NewPublicHTTPClient(b.Secrets, pki.Backend); err != nil {
		log.Fatal(err)
	}
	b.client.Timeout = edgeTimeout
	b.fallbackPermits = time.Tick(b.FallbackInterval)
	go b.refreshFallback(context.Background())
	http.Handle("GET /play", b)
	server := &http.Server{Addr: b.Listen, ReadHeaderTimeout: joinTimeout}
	log.Fatal(server.ListenAndServe())
}
