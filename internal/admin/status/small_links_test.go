package status

import (
	"fmt"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/message"
)

// setLinks gives each of 12 ISPs the viewers and troubled viewers of its first two links. Those without an entry are intact.
func (f *fixture) setLinks(countsByISP ...[4]uint32) {
	deployment := f.Settings.Topology.Deployment
	shard := &message.ShardStatus{Leading: true}
	deployment.ISPs = nil
	for isp := range 12 {
		deployment.ISPs = append(deployment.ISPs, fmt.Sprint("isp", isp))
		counts := [4]uint32{100, 100, 0, 0}
		if isp < len(countsByISP) {
			counts = countsByISP[isp]
		}
		links := &message.IspLinks{Isp: uint32(isp), ViewerCount: counts[0] + counts[1]}
		links.LinkViewers, links.TroubledViewers = make([]uint32, len(deployment.Providers)), make([]uint32, len(deployment.Providers))
		copy(links.LinkViewers, counts[:2])
		copy(links.TroubledViewers, counts[2:])
		shard.Links = append(shard.Links, links)
	}
	f.getFirstStatus(config.RoleController).Shards = []*message.ShardStatus{shard}
}

func TestSmallLinkCountsBesideOtherFailedLinksOfItsProvider(t *testing.T) {
	small, large := [4]uint32{4, 30, 4, 0}, [4]uint32{100, 100, 90, 0}
	f := newFixture(t)
	f.setLinks(small)
	if findings := listFindings(f.advanceSeconds(10), kindPeering); len(findings) > 0 {
		t.Errorf("findings %+v about 4 viewers alone", findings)
	}
	f.setLinks(small, large, large, large)
	if members := listFindings(f.advanceSeconds(10), kindPeering)[0].Members; len(members) != 4 {
		t.Errorf("members %+v, expected 4", members)
	}
	f.setLinks([4]uint32{4, 30, 0, 0})
	if finding := listFindings(f.advanceSeconds(30), kindPeering)[0]; finding.ResolvedAt.IsZero() {
		t.Errorf("finding %+v, expected it resolved", finding)
	}
}

func TestLastMileOfASmallISPIsNotCalledPeering(t *testing.T) {
	f := newFixture(t)
	f.setLinks([4]uint32{20, 3, 20, 3})
	if cluster := f.advanceSeconds(10); len(listFindings(cluster, kindPeering)) > 0 || len(listFindings(cluster, kindLastMile)) != 1 {
		t.Errorf("findings %+v, expected one of the last mile", cluster.Findings)
	}
}

func TestOneSlowViewerOnAnotherLinkIsNoEvidenceOfTheLastMile(t *testing.T) {
	f := newFixture(t)
	f.setLinks([4]uint32{1438, 5, 595, 1})
	if findings := listFindings(f.advanceSeconds(10), kindLastMile); len(findings) > 0 {
		t.Errorf("findings %+v, expected none", findings)
	}
}

func TestLastMileOfAnISPWithOneProviderIsNotCalledPeering(t *testing.T) {
	f := newFixture(t)
	f.setLinks([4]uint32{20, 0, 20, 0})
	var violation error
	if findings := listFindings(f.advanceSeconds(10), kindPeering); len(findings) > 0 {
		violation = fmt.Errorf("all viewers of the ISP are slow, but the finding is %q", findings[0].Text)
	}
	require.ExpectedFailure(t, "small-isp-diagnosis", violation)
}
