package incident

import (
	"fmt"
	"math"
	"time"
)

// FormatProgress says whether the incident has ended, and when.
func (i *Incident) FormatProgress() string {
	switch {
	case !i.IsOpen():
		return fmt.Sprintf("ended after %v", i.EndedAt.Sub(i.StartedAt).Round(time.Second))
	case !i.UnconfirmedSince.IsZero():
		return "open, with no data since " + i.UnconfirmedSince.Format(time.TimeOnly)
	default:
		return "open"
	}
}

// FormatImpact says what the incident did to viewers.
func (i *Incident) FormatImpact() string {
	impact := i.Impact
	const unknownText = "effects unknown"
	if impact == nil {
		return unknownText
	}
	text := ""
	if impact.IsLowerBound {
		text = "at least "
	}
	if impact.AffectedCount != nil {
		text += fmt.Sprintf("%d viewers affected; ", *impact.AffectedCount)
	}
	if impact.MissingCount > 0 {
		text += fmt.Sprintf("up to about %d more that reached no edge; ", impact.MissingCount)
	}
	effects := impact.Effects
	if effects == nil {
		return text + unknownText
	}
	text += fmt.Sprintf("meanwhile, from any cause: %d moves, %d joiners refused, %.0f s stalled, ", effects.MovedCount, effects.RefusedCount, effects.StalledSeconds)
	text += formatBitrateChange(effects)
	if effects.ExtraDollars == nil {
		text += ", spend unknown"
	} else {
		text += fmt.Sprintf(", spend %+.2f dollars", *effects.ExtraDollars)
	}
	if effects.IsPartial {
		text += " (incomplete data)"
	}
	return text
}

func formatBitrateChange(effects *Effects) string {
	change := effects.Bitrate
	switch {
	case effects.BitrateLostKbps == nil:
		return "bitrate unknown"
	case change == nil:
		return fmt.Sprintf("bitrate %+.0f kbit/s (sample size unknown)", -*effects.BitrateLostKbps)
	case math.Abs(*effects.BitrateLostKbps) <= change.VariationKbps:
		return fmt.Sprintf("bitrate within its usual variation of %.0f kbit/s (%d viewers)", change.VariationKbps, change.ViewerCount)
	default:
		return fmt.Sprintf("bitrate %+.0f kbit/s (%d viewers, against the %d s before)", -*effects.BitrateLostKbps, change.ViewerCount, change.BaselineSeconds)
	}
}
