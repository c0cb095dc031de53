package status

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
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
	if cluster := f.advanceSeconds(10); len(listFindings(cluster, kindPeering)) > 0 || len(listFindings(cluster, kindISPSlow)) != 1 {
		t.Errorf("findings %+v, expected one with an unknown cause", cluster.Findings)
	}
	f.setLinks([4]uint32{14, 6, 14, 0})
	if findings := listFindings(f.advanceSeconds(1), kindPeering); len(findings) != 1 {
		t.Errorf("findings %+v once viewers play well on another provider, expected one of the peering", findings)
	}
}

func TestViewersWhoLeaveAFailedLinkAreNoEvidenceOfTheLastMile(t *testing.T) {
	f := newFixture(t)
	f.setLinks([4]uint32{200, 6, 190, 4})
	f.advanceSeconds(4)
	f.setLinks([4]uint32{100, 106, 95, 8})
	if cluster := f.advanceSeconds(10); len(listFindings(cluster, kindPeering)) != 1 || len(listFindings(cluster, kindLastMile)) > 0 {
		t.Errorf("findings %+v, expected one of the peering", cluster.Findings)
	}
}

func TestLastMileEndsWhenItsRateReturns(t *testing.T) {
	f := newFixture(t)
	playSeconds := func(count int, troubledCount, ownKbps, otherKbps uint32) *Cluster {
		f.setLinks([4]uint32{100, 100, troubledCount, troubledCount})
		for index, links := range f.getFirstStatus(config.RoleController).Shards[0].Links {
			links.BitrateViewers, links.BitrateKbps = 200, otherKbps/2
			if index == 0 {
				links.BitrateKbps = ownKbps / 2
			}
			links.DownloadKbps = slices.Repeat([]uint32{2 * links.BitrateKbps}, len(links.LinkViewers))
		}
		return f.advanceSeconds(count)
	}
	playSeconds(60, 0, 8000, 8000)
	playSeconds(30, 40, 4000, 8000)
	t.Log("the players' usual rates have adapted, and the whole region gets faster")
	repairedAt := playSeconds(600, 0, 6000, 12_000).Time
	finding := listFindings(playSeconds(30, 0, 12_000, 12_000), kindLastMile)[0]
	if finding.ResolvedAt.Sub(repairedAt).Abs() > 2*time.Second {
		t.Errorf("finding %+v, expected it resolved at %v", finding, repairedAt)
	}
}

func TestLastMileOfTheLargestISPsOfASmallRegionIsNotCongestion(t *testing.T) {
	f := newFixture(t)
	impaired := [][4]uint32{{7, 28, 5, 15}, {6, 10, 4, 5}, {0, 8, 0, 3}}
	f.setLinks(append(impaired, slices.Repeat([][4]uint32{{2, 2, 0, 0}}, 6)...)...)
	shard := f.getFirstStatus(config.RoleController).Shards[0]
	shard.Links = shard.Links[:9]
	if cluster := f.advanceSeconds(10); len(listFindings(cluster, kindPeering)) > 0 || len(listFindings(cluster, kindLastMile)) != 1 {
		t.Errorf("findings %+v, expected one of the last mile", cluster.Findings)
	}
}
