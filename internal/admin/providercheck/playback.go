package providercheck

import (
	"cmp"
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
	"kiwara.example/steer/internal/protocol/experience"
)

// refusalHeader marks a response of the gate itself.
const refusalHeader = "Steer-Refusal"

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

// requireFile returns nil after it has recorded why the file is missing: for the signature if the CDN forbids it, and otherwise for part.
func (c *popCheck) requireFile(ctx context.Context, part Part, description, fileURL string) *file {
	switch result, err := c.fetchFile(ctx, fileURL); {
	case err != nil:
		c.record(part, Failed, "%s: %v", description, err)
	case result.header.Get(refusalHeader) != "":
		c.recordRefusal(part, description, result)
	case result.statusCode >= http.StatusInternalServerError:
		c.record(part, Failed, "%s gets status %d; the PoP gets no answer from its origin or its gate", description, result.statusCode)
	case result.statusCode == http.StatusForbidden || result.statusCode == http.StatusUnauthorized:
		c.record(Signature, Failed, "%s gets status %d with a valid token; compare the CDN's keys, signing.directory and its clock", description, result.statusCode)
	case result.statusCode != http.StatusOK:
		c.record(part, Failed, "%s gets status %d; the CDN must remove /s/TOKEN, and its origin must have the file", description, result.statusCode)
	default:
		return result
	}
	return nil
}

// recordRefusal records a response of the gate itself.
func (c *popCheck) recordRefusal(part Part, description string, refusal *file) {
	switch {
	case refusal.statusCode != http.StatusGatewayTimeout:
		c.record(part, Failed, "the gate refuses %s with status %d: %.200q", description, refusal.statusCode, strings.TrimSpace(refusal.text))
	case c.isUnpaid:
		c.record(part, Skipped, "the session was admitted on the cheaper PoP %s, and an edge pays for this one only with fresh telemetry; "+
			"repeat the check during steer pin '%s' %s", c.session.Pathway, c.session.Cohort, c.pop.Name)
	default:
		c.record(part, Failed, "the gate gets no admission for %s; check its edges and pop-agents, and the PoP's headroom in steer status", description)
	}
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
		if c.requireCeiling(top) {
			c.recordPlaylists("the MPD (no segment was requested)")
		}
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

// checkHLS requests every variant's playlist, because each can lack the ceiling, and one segment.
func (c *popCheck) checkHLS(ctx context.Context, multivariant *file) {
	var firstSegmentURL string
	// A variant's URI is a line of its own.
	for _, line := range hls.SplitLines(strings.ReplaceAll(multivariant.text, "{$token}", c.session.Token)) {
		if variantURL, isOwn := c.resolveURI(multivariant, line); isOwn && !strings.HasPrefix(line, "#") {
			segmentURL := c.requireVariant(ctx, variantURL)
			if segmentURL == "" {
				return
			}
			firstSegmentURL = cmp.Or(firstSegmentURL, segmentURL)
		}
	}
	if firstSegmentURL == "" {
		c.record(Playlists, Failed, "the manifest lists no variant below %s with the session's token; publish it with steer manifest", c.pop.BaseURL)
	} else if c.requireFile(ctx, Playlists, "the newest segment", firstSegmentURL) != nil {
		c.recordPlaylists("each variant's playlist, and the first one's newest segment")
	}
}

// requireVariant returns the URL of a variant's newest segment, or "" after it has recorded a failure.
func (c *popCheck) requireVariant(ctx context.Context, variantURL string) string {
	description := "the media playlist " + c.removeToken(variantURL)
	media := c.requireFile(ctx, Playlists, description, variantURL)
	if media == nil || !c.requireCeiling(media) {
		return ""
	}
	playlist, err := hls.ParseMediaPlaylist(media.url.Path, media.text)
	if err != nil {
		c.record(Playlists, Failed, "%s: %v", description, err)
		return ""
	}
	for _, segment := range slices.Backward(playlist.Segments) {
		if segmentURL, isOwn := c.resolveURI(media, segment.URI); isOwn && segment.URI != "" && !segment.IsGap() {
			return segmentURL
		}
	}
	c.record(Playlists, Failed, "%s lists no segment below %s with the session's token; its URIs must be relative", description, c.pop.BaseURL)
	return ""
}

// removeToken returns the path of fileURL from the media root.
func (c *popCheck) removeToken(fileURL string) string {
	_, path, _ := strings.Cut(fileURL, "/s/"+c.session.Token+"/")
	path, _, _ = strings.Cut(path, "?")
	return path
}

// resolveURI returns the URL of uri, which base names, and whether that is this PoP's and has the session's token.
func (c *popCheck) resolveURI(base *file, uri string) (resolvedURL string, isOwn bool) {
	resolved, err := base.url.Parse(uri)
	if err != nil {
		return "", false
	}
	return resolved.String(), resolved.Host == base.url.Host && strings.Contains(resolved.Path, "/s/"+c.session.Token+"/")
}

// isUnsteered reports whether steering.mode has left the session without a group.
func (c *popCheck) isUnsteered() bool { return c.session.Arm == experience.NameArm(false) }

// requireCeiling returns false after it has recorded that playlist should have come from an edge.
func (c *popCheck) requireCeiling(playlist *file) bool {
	switch source, path := playlist.header.Get(playlists.SourceHeader), c.removeToken(playlist.url.String()); {
	case !c.provider.SharedPlaylists || c.isUnsteered() || source == playlists.SourceEdge:
		return true
	case source == playlists.SourceStandby:
		c.record(Playlists, Failed, "%s comes from the standby; check the CDN's edge URLs and its provider token", path)
	default:
		c.record(Playlists, Failed, "%s comes from the packager, under no ceiling; check the CDN's rules for groups, and steer status for playlists_unshared", path)
	}
	return false
}

// recordPlaylists records the verdict once the files of description have passed.
func (c *popCheck) recordPlaylists(description string) {
	switch {
	case !c.provider.SharedPlaylists:
		c.record(Playlists, Passed, "the CDN serves %s", description)
	case c.isUnsteered():
		c.record(Playlists, Skipped, "the CDN serves %s, but steering.mode gave the session no ceiling group", description)
	default:
		c.record(Playlists, Passed, "the CDN serves %s, under the group's ceiling", description)
	}
}
