package httpapi

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"net/http"

	"kiwara.example/steer/internal/edge/httpapi/audience"
	"kiwara.example/steer/internal/edge/httpapi/cmcd"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
)

// maxQueryBytes is the longest query of any request.
const maxQueryBytes = 8 << 10

// query holds the decoded parameters of a player's request. Players append parameters again when they retry, so the
// last occurrence applies.
type query struct {
	token, state, session []byte
	region, isp, device   []byte
	// module is "1" in the requests of the player module.
	module []byte
	// elapsed is the time in ms since a module took the reply that state is from.
	elapsed []byte
	// echoedEstimate is polling.Poll.EchoedEstimate in hexadecimal.
	echoedEstimate []byte
	// pathways and throughputs are parallel comma-separated lists.
	pathways, throughputs []byte
	// pops is the comma-separated list of the pathways in the player's manifest.
	pops []byte
	// isHLS means that the request has _HLS_pathway.
	isHLS bool
	// record is the request's own CMCD, from the query and the headers.
	record cmcd.Record
}

// parseQuery decodes in place, in rawQuery, which is a copy of the request's query.
func parseQuery(request *http.Request, rawQuery []byte) (q query) {
	var encodedCMCD []byte
	for parameter := range bytes.SplitSeq(rawQuery, []byte("&")) {
		name, value, _ := bytes.Cut(parameter, []byte("="))
		q.isHLS = q.isHLS || string(name) == "_HLS_pathway"
		if target := q.findParameter(name); target != nil {
			*target = value
			if bytes.IndexByte(value, '%') >= 0 {
				*target = cmcd.DecodePercent(value)
			}
		} else if bytes.EqualFold(name, []byte("CMCD")) {
			encodedCMCD = value
		}
	}
	q.record.ParseHeaders(request.Header)
	// A request with CMCD in both its headers and its query is read by its headers alone.
	if q.record.KeyCount+q.record.BadKeyCount == 0 {
		q.record.ParseQueryValue(encodedCMCD)
	}
	return q
}

func (q *query) findParameter(name []byte) *[]byte {
	switch string(name) {
	case "token":
		return &q.token
	case "state":
		return &q.state
	case "session":
		return &q.session
	case "module":
		return &q.module
	case "elapsed":
		return &q.elapsed
	case "estimate":
		return &q.echoedEstimate
	case "pops":
		return &q.pops
	case "region":
		return &q.region
	case "isp":
		return &q.isp
	case "device":
		return &q.device
	case "_HLS_pathway", "_DASH_pathway":
		return &q.pathways
	case "_HLS_throughput", "_DASH_throughput":
		return &q.throughputs
	}
	return nil
}

const unauthorizedProblem = "the request needs a valid, unexpired playback token in the parameter token"

// authenticate returns the state that the request carries. The caller checks its expiry and its identifiers. An anonymous state has only
// its session and cohort.
func (s *Server) authenticate(c *catalog, request *http.Request, q *query) (_ playback.State, _ polling.Source, isAuthorized bool) {
	if state, valid := s.reloads.Verify(q.state); valid {
		return state, polling.FromReload, true
	}
	if state, valid := s.tokens.Verify(q.token); valid {
		if cohort := c.resolver.ResolveCast(state.Cohort, request.UserAgent()); cohort != state.Cohort {
			state.Cohort = cohort
			// The television does not run the sender's module.
			state.Kind = player.Standard
		}
		return state, polling.FromToken, true
	}
	if !s.options.AnonymousSessions {
		return playback.State{}, 0, false
	}
	cohort := c.resolver.ResolveCohort(audience.Viewer{
		Region: string(q.region), ISP: string(q.isp), Device: string(q.device),
		Address: c.proxies.FindClientAddress(request), UserAgent: request.UserAgent(),
	})
	state := playback.NewState(deriveSession(q.session, q.record.SessionID), cohort, 0)
	state.LacksGroup = true
	return state, polling.FromAnonymous, true
}

// deriveSession returns the anonymous session that the first nonempty name identifies, or else a random one. Names
// are hashed so that no name selects the session of a playback token.
func deriveSession(names ...[]byte) uint64 {
	for _, name := range names {
		if len(name) > 0 {
			digest := sha256.Sum256(name)
			return binary.BigEndian.Uint64(digest[:])
		}
	}
	return rand.Uint64()
}
