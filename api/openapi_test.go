package api_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"kiwara.example/steer/internal/edge/httpapi"
	"kiwara.example/steer/internal/gate/pushstream"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/playlists"
	"kiwara.example/steer/internal/runtime/pki"
)

// contract sends requests, validates each exchange against the document, and records the responses that it has seen.
type contract struct {
	t        *testing.T
	cluster  *cluster
	document *openapi3.T
	seen     map[string]bool
}

type call struct {
	pathValues                        map[string]string
	method, target, contentType, body string
	credential                        pki.Credential
	mayDecline                        bool
	// upgrade is the value of that header, or empty.
	upgrade string
}

func (c *contract) findRoute(request call) *routers.Route {
	path, _, _ := strings.Cut(request.target, "?")
	if strings.HasPrefix(path, playlists.PathPrefix) {
		path = playlists.PathPrefix + "{pop}/{group}/{path}"
	}
	item := c.document.Paths.Value(path)
	if item == nil || item.GetOperation(request.method) == nil {
		c.t.Fatalf("the document has no operation %s %s", request.method, path)
	}
	return &routers.Route{Spec: c.document, Path: path, PathItem: item, Method: request.method, Operation: item.GetOperation(request.method)}
}

func (c *contract) buildRequest(request call, route *routers.Route) *http.Request {
	node := c.cluster.findNode(map[string]string{"edge": edgeName, "pop-agent": agentName}[route.Operation.Tags[0]])
	built, err := http.NewRequest(request.method, pki.BuildBaseURL(node.PublicAddress)+request.target, strings.NewReader(request.body))
	require.NoError(c.t, err)
	built.Header.Set("Content-Type", request.contentType)
	if request.credential != "" {
		token, err := pki.ReadToken(c.cluster.SecretsDirectory, request.credential)
		require.NoError(c.t, err)
		built.Header.Set("Authorization", "Bearer "+token)
	}
	if request.upgrade != "" {
		built.Header.Set("Connection", "Upgrade")
		built.Header.Set("Upgrade", request.upgrade)
		built.Header.Set("Sec-WebSocket-Version", "13")
		built.Header.Set("Sec-WebSocket-Key", "AAAAAAAAAAAAAAAAAAAAAA==")
	}
	if request.mayDecline {
		built.Header.Set(httpapi.MayDeclineHeader, "1")
	}
	return built
}

// send also requires that the document permits every request that the server accepts.
func (c *contract) send(request call) (status int, body []byte) {
	c.t.Helper()
	route := c.findRoute(request)
	response, err := http.DefaultClient.Do(c.buildRequest(request, route))
	require.NoError(c.t, err)
	defer response.Body.Close()
	var reader io.Reader = response.Body
	if route.Operation.OperationID == "streamGrants" && response.StatusCode == http.StatusOK {
		// The response has no end.
		reader = io.LimitReader(reader, 1)
	}
	if response.StatusCode == http.StatusSwitchingProtocols {
		reader = http.NoBody
	}
	body, err = io.ReadAll(reader)
	require.NoError(c.t, err)
	options := &openapi3filter.Options{IncludeResponseStatus: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}
	input := &openapi3filter.RequestValidationInput{Request: c.buildRequest(request, route), Route: route, Options: options, PathParams: request.pathValues}
	if err := openapi3filter.ValidateRequest(c.t.Context(), input); err != nil && response.StatusCode < http.StatusBadRequest {
		c.t.Errorf("the server accepts a request to %s that the document forbids: %v", route.Path, err)
	}
	if err := openapi3filter.ValidateResponse(c.t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: response.StatusCode, Header: response.Header, Body: io.NopCloser(bytes.NewReader(body)), Options: options,
	}); err != nil {
		c.t.Errorf("response %d of %s: %v", response.StatusCode, route.Path, err)
	}
	c.seen[route.Operation.OperationID+" "+strconv.Itoa(response.StatusCode)] = true
	return response.StatusCode, body
}

