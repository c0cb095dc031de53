package signing

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

const startTime clock.Millis = 1_799_377_000_000

var allSchemes = []config.SigningScheme{config.SchemeSecureLink, config.SchemeAkamai, config.SchemeCloudFront, config.SchemeCAT}

// fixture is a deployment whose providers p0, p1 and so on have new keys.
type fixture struct {
	t          testing.TB
	deployment *config.Deployment
	directory  string
	keys       *Keys
}

func newFixture(t testing.TB, schemes ...config.SigningScheme) *fixture {
	f := &fixture{t: t, deployment: &config.Deployment{Channels: []config.Channel{{Name: "sport"}}}, directory: t.TempDir()}
	for index, scheme := range schemes {
		f.deployment.Providers = append(f.deployment.Providers, config.Provider{Name: fmt.Sprint("p", index), Signing: config.Signing{Scheme: scheme, Directory: "/@CHANNEL@"}})
	}
	_, err := CreateKeys(f.directory, f.deployment.Providers)
	require.NoError(t, err)
	require.NoError(t, f.reloadKeys())
	return f
}

func (f *fixture) reloadKeys() (err error) {
	f.keys, err = ReadKeys(f.directory, f.deployment.Providers, f.keys)
	return err
}

func (f *fixture) listKeys() []Key {
	keys, err := f.keys.List(&f.deployment.Providers[0])
	require.NoError(f.t, err)
	return keys
}

func (f *fixture) newSigner() *Signer {
	signer, err := NewSigner(f.deployment, f.keys)
	require.NoError(f.t, err)
	return signer
}

func (f *fixture) sign() string {
	text, _ := f.newSigner().AppendSignatures(nil, startTime, 1, 0)
	return string(text)
}

func (f *fixture) writeFile(name, content string) {
	require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, "signing", "p0", name), []byte(content), 0o600))
}

func TestSignedTokenStatesItsCoverage(t *testing.T) {
	signer := newFixture(t, allSchemes...).newSigner()
	signed, coverage := signer.AppendSignatures([]byte("token"), startTime, 1, 0)
	if !regexp.MustCompile(`^token(\.p\d~[\w~-]+){4}\.1799463360$`).Match(signed) {
		t.Errorf("the signed token is %s, expected four signatures and an expiry in the last minute of 24 h", signed)
	}
	token, parsed := ParseToken(signed)
	expectEqual(t, "token", string(token), "token")
	expectEqual(t, "parsed coverage", parsed, coverage)
	expectEqual(t, "renewal after 11 h", signer.NeedsRenewal(startTime+11*clock.Hour, coverage), false)
	expectEqual(t, "renewal after 12 h", signer.NeedsRenewal(startTime+12*clock.Hour, coverage), true)
	field := regexp.MustCompile(`\.p1~[\w~-]+`)
	for replacement, expected := range map[string]bool{"": true, ".former~1": true, ".g0-0-0-1": true, ".g0-0-0-1.p1~1": false} {
		_, parsed = ParseToken(field.ReplaceAll(signed, []byte(replacement)))
		expectEqual(t, "renewal with the field "+replacement, signer.NeedsRenewal(startTime, parsed), expected)
	}
}

func TestLongestSignedTokenFitsTheLimitOfFFmpeg(t *testing.T) {
	f := newFixture(t, config.SchemeCloudFront, config.SchemeCloudFront, config.SchemeCAT, config.SchemeCAT, config.SchemeCAT, config.SchemeCAT)
	f.deployment.Channels[0].Name = strings.Repeat("c", 98)
	// Labels and key identifiers have up to 32 characters, and a playback token 256.
	if length := len(f.sign()) + 6*(30+32) + 256; length > 3500 {
		t.Errorf("a signed token can have %d characters, expected at most 3500", length)
	}
}

func TestRotationKeepsTheOldKeyUntilItIsRetired(t *testing.T) {
	for _, scheme := range allSchemes {
		f := newFixture(t, scheme)
		oldID, oldSignatures := f.listKeys()[0].ID, f.sign()
		for index, step := range pki.RotationSteps {
			if Rotate(f.directory, f.deployment.Providers, "p0", pki.RotationSteps[(index+1)%3]) == nil {
				t.Errorf("%s: a step is accepted before %s", scheme, step)
			}
			require.NoError(t, Rotate(f.directory, f.deployment.Providers, "p0", step))
			require.NoError(t, f.reloadKeys())
			expectEqual(t, fmt.Sprint(scheme, ": key count after ", step), len(f.listKeys()), []int{2, 2, 1}[index])
			expectEqual(t, fmt.Sprint(scheme, ": old key is active after ", step), f.listKeys()[0].ID == oldID, step == pki.StepAdd)
			expectEqual(t, fmt.Sprint(scheme, ": old key signs after ", step), f.sign() == oldSignatures, step == pki.StepAdd)
		}
		paths, err := CreateKeys(f.directory, f.deployment.Providers)
		require.NoError(t, err)
		expectEqual(t, "keys created for a provider that has one", len(paths), 0)
	}
}

func TestUnusableKeyIsReportedWithoutItsContentAndKeepsThePreviousOne(t *testing.T) {
	const secret = "no $ecret of any scheme"
	for _, scheme := range allSchemes {
		f := newFixture(t, scheme)
		expected, previous := f.sign(), f.keys
		for _, file := range [][2]string{{"active", ""}, {"active", secret}, {"active", "new"}, {"new.key", secret}} {
			f.writeFile(file[0], file[1])
			if err := f.reloadKeys(); err == nil || strings.Contains(err.Error(), secret) {
				t.Errorf("%s: the error after writing %q is %v, expected one without the file's content", scheme, file, err)
			}
			expectEqual(t, "signatures", f.sign(), expected)
			expectEqual(t, "keys", f.keys, previous)
		}
		keys, _ := ReadKeys(f.directory, f.deployment.Providers, nil)
		if _, err := NewSigner(f.deployment, keys); err == nil {
			t.Errorf("%s: a starting edge signs with an unusable key", scheme)
		}
	}
}

func TestKeyFilesMayBeSavedOnWindows(t *testing.T) {
	for _, scheme := range allSchemes {
		f := newFixture(t, scheme)
		expected := f.sign()
		for name, content := range f.keys.filesByLabel["p0"] {
			f.writeFile(name, "\ufeff"+strings.ReplaceAll(content+"\n\n", "\n", "\r\n"))
		}
		f.keys = nil
		require.NoError(t, f.reloadKeys())
		expectEqual(t, "signatures", f.sign(), expected)
	}
}

// BenchmarkSign has the cost of one join at 33,000 joins a second, and of one in each minute, which needs a new RSA signature.
func BenchmarkSign(b *testing.B) {
	run := func(name string, joinsPerSecond float64, schemes ...config.SigningScheme) {
		b.Run(name, func(b *testing.B) {
			signer := newFixture(b, schemes...).newSigner()
			var text []byte
			for index := 0; b.Loop(); index++ {
				text, _ = signer.AppendSignatures(text[:0], startTime+clock.Millis(1000*float64(index)/joinsPerSecond), uint64(index), 0)
			}
			b.ReportMetric(float64(len(text)), "characters")
		})
	}
	for _, scheme := range allSchemes {
		run(string(scheme), 33_000, scheme)
	}
	run("all", 33_000, allSchemes...)
	run("cloudfront-each-minute", 1.0/60, config.SchemeCloudFront)
}
