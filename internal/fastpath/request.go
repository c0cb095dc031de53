package fastpath

import (
	"crypto/tls"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"
)

// peer is the client of a connection.
type peer struct {
	address string
	tls     *tls.ConnectionState
}

// exchange is the reusable memory of one request and its response. A pool keeps it in the processor's cache, which
// memory per connection would not be.
type exchange struct {
	request  http.Request
	url      url.URL
	header   http.Header
	values   []string
	response response
}

var exchanges = sync.Pool{New: func() any { return &exchange{header: http.Header{}, response: response{header: http.Header{}}} }}

// parseRequest sets e.request, and returns true, if data is exactly one request that the fast path takes.
func (e *exchange) parseRequest(data []byte, paths []string, from *peer) bool {
	text, isGet := strings.CutPrefix(string(data), "GET ")
	target, text, _ := strings.Cut(text, " ")
	text, isHTTP11 := strings.CutPrefix(text, "HTTP/1.1\r\n")
	path, query, _ := strings.Cut(target, "?")
	if !isGet || !isHTTP11 || !slices.Contains(paths, path) || query == "" || !isPrintable(query) {
		return false
	}
	host, isPlain := e.parseHeader(text)
	e.url = url.URL{Path: path, RawQuery: query}
	e.request = http.Request{
		Method: http.MethodGet, URL: &e.url, RequestURI: target, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: e.header, Host: host, Body: http.NoBody, RemoteAddr: from.address, TLS: from.tls,
	}
	return isPlain
}

// parseHeader fills e.header from text, which must end with the empty line. It refuses a repeated field, and each field
// that could give the request a body or change the connection.
func (e *exchange) parseHeader(text string) (host string, isPlain bool) {
	clear(e.header)
	e.values = e.values[:0]
	for text != "\r\n" {
		line, rest, isTerminated := strings.Cut(text, "\r\n")
		name, value, hasColon := strings.Cut(line, ":")
		if !isTerminated || !hasColon || !httpguts.ValidHeaderFieldName(name) || !isPrintable(value) {
			return "", false
		}
		name, value, text = http.CanonicalHeaderKey(name), strings.Trim(value, " "), rest
		switch name {
		case "Content-Length", "Transfer-Encoding", "Expect", "Upgrade", "Trailer", "Pragma":
			return "", false
		case "Host":
			if host != "" || value == "" || !httpguts.ValidHostHeader(value) {
				return "", false
			}
			host = value
			continue
		case "Connection":
			if value != "keep-alive" {
				return "", false
			}
		}
		e.values = append(e.values, value)
		count := len(e.values)
		if e.header[name] = e.values[count-1 : count : count]; len(e.header) != count {
			return "", false
		}
	}
	return host, host != ""
}

func isPrintable(text string) bool {
	for index := range len(text) {
		if text[index] < ' ' || text[index] > '~' {
			return false
		}
	}
	return true
}
