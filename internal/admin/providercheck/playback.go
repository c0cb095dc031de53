package providercheck

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"kiwara.example/steer/internal/gate/hls"
	"kiwara.example/steer/internal/gate/manifest"
	"kiwara.example/steer/internal/playlists"
)

// file is a response of the PoP.
type file struct {
	url        *url.URL
	statusCode int
	header     http.Header
	text       string
}

// fetchFile returns an error without fileURL, which has the token.
func (c *popCheck) fetchFile(ctx context.Context, fileURL string) (*file, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fileURL, nil)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	// The meter must rise by at least the bodies' length, which compression would lower.
	request.Header.Set("Accept-Encoding", "identity")
	startedAt := time.Now()
	response, err := c.ViewerClient.Do(request)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, manifest.MaxBytes))
	if response.StatusCode == http.StatusOK {
		c.lastRequestAt = startedAt
		c.byteCount += int64(len(body))
	}
	return &file{response.Request.URL, response.StatusCode, response.Header, string(body)}, err
}

// requireFile returns nil after it has recorded a failure, of the signature for a refusal and otherwise of part.
func (c *popCheck) requireFile(ctx context.Context, part Part, description, fileURL string) *file {
	switch result, err := c.fetchFile(ctx, fileURL); {
	case err != nil:
		c.record(part, Failed, "%s: %v", description, err)
	case result.statusCode == http.StatusForbidden || result.statusCode == http.StatusUnauthorized:
		c.record(Signature, Failed, "%s gets status %d with a valid token; compare the CDN's keys, signing.directory and its clock", description, result.statusCode)
	case result.statusCode != http.StatusOK:
		c.record(part, Failed, "%s gets status %d; the CDN must remove /s/TOKEN, and its origin must have the file", description, result.statusCode)
	default:
		return result
	}
	return nil
}

func (c *popCheck) buildManifestURL(token string) string {
	path := strings.ReplaceAll(strings.TrimPrefix(c.ManifestPath, "/"), manifest.KbpsPlaceholder, strconv.Itoa(int(c.session.ManifestKbps)))
	return fmt.Sprintf("%s/s/%s/%s?token=%[2]s", strings.TrimSuffix(c.pop.BaseURL, "/"), token, path)
}

func (c *popCheck) checkPlayback(ctx context.Context) {
	top := c.requireFile(ctx, Rewrite, "the manifest", c.buildManifestURL(c.session.Token))
	if top == nil {
		return
	}
	c.checkSignature(ctx)
	if strings.Contains(top.text, "@TOKEN@") || strings.Contains(top.text, "@PATHWAY@") {
		c.record(Rewrite, Failed, "the CDN leaves @TOKEN@ or @PATHWAY@ in the manifest; replace them there, or publish HLS with --token-from-query")
		return
	}
	c.record(Rewrite, Passed, "the manifest is served below /s/TOKEN")
	switch {
	case hls.IsPlaylist(top.text):
		c.checkHLS(ctx, top)
	case strings.Contains(top.text, "<MPD"):
		c.checkSource(top, "the MPD (no segment was requested)")
	default:
		c.record(Rewrite, Failed, "the manifest is neither an HLS playlist nor an MPD; it starts with %.40q", top.text)
	}
}

// checkSignature postpones the expiry, which every scheme signs, by a second.
func (c *popCheck) checkSignature(ctx context.Context) {
	if !c.provider.Signing.IsEnabled() {
		c.record(Signature, Skipped, "the provider has no signing")
		return
	}
	separator := strings.LastIndexByte(c.session.Token, '.')
	expiry, err := strconv.ParseInt(c.session.Token[separator+1:], 10, 64)
	if err != nil {
		c.record(Signature, Failed, "the session's token has no signature; run steer settings apply")
		return
	}
	switch result, err := c.fetchFile(ctx, c.buildManifestURL(fmt.Sprint(c.session.Token[:separator+1], expiry+1))); {
	case err != nil:
		c.record(Signature, Failed, "the manifest with an altered expiry: %v", err)
	case result.statusCode < http.StatusBadRequest:
		c.record(Signature, Failed, "the CDN serves a URL whose expiry was altered, so it does not verify the signature")
	default:
		c.record(Signature, Passed, "a valid signature is accepted, and an altered one gets status %d", result.statusCode)
	}
}

func (c *popCheck) checkHLS(ctx context.Context, multivariant *file) {
	// A variant's URI is a line of its own.
	lines := hls.SplitLines(strings.ReplaceAll(multivariant.text, "{$token}", c.session.Token))
	var media *file
	for _, line := range lines {
		if variantURL, isOwn := c.resolveURI(multivariant, line); isOwn && !strings.HasPrefix(line, "#") {
			if media = c.requireFile(ctx, Playlists, "a media playlist", variantURL); media == nil {
				return
			}
			break
		}
	}
	if media == nil {
		c.record(Playlists, Failed, "the manifest lists no variant below %s with the session's token; publish it with steer manifest", c.pop.BaseURL)
		return
	}
	playlist, err := hls.ParseMediaPlaylist(media.url.Path, media.text)
	if err != nil {
		c.record(Playlists, Failed, "a media playlist: %v", err)
		return
	}
	for _, segment := range slices.Backward(playlist.Segments) {
		if segmentURL, isOwn := c.resolveURI(media, segment.URI); isOwn && segment.URI != "" && !segment.IsGap() {
			if c.requireFile(ctx, Playlists, "the newest segment", segmentURL) != nil {
				c.checkSource(media, "a media playlist and its newest segment")
			}
			return
		}
	}
	c.record(Playlists, Failed, "a media playlist lists no segment below %s with the session's token; its URIs must be relative", c.pop.BaseURL)
}

// resolveURI returns the URL of uri, which base names, and whether that is this PoP's and has the session's token.
func (c *popCheck) resolveURI(base *file, uri string) (resolvedURL string, isOwn bool) {
	resolved, err := base.url.Parse(uri)
	if err != nil {
		return "", false
	}
	return resolved.String(), resolved.Host == base.url.Host && strings.Contains(resolved.Path, "/s/"+c.session.Token+"/")
}

// checkSource records whether playlist came from an edge, if the provider has shared playlists.
func (c *popCheck) checkSource(playlist *file, description string) {
	switch source := playlist.header.Get(playlists.SourceHeader); {
	case !c.provider.SharedPlaylists:
		c.record(Playlists, Passed, "the CDN serves %s", description)
	case source == playlists.SourceEdge:
		c.record(Playlists, Passed, "the CDN serves %s, under the group's ceiling", description)
	case source == playlists.SourceStandby:
		c.record(Playlists, Failed, "the playlist comes from the standby; check the CDN's edge URLs and its provider token")
	default:
		c.record(Playlists, Failed, "the playlist comes from the packager, under no ceiling; check the CDN's rules for groups, steering.mode, and steer status for playlists_unshared")
	}
}
