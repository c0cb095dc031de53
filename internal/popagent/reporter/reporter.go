package reporter

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/steer/internal/protocol/logship"
	"kiwara.example/steer/internal/protocol/popreport"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/discovery"
)

const (
	logInterval    = 250 * time.Millisecond
	reportInterval = time.Second
	// saveTimeout is how long a report waits for the disk. It then repeats the last saved reading.
	saveTimeout = 200 * time.Millisecond
	// advertLifetime covers several lost reports. A longer one would prolong a pop-agent's takeover.
	advertLifetime = 10 * clock.Second
	// targetUtilization is the share of its capacity up to which the PoP takes new viewers.
	targetUtilization = 0.95
	// probeTimeout is how long nginx may take to answer before it counts as down.
	probeTimeout = 2 * time.Second
)

// Options are the inputs of Run.
type Options struct {
	Pop string
	// CapacityKbps is 0 for a declared PoP, which gets no adverts.
	CapacityKbps int64
	// RampLimit is the share of CapacityKbps that may arrive in one admission window.
	RampLimit float64
	// LowestKbps converts the spare bitrate to a number of viewers.
	LowestKbps int64
	// AccessLogPath has one JSON object a line, with the members time and bytes.
	AccessLogPath string
	// StatePath keeps the meter across a restart.
	StatePath string
	// NginxURL is any URL of nginx.
	NginxURL string
	// AgentURLs are the base URLs of the PoP's pop-agent and, if it has one, of its standby.
	AgentURLs []string
	EdgeURLs  []string
	Pools     discovery.Pools
	// Client has the provider's credential.
	Client *http.Client
	Logger *slog.Logger
}

type reporter struct {
	Options
	meter        *meter
	agents       []*popreport.Client
	router       *logship.Router
	isNginxUp    atomic.Bool
	lastAdvertAt clock.Millis
	// saving delivers the reading that is being saved, and is nil if none is.
	saving chan reading
	saved  reading
}

// reading is the meter's value at one time.
type reading struct {
	at                                  clock.Millis
	epoch                               uint64
	cumulativeBytes, cumulativeRequests int64
}

// Run reports until ctx is done, or until the access log cannot be read.
func Run(ctx context.Context, options Options) error {
	m, err := openMeter(options.AccessLogPath, options.StatePath, options.Logger)
	if err != nil {
		return err
	}
	defer m.log.close()
	r := &reporter{Options: options, meter: m}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, url := range options.AgentURLs {
		agent := popreport.NewClient(options.Client, url, options.Logger)
		r.agents = append(r.agents, agent)
		running.Go(func() { agent.Run(ctx) })
	}
	var namedEdges []*logship.Edge
	for _, url := range options.EdgeURLs {
		namedEdges = append(namedEdges, logship.NewEdge(options.Client, url))
	}
	var poolEdges discovery.Edges[logship.Edge]
	running.Go(func() {
		create := func(url string) *logship.Edge { return logship.NewEdge(options.Pools.Client, url) }
		poolEdges.Watch(ctx, options.Pools, options.Logger, create, func(ctx context.Context, _ *logship.Edge) { <-ctx.Done() })
	})
	r.router = logship.NewRouter(ctx, logship.Options{
		Pop: options.Pop, IsDeclared: options.CapacityKbps == 0, Logger: options.Logger,
		ListEdges: func() []*logship.Edge { return append(poolEdges.List(), namedEdges...) },
	})
	if options.CapacityKbps > 0 {
		r.isNginxUp.Store(true)
		r.probeNginx(ctx)
		running.Go(func() { r.watchNginx(ctx) })
	}
	err = r.runTimers(ctx)
	if r.saving != nil {
		<-r.saving
	}
	return err
}

