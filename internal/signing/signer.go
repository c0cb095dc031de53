// Package signing makes the signatures by which providers without a gate admit a session's requests.
//
// Only a URL's path reaches the media playlists and segments of every player, and one manifest serves all sessions with
// one substituted value. So the signatures of all providers are appended to the playback token, and each provider verifies
// its own:
//
//	/s/TOKEN.alpha~SIGNATURE.bravo~SIGNATURE.EXPIRY/sport/video/30.m4s
//
// EXPIRY is a Unix time in seconds. It is last, so that a scheme's wildcard pattern can name the directory that follows it.
package signing

import (
	"bytes"
	"fmt"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// FieldSeparator precedes each signature of a signed token, and its expiry.
	FieldSeparator = '.'
	// labelSeparator follows a provider's label, and separates the parts of its signature.
	labelSeparator = '~'

	// Expiries are rounded down to a step, so that all sessions of one step share an RSA signature.
	maxExpiryStep     = time.Minute
	minStepsPerExpiry = 100
)

// claims is what a signature permits.
type claims struct {
	// session is the first 16 characters of the playback token.
	session string
	// directory has a slash at each end.
	directory string
	// expiry is a Unix time in seconds.
	expiry int64
}

// formatPathPart returns the text that the path of each permitted request contains.
func (c claims) formatPathPart() string {
	return string(FieldSeparator) + strconv.FormatInt(c.expiry, 10) + c.directory
}

// scheme signs with one key. It is safe for concurrent use.
type scheme interface {
	// appendSignature appends only letters, digits and the characters _ - ~.
	appendSignature(text []byte, c claims) []byte
}

type providerSigner struct {
	scheme
	label string
	// directories is indexed by channel.
	directories []string
}

// Signer signs for all providers of one deployment, with one version of the keys. It is safe for concurrent use.
type Signer struct {
	providers []providerSigner
	lifetime  time.Duration
	// labelHashSum is that of a Coverage.
	labelHashSum uint64
}

// NewSigner returns an error unless keys has an active key of the right form for each provider that signs.
func NewSigner(deployment *config.Deployment, keys *Keys) (*Signer, error) {
	signer := &Signer{lifetime: deployment.Budget.GetMediaURLLifetime()}
	for _, provider := range deployment.Providers {
		if !provider.Signing.IsEnabled() {
			continue
		}
		key, err := keys.parseActive(&provider)
		if err != nil {
			return nil, fmt.Errorf("provider %q: %w", provider.Name, err)
		}
		entry := providerSigner{scheme: newScheme(provider.Signing.Scheme, key), label: provider.GetSigningLabel()}
		for _, channel := range deployment.ListChannels() {
			entry.directories = append(entry.directories, provider.Signing.GetDirectory(channel.Name))
		}
		signer.providers = append(signer.providers, entry)
		signer.labelHashSum += xxhash.Sum64String(entry.label)
	}
	return signer, nil
}

func newScheme(name config.SigningScheme, key Key) scheme {
	switch name {
	case config.SchemeSecureLink:
		return secureLink{key}
	case config.SchemeAkamai:
		return akamaiToken{key}
	case config.SchemeCloudFront:
		return &cloudFrontPolicy{key: key}
	default:
		return commonAccessToken{key}
	}
}

// Coverage is what an edge needs to know of a session's signatures to renew them. The zero value is that of a token without any.
type Coverage struct {
	ExpiresAt clock.Millis
	// labelHashSum identifies the set of the providers that have a signature.
	labelHashSum uint64
}

// ParseToken splits a signed token into the playback token and the coverage that it states. It verifies nothing.
func ParseToken(signed []byte) (token []byte, coverage Coverage) {
	token, fields, _ := bytes.Cut(signed, []byte{FieldSeparator})
	if index := bytes.LastIndexByte(fields, FieldSeparator); index >= 0 {
		expiry, _ := strconv.ParseUint(string(fields[index+1:]), 10, 40)
		coverage.ExpiresAt = clock.Millis(expiry) * clock.Second
		for field := range bytes.SplitSeq(fields[:index], []byte{FieldSeparator}) {
			// The field of a ceiling group has no label.
			if label, _, isSignature := bytes.Cut(field, []byte{labelSeparator}); isSignature {
				coverage.labelHashSum += xxhash.Sum64(label)
			}
		}
	}
	return token, coverage
}

// NeedsRenewal reports whether signatures with coverage are of other providers than those that sign, or have less than half of their lifetime left.
func (s *Signer) NeedsRenewal(now clock.Millis, coverage Coverage) bool {
	return len(s.providers) > 0 && (coverage.labelHashSum != s.labelHashSum || coverage.ExpiresAt-now < clock.FromDuration(s.lifetime)/2)
}

// AppendSignatures appends what follows the playback token in a session's URLs, which is nothing if no provider signs.
// channel is an index of the deployment's channels.
func (s *Signer) AppendSignatures(text []byte, now clock.Millis, session uint64, channel int) ([]byte, Coverage) {
	if len(s.providers) == 0 {
		return text, Coverage{}
	}
	step := min(max(s.lifetime/minStepsPerExpiry, time.Second), maxExpiryStep).Truncate(time.Second)
	c := claims{session: fmt.Sprintf("%016x", session), expiry: now.Time().Add(s.lifetime).Truncate(step).Unix()}
	for _, provider := range s.providers {
		c.directory = provider.directories[channel]
		text = append(append(text, FieldSeparator), provider.label...)
		text = provider.appendSignature(append(text, labelSeparator), c)
	}
	coverage := Coverage{ExpiresAt: clock.Millis(c.expiry) * clock.Second, labelHashSum: s.labelHashSum}
	return strconv.AppendInt(append(text, FieldSeparator), c.expiry, 10), coverage
}