func (c *contract) expectStatus(expected int, request call) []byte {
	c.t.Helper()
	status, body := c.send(request)
	if status != expected {
		c.t.Errorf("%s %.80s returned %d %s, expected %d", request.method, request.target, status, body, expected)
	}
	return body
}

// expectSuccess also sends request with no credential and with one of another kind, if its operation needs one.
func (c *contract) expectSuccess(expected int, request call) []byte {
	c.t.Helper()
	security := c.findRoute(request).Operation.Security
	if security != nil {
		if _, isDocumented := (*security)[len(*security)-1][string(request.credential)]; !isDocumented {
			c.t.Errorf("the document does not name the credential %s for %s", request.credential, request.target)
		}
		for credential, status := range map[pki.Credential]int{"": http.StatusUnauthorized, pki.ReadOnly: http.StatusForbidden} {
			unauthorized := request
			unauthorized.credential = credential
			c.expectStatus(status, unauthorized)
		}
	}
	return c.expectStatus(expected, request)
}

func replaceBody(request call, body string) call {
	request.body = body
	return request
}

func replaceInTarget(request call, old, replacement string) call {
	request.target = strings.Replace(request.target, old, replacement, 1)
	return request
}

// checkProviderScope sends request, which concerns popName, with the tokens of its own provider and of another.
func (c *contract) checkProviderScope(request call, ownStatus, otherStatus int) {
	c.t.Helper()
	if _, isDocumented := (*c.findRoute(request).Operation.Security)[0]["provider"]; !isDocumented {
		c.t.Errorf("the document does not name the provider credential for %s", request.target)
	}
	for provider, status := range map[string]int{"alpha": ownStatus, "bravo": otherStatus} {
		request.credential = pki.NewProviderCredential(provider)
		if body := c.expectStatus(status, request); bytes.Contains(body, []byte("is not valid for PoP")) != (provider == "bravo") {
			c.t.Errorf("%.40s with the token of %s returned %s, expected a refusal only for bravo", request.target, provider, body)
		}
	}
}

// TestServerMatchesTheDocument fails if a response is undocumented, and if a documented response cannot be produced.
func TestServerMatchesTheDocument(t *testing.T) {
	document, err := openapi3.NewLoader().LoadFromFile("openapi.yaml")
	if err == nil {
		err = document.Validate(t.Context())
	}
	require.NoError(t, err)
	c := &contract{t: t, cluster: startCluster(t), document: document, seen: map[string]bool{}}
	report := c.checkPopReports()
	join, token := c.checkSessions()
	c.expectStatus(http.StatusMisdirectedRequest, call{
		method: http.MethodGet, target: "/v1/gate/grant?renew=playing&if_known=true&pop=" + popName + "&token=" + token, credential: pki.Pop,
	})
	declinable := slices.Concat([]call{join}, c.checkPlayerEndpoints(token))
	c.checkCDNEndpoints(token)
	c.checkSharedPlaylists()

	c.cluster.GetProcess(edgeName).Signal(syscall.SIGTERM)
	for _, request := range declinable {
		request.mayDecline = true
		launchertest.WaitUntil(t, "the draining edge declines", func() bool {
			status, _ := c.send(request)
			return status == http.StatusServiceUnavailable
		})
	}
	// Without its standby, the stopping agent waits a second for a receipt.
	c.cluster.GetProcess("agent-2").Signal(syscall.SIGKILL)
	c.cluster.GetProcess(agentName).Signal(syscall.SIGTERM)
	launchertest.WaitUntil(t, "the stopping pop-agent declines", func() bool {
		status, _ := c.send(report)
		return status == http.StatusServiceUnavailable
	})
	for _, item := range document.Paths.Map() {
		for _, operation := range item.Operations() {
			for status := range operation.Responses.Map() {
				if status != "default" && !c.seen[operation.OperationID+" "+status] {
					t.Errorf("the server never returned %s for %s", status, operation.OperationID)
				}
			}
		}
	}
}

