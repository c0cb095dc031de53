package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/valyala/fastjson"
)

// ErrInvalidReply marks a reply that breaks the protocol. Any other error is a failure of the connection.
var ErrInvalidReply = errors.New("invalid reply")

// Reply is a steering manifest, or a directive on a WebSocket.
type Reply struct {
	Version       int
	TTLSeconds    int
	Pathways      []string
	CeilingKbps   int
	CeilingHoldMs int64
	Grant         []GrantStep
	IsAdmitted    bool
	Sequence      uint32
	ReportNumber  uint32
	DeadlineMs    int64
	// Origin and State are the parts of RELOAD-URI.
	Origin, State string
	// ClosesConnection means that the next poll needs a new connection.
	ClosesConnection bool
}

// GrantStep is an element of X-GRANT.
type GrantStep struct {
	Kbps, BucketKbps int
	UntilMs          int64
}

var parsers fastjson.ParserPool

// ParseReply decodes and checks body. A member of the wrong type counts as missing.
func ParseReply(body []byte) (*Reply, error) {
	parser := parsers.Get()
	defer parsers.Put(parser)
	object, err := parser.ParseBytes(body)
	reply := decodeReply(object)
	if err == nil {
		// The parser accepts some malformed strings and numbers.
		err = errors.Join(fastjson.ValidateBytes(body), reply.validate())
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w in %.1000q", ErrInvalidReply, err, body)
	}
	return reply, nil
}

func decodeReply(object *fastjson.Value) *Reply {
	reply := &Reply{
		Version: object.GetInt("VERSION"), TTLSeconds: object.GetInt("TTL"), IsAdmitted: object.GetBool("X-ADMITTED"),
		CeilingKbps: object.GetInt("X-CEILING-KBPS"), CeilingHoldMs: object.GetInt64("X-CEILING-HOLD-MS"),
		Sequence: uint32(object.GetUint("X-SEQUENCE")), ReportNumber: uint32(object.GetUint("X-REPORT")), DeadlineMs: object.GetInt64("X-DEADLINE-MS"),
	}
	reply.Origin, reply.State, _ = strings.Cut(string(object.GetStringBytes("RELOAD-URI")), "/v1/steer?state=")
	for _, name := range object.GetArray("PATHWAY-PRIORITY") {
		reply.Pathways = append(reply.Pathways, string(name.GetStringBytes()))
	}
	for _, step := range object.GetArray("X-GRANT") {
		reply.Grant = append(reply.Grant, GrantStep{step.GetInt("kbps"), step.GetInt("bucket_kbps"), step.GetInt64("until_ms")})
	}
	return reply
}

func (r *Reply) validate() error {
	switch {
	case r.Version != 1 || r.TTLSeconds < 1:
		return errors.New("VERSION is not 1, or TTL is below 1")
	case r.State == "" || !strings.HasPrefix(r.Origin, "http"):
		return errors.New("RELOAD-URI is not an absolute steering URL with a state")
	case len(r.Pathways) == 0 || r.CeilingKbps <= 0:
		return errors.New("PATHWAY-PRIORITY or X-CEILING-KBPS is missing")
	}
	for index, name := range r.Pathways {
		if slices.Contains(r.Pathways[:index], name) {
			return fmt.Errorf("PATHWAY-PRIORITY repeats %q", name)
		}
	}
	for index := 1; index < len(r.Grant); index++ {
		if r.Grant[index].Kbps > r.Grant[index-1].Kbps || r.Grant[index].UntilMs < r.Grant[index-1].UntilMs {
			return fmt.Errorf("step %d of X-GRANT is higher or ends earlier than the previous one", index)
		}
	}
	return nil
}
