package fastpath

import (
	"bytes"
	"crypto/tls"
	"net/http"
	"net/url"
	"slices"
	"strconv"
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
	body     bodyReader
	response response
}

type bodyReader struct{ bytes.Reader }

func (*bodyReader) Close() error { return nil }

var exchanges = sync.Pool{New: func() any { return &exchange{header: http.Header{}, response: response{header: http.Header{}}} }}

// parseRequest sets e.request, and returns true, if data is exactly one request that the fast path takes.
func (e *exchange) parseRequest(data []byte, paths []string, from *peer) bool {
	head, body, isComplete := bytes.Cut(data, []byte("\r\n\r\n"))
	if !isComplete {
		return false
	}
	method, text, _ := strings.Cut(string(data[:len(head)+len("\r\n")]), " ")
	target, text, _ := strings.Cut(text, " ")
	text, isHTTP11 := strings.CutPrefix(text, "HTTP/1.1\r\n")
	path, query, hasQuery := strings.Cut(target, "?")
	if !isHTTP11 || !slices.Contains(paths, path) || hasQuery && query == "" || !isPrintable(query) {
		return false
	}
	host, isPlain := e.parseHeader(text)
	e.url = url.URL{Path: path, RawQuery: query}
	e.request = http.Request{
		Method: method, URL: &e.url, RequestURI: target, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: e.header, Host: host, Body: http.NoBody, RemoteAddr: from.address, TLS: from.tls,
	}
	length, hasLength := e.header["Content-Length"]
	if len(body) == 0 {
		return isPlain && method == http.MethodGet && !hasLength
	}
	e.body.Reset(body)
	e.request.Body, e.request.ContentLength = &e.body, int64(len(body))
	return isPlain && method == http.MethodPost && hasLength && length[0] == strconv.Itoa(len(body))
}

// parseHeader fills e.header from the lines of text. It refuses a repeated field, and each field that could change the
// connection or the framing of the body.
func (e *exchange) parseHeader(text string) (host string, isPlain bool) {
	clear(e.header)
	e.values = e.values[:0]
	for text != "" {
		line, rest, isTerminated := strings.Cut(text, "\r\n")
		name, value, hasColon := strings.Cut(line, ":")
		if !isTerminated || !hasColon || !httpguts.ValidHeaderFieldName(name) || !isPrintable(value) {
			return "", false
		}
		name, value, text = http.CanonicalHeaderKey(name), strings.Trim(value, " "), rest
		switch name {
		case "Transfer-Encoding", "Expect", "Upgrade", "Trailer", "Pragma":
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
