package httpapi

import (
	"net/http"
	"strconv"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

var exposedHeaders = []string{"CMSD-Dynamic"}

// writeReply answers p, and returns buffer for reuse.
func (s *Server) writeReply(writer http.ResponseWriter, buffer []byte, target reloadTarget, p *polling.Poll) []byte {
	if p.Outcome == polling.Expired {
		s.refusePoll(writer)
		return buffer
	}
	s.metrics.polls[p.Outcome].Inc()
	channel := &s.getCatalog().channels[p.State.Channel]
	header := writer.Header()
	header["Cmsd-Dynamic"] = channel.cmsdHeaders[p.State.Ceiling.RungAt(channel.Ladder, p.RepliedAt)]
	header["Content-Type"] = jsonType
	header["Cache-Control"] = noStore
	allowAnyOrigin(writer)
	header["Access-Control-Expose-Headers"] = exposedHeaders
	if cookie := s.formatGrantCookie(s.getCatalog().settings, p); cookie != "" {
		header.Set("Set-Cookie", cookie)
	}
	// The cookie is for the path that the core has charged, so that only one gate has the ceiling.
	s.keepDirectedPath(target, p)
	buffer = append(s.appendMembers(buffer, &target, p, p.RepliedAt), '}')
	_, _ = writer.Write(buffer)
	return buffer
}

// appendMembers appends a steering manifest without its closing brace, with durations that count from origin. It has the
// form that hls.js, dash.js, Shaka Player and ExoPlayer all accept: a whole TTL of at least 1, an absolute RELOAD-URI,
// a nonempty PATHWAY-PRIORITY without repeats, and no PATHWAY-CLONES.
func (s *Server) appendMembers(body []byte, target *reloadTarget, p *polling.Poll, origin clock.Millis) []byte {
	// The core may have had newer settings than the request's parser.
	c := s.getCatalog()
	channel := &c.channels[p.State.Channel]
	rung, lifetime := findRungAndLifetime(channel, p.State.Kind, p.State.Ceiling, origin)
	body = appendMember(body, `{"VERSION":1,"TTL":`, p.TTL/clock.Second)
	body = s.appendReloadURI(append(body, `,"RELOAD-URI":"`...), c, *target, p)
	body = append(body, `","PATHWAY-PRIORITY":[`...)
	p.Pathways.RemoveFallbacksOutside(&target.manifestPops)
	body = c.appendPriority(body, p, target.used)
	body = appendMember(body[:len(body)-1], `],"X-CEILING-KBPS":`, channel.limitsKbps[rung])
	body = appendMember(body, `,"X-CEILING-HOLD-MS":`, lifetime)
	body = append(append(body, `,"X-CEILING-STEPS-KBPS":`...), channel.limitsJSON...)
	if p.State.Kind == player.Module {
		paysForReloads := p.State.PricedPath != topology.NoPop && c.topology.Pops[p.State.PricedPath].Gate == ""
		body = appendGrant(body, channel, p.State.Ceiling, paysForReloads, origin)
		if p.State.Path != topology.NoPop && c.topology.Pops[p.State.Path].Gate == "" {
			body = appendMember(body, `,"X-OVERHEAD":{"kbps":`, uint32(p.PaidOverheadKbps))
			body = append(appendMember(body, `,"until_ms":`, max(0, p.PaidOverheadUntil-origin)), '}')
		}
		body = strconv.AppendBool(append(body, `,"X-ADMITTED":`...), p.IsAdmitted)
		if p.MustAwaitSeat() {
			body = append(body, `,"X-AWAITS-SEAT":true`...)
		}
		body = c.appendPrevious(c.appendFallbacks(body, p), p)
		if c.topology.Deployment.Steering.Mode == config.ModeShadow && c.arePathwaysPaid(p) {
			body = append(body, `,"X-MODE":"shadow"`...)
		} else if p.IsUndirected {
			body = append(body, `,"X-MODE":"undirected"`...)
		}
	}
	if p.ArrivalTimeout > 0 {
		body = appendMember(body, `,"X-DEADLINE-MS":`, p.ArrivalTimeout)
	}
	return s.appendRenewedSignatures(body, target, p)
}

func appendMember[T clock.Millis | uint32](body []byte, prefix string, value T) []byte {
	return strconv.AppendInt(append(body, prefix...), int64(value), 10)
}

// appendGrant appends the steps of grant, with times that count from origin. paysForReloads means that its floor includes encoding.reload_kbps.
func appendGrant(body []byte, channel *channelCatalog, grant player.Grant, paysForReloads bool, origin clock.Millis) []byte {
	body = append(body, `,"X-GRANT":[`...)
	for _, step := range grant.ListSteps(channel.Channel) {
		if paysForReloads {
			step.BucketKbps = channel.ComputeUngatedBucketKbps(step.Rung)
		}
		body = appendMember(body, `{"kbps":`, channel.limitsKbps[step.Rung])
		body = appendMember(body, `,"bucket_kbps":`, step.BucketKbps)
		body = appendMember(body, `,"until_ms":`, max(0, step.Until-origin))
		body = append(body, "},"...)
	}
	return appendMember(body[:len(body)-1], `],"X-BUCKET-MS":`, player.GetBucketDepth(channel.Channel))
}

// findRungAndLifetime returns the rung that ceiling permits now, and the time until its player's next step down. A
// standard player holds it through the reduced step, so that an edge knows its rung after an outage. Its gate or its manifest
// limits its cost.
func findRungAndLifetime(c *channelCatalog, kind player.Kind, ceiling player.Grant, now clock.Millis) (rung int, lifetime clock.Millis) {
	lifetime = ceiling.CeilingUntil - now
	if kind != player.Module {
		lifetime = max(lifetime, ceiling.ReducedUntil-now)
	}
	if lifetime <= 0 {
		lifetime = player.StepInterval - -lifetime%player.StepInterval
	}
	return ceiling.RungAt(c.Ladder, now), lifetime
}
