//go:build browser

package platformtest

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"kiwara.example/steer/internal/lab/require"
)

const movingName = "control.test"

// startNameServer makes this process resolve movingName to address, and no other name.
func startNameServer(t *testing.T, address *atomic.Pointer[[4]byte]) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	previous := net.DefaultResolver
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.DialUDP("udp", nil, socket.LocalAddr().(*net.UDPAddr))
	}}
	t.Cleanup(func() {
		net.DefaultResolver = previous
		_ = socket.Close()
	})
	go func() {
		packet := make([]byte, 1500)
		for {
			length, client, err := socket.ReadFrom(packet)
			var message dnsmessage.Message
			if err != nil || message.Unpack(packet[:length]) != nil {
				return
			}
			message.Response = true
			message.RecursionAvailable = true
			if question := message.Questions[0]; question.Name.String() == movingName+"." && question.Type == dnsmessage.TypeA {
				header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
				message.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: *address.Load()}}}
			}
			answer, _ := message.Pack()
			_, _ = socket.WriteTo(answer, client)
		}
	}()
}

func TestNginxGateFollowsAChangeOfAddress(t *testing.T) {
	var address atomic.Pointer[[4]byte]
	address.Store(&[4]byte{127, 0, 0, 2})
	startNameServer(t, &address)
	p := startNginx(t, "proxy_pass ORIGIN;")
	p.stopGate()
	p.options.EdgeURLs = []string{strings.Replace(p.options.AgentURLs[0], "127.0.0.1", movingName, 1)}
	p.options.AgentURLs = []string{"https://unresolvable.test", p.options.EdgeURLs[0]}
	p.startGate(t)
	time.AfterFunc(time.Second, func() { address.Store(&[4]byte{127, 0, 0, 1}) })
	v := p.newViewer(t)
	v.expectEqual("status", v.get("/live/master.m3u8").status, 200)
	v.expectEqual("address at the time of admission", *address.Load(), [4]byte{127, 0, 0, 1})
	v.expectEqual("bitrate of the next viewer", p.startViewers(t, 1)[0].getTopKbps(), 1500)
}
