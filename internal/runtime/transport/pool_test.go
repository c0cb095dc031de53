package transport

import (
	"log/slog"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/pki"
)

// newPoolFixture makes edge-1 a pool.
func newPoolFixture(t *testing.T) *fixture {
	f := newFixture(t)
	pool := &f.topology.Deployment.Nodes[0]
	pool.IsPool, pool.Address = true, ""
	f.topology = topology.New(f.topology.Deployment)
	return f
}

func (f *fixture) startMember(name string) *Transport {
	started := New(f.openStore(config.Node{Name: name, Role: config.RoleEdge}), f.topology, slog.New(slog.DiscardHandler))
	f.Cleanup(started.Close)
	return started
}

func TestEachMemberGetsItsRepliesOnItsOwnConnection(t *testing.T) {
	f := newPoolFixture(t)
	aggregator := f.startTransport("aggregator-1")
	members := map[topology.NodeID]*Transport{"edge-1@a": f.startMember("edge-1@a"), "edge-1@b": f.startMember("edge-1@b")}
	for name, member := range members {
		member.Send("aggregator-1", newProbe(0))
		member.Send("aggregator-1", newEvents(10))
		for _, inbox := range []chan Delivery{aggregator.ControlInbox, aggregator.EventInbox} {
			if from := f.receiveDelivery(inbox).From; from != name {
				t.Errorf("the sender is %s, expected %s", from, name)
			}
		}
	}
	aggregator.Send("edge-1@a", newProbe(1))
	aggregator.Send("edge-1@b", newProbe(2))
	for name, expected := range map[topology.NodeID]int64{"edge-1@a": 1, "edge-1@b": 2} {
		if reply := f.receiveDelivery(members[name].ControlInbox); reply.From != "aggregator-1" || reply.Envelopes[0].Header.SentAtMs != expected {
			t.Errorf("%s received %+v, expected probe %d of aggregator-1", name, reply, expected)
		}
	}

	// An idle member connects to a restarted node by itself, and with a renewed certificate at its next message.
	aggregator.Close()
	aggregator = f.startTransport("aggregator-1")
	f.requireConnection(aggregator, members["edge-1@a"], "edge-1@a")
	require.NoError(t, pki.IssueCertificates(f.directory, f.topology.Deployment.Nodes[:1]))
	require.NoError(t, members["edge-1@a"].secrets.Reload())
	f.requireConnection(members["edge-1@a"], aggregator, "aggregator-1")
	f.requireConnection(aggregator, members["edge-1@a"], "edge-1@a")

	for _, member := range members {
		member.Close()
	}
	launchertest.WaitUntil(t, "the aggregator has no queue left", func() bool {
		aggregator.Send("edge-1@a", newProbe(0))
		aggregator.mutex.Lock()
		defer aggregator.mutex.Unlock()
		return len(aggregator.replyQueues)+len(aggregator.senders) == 0
	})
}

func TestOnlyAPoolsCertificateNamesAnInstance(t *testing.T) {
	f := newPoolFixture(t)
	aggregator := f.startTransport("aggregator-1")
	for _, test := range []struct {
		entry, instance string
		expected        codes.Code
	}{{"edge-1", "a", codes.OK}, {"edge-1", "", codes.PermissionDenied}, {"edge-2", "a", codes.PermissionDenied}, {"edge-1", "a@b", codes.Unauthenticated}} {
		certificate, err := f.openStore(config.Node{Name: test.entry, Role: config.RoleEdge}).NewServerConfig().GetCertificate(nil)
		require.NoError(t, err)
		c := &caller{instance: test.instance}
		c.state.PeerCertificates = append(c.state.PeerCertificates, certificate.Leaf)
		if _, err := aggregator.authorize(c, frame{}); status.Code(err) != test.expected {
			t.Errorf("%+v: error %v", test, err)
		}
	}
}
