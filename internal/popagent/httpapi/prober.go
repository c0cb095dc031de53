package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	probeInterval = 2 * time.Second
	probeTimeout  = 3 * time.Second
	// maxProbeBytes is how much of a response a probe reads.
	maxProbeBytes = 64 << 10
)

// probeRecorder is the part of the pop-agent's core that takes probes.
type probeRecorder interface {
	RecordProbe(now clock.Millis, pop topology.PopID, sentAt clock.Millis, isSuccess bool)
}

// prober requests the probe_url of each PoP of one pop-agent.
type prober struct {
	self        topology.NodeID
	getSettings func() *settings.Settings
	do          func(func(now clock.Millis, recorder probeRecorder))
	client      *http.Client
	logger      *slog.Logger
	// failingPops has the name of each PoP whose last probe failed.
	failingPops sync.Map
}

func (p *prober) run(ctx context.Context) {
	defer p.client.CloseIdleConnections()
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for {
		p.probeAll(ctx)
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (p *prober) probeAll(ctx context.Context) {
	t := p.getSettings().Topology
	var group sync.WaitGroup
	for index, pop := range t.Deployment.Pops {
		if pop.ProbeURL != "" && !pop.Retired && t.Pops[index].ReportsTo(p.self) {
			group.Go(func() { p.probePop(ctx, topology.PopID(index), pop.Name, pop.ProbeURL) })
		}
	}
	group.Wait()
}

func (p *prober) probePop(ctx context.Context, pop topology.PopID, name, url string) {
	startedAt := time.Now()
	err := p.sendProbe(ctx, url)
	if ctx.Err() != nil {
		return
	}
	if err == nil {
		if _, wasFailing := p.failingPops.LoadAndDelete(name); wasFailing {
			p.logger.Info("the probe_url of a PoP answers again", "pop", name)
		}
	} else if _, wasFailing := p.failingPops.Swap(name, true); !wasFailing {
		p.logger.Warn("the probe_url of a PoP fails", "pop", name, "error", err)
	}
	p.do(func(now clock.Millis, recorder probeRecorder) {
		recorder.RecordProbe(now, pop, now-clock.FromDuration(time.Since(startedAt)), err == nil)
	})
}

// sendProbe returns errors without url, which may have a signature.
func (p *prober) sendProbe(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return errors.Unwrap(err)
	}
	response, err := p.client.Do(request)
	if err != nil {
		return errors.Unwrap(err)
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("the status is %d, expected 2xx", response.StatusCode)
	}
	_, err = io.Copy(io.Discard, io.LimitReader(response.Body, maxProbeBytes))
	return err
}