func (c *contract) checkPopReports() (report call) {
	report = call{method: http.MethodPost, target: "/v1/pop-reports", contentType: "application/json", credential: pki.Pop, body: fmt.Sprintf(
		`{"reports": [{"pop": "cobalt-1", "at_ms": %[1]d, "capacity_kbps": 1, "load_kbps": 0, "headroom": 0, "cumulative_bytes": 1,
		"meter_epoch": 1, "metered_at_ms": %[1]d}, {"pop": "nowhere", "at_ms": 1, "capacity_kbps": 1, "load_kbps": 0, "headroom": 0}]}`,
		time.Now().UnixMilli())}
	c.expectSuccess(http.StatusOK, report)
	c.checkProviderScope(replaceBody(report, strings.Replace(report.body, "cobalt-1", popName, 1)), http.StatusOK, http.StatusOK)
	c.expectStatus(http.StatusBadRequest, replaceBody(report, "{"))
	c.expectStatus(http.StatusRequestEntityTooLarge, replaceBody(report, `{"reports": [`+strings.Repeat("{},", 1024)+"{}]}"))
	return report
}

func (c *contract) checkSessions() (join call, token string) {
	join = call{
		method: http.MethodPost, target: "/v1/sessions?session=0123456789abcdef", contentType: "application/json", credential: pki.Backend,
		body: `{"region": "north", "isp": "fiber", "device": "tv", "client_address": "192.0.2.1", "user_agent": "test", "lifetime_seconds": 600}`,
	}
	c.expectSuccess(http.StatusTooManyRequests, join)
	c.expectStatus(http.StatusBadRequest, replaceBody(join, "{"))
	c.expectStatus(http.StatusRequestEntityTooLarge, replaceBody(join, strings.Repeat(" ", 9000)))
	c.cluster.startReporting(c.t)
	var session httpapi.SessionResponse
	launchertest.WaitUntil(c.t, "a session is admitted", func() bool {
		status, body := c.send(join)
		return status == http.StatusCreated && json.Unmarshal(body, &session) == nil
	})
	return join, session.Token
}

func (c *contract) checkPlayerEndpoints(token string) (declinable []call) {
	poll := call{method: http.MethodGet, target: "/v1/steer?_HLS_pathway=" + popName + "&token=" + token}
	event := call{method: http.MethodPost, target: "/v1/cmcd?token=" + token, contentType: "application/cmcd", body: "bl=(100),e=t,ts=1,v=2"}
	c.expectSuccess(http.StatusOK, poll)
	c.expectStatus(http.StatusForbidden, replaceInTarget(poll, token, "x"))
	c.expectStatus(http.StatusRequestURITooLong, replaceInTarget(poll, token, strings.Repeat("x", 9000)))
	socket := call{method: http.MethodGet, target: "/v1/socket?token=" + token}
	c.expectStatus(http.StatusBadRequest, socket)
	socket.upgrade = "websocket"
	c.expectSuccess(http.StatusSwitchingProtocols, socket)
	c.expectStatus(http.StatusForbidden, replaceInTarget(socket, token, "x"))
	c.expectStatus(http.StatusRequestURITooLong, replaceInTarget(socket, token, strings.Repeat("x", 9000)))
	c.expectStatus(http.StatusServiceUnavailable, replaceInTarget(socket, token, mintTokenOfNewerSettings(c.t, c.cluster)))
	c.expectSuccess(http.StatusNoContent, event)
	c.expectStatus(http.StatusForbidden, replaceInTarget(event, token, "x"))
	c.expectStatus(http.StatusRequestEntityTooLarge, replaceBody(event, strings.Repeat("\n", 70_000)))
	c.expectSuccess(http.StatusNoContent, call{method: http.MethodOptions, target: "/v1/steer"})
	c.expectSuccess(http.StatusNoContent, call{method: http.MethodOptions, target: "/v1/cmcd"})
	c.expectSuccess(http.StatusOK, call{method: http.MethodGet, target: "/v1/player.js"})
	return []call{poll, event}
}

