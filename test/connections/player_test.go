//go:build extended && linux

package connections

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/client"
	"kiwara.example/steer/internal/protocol/player"
)

const (
	// playersVariable makes the test's executable run players. They take playerOptions from standard input, and write a
	// sample for each second to standard output.
	playersVariable = "STEER_TEST_PLAYERS"
	reportInterval  = 2 * time.Second
)

func TestMain(m *testing.M) {
	if os.Getenv(playersVariable) == "" {
		os.Exit(m.Run())
	}
	runPlayerProcess()
}

type playerOptions struct {
	Addresses   []string
	PlayerCount int
	UsesSockets bool
	// Ramp is the time over which the players start.
	Ramp time.Duration
	// Timeout covers a poll, and the handshake that it may need. After it, the player closes its connection.
	Timeout time.Duration
	// HasJitter varies the time until a failed player tries again.
	HasJitter bool
	// FloodInterval, unless 0, replaces the TTL.
	FloodInterval time.Duration
	// HasIncident makes the downloads from incidentPop slow.
	HasIncident bool
}

// sample counts what ended in one second.
type sample struct {
	UnixSecond int64
	// SuccessCount counts answered polls and sent reports.
	SuccessCount, FailureCount, InvalidCount int
	MoveCount                                int
	Latencies                                client.Histogram
}

func (s *sample) add(other sample) {
	s.SuccessCount += other.SuccessCount
	s.FailureCount += other.FailureCount
	s.InvalidCount += other.InvalidCount
	s.MoveCount += other.MoveCount
	s.Latencies.Merge(other.Latencies)
}

type playerProcess struct {
	options atomic.Pointer[playerOptions]
	mutex   sync.Mutex
	current sample
}

func runPlayerProcess() {
	p := &playerProcess{}
	input := json.NewDecoder(os.Stdin)
	for {
		options := &playerOptions{}
		if input.Decode(options) != nil {
			return
		}
		previous := p.options.Swap(options)
		if previous != nil {
			continue
		}
		go p.writeSamples()
		for index := range options.PlayerCount {
			go p.runPlayer(options.Addresses[index%len(options.Addresses)])
		}
	}
}

func (p *playerProcess) writeSamples() {
	for {
		second := time.Now().Truncate(time.Second)
		time.Sleep(time.Until(second.Add(time.Second)))
		p.updateSample(func(s *sample) {
			s.UnixSecond = second.Unix()
			_ = json.NewEncoder(os.Stdout).Encode(s)
			*s = sample{}
		})
	}
}

func (p *playerProcess) updateSample(update func(*sample)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	update(&p.current)
}

// dialer resumes no TLS session, and offers the key exchanges of a current browser.
var dialer = client.Dialer{TLS: &tls.Config{InsecureSkipVerify: true}}

// ticketCache holds one player's session ticket. Like a browser, the player offers each ticket only once.
type ticketCache struct{ session *tls.ClientSessionState }

func (c *ticketCache) Get(string) (*tls.ClientSessionState, bool) {
	session := c.session
	c.session = nil
	return session, session != nil
}

func (c *ticketCache) Put(_ string, session *tls.ClientSessionState) { c.session = session }

type viewer struct {
	*playerProcess
	address, query, pathway string
	interval                time.Duration
	connection              *client.Conn
	tickets                 ticketCache
}

func (p *playerProcess) runPlayer(address string) {
	// The ISPs' sizes follow Zipf's law.
	isp := int(math.Pow(ispCount+1, rand.Float64())) - 1
	v := &viewer{playerProcess: p, address: address, pathway: "-", interval: reportInterval}
	v.query = fmt.Sprintf("session=%016x&isp=isp-%d&device=%s", rand.Uint64(), isp, []string{"tv", "mobile"}[rand.IntN(2)])
	time.Sleep(rand.N(p.options.Load().Ramp))
	for {
		err := v.useConnection()
		delay := cmp.Or(p.options.Load().FloodInterval, v.interval)
		if err != nil {
			v.disconnect()
			if p.options.Load().HasJitter {
				delay = delay/2 + rand.N(delay)
			}
			p.updateSample(func(s *sample) {
				s.FailureCount++
				if errors.Is(err, client.ErrInvalidReply) {
					s.InvalidCount++
				}
			})
		}
		time.Sleep(delay)
	}
}