func (r *reporter) runTimers(ctx context.Context) error {
	logTicks := time.Tick(logInterval)
	reportTicks := time.Tick(reportInterval)
	for {
		var err error
		select {
		case <-ctx.Done():
			return nil
		case <-logTicks:
			err = r.readLog(clock.FromTime(time.Now()))
		case <-reportTicks:
			err = r.sendReport(clock.FromTime(time.Now()))
		}
		if err != nil {
			return err
		}
	}
}

func (r *reporter) readLog(now clock.Millis) error {
	err := r.meter.read(now, r.router.AddLine)
	r.router.Flush(now)
	return err
}

func (r *reporter) sendReport(now clock.Millis) error {
	if err := r.readLog(now); err != nil {
		return err
	}
	r.saveReading(now)
	metered := r.getReading()
	report := telemetry.PopReport{
		At: now, ValidFor: advertLifetime, LoadKbps: r.meter.computeLoadKbps(now),
		CumulativeBytes: metered.cumulativeBytes, CumulativeRequests: metered.cumulativeRequests,
		MeterEpoch: metered.epoch, MeteredAt: metered.at, IsMeterOnly: r.CapacityKbps == 0,
	}
	if report.IsMeterOnly && metered.at == 0 {
		return nil
	}
	if r.lastAdvertAt < now {
		report.PreviousAt = r.lastAdvertAt
	}
	r.lastAdvertAt = now
	if r.isNginxUp.Load() {
		capacityKbps := float64(r.CapacityKbps)
		report.CapacityKbps = r.CapacityKbps
		report.HeadroomKbps = int64(max(0, min(r.RampLimit*capacityKbps, targetUtilization*capacityKbps-float64(report.LoadKbps))))
		report.Headroom = report.HeadroomKbps / r.LowestKbps
	}
	report.UseStandby = len(r.agents) > 1 && r.agents[0].ShouldFailOver(now, r.agents[1])
	for _, agent := range r.agents {
		agent.Enqueue(popreport.NamedReport{Name: r.Pop, Report: report})
	}
	return nil
}

// getReading returns the reading for a report, or the zero value for a report without one.
func (r *reporter) getReading() reading {
	if r.meter.isLogDiskFull {
		return reading{}
	}
	return r.saved
}

// saveReading advances r.saved. Neither a slow nor a full disk stops the adverts.
func (r *reporter) saveReading(now clock.Millis) {
	timeout := time.After(saveTimeout)
	for r.saved.at != now {
		if r.saving == nil {
			saving, save := make(chan reading, 1), r.meter.prepareSave()
			r.saving = saving
			go func(previous, next reading) {
				if err := save(); err != nil {
					// A restart from the outdated file could count the reported lines again, in a new epoch.
					removalErr := r.meter.removeState()
					r.Logger.Error("saving the meter failed", "error", errors.Join(err, removalErr))
					if removalErr != nil {
						next = previous
					}
				}
				saving <- next
			}(r.saved, reading{now, r.meter.epoch, r.meter.cumulativeBytes, r.meter.cumulativeRequests})
		}
		select {
		case next := <-r.saving:
			r.saving = nil
			if next == r.saved {
				return
			}
			r.saved = next
		case <-timeout:
			return
		}
	}
}

func (r *reporter) watchNginx(ctx context.Context) {
	for ticks := time.Tick(reportInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			r.probeNginx(ctx)
		}
	}
}

func (r *reporter) probeNginx(ctx context.Context) {
	err := sendProbe(ctx, r.NginxURL)
	if ctx.Err() != nil {
		return
	}
	switch wasUp := r.isNginxUp.Swap(err == nil); {
	case wasUp && err != nil:
		r.Logger.Error("nginx does not answer, so the PoP advertises no capacity", "error", err)
	case !wasUp && err == nil:
		r.Logger.Info("nginx answers again")
	}
}

func sendProbe(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	// nginx refuses TRACE by itself, with no request to an origin and no line in its error log.
	request, err := http.NewRequestWithContext(ctx, http.MethodTrace, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}
