package direct

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/playback"
)

// announcingEdge announces grant, and then keeps the stream open.
type announcingEdge struct{ grant gate.Grant }

func (e announcingEdge) RoundTrip(request *http.Request) (*http.Response, error) {
	reader, writer := io.Pipe()
	go func() {
		defer writer.Close()
		fmt.Fprintf(writer, "0\n?%s%s\n", e.grant.Session, e.grant.AppendSigned(nil, []gate.Key{{}}))
		<-request.Context().Done()
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: reader}, nil
}

func TestFirstRequestAtAGateHasTheAnnouncedGrant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{Options: Options{Topology: topology.New(scenario.Default().BuildDeployment(time.Time{}))}, gateKeys: gateKeys{{}}}
		self := c.newSelfRunGate(0)
		c.selfRunGates = []*selfRunGate{self}
		source := announcingEdge{gate.Grant{Session: "0000000000000001", Pop: self.Pop, Steps: [3]gate.Step{{CeilingKbps: 600}}}}
		go self.Follow(t.Context(), &edgeTarget{}, &http.Client{Transport: source}, "http://edge.invalid", func(error) {})
		synctest.Wait()
		if announced := c.RecordGateRequest(0, &playback.State{Session: 1}); len(announced) != 1 || announced[0].Grant.Kbps != 600 {
			t.Errorf("the grants are %+v, expected one of 600 kbit/s", announced)
		}
	})
}
