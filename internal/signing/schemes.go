package signing

import (
	"crypto"
	"crypto/hmac"
	"crypto/md5"
	"crypto/rsa"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"strings"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// secureLink is KEY_ID~CHECKSUM, for nginx's secure_link_md5 "$secure_link_expires/s/SESSION/DIRECTORY/ SECRET".
type secureLink struct{ key Key }

func (s secureLink) appendSignature(text []byte, c claims) []byte {
	text = append(append(text, s.key.ID...), labelSeparator)
	return appendLinkChecksum(text, c.expiry, "/s/"+c.session+c.directory, s.key.Text)
}

func appendLinkChecksum(text []byte, expiry int64, resource, secret string) []byte {
	checksum := md5.Sum(fmt.Appendf(nil, "%d%s %s", expiry, resource, secret))
	return base64.RawURLEncoding.AppendEncode(text, checksum[:])
}

// akamaiToken is an Auth Token 2.0 with an access control list and HMAC-SHA256, in base64url.
type akamaiToken struct{ key Key }

func (a akamaiToken) appendSignature(text []byte, c claims) []byte {
	token := fmt.Appendf(nil, "exp=%d~acl=/*%s*%s*", c.expiry, c.session, c.formatPathPart())
	mac := computeHMAC(a.key.Bytes, token)
	return base64.RawURLEncoding.AppendEncode(text, hex.AppendEncode(append(token, "~hmac="...), mac))
}

func computeHMAC(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}

// cloudFrontPolicy is KEY_PAIR_ID~POLICY~SIGNATURE: the values of CloudFront's three parameters for a custom policy. Only the
// signature can contain a tilde. An RSA signature takes about 1 ms, so the policy names no session.
type cloudFrontPolicy struct {
	key Key
	// signedByDirectory maps a directory to its *signedPolicies.
	signedByDirectory sync.Map
}

// signedPolicies has the last two signatures of one directory, because concurrent requests can be on both sides of an expiry step.
type signedPolicies struct {
	mutex            sync.Mutex
	newest, previous signedPolicy
}

type signedPolicy struct {
	expiry int64
	text   string
}

var cloudFrontEscaper = strings.NewReplacer("+", "-", "=", "_", "/", "~")

func encodeForCloudFront(data []byte) string {
	return cloudFrontEscaper.Replace(base64.StdEncoding.EncodeToString(data))
}

func (p *cloudFrontPolicy) appendSignature(text []byte, c claims) []byte {
	value, _ := p.signedByDirectory.LoadOrStore(c.directory, &signedPolicies{})
	signed := value.(*signedPolicies)
	signed.mutex.Lock()
	defer signed.mutex.Unlock()
	if signed.previous.expiry == c.expiry {
		return append(text, signed.previous.text...)
	}
	if signed.newest.expiry != c.expiry {
		policy := fmt.Appendf(nil, `{"Statement":[{"Resource":"*://*/*%s*","Condition":{"DateLessThan":{"AWS:EpochTime":%d}}}]}`, c.formatPathPart(), c.expiry)
		digest := sha1.Sum(policy)
		signature := requireSuccess(rsa.SignPKCS1v15(nil, p.key.RSA, crypto.SHA1, digest[:]))
		signed.previous = signed.newest
		signed.newest = signedPolicy{expiry: c.expiry, text: p.key.ID + "~" + encodeForCloudFront(policy) + "~" + encodeForCloudFront(signature)}
	}
	return append(text, signed.newest.text...)
}

// commonAccessToken is a CBOR Web Token (RFC 8392) in a COSE_Mac0 (RFC 9052) with HMAC-SHA256, in base64url.
type commonAccessToken struct{ key Key }

const (
	catIssuer       = "steer"
	cwtTag          = 61
	coseMac0Tag     = 17
	coseAlgorithm   = 1
	coseKeyID       = 4
	coseHMACSHA256  = 5
	catVersionValue = 1
)

// catClaims has the labels of RFC 8392 and CTA-5007.
type catClaims struct {
	Issuer  string `cbor:"1,keyasint"`
	Subject string `cbor:"2,keyasint"`
	Expiry  int64  `cbor:"4,keyasint"`
	Version int    `cbor:"310,keyasint"`
	URI     struct {
		Path struct {
			Contains string `cbor:"3,keyasint"`
		} `cbor:"3,keyasint"`
	} `cbor:"312,keyasint"`
}

func (t commonAccessToken) appendSignature(text []byte, c claims) []byte {
	payload := catClaims{Issuer: catIssuer, Subject: c.session, Expiry: c.expiry, Version: catVersionValue}
	payload.URI.Path.Contains = c.formatPathPart()
	return base64.RawURLEncoding.AppendEncode(text, buildMACedToken(t.key, requireSuccess(cbor.Marshal(payload))))
}

var protectedHeader = requireSuccess(cbor.Marshal(map[int]int{coseAlgorithm: coseHMACSHA256}))

// buildMACedToken returns the tagged CBOR Web Token with the encoded claims in payload.
func buildMACedToken(key Key, payload []byte) []byte {
	mac := computeHMAC(key.Bytes, requireSuccess(cbor.Marshal([]any{"MAC0", protectedHeader, []byte{}, payload})))
	message := []any{protectedHeader, map[int][]byte{coseKeyID: []byte(key.ID)}, payload, mac}
	return requireSuccess(cbor.Marshal(cbor.Tag{Number: cwtTag, Content: cbor.Tag{Number: coseMac0Tag, Content: message}}))
}

// requireSuccess returns the result of a call that cannot fail for a validated key and fixed types.
func requireSuccess(result []byte, err error) []byte {
	if err != nil {
		panic(err)
	}
	return result
}
