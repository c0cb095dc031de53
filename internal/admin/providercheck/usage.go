package providercheck

import (
	"context"
	"slices"
	"time"

	"kiwara.example/steer/internal/admin/status"
)

const pollInterval = time.Second

// waitForUsage polls the status until the logs and the meters of all checks show their downloads, or until UsageTimeout.
func waitForUsage(ctx context.Context, checks []*popCheck, before *status.Cluster) error {
	options := checks[0].Options
	deadline := time.Now().Add(options.UsageTimeout)
	pending := slices.DeleteFunc(slices.Clone(checks), func(c *popCheck) bool { return c.lastRequestAt.IsZero() })
	for len(pending) > 0 {
		cluster, err := options.GetStatus(ctx)
		if err != nil {
			return err
		}
		pending = slices.DeleteFunc(pending, func(c *popCheck) bool {
			pop := c.findPop(cluster)
			c.checkLog(pop)
			c.checkMeter(pop, c.findPop(before))
			return c.resultByPart[Log].Verdict == Passed && (c.resultByPart[Meter].Verdict == Passed || c.isLogTheMeter())
		})
		if len(pending) == 0 || time.Now().After(deadline) {
			break
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// findPop returns the zero value if cluster lacks the PoP.
func (c *popCheck) findPop(cluster *status.Cluster) status.Pop {
	if index := slices.IndexFunc(cluster.Pops, func(pop status.Pop) bool { return pop.Name == c.pop.Name }); index >= 0 {
		return cluster.Pops[index]
	}
	return status.Pop{}
}

func (c *popCheck) checkLog(pop status.Pop) {
	switch {
	case c.resultByPart[Log].Verdict == Passed:
	case pop.LoggedAt.IsZero():
		c.record(Log, Failed, "no edge has got a line with a token and bytes within %v; see the reply to the posts to /v1/cdn-logs", c.UsageTimeout)
	// A log may have only whole seconds.
	case pop.LoggedAt.Before(c.lastRequestAt.Truncate(time.Second)):
		c.record(Log, Failed, "the newest line is %v old, and precedes this check's requests", time.Since(pop.LoggedAt).Round(time.Second))
	default:
		c.record(Log, Passed, "it reached the time of this check's requests after %v", time.Since(c.lastRequestAt).Round(time.Second))
	}
}

func (c *popCheck) checkMeter(pop, before status.Pop) {
	rise := pop.CumulativeBytes - before.CumulativeBytes
	if rise < 0 {
		// The counter has been reset.
		rise = pop.CumulativeBytes
	}
	switch {
	case c.resultByPart[Meter].Verdict == Passed:
	case c.isLogTheMeter():
		c.checkLogAsMeter()
	case pop.MeteredAt.IsZero():
		c.record(Meter, Failed, "the pop-agent has got no reading within %v; post the byte counter to /v1/pop-reports, or set log_delay", c.UsageTimeout)
	case pop.MeteredAt.Before(c.lastRequestAt):
		c.record(Meter, Failed, "the newest reading is %v old, and precedes this check's requests", time.Since(pop.MeteredAt).Round(time.Second))
	case rise < c.byteCount:
		c.record(Meter, Failed, "cumulative_bytes rose by %d, although this check downloaded %d bytes", rise, c.byteCount)
	default:
		c.record(Meter, Passed, "it had this check's %d bytes after %v", c.byteCount, time.Since(c.lastRequestAt).Round(time.Second))
	}
}

// isLogTheMeter reports whether the PoP is declared and its provider has log_delay. The ledger then ignores its readings.
func (c *popCheck) isLogTheMeter() bool { return c.provider.LogDelay > 0 && c.pop.CapacityKbps > 0 }

// checkLogAsMeter follows checkLog.
func (c *popCheck) checkLogAsMeter() {
	switch delay := time.Since(c.lastRequestAt).Round(time.Second); {
	case c.resultByPart[Log].Verdict != Passed:
		c.record(Meter, Failed, "with log_delay the log is the meter, and it lacks this check's requests after %v", delay)
	case delay > c.provider.LogDelay+pollInterval:
		c.record(Meter, Failed, "the log is the meter, and took %v, which is above log_delay %v", delay, c.provider.LogDelay)
	default:
		c.record(Meter, Passed, "the log is the meter, and arrived within log_delay")
	}
}
