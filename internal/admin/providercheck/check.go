// Package providercheck plays one session through a provider's PoPs as a viewer would, and names the part of the provider's
// set-up that is wrong.
package providercheck

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/httpapi"
)

// Part is a part of a provider's set-up.
type Part string

// The parts, in the order of their results.
const (
	Rewrite   Part = "rewrite"
	Signature Part = "signature"
	Playlists Part = "playlists"
	Log       Part = "log"
	Meter     Part = "meter"
)

var parts = []Part{Rewrite, Signature, Playlists, Log, Meter}

// Verdict is the outcome for one part.
type Verdict string

// The verdicts.
const (
	Passed Verdict = "ok"
	Failed Verdict = "wrong"
	// Skipped means that the provider does not use the part, or that another failure or the session prevents its check.
	Skipped Verdict = "not checked"
)

// Result is the verdict on one part at one PoP.
type Result struct {
	Pop     string  `json:"pop"`
	Part    Part    `json:"part"`
	Verdict Verdict `json:"verdict"`
	Detail  string  `json:"detail"`
}

// Options are the inputs of Run.
type Options struct {
	Deployment *config.Deployment
	Provider   string
	// Pop, unless it is empty, limits the check to that PoP.
	Pop     string
	Channel string
	// ManifestPath starts at the media root, and may have manifest.KbpsPlaceholder.
	ManifestPath string
	EdgeURL      string
	// UsageTimeout limits the wait for the log and the meter.
	UsageTimeout time.Duration
	// BackendClient has the backend's credential. ViewerClient has none.
	BackendClient, ViewerClient *http.Client
	GetStatus                   func(context.Context) (*status.Cluster, error)
}

// popCheck is the check of one PoP.
type popCheck struct {
	*Options
	provider *config.Provider
	pop      *config.Pop
	session  httpapi.SessionResponse
	// isUnpaid means that the floor of session does not pay for pop.
	isUnpaid     bool
	resultByPart map[Part]Result
	// lastRequestAt is the start of the last request that succeeded, and byteCount the sum of the bodies as they were sent.
	lastRequestAt time.Time
	byteCount     int64
}

func (c *popCheck) record(part Part, verdict Verdict, format string, arguments ...any) {
	c.resultByPart[part] = Result{c.pop.Name, part, verdict, fmt.Sprintf(format, arguments...)}
}

// Run returns a result for each part and PoP. An error means that steer itself did not answer, or that options are invalid.
func Run(ctx context.Context, options Options) (results []Result, err error) {
	d := options.Deployment
	index := slices.IndexFunc(d.Providers, func(p config.Provider) bool { return p.Name == options.Provider })
	if index < 0 {
		return nil, fmt.Errorf("provider %q is not in the deployment", options.Provider)
	}
	var checks []*popCheck
	for id, pop := range d.Pops {
		if pop.Provider == options.Provider && pop.BaseURL != "" && !pop.Retired && (options.Pop == "" || pop.Name == options.Pop) {
			checks = append(checks, &popCheck{Options: &options, provider: &d.Providers[index], pop: &d.Pops[id], resultByPart: map[Part]Result{}})
		}
	}
	if len(checks) == 0 {
		return nil, fmt.Errorf("provider %q has no %s with a base_url", options.Provider, strings.TrimSpace("PoP "+options.Pop))
	}
	before, err := options.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	group, playContext := errgroup.WithContext(ctx)
	for _, c := range checks {
		group.Go(func() error {
			err := c.createSession(playContext)
			if err == nil {
				c.checkPlayback(playContext)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if err := waitForUsage(ctx, checks, before); err != nil {
		return nil, err
	}
	for _, c := range checks {
		for _, part := range parts {
			if _, found := c.resultByPart[part]; !found {
				c.record(part, Skipped, "it depends on a part that has not passed")
			}
			results = append(results, c.resultByPart[part])
		}
	}
	return results, nil
}

func (c *popCheck) createSession(ctx context.Context) error {
	body, _ := json.Marshal(httpapi.SessionRequest{Region: c.pop.Region, Channel: c.Channel, Player: "passive"})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(c.EdgeURL, "/")+httpapi.SessionsPath, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := c.BackendClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusCreated {
		text, _ := io.ReadAll(io.LimitReader(response.Body, 512))
		return fmt.Errorf("the edge created no session: %s: %s", response.Status, bytes.TrimSpace(text))
	}
	if err := json.NewDecoder(response.Body).Decode(&c.session); err != nil {
		return err
	}
	if !strings.HasPrefix(c.session.Cohort, c.pop.Region+"/") {
		return fmt.Errorf("%s does not serve the region %s of PoP %s; select another edge, or one PoP", c.EdgeURL, c.pop.Region, c.pop.Name)
	}
	t := topology.New(c.Deployment)
	admittedPop, isKnown := t.FindPop(c.session.Pathway)
	checkedPop, _ := t.FindPop(c.pop.Name)
	c.isUnpaid = isKnown && !t.IsFloorPaid(admittedPop, checkedPop)
	return nil
}

// PrintResults writes one line for each of results.
func PrintResults(output io.Writer, results []Result) {
	for _, result := range results {
		_, _ = fmt.Fprintf(output, "%s  %-9s  %-11s  %s\n", result.Pop, result.Part, result.Verdict, result.Detail)
	}
}
