package httpapi

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/gate/pushstream"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	gateHeartbeatInterval = time.Second
	gateWriteTimeout      = 2 * time.Second
	// maxGateCommandCount bounds the lookups for which a stream enters the core at once.
	maxGateCommandCount = 256
)

// handleGatePushes serves the protocol of package pushstream.
func (s *Server) handleGatePushes(writer http.ResponseWriter, request *http.Request, scope pki.Scope) {
	pop, found := findGatePop(writer, request, s.getCatalog().topology, scope)
	if !found {
		return
	}
	stream := s.gates.addStream(pop, strings.EqualFold(request.Header.Get("Upgrade"), pushstream.Protocol))
	if stream == nil {
		refuse(writer, http.StatusTooManyRequests, "the PoP already has "+strconv.Itoa(maxStreamsPerPop)+" push streams")
		return
	}
	var unsentCount int
	defer func() { s.gates.removeStream(stream, unsentCount) }()
	controller := http.NewResponseController(writer)
	_ = controller.SetReadDeadline(time.Time{})
	if !stream.takesCommands {
		writer.Header().Set("Content-Type", "text/plain")
		writer.Header().Set("X-Accel-Buffering", "no")
		unsentCount = s.writeGateStream(request, pop, stream, "", func(text []byte) error {
			_ = controller.SetWriteDeadline(time.Now().Add(gateWriteTimeout))
			if _, err := writer.Write(text); err != nil {
				return err
			}
			return controller.Flush()
		})
		return
	}
	connection, buffered, err := controller.Hijack()
	if err != nil {
		refuse(writer, http.StatusBadRequest, "an upgrade to "+pushstream.Protocol+" needs HTTP/1.1")
		return
	}
	ctx, cancel := context.WithCancel(request.Context())
	var reading sync.WaitGroup
	defer reading.Wait()
	defer connection.Close()
	reading.Go(func() {
		defer cancel()
		s.readGateCommands(buffered.Reader, stream)
	})
	const header = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + pushstream.Protocol + "\r\n\r\n"
	unsentCount = s.writeGateStream(request.WithContext(ctx), pop, stream, header, func(text []byte) error {
		_ = connection.SetWriteDeadline(time.Now().Add(gateWriteTimeout))
		_, err := connection.Write(text)
		return err
	})
}

// writeGateStream writes header, the edge's time and the lines of stream. It returns the number of grants in a write that failed.
func (s *Server) writeGateStream(request *http.Request, pop topology.PopID, stream *gateStream, header string, write func([]byte) error) (unsentCount int) {
	text := []byte(header)
	s.options.Do(func(now clock.Millis, _ Edge) { text = append(strconv.AppendInt(text, int64(now), 10), '\n') })
	// A heartbeat that is due goes with the next write, so only a silent stream needs a packet for it.
	silence := time.NewTimer(gateHeartbeatInterval)
	defer silence.Stop()
	for heartbeatAt := time.Now(); ; {
		lines, now := s.gates.takeLines(stream)
		if text = s.appendGateLines(text, now, pop, lines); len(text) > 0 {
			if write(text) != nil {
				return countGrants(lines)
			}
			addCount(s.gates.pushCount, countGrants(lines))
			silence.Reset(gateHeartbeatInterval)
		}
		text = text[:0]
		select {
		case <-request.Context().Done():
			return 0
		case <-silence.C:
		case <-stream.wakeUps:
		}
		if time.Since(heartbeatAt) >= gateHeartbeatInterval {
			if !s.isStillAuthorized(request) {
				return 0
			}
			text, heartbeatAt = append(text, '\n'), time.Now()
		}
	}
}

// readGateCommands returns at the end of reader, or at a line that is no command of a gate.
func (s *Server) readGateCommands(reader *bufio.Reader, stream *gateStream) {
	var line [pushstream.CommandLength + 1]byte
	var commands []gateCommand
	isLookup := func(c gateCommand) bool { return c.command == pushstream.Lookup }
	for {
		_, err := io.ReadFull(reader, line[:])
		command, session, isValid := pushstream.ParseCommand(line[:])
		isValid = isValid && (command == pushstream.Subscribe || command == pushstream.Lookup || command == pushstream.Unsubscribe)
		if err != nil || !isValid || line[pushstream.CommandLength] != '\n' {
			return
		}
		commands = append(commands, gateCommand{command: command, session: session})
		if reader.Buffered() >= len(line) && len(commands) < maxGateCommandCount {
			continue
		}
		if slices.ContainsFunc(commands, isLookup) {
			s.options.Do(func(_ clock.Millis, core Edge) {
				var state playback.State
				for index, c := range commands {
					state = playback.State{Session: c.session}
					commands[index].isKnown = isLookup(c) && core.UpdateState(&state)
				}
			})
		}
		s.gates.applyCommands(stream, commands)
		commands = commands[:0]
	}
}

// isStillAuthorized reports whether the token of a stream's request has not been retired since.
func (s *Server) isStillAuthorized(request *http.Request) (isAuthorized bool) {
	accept := func(http.ResponseWriter, *http.Request, pki.Scope) { isAuthorized = true }
	s.options.Secrets.RequireProviderToken(accept, pki.Pop).ServeHTTP(discardedResponse{}, request)
	return isAuthorized
}

type discardedResponse struct{}

func (discardedResponse) Header() http.Header { return http.Header{} }

func (discardedResponse) Write(data []byte) (int, error) { return len(data), nil }

func (discardedResponse) WriteHeader(int) {}

func (s *Server) appendGateLines(text []byte, now clock.Millis, pop topology.PopID, lines []gateLine) []byte {
	if len(lines) == 0 {
		return text
	}
	current := s.getCatalog().settings
	keys := s.listGateKeys(current.Topology, pop)
	for _, line := range lines {
		if line.isQuery {
			text = pushstream.AppendCommand(text, pushstream.Query, line.session)
		}
		if shared := line.grant; shared != nil {
			shared.signing.Do(func() {
				grant := buildGateGrant(current, now, shared.push)
				shared.text = grant.AppendSigned(make([]byte, 0, 160), keys)
				s.gates.signedCount.Inc()
			})
			text = append(text, shared.text...)
		}
		text = append(text, '\n')
	}
	return text
}
