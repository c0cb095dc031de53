package popagent

import "kiwara.example/steer/internal/clock"

// lagPeriod is the length of each half of a lagWindow.
const lagPeriod = 2 * advertPeriod

// lagWindow holds the lag that is closest to 0 among the recent reports. A report's lag is the agent's time minus its
// timestamp, which is the agent's clock error plus the report's delay.
type lagWindow struct {
	startedAt, recordedAt clock.Millis
	current, previous     clock.Millis
}

func selectCloser(a, b clock.Millis) clock.Millis {
	if b.Abs() < a.Abs() {
		return b
	}
	return a
}

func (w *lagWindow) record(now, lag clock.Millis) {
	if now-w.recordedAt > lagPeriod {
		w.current = lag
	}
	if now-w.startedAt >= lagPeriod {
		w.startedAt, w.previous, w.current = now, w.current, lag
	}
	w.recordedAt, w.current = now, selectCloser(w.current, lag)
}

func isPlausibleLag(lag clock.Millis) bool { return lag >= -clock.MaxSkew && lag <= advertPeriod }

// PrefersStep reports whether the PoPs' current timestamps would fit the agent's clock better if that were ahead by
// step. Between two plausible clocks, only a step that can make a link unusable counts.
func (a *Agent) PrefersStep(now, step clock.Millis) bool {
	lag := selectCloser(a.lags.current, a.lags.previous)
	isCloser := step.Abs() >= clock.MaxSkew/2 && (lag+step).Abs() < lag.Abs()
	return now-a.lags.recordedAt <= advertPeriod && isPlausibleLag(lag+step) && (isCloser || !isPlausibleLag(lag))
}
