package signing

import (
	"crypto"
	"crypto/rsa"
	"crypto/sha1"
	"encoding/base64"
	"encoding/hex"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
)

// exampleKey is that of RFC 8392, A.2.2.
var exampleKey = Key{ID: "Symmetric256", Bytes: requireSuccess(hex.DecodeString("403697de87af64611c1d32a05dab0fe1fcb715a86ab435f1ec99192d79569388"))}

var exampleClaims = claims{session: "9c527a22e04cd5fc", directory: "/sport/", expiry: 1799463360}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s is %+v, expected %+v", name, actual, expected)
	}
}

func TestSecureLinkMatchesTheExampleOfNginx(t *testing.T) {
	expectEqual(t, "checksum", string(appendLinkChecksum(nil, 2147483647, "/s/link127.0.0.1", "secret")), "_e4Nc3iduzkWRm01TBBNYw")
}

// The expected token is from generateACLToken of Akamai's npm package akamai-edgeauth 0.2.0.
func TestAkamaiTokenMatchesThatOfAkamaisGenerator(t *testing.T) {
	token, err := base64.RawURLEncoding.DecodeString(string(akamaiToken{exampleKey}.appendSignature(nil, exampleClaims)))
	require.NoError(t, err)
	expectEqual(t, "token", string(token),
		"exp=1799463360~acl=/*9c527a22e04cd5fc*.1799463360/sport/*~hmac=34e168b2c964570f3609ee82d59924fd52618bf3b6509bc18bd49758236283fc")
}

func TestCloudFrontEncodingMatchesTheExampleOfTheDeveloperGuide(t *testing.T) {
	const policy = `{"Statement":[{"Resource":"http://d111111abcdef8.cloudfront.net/game_download.zip",` +
		`"Condition":{"IpAddress":{"AWS:SourceIp":"192.0.2.0/24"},"DateLessThan":{"AWS:EpochTime":1426500000}}}]}`
	expectEqual(t, "policy", encodeForCloudFront([]byte(policy)),
		"eyJTdGF0ZW1lbnQiOlt7IlJlc291cmNlIjoiaHR0cDovL2QxMTExMTFhYmNkZWY4LmNsb3VkZnJvbnQubmV0L2dhbWVfZG93bmxvYWQuemlwIiwiQ29uZGl0aW9uIjp7IklwQWRkcmVzcyI6"+
			"eyJBV1M6U291cmNlSXAiOiIxOTIuMC4yLjAvMjQifSwiRGF0ZUxlc3NUaGFuIjp7IkFXUzpFcG9jaFRpbWUiOjE0MjY1MDAwMDB9fX1dfQ__")
	expectEqual(t, "replaced characters", encodeForCloudFront([]byte{0xfb, 0xff}), "-~8_")
}

// The expected policy is from getSignedCookies of the npm package @aws-sdk/cloudfront-signer 3.1193.0.
func TestCloudFrontPolicyIsSignedWithRSAAndSHA1(t *testing.T) {
	f := newFixture(t, config.SchemeCloudFront)
	key := f.listKeys()[0]
	scheme := &cloudFrontPolicy{key: key}
	scheme.appendSignature(nil, claims{directory: exampleClaims.directory, expiry: exampleClaims.expiry - 60})
	scheme.appendSignature(nil, claims{directory: "/film/", expiry: exampleClaims.expiry})
	parts := strings.SplitN(string(scheme.appendSignature(nil, exampleClaims)), "~", 3)
	expectEqual(t, "Key-Pair-Id", parts[0], key.ID)
	expectEqual(t, "Policy", parts[1],
		"eyJTdGF0ZW1lbnQiOlt7IlJlc291cmNlIjoiKjovLyovKi4xNzk5NDYzMzYwL3Nwb3J0LyoiLCJDb25kaXRpb24iOnsiRGF0ZUxlc3NUaGFuIjp7IkFXUzpFcG9jaFRpbWUiOjE3OTk0NjMzNjB9fX1dfQ__")
	decode := func(text string) []byte {
		return requireSuccess(base64.StdEncoding.DecodeString(strings.NewReplacer("-", "+", "_", "=", "~", "/").Replace(text)))
	}
	digest := sha1.Sum(decode(parts[1]))
	require.NoError(t, rsa.VerifyPKCS1v15(&key.RSA.PublicKey, crypto.SHA1, digest[:], decode(parts[2])))
}

// The example is from the tests of Eyevinn's library node-cat. That of RFC 8392, A.4, has a MAC of only 64 bits.
func TestCATEnvelopeMatchesAPublishedToken(t *testing.T) {
	const published = "2D3RhEOhAQWhBFBha2FtYWlfa2V5X2hzMjU2U6MEGnUCOrsGGmfXRKwFGmfXRKxYIOM6yRx830uqAamWFv1amFYRa5vaV2z5lIQTqFEvFh8z"
	payload := requireSuccess(hex.DecodeString("a3041a75023abb061a67d744ac051a67d744ac"))
	token := buildMACedToken(Key{ID: "akamai_key_hs256", Bytes: exampleKey.Bytes}, payload)
	expectEqual(t, "token", base64.RawURLEncoding.EncodeToString(token), published)
}

func TestCATHasTheClaimsOfCTA5007(t *testing.T) {
	var message []cbor.RawMessage
	var payload []byte
	require.NoError(t, cbor.Unmarshal(requireSuccess(base64.RawURLEncoding.DecodeString(string(commonAccessToken{exampleKey}.appendSignature(nil, exampleClaims)))), &message))
	require.NoError(t, cbor.Unmarshal(message[2], &payload))
	text, err := cbor.Diagnose(payload)
	require.NoError(t, err)
	expectEqual(t, "claims", text, `{1: "steer", 2: "9c527a22e04cd5fc", 4: 1799463360, 310: 1, 312: {3: {3: ".1799463360/sport/"}}}`)
}
