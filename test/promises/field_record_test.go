//go:build extended

package promises

import (
	"cmp"
	"slices"
	"time"

	"kiwara.example/steer/internal/config"
)

const (
	// An override holds limitedCohort to limitedRung throughout each field workload.
	limitedCohort = 3
	limitedRung   = 1
	priceFactor   = 1.25
)

// fieldProfile describes the players and PoPs of a field workload.
type fieldProfile struct {
	// PlayerKinds is drawn from uniformly, for each session.
	PlayerKinds    []playerKind
	GatedProviders []string
	// MeterDelaysMs is indexed by provider.
	MeterDelaysMs map[string]int64
	// StartPeriodMs, unless 0, makes half of the players start only at its next multiple after the session API's answer.
	StartPeriodMs int64
	// ArrivalKbps, unless 0, is the offered bitrate per arrival outside incidents.
	ArrivalKbps int64
	// MeanSessionMs and MediaURLLifetimeMs, unless 0, replace meanSessionMs and mediaURLLifetimeMs.
	MeanSessionMs, MediaURLLifetimeMs int64
}

func (p *fieldProfile) getURLLifetimeMs() int64 {
	return cmp.Or(p.MediaURLLifetimeMs, mediaURLLifetimeMs)
}

// download is one media request, as the PoP saw it. Rung is noRung for audio.
type download struct {
	Session                           uint64
	Kind                              playerKind
	Cohort, Pop, Rung, Status         int
	RequestedMs, ServedMs, BilledBits int64
	// IsUndirected marks a standard or passive player's first download after a pause or its own failover, and any
	// player's first after a late start.
	IsUndirected bool
}

// offer is an advert with a lifetime. EffectiveMs is noTime if no acknowledgement arrived.
type offer struct {
	Pop                                         int
	TimeMs, EffectiveMs, Headroom, HeadroomKbps int64
}

type gateKill struct {
	Pop    int
	TimeMs int64
}

// edgeSample is one reading of an edge's metrics.
type edgeSample struct {
	Edge                              int
	SentMs, ReplyMs, ReportIntervalMs int64
	SettingsVersion                   uint64
}

func (s edgeSample) isOverloaded() bool { return s.ReportIntervalMs > reportIntervalMs }

// stop is a node's response to SIGTERM. Failure is empty after exit status 0.
type stop struct {
	Name, Failure    string
	SignalMs, ExitMs int64
}

// restore is the loss of all disks of the controllers and ledgers, and their restore from backups.
type restore struct{ BackupMs, LossMs, ResumedMs int64 }

// mayLose reports whether a lease that an edge applied at timeMs can be missing from the backup. The margins cover a
// replica that lags its leader, and a batch in flight.
func (r *restore) mayLose(timeMs int64) bool {
	return r != nil && timeMs > r.BackupMs-replyTimeoutMs && timeMs < r.LossMs+replyTimeoutMs
}

func (r *record) isGated(pop int) bool {
	return slices.Contains(r.Field.GatedProviders, pops[pop].Provider)
}

func (r *record) isDeclared(pop int) bool { return pop == declaredPop && !r.isGated(pop) }

// isBursting reports whether players empty their token buckets at timeMs. They do so at the end of each window, when the
// least money is left: for 2 s, which is too short for any reaction, or for 12 s.
func (r *record) isBursting(timeMs int64) bool {
	burstMs := []int64{2000, 12_000}[timeMs/r.WindowMs%2]
	return r.WindowMs-timeMs%r.WindowMs <= burstMs
}

// describeField adds the encoding, the gates and the declared PoP of r to deployment.
func describeField(deployment *config.Deployment, r *record, audienceCount int) {
	deployment.Encoding = config.Encoding{AudioKbps: audioKbps, PeakRatio: peakRatio, OverheadRatio: overheadRatio}
	deployment.Player.RetryInterval = fieldRetryIntervalMs * time.Millisecond
	deployment.Budget.MediaURLLifetime = time.Duration(r.Field.getURLLifetimeMs()) * time.Millisecond
	for index, provider := range deployment.Providers {
		if slices.Contains(r.Field.GatedProviders, provider.Name) {
			deployment.Providers[index].Gate = config.GateSelfRun
		}
	}
	if r.isDeclared(declaredPop) {
		r.DeclaredHeadroom = int64(audienceCount / 25)
		deployment.Pops = slices.Clone(deployment.Pops)
		deployment.Pops[declaredPop].CapacityKbps = audienceCount * 3000
		deployment.Pops[declaredPop].Headroom = int(r.DeclaredHeadroom)
	}
}
