package status

import (
	"cmp"
	"fmt"
	"slices"
)

func isStalling(audience Audience) bool {
	return audience.StalledCount >= minStalledCount && audience.StallRatio >= highStallRatio
}

func (d *diagnosis) checkAudience() {
	var stalling []Group
	for _, region := range d.cluster.Regions {
		if isStalling(region.Audience) {
			stalling = append(stalling, region)
		}
	}
	SortWorstFirst(stalling)
	var names []string
	for _, region := range stalling {
		names = append(names, fmt.Sprintf("%.1f%% of %s", 100*region.StallRatio, region.Name))
	}
	d.addWithLabels(float64(d.cluster.Audience.StalledCount), Critical, kindStalls, "", "Viewers are stalled", listRegionMembers(stalling), names)
}

func (d *diagnosis) checkTelemetry() {
	regions := slices.DeleteFunc(slices.Clone(d.cluster.Regions), func(region Group) bool {
		return region.UnmeasuredShare < highUnmeasuredShare || region.UnmeasuredShare*float64(region.ViewerCount) < minUnmeasuredCount
	})
	slices.SortStableFunc(regions, func(a, b Group) int { return cmp.Compare(b.UnmeasuredShare, a.UnmeasuredShare) })
	var names []string
	for _, region := range regions {
		names = append(names, fmt.Sprintf("%.0f%% of the viewers of %s", 100*region.UnmeasuredShare, region.Name))
	}
	d.addWithLabels(d.cluster.Audience.UnmeasuredShare, Warning, kindTelemetryLost, "",
		"Several measurements in a row are missing or late, so stalls may go unseen", listRegionMembers(regions), names)
}

func listRegionMembers(regions []Group) (members []Member) {
	for _, region := range regions {
		members = append(members, Member{Name: region.Name, Region: region.Name})
	}
	return members
}
