package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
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
	MayDefer      bool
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

// Parse decodes and checks body. It reuses the slices of r.
func (r *Reply) Parse(body []byte) error {
	*r = Reply{Pathways: r.Pathways[:0], Grant: r.Grant[:0]}
	s := &jsonScanner{rest: string(body)}
	s.readObject(func(name string) { r.readMember(s, name) })
	s.requireEnd()
	if err := cmp.Or(s.err, r.validate()); err != nil {
		return fmt.Errorf("%w: %w in %.1000q", ErrInvalidReply, err, body)
	}
	return nil
}

func (r *Reply) readMember(s *jsonScanner, name string) {
	switch name {
	case "VERSION":
		r.Version = int(s.readInteger())
	case "TTL":
		r.TTLSeconds = int(s.readInteger())
	case "RELOAD-URI":
		r.Origin, r.State, _ = strings.Cut(s.readString(), "/v1/steer?state=")
	case "PATHWAY-PRIORITY":
		s.readArray(func() { r.Pathways = append(r.Pathways, s.readString()) })
	case "X-CEILING-KBPS":
		r.CeilingKbps = int(s.readInteger())
	case "X-CEILING-HOLD-MS":
		r.CeilingHoldMs = s.readInteger()
	case "X-GRANT":
		s.readArray(func() { r.Grant = append(r.Grant, readGrantStep(s)) })
	case "X-ADMITTED":
		r.IsAdmitted = s.readLiteral() == "true"
	case "X-MAY-DEFER":
		r.MayDefer = s.readLiteral() == "true"
	case "X-SEQUENCE":
		r.Sequence = uint32(s.readInteger())
	case "X-REPORT":
		r.ReportNumber = uint32(s.readInteger())
	case "X-DEADLINE-MS":
		r.DeadlineMs = s.readInteger()
	default:
		s.skipValue()
	}
}

func readGrantStep(s *jsonScanner) (step GrantStep) {
	s.readObject(func(name string) {
		switch name {
		case "kbps":
			step.Kbps = int(s.readInteger())
		case "bucket_kbps":
			step.BucketKbps = int(s.readInteger())
		case "until_ms":
			step.UntilMs = s.readInteger()
		default:
			s.skipValue()
		}
	})
	return step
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
