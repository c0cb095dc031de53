package gate

import (
	"context"
	"errors"
	"strings"
	"time"
)

// The control plane's endpoints for gates.
const (
	// GrantPath, on an edge, returns one signed grant.
	GrantPath = "/v1/gate/grant"
	// PushPath, on an edge, streams the grants of one PoP.
	PushPath = "/v1/gate/pushes"
	// AdmissionPath, on a pop-agent, takes an admission token.
	AdmissionPath = "/v1/gate/admission"
)

const (
	// CookiePrefix and the session form the name of the cookie that carries a grant.
	CookiePrefix = "steer_grant_"
	// TokenPlaceholder in a manifest becomes the session's token.
	TokenPlaceholder = "@TOKEN@"
	// PathwayPlaceholder in a manifest becomes the name of the gate's PoP.
	PathwayPlaceholder = "@PATHWAY@"
	// RelativePathwayName is the first pathway of steer manifest --token-from-query, and the default PATHWAY-ID of HLS. Its
	// relative URIs keep the PoP and the token of the playlist's own URL, even in a player that replaces no variable.
	RelativePathwayName = "."

	sessionLength  = 16
	maxTokenLength = 256
	// maxSignaturesLength bounds the other providers' signatures, which follow the token after a dot.
	maxSignaturesLength = 4096
	signatureAlphabet   = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789_-~."
)

var (
	// ErrInvalidToken means that the control plane has refused a playback token for good.
	ErrInvalidToken = errors.New("the playback token is invalid, has expired, or is for another channel or region")
	// ErrMisdirected means that the edges that answered do not have the session.
	ErrMisdirected = errors.New("no edge has the session")
)

// Platform is the input and output of a gate, on behalf of one session.
type Platform interface {
	// RequestGrant calls GrantPath with query on one edge after another. It returns ErrInvalidToken after a 403, and
	// ErrMisdirected if the best answer was a 421.
	RequestGrant(ctx context.Context, query string) (signedGrant string, err error)
	// RequestAdmission calls AdmissionPath with query, and returns no error if the session is admitted. It returns
	// ErrInvalidToken after a refusal that no retry can change.
	RequestAdmission(ctx context.Context, query string) (hasBitrateLimit bool, err error)
	// ReadFile gets uri from the PoP's media root.
	ReadFile(ctx context.Context, uri string) (status int, body string)
	// GetSize returns the length of uri, or -1 if the media root does not say.
	GetSize(ctx context.Context, uri string) (status int, size int64)
	// MeasureSize reads uri to its end, and returns its length.
	MeasureSize(ctx context.Context, uri string) (status int, size int64)
	// Sleep returns early, with an error, if the player has closed its connection.
	Sleep(ctx context.Context, duration time.Duration) error
}

// Gate is the configuration of one PoP's gate.
type Gate struct {
	Pop    string
	Key    Key
	Routes *Routes
	// IsSelfRun is set for a gate that gets pushes, and counts arrivals against the PoP's headroom.
	IsSelfRun bool
}

// Request is a player's request.
type Request struct {
	// Path is percent-decoded, and Query is not.
	Path, Query string
	// The values of the headers of these names. Those of a repeated header are joined by commas.
	Range, Cookie, AcceptEncoding, UserAgent string
	// HasIfRange means that the request has an If-Range header, even an empty one.
	HasIfRange bool
	// EchoedBytes is the size of the request's headers that the platform repeats in its response.
	EchoedBytes int
	// ConfirmsArrival means that the platform takes a Response.Arrival. Any other must send each response at once.
	ConfirmsArrival bool
}

// Response is the gate's decision. The platform sends the file at MediaURI if that is set, or else Status and Body.
type Response struct {
	MediaURI string
	// MaxBytes is the length of the body that is paid for, or -1 if the file's true size is charged later.
	MaxBytes int64
	// Kbps is the nominal bitrate of a video segment at MediaURI, or 0.
	Kbps int64
	// CMSD is the value of the CMSD-Dynamic header, or empty.
	CMSD        string
	Status      int
	ContentType string
	Body        string
	// GzipBody replaces Body, with the content encoding gzip, unless it is nil.
	GzipBody []byte
	// IsRefusal means that Status is the gate's own verdict, and says nothing about the PoP's health.
	IsRefusal bool
	// Arrival is set if MediaURI is the session's first segment, and Request.ConfirmsArrival is set.
	Arrival *Arrival
}

// The statuses that the gate sends. net/http would double the size of the Worker.
const (
	statusOK              = 200
	statusForbidden       = 403
	statusNotFound        = 404
	statusBadRange        = 416
	statusTooManyRequests = 429
	statusBadGateway      = 502
	// statusGatewayTimeout asks for a retry. After a 503, ExoPlayer would exclude the PoP for 5 minutes.
	statusGatewayTimeout = 504
)

