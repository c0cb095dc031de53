package connection

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws/wsutil"

	"kiwara.example/steer/internal/lab/require"
)

const plainRequest = "GET /fast?a=%22b HTTP/1.1\r\nHost: example.com\r\ncmcd-request: bl=1 \r\nConnection: keep-alive\r\n\r\n"

const postRequest = "POST /fast HTTP/1.1\r\nHost: example.com\r\nContent-Length: 6\r\nConnection: keep-alive\r\n\r\na\r\n\r\nb"

// waitingRequests announces a request with the query "wait", and then releases it.
var waitingRequests = make(chan struct{})

// describeRequest answers with the server that took the request, and the request's content.
func describeRequest(writer http.ResponseWriter, request *http.Request) {
	if request.URL.RawQuery == "panic" {
		panic("a handler failed")
	}
	if request.URL.RawQuery == "wait" {
		waitingRequests <- struct{}{}
		<-waitingRequests
	}
	if request.URL.RawQuery == "short" {
		FindConn(writer, request).SetIdleTimeout(shortIdleTimeout)
	}
	_, isFast := writer.(*response)
	body, _ := io.ReadAll(request.Body)
	writer.Header().Set("X-Query", "?"+request.URL.RawQuery)
	writer.Header().Set("X-Client", request.RemoteAddr)
	writer.WriteHeader(http.StatusAccepted)
	fmt.Fprintf(writer, "fast=%v tls=%v %s %s", isFast, request.TLS != nil, request.Proto, body)
}

// echoHandler answers requests for /fast with describeRequest, and returns each WebSocket message.
type echoHandler struct{}

func (echoHandler) TakeRequest(c *Conn, request *http.Request) bool {
	if request.URL.Path == "/fast" {
		c.Respond(func(writer http.ResponseWriter) { describeRequest(writer, request) })
	}
	return request.URL.Path == "/fast"
}

func (echoHandler) TakeMessage(c *Conn, message []byte) { c.SendText(message) }
func (echoHandler) Flush()                              {}
func (echoHandler) Release(*Conn)                       {}

func startServer(t testing.TB, configuration *tls.Config, timeout time.Duration, edits ...func(*Server)) (*Server, string) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	mux := http.NewServeMux()
	mux.HandleFunc("/", describeRequest)
	mux.HandleFunc("/socket", func(writer http.ResponseWriter, request *http.Request) { Upgrade(writer, request, nil) })
	server, err := NewServer(&http.Server{
		Handler: mux, TLSConfig: configuration, ErrorLog: log.New(io.Discard, "", 0), ReadHeaderTimeout: timeout, IdleTimeout: timeout,
	}, listener, func(*Loop) Handler { return echoHandler{} })
	require.NoError(t, err)
	// On a busy machine, a test's clients would expire in the backlog.
	server.backlog.maxAge = time.Hour
	for _, edit := range edits {
		edit(server)
	}
	result := make(chan error)
	go func() { result <- server.Serve() }()
	t.Cleanup(func() {
		if err := errors.Join(server.http.Close(), <-result); !errors.Is(err, http.ErrServerClosed) {
			t.Errorf("Serve returned %v, expected ErrServerClosed", err)
		}
	})
	return server, listener.Addr().String()
}

type client struct {
	t testing.TB
	net.Conn
	reader *bufio.Reader
}

func connect(t testing.TB, address string) *client {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_ = connection.SetDeadline(time.Now().Add(time.Minute))
	return &client{t, connection, bufio.NewReader(connection)}
}

func (c *client) expectBodies(request string, expectedBodies ...string) {
	c.t.Helper()
	fmt.Fprint(c, request)
	for _, expected := range expectedBodies {
		response, err := http.ReadResponse(c.reader, nil)
		require.NoError(c.t, err)
		body, _ := io.ReadAll(response.Body)
		_ = response.Body.Close()
		if string(body) != expected || response.StatusCode != http.StatusAccepted || response.Header.Get("X-Query") == "" || response.Header.Get("Date") == "" {
			c.t.Errorf("response is %+v with body %q, expected body %q", response, body, expected)
		}
	}
}

func (c *client) expectClosed() {
	c.t.Helper()
	if _, err := c.reader.ReadByte(); !errors.Is(err, io.EOF) {
		c.t.Errorf("read returned %v, expected EOF", err)
	}
}

func TestConnectionLeavesTheLoopWithNoByteLost(t *testing.T) {
	_, address := startServer(t, nil, time.Minute)
	const (
		fast = "fast=true tls=false HTTP/1.1 "
		slow = "fast=false tls=false HTTP/1.1 "
	)
	withBody := strings.Replace(plainRequest, "\r\n\r\n", fmt.Sprintf("\r\nContent-Length: %d\r\n\r\n", len(plainRequest)), 1)
	for request, expectedBodies := range map[string][]string{
		plainRequest + plainRequest:                                                 {slow, slow},
		postRequest + plainRequest:                                                  {slow + "a\r\n\r\nb", slow},
		withBody + plainRequest:                                                     {slow + plainRequest},
		strings.Replace(plainRequest, "/fast", "/other", 1):                         {slow},
		strings.ReplaceAll(plainRequest, "\r\n", "\n"):                              {slow},
		strings.Replace(plainRequest, "bl=1", strings.Repeat("x", 2*bufferSize), 1): {slow},
	} {
		c := connect(t, address)
		c.expectBodies(plainRequest, fast)
		c.expectBodies(postRequest, fast+"a\r\n\r\nb")
		c.expectBodies(plainRequest, fast)
		c.expectBodies(request, expectedBodies...)
		c.expectBodies(plainRequest, slow)
	}
}