func (c *contract) checkCDNEndpoints(token string) {
	grant := call{method: http.MethodGet, target: "/v1/gate/grant?pop=" + popName + "&token=" + token, credential: pki.Pop}
	c.expectSuccess(http.StatusOK, grant)
	c.checkProviderScope(grant, http.StatusOK, http.StatusBadRequest)
	pushes := call{method: http.MethodGet, target: "/v1/gate/pushes?pop=" + popName, credential: pki.Pop}
	c.expectSuccess(http.StatusOK, pushes)
	c.checkProviderScope(pushes, http.StatusOK, http.StatusBadRequest)
	pushes.upgrade = pushstream.Protocol
	c.expectSuccess(http.StatusSwitchingProtocols, pushes)
	admission := call{method: http.MethodGet, target: "/v1/gate/admission?pop=" + popName + "&token=" + token, credential: pki.Pop}
	c.expectSuccess(http.StatusNoContent, admission)
	c.checkProviderScope(admission, http.StatusNoContent, http.StatusBadRequest)
	c.expectStatus(http.StatusBadRequest, replaceInTarget(admission, popName, "nowhere"))
	c.expectStatus(http.StatusTooManyRequests, replaceInTarget(admission, popName, "cobalt-1"))
	launchertest.WaitUntil(c.t, "the admission names a bitrate limit", func() bool {
		c.send(call{method: http.MethodPost, target: "/v1/pop-reports", contentType: "application/json", credential: pki.Pop, body: fmt.Sprintf(
			`{"reports": [{"pop": %q, "at_ms": %d, "capacity_kbps": 1000000, "load_kbps": 0, "headroom": 100, "headroom_kbps": 100000, "cumulative_bytes": 0}]}`,
			popName, time.Now().UnixMilli())})
		status, _ := c.send(admission)
		return status == http.StatusOK
	})

	line := map[string]any{"time": float64(time.Now().UnixMilli()) / 1000, "pop": popName, "token": token, "status": 200.0, "cmcd": "bl%3D100"}
	if err := c.document.Components.Schemas["LogRecord"].Value.VisitJSON(line); err != nil {
		c.t.Error(err)
	}
	encoded, _ := json.Marshal(line)
	log := call{method: http.MethodPost, target: "/v1/cdn-logs?replicated=true", contentType: "application/jsonl", credential: pki.LogStream}
	if result := c.expectSuccess(http.StatusOK, replaceBody(log, string(encoded)+"\nx")); !bytes.Contains(result, []byte(`"accepted":1`)) {
		c.t.Errorf("the result is %s, expected one accepted line", result)
	}
	c.checkProviderScope(replaceBody(log, string(encoded)), http.StatusOK, http.StatusBadRequest)
	line["pop"], line["token"] = "added", mintTokenOfNewerSettings(c.t, c.cluster)
	encoded, _ = json.Marshal(line)
	c.expectStatus(http.StatusServiceUnavailable, replaceBody(log, string(encoded)))
	c.expectStatus(http.StatusBadRequest, replaceInTarget(log, "true", "yes"))
	c.expectStatus(http.StatusRequestEntityTooLarge, replaceBody(log, strings.Repeat("x", 1<<20+1)))
	lookup := call{method: http.MethodPost, target: "/v1/session-lookups?failed=1", contentType: "text/plain", credential: pki.LogStream}
	if result := c.expectSuccess(http.StatusOK, replaceBody(lookup, "00000000deadbeef\n"+token[:16])); !bytes.Contains(result, []byte(`"owned":[1]`)) {
		c.t.Errorf("the result is %s, expected that the edge owns the second session", result)
	}
	c.expectStatus(http.StatusBadRequest, replaceBody(lookup, "x"))
	c.expectStatus(http.StatusRequestEntityTooLarge, replaceBody(lookup, strings.Repeat("x", 1<<20+1)))
	c.expectSuccess(http.StatusOK, call{
		method: http.MethodPost, target: "/v1/reports", contentType: "application/vnd.steer.packed.v1", credential: pki.LogStream, body: string(make([]byte, 58)),
	})
}