func (v *viewer) disconnect() {
	if v.connection != nil {
		_ = v.connection.Close()
		v.connection = nil
	}
}

// useConnection makes one poll, or runs a WebSocket until it fails.
func (v *viewer) useConnection() (err error) {
	options := v.options.Load()
	sentAt := time.Now()
	deadline := sentAt.Add(options.Timeout)
	if v.connection == nil {
		resumingDialer := client.Dialer{TLS: dialer.TLS.Clone()}
		resumingDialer.TLS.ClientSessionCache = &v.tickets
		v.connection, err = resumingDialer.Dial(context.Background(), v.address, deadline)
		if err != nil {
			return err
		}
	}
	if options.UsesSockets {
		return v.runSocket(deadline)
	}
	reply, err := v.connection.Poll(fmt.Sprintf("%s&_HLS_pathway=%s&_HLS_throughput=%d", v.query, v.pathway, 1000*v.measure().ThroughputKbps), deadline)
	if err != nil {
		return err
	}
	v.takeReply(reply, time.Since(sentAt))
	v.updateSample(func(s *sample) { s.SuccessCount++ })
	if reply.ClosesConnection {
		v.disconnect()
	}
	return nil
}

func (v *viewer) measure() *polling.Measurement {
	m := &polling.Measurement{
		Flags: player.HasBitrate | player.HasBuffer | player.HasThroughput | player.HasSegment, HasState: true,
		BitrateKbps: 3000, BufferMs: 6000 + rand.Uint32N(2000), ThroughputKbps: 15_000 + rand.Uint32N(15_000), SegmentBytes: 750_000,
	}
	if v.pathway == incidentPop && v.options.Load().HasIncident {
		m.ThroughputKbps /= 30
		m.BufferMs /= 3
	}
	m.SegmentDownloadMs = 8 * m.SegmentBytes / m.ThroughputKbps
	return m
}

func (v *viewer) takeReply(reply *client.Reply, latency time.Duration) {
	v.query = "state=" + reply.State
	v.interval = time.Duration(reply.TTLSeconds) * time.Second
	v.updateSample(func(s *sample) {
		s.Latencies.Record(latency)
		if v.pathway != "-" && v.pathway != reply.Pathways[0] {
			s.MoveCount++
		}
	})
	v.pathway = reply.Pathways[0]
}

func (v *viewer) runSocket(deadline time.Time) error {
	socket := v.connection
	if err := socket.OpenSocket(v.query, deadline); err != nil {
		return err
	}
	var report client.Report
	takenAt := time.Now()
	for {
		sentAt := time.Now()
		report.Number++
		report.ElapsedMs = sentAt.Sub(takenAt).Milliseconds()
		report.Pathway = v.pathway
		report.CMCD = client.AppendCMCD(nil, v.measure())
		if err := socket.SendReport(report); err != nil {
			return err
		}
		v.updateSample(func(s *sample) { s.SuccessCount++ })
		_ = socket.SetReadDeadline(sentAt.Add(v.interval))
		for {
			reply := &client.Reply{}
			err := socket.ReadDirective(reply)
			if errors.Is(err, os.ErrDeadlineExceeded) {
				break
			}
			if err != nil {
				return err
			}
			takenAt = time.Now()
			report.Sequence = reply.Sequence
			// A push is timed from the edge's decision, which its deadline dates.
			decisionDelay := time.Duration(reply.DeadlineMs)*time.Millisecond - player.ReplyTimeout.Duration()
			v.takeReply(reply, takenAt.Sub(sentAt)-decisionDelay)
		}
	}
}
