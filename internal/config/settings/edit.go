package settings

import (
	"fmt"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/message"
)

func formatSteering(deployment *config.Deployment) string {
	if steering := deployment.Steering; steering.Mode == config.ModeCanary {
		return fmt.Sprintf("canary %v", steering.CanaryShare)
	}
	return string(deployment.Steering.Mode)
}

// SetFileOrigin tells a later ApplyFile that its file is an edited copy of the version seenNumber of versions. Its cap
// and mode are then edits if they differ from that version's, unless another file has changed them since.
func (d *Draft) SetFileOrigin(versions []*message.Settings, seenNumber uint64) error {
	seen := findSeenVersion(versions, seenNumber)
	if seen == nil {
		return nil
	}
	deployment, err := parseDeployment(seen)
	if err != nil {
		return err
	}
	// An edit since may have had the value of the file before it.
	seenRank := max(seen.ChangedAtMs, seen.GetRevision().GetRank())
	if seen.FileCap == d.next.FileCap && d.ranks.getRank(fileCapField) <= seenRank {
		d.next.FileCap = formatCap(deployment)
	}
	if seen.FileSteering == d.next.FileSteering && d.ranks.getRank(fileSteeringField) <= seenRank {
		d.next.FileSteering = formatSteering(deployment)
	}
	return nil
}

// ApplyFile replaces the deployment by file. The caps and the steering mode keep their running values unless file
// differs in them from the previous file, so that replacing a node never undoes a change made by command.
func (d *Draft) ApplyFile(file *config.Deployment) {
	const note = "the %s stays %s: it was changed by command, and the file does not edit it"
	running := d.Deployment
	fileCap := formatCap(file)
	fileSteering := formatSteering(file)
	windowStart, _ := d.getWindowBounds()
	file.Budget.TrimSchedule(windowStart)
	running.Budget.TrimSchedule(windowStart)
	unmergedCap := formatCap(file)
	d.mergeCaps(&file.Budget, &running.Budget)
	if mergedCap := formatCap(file); mergedCap != unmergedCap {
		d.Notes = append(d.Notes, fmt.Sprintf(note, "cap", mergedCap))
	}
	if fileSteering == d.next.FileSteering && file.Steering != running.Steering {
		file.Steering = running.Steering
		d.Notes = append(d.Notes, fmt.Sprintf(note, "mode", formatSteering(running)))
	}
	// These make a version even if nothing else differs, so that the next file is compared with this one.
	if fileCap != d.next.FileCap && unmergedCap == formatCap(running) {
		d.next.Changes = append(d.next.Changes, "the file now has the running cap, "+unmergedCap)
	}
	if fileSteering != d.next.FileSteering && fileSteering == formatSteering(running) {
		d.next.Changes = append(d.next.Changes, "the file now has the running mode, "+fileSteering)
	}
	d.Deployment = file
	d.editsFileCap = fileCap != d.next.FileCap
	d.editsFileSteering = fileSteering != d.next.FileSteering
	d.next.FileCap = fileCap
	d.next.FileSteering = fileSteering
}

// RollBack restores the deployment of an earlier version. The nodes and windows stay as they are, and so do the entries that
// were appended since, because their identifiers are in use; a PoP added to an existing region is retired.
func (d *Draft) RollBack(earlier *message.Settings) error {
	restored, err := parseDeployment(earlier)
	if err != nil {
		return err
	}
	current := d.Deployment
	earlierRegions, earlierPopCount := restored.Regions, len(restored.Pops)
	restored.AppendNewEntries(current)
	for index := earlierPopCount; index < len(restored.Pops); index++ {
		pop := &restored.Pops[index]
		pop.Retired = pop.Retired || slices.ContainsFunc(earlierRegions, func(r config.Region) bool { return r.Name == pop.Region })
	}
	// BuildRecovered may have changed the indexes since earlier.
	restored.SortEntries(current)
	restored.Nodes = current.Nodes
	restored.ReplicaCount = current.ReplicaCount
	restored.Budget.Realignments = current.Budget.Realignments
	d.Deployment = restored
	return nil
}
