package connection

import (
	"bytes"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// maxPlainHeaderBytes is the MaxHeaderBytes of a public server.
const maxPlainHeaderBytes = 12 << 10

// requestParser is the reusable memory of a loop's current request.
type requestParser struct {
	request http.Request
	url     url.URL
	header  http.Header
	values  []string
	body    bodyReader
}

type bodyReader struct{ bytes.Reader }

func (*bodyReader) Close() error { return nil }

// parse sets p.request, and returns true, if data is exactly one plain request.
func (p *requestParser) parse(data []byte, from *Conn) bool {
	head, body, isComplete := bytes.Cut(data, []byte("\r\n\r\n"))
	// net/http refuses a header beyond the limits.
	if !isComplete || len(head) > maxPlainHeaderBytes || bytes.Count(head, []byte("\n")) >= maxHeaderLineCount {
		return false
	}
	method, text, _ := strings.Cut(string(data[:len(head)+len("\r\n")]), " ")
	target, text, _ := strings.Cut(text, " ")
	text, isHTTP11 := strings.CutPrefix(text, "HTTP/1.1\r\n")
	path, query, hasQuery := strings.Cut(target, "?")
	if !isHTTP11 || !strings.HasPrefix(path, "/") || strings.ContainsFunc(path, isUnusualInPath) || hasQuery && query == "" || !isPrintable(query) {
		return false
	}
	host, isPlain := p.parseHeader(text)
	p.url = url.URL{Path: path, RawQuery: query}
	p.request = http.Request{
		Method: method, URL: &p.url, RequestURI: target, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: p.header, Host: host, Body: http.NoBody, RemoteAddr: from.remoteAddress, TLS: from.getTLSState(),
	}
	length, hasLength := p.header["Content-Length"]
	if len(body) == 0 {
		return isPlain && !hasLength && (method == http.MethodGet || method == http.MethodOptions)
	}
	p.body.Reset(body)
	p.request.Body = &p.body
	p.request.ContentLength = int64(len(body))
	return isPlain && method == http.MethodPost && hasLength && length[0] == strconv.Itoa(len(body))
}

func isUnusualInPath(character rune) bool {
	return (character < 'a' || character > 'z') && (character < '/' || character > '9')
}

// parseHeader fills p.header from the lines of text. It refuses a repeated field, and each field that could change the
// connection or the framing of the body.
func (p *requestParser) parseHeader(text string) (host string, isPlain bool) {
	clear(p.header)
	p.values = p.values[:0]
	for text != "" {
		line, rest, isTerminated := strings.Cut(text, "\r\n")
		name, value, hasColon := strings.Cut(line, ":")
		if !isTerminated || !hasColon || !httpguts.ValidHeaderFieldName(name) || !isPrintable(value) {
			return "", false
		}
		name = http.CanonicalHeaderKey(name)
		value = strings.Trim(value, " ")
		text = rest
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
		p.values = append(p.values, value)
		count := len(p.values)
		p.header[name] = p.values[count-1 : count : count]
		if len(p.header) != count {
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
