package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"kiwara.example/steer/internal/popagent/reporter"
	"kiwara.example/steer/internal/runtime/pki"
)

type popReporterCommand struct {
	popFlags
	CapacityKbps int64   `help:"The most that the PoP can send, in kbit/s. Omit it if the deployment file has the PoP's capacity_kbps." env:"STEER_CAPACITY_KBPS"`
	RampLimit    float64 `default:"0.25" help:"The share of the capacity that new viewers may take in 10 s." env:"STEER_RAMP_LIMIT"`
	LowestKbps   int64   `default:"300" help:"The least that a new viewer counts for, in kbit/s." env:"STEER_LOWEST_KBPS"`
	AccessLog    string  `default:"/var/log/nginx/steer.jsonl" type:"path" help:"nginx's access log, in the format of pop.conf or steer cdn-config." env:"STEER_ACCESS_LOG"`
	MeterState   string  `default:"pop-meter.json" type:"path" help:"The file that keeps the byte counter across a restart." env:"STEER_METER_STATE"`
	MediaURL     string  `default:"http://127.0.0.1:7352" help:"A URL of nginx. While it gets no answer, the PoP advertises no capacity." env:"STEER_MEDIA_URL"`
}

func (c *popReporterCommand) Run(ctx context.Context) error {
	switch {
	case c.CapacityKbps < 0 || c.LowestKbps <= 0:
		return fmt.Errorf("--capacity-kbps %d and --lowest-kbps %d must be positive", c.CapacityKbps, c.LowestKbps)
	case !(c.RampLimit > 0 && c.RampLimit <= 1):
		return fmt.Errorf("--ramp-limit %v must be above 0 and at most 1", c.RampLimit)
	case len(c.Agents) == 0 || len(c.Agents) > 2:
		return fmt.Errorf("--agents has %d addresses, expected the pop-agent's and at most one standby's", len(c.Agents))
	}
	client, err := pki.NewHTTPClient(c.Secrets, pki.NewProviderCredential(c.Provider))
	if err != nil {
		return err
	}
	pools, err := c.buildPools()
	if err != nil {
		return err
	}
	return reporter.Run(ctx, reporter.Options{
		Pop: c.Pop, CapacityKbps: c.CapacityKbps, RampLimit: c.RampLimit, LowestKbps: c.LowestKbps,
		AccessLogPath: c.AccessLog, StatePath: c.MeterState, NginxURL: c.MediaURL,
		AgentURLs: buildNodeURLs(c.Agents), EdgeURLs: buildNodeURLs(c.Edges), Pools: pools,
		Client: client, Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	})
}
