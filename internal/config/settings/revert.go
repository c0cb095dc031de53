package settings

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/message"
)

const (
	maxListedRevertCount = 20
	// maxReplacedValueCount bounds Settings.ReplacedValues.
	maxReplacedValueCount = 8192
)

// RevertError lists the changes of a draft that would undo other changes.
type RevertError struct {
	// NewestVersion is the version on which the draft is based.
	NewestVersion uint64
	Reverts       []string
}

func (e *RevertError) Error() string {
	return fmt.Sprintf("nothing was changed, because the file would revert %d earlier changes:\n  %s\n"+
		"Edit the output of steer settings show instead or, to revert them, repeat this with --if-version %d",
		len(e.Reverts), strings.Join(e.Reverts[:min(len(e.Reverts), maxListedRevertCount)], "\n  "), e.NewestVersion)
}

// RequireNoRevert returns a *RevertError if the draft may undo a change that its author does not know of. versions are the
// retained ones. If the file names the version seenNumber, those are the changes since. If seenNumber is 0, the draft must
// give no field a value that it has had before.
func (d *Draft) RequireNoRevert(versions []*message.Settings, seenNumber uint64) error {
	differences, err := d.listDifferences(d.base.Topology.Deployment, d.Deployment)
	if err != nil {
		return err
	}
	isRevert := d.matchReplacedValues(versions)
	if seenNumber == 0 {
		differences = append(differences, d.listChangedEntries(math.MaxInt)...)
	} else if isRevert, err = d.matchUnseenFields(versions, findSeenVersion(versions, seenNumber)); err != nil {
		return err
	}
	var reverts []string
	for _, difference := range differences {
		if isRevert(difference) {
			reverts = append(reverts, difference.String()+describeLastChange(versions, difference))
		}
	}
	if len(reverts) > 0 {
		return &RevertError{d.base.Version, reverts}
	}
	return nil
}

// listChangedEntries returns the first maxCount entries that the draft changes in each table of the audience.
func (d *Draft) listChangedEntries(maxCount int) (differences []config.Difference) {
	entriesByTable := d.Deployment.Audience.ListChangedEntries(&d.base.Topology.Deployment.Audience)
	for _, table := range slices.Sorted(maps.Keys(entriesByTable)) {
		entries := entriesByTable[table]
		differences = append(differences, entries[:min(len(entries), maxCount)]...)
	}
	return differences
}

// findSeenVersion returns the one of versions that has the deployment of version number. It returns nil if number is outside
// their range, or among those that a restore skipped.
func findSeenVersion(versions []*message.Settings, number uint64) *message.Settings {
	index := slices.IndexFunc(versions, func(version *message.Settings) bool { return version.Version >= number })
	switch {
	case index >= 0 && versions[index].Version == number:
		return FindVersion(versions, number)
	case index > 0 && versions[index].PreviousVersion == 0:
		return FindVersion(versions, versions[index-1].Version)
	default:
		return nil
	}
}

// matchUnseenFields returns a test for the fields that have changed since seen. If seen is nil, any field may have.
func (d *Draft) matchUnseenFields(versions []*message.Settings, seen *message.Settings) (func(config.Difference) bool, error) {
	if seen == nil {
		return func(config.Difference) bool { return true }, nil
	}
	deployment, err := parseDeployment(seen)
	if err != nil {
		return nil, err
	}
	// The comparison shows a scheduled cap that has come into force, and the descriptions a change that was undone.
	differences, err := d.listDifferences(deployment, d.base.Topology.Deployment)
	var unseen []string
	for _, difference := range differences {
		unseen = append(unseen, difference.String())
	}
	for _, version := range versions {
		if version.Version > seen.Version {
			unseen = append(unseen, version.Changes...)
		}
	}
	return func(difference config.Difference) bool { return slices.ContainsFunc(unseen, difference.Overlaps) }, err
}

// matchReplacedValues returns a test for the values that a version, or a scheduled cap that is now in force, has replaced.
func (d *Draft) matchReplacedValues(versions []*message.Settings) func(config.Difference) bool {
	isReplaced := map[uint64]bool{}
	for _, hash := range d.base.encoded.GetReplacedValues() {
		isReplaced[hash] = true
	}
	windowStart, _ := d.getWindowBounds()
	draftAmounts, _ := splitCapText(formatCap(d.Deployment), windowStart)
	isEarlierCap := false
	for _, version := range versions {
		// A version of an earlier release has no ReplacedValues.
		for _, change := range version.Changes {
			isReplaced[hashValue(config.FindReplacedValue(change))] = true
		}
		amounts, _ := splitCapText(version.FileCap, windowStart)
		baseAmounts, _, _ := strings.Cut(version.FileCap, entrySeparator)
		isEarlierCap = isEarlierCap || draftAmounts == amounts || draftAmounts == baseAmounts
	}
	return func(difference config.Difference) bool {
		isCap := difference.Overlaps("budget.cap_dollars: ") || difference.Overlaps("budget.target_dollars: ")
		return isReplaced[hashValue(difference.GetNewValue())] || isCap && isEarlierCap
	}
}

func hashValue(text string) uint64 { return computeHash([]byte(text)) }

// appendReplacedValues returns a new list with the values that differences replace at its end.
func appendReplacedValues(hashes []uint64, differences []config.Difference) []uint64 {
	isAppended := map[uint64]bool{}
	var appended []uint64
	for _, difference := range differences {
		hash := hashValue(config.FindReplacedValue(difference.String()))
		isAppended[hash] = true
		appended = append(appended, hash)
	}
	all := append(slices.DeleteFunc(slices.Clone(hashes), func(hash uint64) bool { return isAppended[hash] }), appended...)
	return all[max(0, len(all)-maxReplacedValueCount):]
}

// describeLastChange names the newest of versions that changed the field of difference, if there is one.
func describeLastChange(versions []*message.Settings, difference config.Difference) string {
	for _, version := range slices.Backward(versions) {
		if slices.ContainsFunc(version.Changes, difference.Overlaps) {
			return fmt.Sprintf(" (reverts version %d by %s: %s)", version.Version, version.Author, version.Reason)
		}
	}
	return ""
}