func refuse(status int, problem string) Response {
	return Response{Status: status, ContentType: "text/plain; charset=utf-8", Body: problem + "\n", IsRefusal: true}
}

// splitPath splits /s/TOKEN/PATH, where TOKEN may end with signatures. It returns an empty token for any other form.
func splitPath(requestPath string) (token, signatures, mediaPath string) {
	rest, hasPrefix := strings.CutPrefix(requestPath, "/s/")
	tokenEnd, end := strings.IndexAny(rest, "./"), strings.IndexByte(rest, '/')
	if !hasPrefix || end < 0 || tokenEnd <= sessionLength || tokenEnd > maxTokenLength || strings.Trim(rest[:sessionLength], "0123456789abcdef") != "" {
		return "", "", ""
	}
	// The gate repeats the signatures in manifests without verifying them.
	if signatures = rest[tokenEnd:end]; len(signatures) > maxSignaturesLength || strings.Trim(signatures, signatureAlphabet) != "" {
		return "", "", ""
	}
	return rest[:tokenEnd], signatures, rest[end:]
}

// FindSessionName returns the key under which a platform keeps the Session of requestPath. It is empty if requestPath has
// no token, which Serve refuses.
func FindSessionName(requestPath string) string {
	token, _, _ := splitPath(requestPath)
	return token[:min(len(token), sessionLength)]
}

// exchange is one request on its way to a response.
type exchange struct {
	gate     *Gate
	platform Platform
	session  *Session
	request  Request
	token    string
	path     string
	route    *route
	span     byteRange
	// signatures follow token in the request's URL.
	signatures string
	// numbers are the values of the wildcards in the route's pattern.
	numbers []string
	// hasSkippedAdmission means that the request needed only a verified token, so the session has not arrived.
	hasSkippedAdmission bool
}

// Serve decides request, and returns once the response may be sent.
func (g *Gate) Serve(ctx context.Context, platform Platform, session *Session, request Request) Response {
	e := &exchange{gate: g, platform: platform, session: session, request: request}
	e.token, e.signatures, e.path = splitPath(request.Path)
	e.selectRoute(ctx, e.getChannel())
	if e.route == nil {
		return refuse(statusNotFound, "the URL is not /s/TOKEN/PATH with a PATH of the gate's stream map")
	}
	span, isValid := parseRange(request.Range)
	if !isValid {
		return refuse(statusBadRange, "the Range header is not one range of the form bytes=FIRST-LAST")
	}
	e.span = span
	e.acceptCookie()
	if err := e.awaitAdmission(ctx); errors.Is(err, ErrInvalidToken) {
		return refuse(statusForbidden, ErrInvalidToken.Error())
	} else if err != nil {
		return RefuseArrival()
	}
	if channel := e.getChannel(); channel != e.route.stream.Channel {
		// A new session had no channel by which to choose among the routes of a shared file.
		e.selectRoute(ctx, channel)
	}
	if e.getChannel() != e.route.stream.Channel {
		return refuse(statusForbidden, "the playback token is for another channel")
	}
	if e.claimRenewal() {
		go e.renewGrant(context.WithoutCancel(ctx))
	}
	if delay := e.claimRenewalTimer(); delay > 0 {
		go e.renewGrantAfter(context.WithoutCancel(ctx), delay)
	}
	e.awaitRefresh(ctx)
	if e.route.isManifest() {
		return e.serveManifest(ctx)
	}
	response := e.serveMedia(ctx)
	if response.MediaURI == "" || !e.route.isMedia() || !e.hasUnusedAdmission() {
		return response
	}
	arrival := &Arrival{exchange: e}
	if request.ConfirmsArrival {
		response.Arrival = arrival
	} else if !arrival.Confirm(ctx) {
		return RefuseArrival()
	}
	return response
}

// RefuseArrival returns the response to a session that is not admitted.
func RefuseArrival() Response {
	return refuse(statusGatewayTimeout, "the session has not been admitted to this PoP yet; retry")
}

func (e *exchange) acceptCookie() {
	_, rest, found := strings.Cut(e.request.Cookie, CookiePrefix+e.token[:sessionLength]+"=")
	if !found {
		return
	}
	text, _, _ := strings.Cut(rest, ";")
	if grant, err := VerifyGrant(text, e.gate.Pop, e.gate.Key); err == nil {
		e.session.acceptCarried(grant, text)
	}
}

// getChannel returns the channel that an edge or the pop-agent has confirmed for the session, or "".
func (e *exchange) getChannel() string {
	state := e.lockState()
	defer e.unlockState()
	return state.Grant.Channel
}

func (e *exchange) lockState() *sessionState {
	e.session.mutex.Lock()
	return &e.session.state
}

func (e *exchange) unlockState() { e.session.mutex.Unlock() }
