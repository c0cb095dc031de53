//go:build js && wasm

// Command gate-worker is the gate's logic as a WebAssembly module, for deploy/cloudflare/worker.js. It sets the global
// object steerGate.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"syscall/js"
	"time"

	"kiwara.example/steer/internal/gate"
)

// sessionLifetime is how long a session stays in memory after its last request. Its Durable Object has a saved copy.
const sessionLifetime = time.Minute

type session struct {
	gate.Session
	usedAt time.Time
}

// isolate is the state that all Durable Objects of one isolate share. JavaScript is single-threaded, so it has no lock.
type isolate struct {
	gate     gate.Gate
	sessions map[string]*session
	prunedAt time.Time
}

func main() {
	shared := &isolate{sessions: map[string]*session{}}
	js.Global().Set("steerGate", map[string]any{
		"configure": js.FuncOf(shared.configure), "serve": js.FuncOf(shared.serve), "saveSession": js.FuncOf(shared.saveSession),
	})
	select {}
}

// configure takes the PoP's name, the provider's token and the stream maps. It returns an error message, or "".
func (i *isolate) configure(_ js.Value, arguments []js.Value) any {
	var files [][]byte
	for _, file := range arguments[2:] {
		files = append(files, []byte(file.String()))
	}
	routes, err := gate.ParseRoutes(files...)
	if err != nil {
		return err.Error()
	}
	i.gate = gate.Gate{Pop: arguments[0].String(), Key: gate.NewKey(arguments[1].String()), Routes: routes}
	return ""
}

// findSession returns the session of a Durable Object, which has the members instanceId and savedSession.
func (i *isolate) findSession(object js.Value) *gate.Session {
	now := time.Now()
	if now.Sub(i.prunedAt) > sessionLifetime {
		maps.DeleteFunc(i.sessions, func(_ string, s *session) bool { return now.Sub(s.usedAt) > sessionLifetime })
		i.prunedAt = now
	}
	id := object.Get("instanceId").String()
	if i.sessions[id] == nil {
		i.sessions[id] = &session{}
		// A session that cannot be read is a new one.
		_ = i.sessions[id].UnmarshalJSON([]byte(object.Get("savedSession").String()))
	}
	i.sessions[id].usedAt = now
	return &i.sessions[id].Session
}

// saveSession takes a Durable Object, and returns its session as JSON.
func (i *isolate) saveSession(_ js.Value, arguments []js.Value) any {
	saved, _ := i.findSession(arguments[0]).MarshalJSON()
	return string(saved)
}

// serve takes a Durable Object, a platform, a gate.Request as JSON, and a function that receives the gate.Response as JSON.
func (i *isolate) serve(_ js.Value, arguments []js.Value) any {
	var request gate.Request
	_ = json.Unmarshal([]byte(arguments[2].String()), &request)
	go func() {
		response, _ := json.Marshal(i.gate.Serve(context.Background(), platform{arguments[1]}, i.findSession(arguments[0]), request))
		arguments[3].Invoke(string(response))
	}()
	return nil
}

// platform implements gate.Platform on a JavaScript object whose promises never reject.
type platform struct{ object js.Value }

func (p platform) awaitCall(method string, argument any) js.Value {
	results := make(chan js.Value, 1)
	callback := js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		results <- arguments[0]
		return nil
	})
	defer callback.Release()
	p.object.Call(method, argument).Call("then", callback)
	return <-results
}

func (p platform) RequestGrant(_ context.Context, query string) (string, error) {
	switch reply := p.awaitCall("callEdges", gate.GrantPath+"?"+query); reply.Get("status").Int() {
	case 200:
		return reply.Get("body").String(), nil
	case 403:
		return "", gate.ErrInvalidToken
	case 421:
		return "", gate.ErrMisdirected
	default:
		return "", errors.New("no edge answered")
	}
}

func (platform) RequestAdmission(context.Context, string) (bool, error) {
	return false, errors.ErrUnsupported
}

func (p platform) ReadFile(_ context.Context, uri string) (status int, body string) {
	reply := p.awaitCall("readFile", uri)
	return reply.Get("status").Int(), reply.Get("body").String()
}

func (p platform) GetSize(_ context.Context, uri string) (status int, size int64) {
	reply := p.awaitCall("getSize", uri)
	return reply.Get("status").Int(), int64(reply.Get("size").Float())
}

func (p platform) MeasureSize(_ context.Context, uri string) (status int, size int64) {
	reply := p.awaitCall("readFile", uri)
	return reply.Get("status").Int(), int64(reply.Get("byteCount").Float())
}

func (p platform) Sleep(_ context.Context, duration time.Duration) error {
	if isAborted := p.awaitCall("sleep", duration.Milliseconds()).Bool(); isAborted {
		return context.Canceled
	}
	return nil
}