func TestTLS(t *testing.T) {
	source := httptest.NewTLSServer(nil)
	defer source.Close()
	_, address := startServer(t, &tls.Config{Certificates: source.TLS.Certificates}, time.Minute)
	for _, test := range []struct {
		path, expected string
		isHTTP2Only    bool
	}{{"/fast", "fast=true tls=true HTTP/1.1 ", false}, {"/other", "fast=false tls=true HTTP/1.1 ", false}, {"/fast", "fast=false tls=true HTTP/2.0 ", true}} {
		var protocols http.Protocols
		protocols.SetHTTP2(true)
		protocols.SetHTTP1(!test.isHTTP2Only)
		transport := &http.Transport{Protocols: &protocols, TLSClientConfig: source.Client().Transport.(*http.Transport).TLSClientConfig.Clone()}
		response, err := (&http.Client{Transport: transport}).Get("https://" + address + test.path + "?a")
		require.NoError(t, err)
		body, _ := io.ReadAll(response.Body)
		_ = response.Body.Close()
		if string(body) != test.expected {
			t.Errorf("the body for %s is %q, expected %q", test.path, body, test.expected)
		}
	}
}

func TestConnectionEndsAtATimeoutAPanicAndShutdown(t *testing.T) {
	_, address := startServer(t, nil, time.Second)
	silent := connect(t, address)
	idle := connect(t, address)
	partial := connect(t, address)
	idle.expectBodies(plainRequest, "fast=true tls=false HTTP/1.1 ")
	partial.expectBodies(strings.TrimSuffix(plainRequest, "\r\n"))
	for _, c := range []*client{silent, idle, partial} {
		c.expectClosed()
	}

	server, address := startServer(t, nil, time.Hour)
	panicking := connect(t, address)
	open := connect(t, address)
	panicking.expectBodies(strings.Replace(plainRequest, "a=%22b", "panic", 1))
	panicking.expectClosed()
	open.expectBodies(plainRequest, "fast=true tls=false HTTP/1.1 ")
	_ = server.http.Shutdown(t.Context())
	open.expectClosed()
}

// FuzzParseRequest checks that net/http reads each request that an event loop takes in the same way, to the last byte.
func FuzzParseRequest(f *testing.F) {
	f.Add(plainRequest)
	f.Add(postRequest)
	for _, field := range []string{
		"Content-Length: 0", "Transfer-Encoding: chunked", "Host: other", "Connection: close", "Pragma: no-cache", "CMCD-Request: bs", " folded", "a b: c", "a: b\nc: d", "",
	} {
		for _, request := range []string{plainRequest, postRequest} {
			f.Add(strings.Replace(request, "\r\nConnection", "\r\n"+field+"\r\nConnection", 1))
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		e := requestParser{header: http.Header{}}
		if !e.parse([]byte(text), &Conn{}) {
			return
		}
		reader := bufio.NewReader(strings.NewReader(text))
		expected, err := http.ReadRequest(reader)
		if err != nil {
			t.Fatalf("net/http refuses %q: %v", text, err)
		}
		body, _ := io.ReadAll(e.request.Body)
		if expectedBody, err := io.ReadAll(expected.Body); err != nil || string(body) != string(expectedBody) {
			t.Errorf("%q has the body %q, expected %q and the error %v", text, body, expectedBody, err)
		}
		expected.Body = e.request.Body
		if rest, _ := io.ReadAll(reader); len(rest) > 0 || !reflect.DeepEqual(&e.request, expected) {
			t.Errorf("%q is parsed as %+v, expected %+v with %q left", text, e.request, *expected, rest)
		}
	})
}

func TestClientThatDoesNotReadIsClosedAndDelaysNobody(t *testing.T) {
	server, address := startServer(t, nil, time.Hour)
	slow := dialWebSocket(t, address)
	for wsutil.WriteClientText(slow, make([]byte, MaxMessageBytes)) == nil && server.OpenConnections.Load() > 0 {
		c := connect(t, address)
		c.expectBodies(plainRequest, "fast=true tls=false HTTP/1.1 ")
		require.NoError(t, c.Close())
	}
	if _, err := io.Copy(io.Discard, slow); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the slow client's connection is still open")
	}
}

func TestShutdownAnswersTheRequestsThatHaveArrived(t *testing.T) {
	const expected = "fast=true tls=false HTTP/1.1 "
	server, address := startServer(t, nil, time.Hour)
	running := connect(t, address)
	queued := connect(t, address)
	running.expectBodies(plainRequest, expected)
	queued.expectBodies(plainRequest, expected)
	running.expectBodies(strings.Replace(plainRequest, "a=%22b", "wait", 1))
	<-waitingRequests
	queued.expectBodies(plainRequest)
	require.NoError(t, server.http.Shutdown(t.Context()))
	waitingRequests <- struct{}{}
	running.expectBodies("", expected)
	queued.expectBodies("", expected)
}

func TestHeaderLinesAreLimitedInEachRequestAndBodyLinesAreNot(t *testing.T) {
	_, address := startServer(t, nil, time.Hour)
	c := connect(t, address)
	const start = "POST /other HTTP/1.1\r\nHost: a\r\nContent-Length: 10000\r\n"
	body := strings.Repeat("b\n", 5000)
	for range 2 {
		c.expectBodies(start+strings.Repeat("a:\r\n", 98)+"\r\n"+body, "fast=false tls=false HTTP/1.1 "+body)
	}
	c.expectBodies(start + strings.Repeat("a:\r\n", 99))
	if line, _ := c.reader.ReadString('\n'); !strings.HasPrefix(line, "HTTP/1.1 431 ") {
		t.Errorf("an unfinished header of 101 fields got %q, expected status 431", line)
	}
}
