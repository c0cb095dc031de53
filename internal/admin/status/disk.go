package status

import (
	"fmt"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// slowSyncDuration is a quarter of the time within which a decision must be committed and delivered.
	slowSyncDuration = lease.NonceLifetime / 4
	// A disk is filling below lowFreeShare of its size, and about to stop its node below criticalFreeShare.
	lowFreeShare      = 0.10
	criticalFreeShare = 0.02
)

const (
	kindDiskSlow    FindingKind = "disk_slow"
	kindDiskFilling FindingKind = "disk_filling"
)

func (d *diagnosis) checkDisks() {
	var slow, filling []string
	var slowNodes, fillingNodes []Member
	fillSeverity := Warning
	for _, node := range d.Settings.Topology.Deployment.Nodes {
		disk := d.getLiveStatus(topology.NodeID(node.Name)).GetDisk()
		if clock.Millis(disk.GetSyncMs()) >= slowSyncDuration {
			slow = append(slow, fmt.Sprintf("%s (%d ms)", node.Name, disk.SyncMs))
			slowNodes = append(slowNodes, Member{Name: node.Name})
		}
		if disk.GetTotalBytes() == 0 {
			continue
		}
		freeShare := float64(disk.AvailableBytes) / float64(disk.TotalBytes)
		if freeShare < lowFreeShare {
			filling = append(filling, fmt.Sprintf("%s (%.1f%%, %.1f GB)", node.Name, 100*freeShare, float64(disk.AvailableBytes)/1e9))
			fillingNodes = append(fillingNodes, Member{Name: node.Name})
		}
		if freeShare < criticalFreeShare {
			fillSeverity = Critical
		}
	}
	d.addWithLabels(float64(len(slow)), Warning, kindDiskSlow, "", "Disks are slow to sync, which delays decisions and credit", slowNodes, slow)
	d.addWithLabels(float64(len(filling)), fillSeverity, kindDiskFilling, "",
		"Data directories have little free space, and a replica stops when it has none", fillingNodes, filling)
}
