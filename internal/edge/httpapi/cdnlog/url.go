package cdnlog

import (
	"bytes"
	"encoding/hex"
	"path"
)

// sessionLength is the number of the hexadecimal digits that start a playback token.
const sessionLength = 16

var tokenPrefix = []byte("/s/")

// splitTarget splits a URL, which may be inside a request line such as "GET /a?b HTTP/1.1". Only an absolute one has a host.
func splitTarget(text []byte) (host, urlPath, query []byte) {
	if _, afterMethod := cutAt(text, ' '); afterMethod != nil {
		// nginx accepts several spaces.
		text, _ = cutAt(bytes.TrimLeft(afterMethod, " "), ' ')
	}
	urlPath, query = cutAt(text, '?')
	if scheme, rest := cutAt(urlPath, '/'); bytes.HasSuffix(scheme, []byte(":")) && bytes.HasPrefix(rest, []byte("/")) {
		host, urlPath = cutAt(rest[1:], '/')
	}
	return host, urlPath, query
}

// findToken returns the token for which a configuration of steer cdn-config serves target, whose path is urlPath. nginx
// matches the normalized path, and the others the path as it was sent, unless it has dot segments. A log may have put the
// viewer's Host header into target, and so have hidden the path. Without such a token, the result is whatever follows /s/.
func findToken(target, urlPath []byte) []byte {
	token := matchToken(urlPath)
	if token == nil || bytes.IndexByte(urlPath, '%') >= 0 || bytes.Contains(urlPath, []byte("/.")) {
		urlPath = normalizePath(urlPath)
		if normalized := matchToken(urlPath); normalized != nil && (token == nil || !bytes.Contains(urlPath, token)) {
			return normalized
		}
	}
	if token == nil {
		token = matchToken(target)
	}
	if token == nil {
		token = matchToken(normalizePath(target))
	}
	if token == nil {
		_, rest, _ := bytes.Cut(urlPath, tokenPrefix)
		token, _ = cutAt(rest, '/')
	}
	return token
}

// matchToken returns the first TOKEN of /s/TOKEN/PATH that has the syntax of one, or nil. Akamai omits the leading slash.
func matchToken(text []byte) []byte {
	for len(text) > 0 {
		if rest, isPrefixed := bytes.CutPrefix(text, tokenPrefix[1:]); isPrefixed {
			if token, mediaPath := cutAt(rest, '/'); len(mediaPath) > 0 && HasTokenSyntax(token) {
				return token
			}
		}
		_, text = cutAt(text, '/')
	}
	return nil
}

// isTokenCharacter is the set [\w.~-].
var isTokenCharacter = func() (set [256]bool) {
	for _, character := range "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ_.~-" {
		set[character] = true
	}
	return set
}()

// HasTokenSyntax reports whether text matches [0-9a-f]{16}[\w.~-]+, as a token with any signatures does.
func HasTokenSyntax(text []byte) bool {
	for index, character := range text {
		if !isTokenCharacter[character] || index < sessionLength && character-'0' > 9 && character-'a' > 'f'-'a' {
			return false
		}
	}
	return len(text) > sessionLength
}

// normalizePath decodes text, merges its slashes and resolves its dot segments. Unlike url.PathUnescape, it keeps a stray
// percent sign, which Varnish serves.
func normalizePath(text []byte) []byte {
	decoded := append(make([]byte, 0, len(text)+1), '/')
	for index := 0; index < len(text); index++ {
		character := [1]byte{text[index]}
		if character[0] == '%' && index+2 < len(text) {
			if _, err := hex.Decode(character[:], text[index+1:index+3]); err == nil {
				index += 2
			}
		}
		decoded = append(decoded, character[0])
	}
	return []byte(path.Clean(string(decoded)))
}
