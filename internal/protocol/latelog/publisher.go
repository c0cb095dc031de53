package latelog

import (
	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// publishDuration is how long after a window's end an edge's status has its samples.
const publishDuration = 10 * clock.Second

// Publisher keeps an edge's samples of the current and the previous window. The zero value is ready to use.
type Publisher struct {
	windowEnd clock.Millis
	// current is indexed by provider.
	current  []Sample
	finished []*message.LateLogSample
}

func (p *Publisher) advanceWindow(now clock.Millis) {
	if now < p.windowEnd {
		return
	}
	p.finished = nil
	for provider := range p.current {
		if encoded := p.current[provider].Encode(provider, p.windowEnd); encoded != nil {
			p.finished = append(p.finished, encoded)
		}
	}
	p.current, p.windowEnd = nil, now-now%Window+Window
}

// AddDelivery adds one request's lines of provider.
func (p *Publisher) AddDelivery(now clock.Millis, provider int, delivery *Sample) {
	p.advanceWindow(now)
	p.current = sliceutil.Extend(p.current, provider+1)
	p.current[provider].AddDelivery(delivery, now-telemetry.MaxWindow)
}

// ListSamples returns the samples of a window that has just ended.
func (p *Publisher) ListSamples(now clock.Millis) []*message.LateLogSample {
	p.advanceWindow(now)
	if len(p.finished) > 0 && now-clock.Millis(p.finished[0].WindowEndMs) > publishDuration {
		p.finished = nil
	}
	return p.finished
}
