//go:build browser

package admin

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/pki"
)

// page is a tab of headless Chromium.
type page struct {
	t   *testing.T
	ctx context.Context
	// problems holds uncaught exceptions, and requests to other origins.
	problems sync.Map
}

func openPage(t *testing.T, origin string) *page {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.Flag("no-proxy-server", true))
	allocator, cancelAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(cancelAllocator)
	ctx, cancel := chromedp.NewContext(allocator)
	t.Cleanup(cancel)
	p := &page{t: t, ctx: ctx}
	require.NoError(t, chromedp.Listen(ctx, func(event any) {
		switch e := event.(type) {
		case *runtime.EventExceptionThrown:
			p.problems.Store(e.ExceptionDetails.Exception.Description, true)
		case *network.EventRequestWillBeSent:
			if !strings.HasPrefix(e.Request.URL, origin+"/") && !strings.HasPrefix(e.Request.URL, "data:") {
				p.problems.Store("request to "+e.Request.URL, true)
			}
		}
	}))
	p.run(chromedp.EmulateViewport(1440, 940), chromedp.Navigate(origin))
	return p
}

func (p *page) run(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.ctx, actions...))
}

func (p *page) waitFor(expression string) {
	p.t.Helper()
	launchertest.WaitUntil(p.t, expression, func() bool {
		isTrue, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool]("Boolean("+expression+")"))
		return err == nil && isTrue
	})
}

func (p *page) waitForText(selector, text string) {
	p.t.Helper()
	p.waitFor(fmt.Sprintf("document.querySelector(%q)?.checkVisibility() && document.querySelector(%[1]q).innerText.includes(%q)", selector, text))
}

func (p *page) saveScreenshot(name string) {
	image, err := chromedp.Run(p.ctx, chromedp.CaptureScreenshot())
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(filepath.Join(p.t.ArtifactDir(), name), image, 0o644))
}

// TestDashboard follows an incident at 8,000 cohorts and 140 PoPs. With -artifacts it keeps screenshots.
func TestDashboard(t *testing.T) {
	t.Parallel()
	o, stop := startLoad(t, "duration: 10m\nwarmup: 1s\naudience: {peak_viewers: 20000}\n"+
		"events: [{at: 8s, type: pop_capacity, pops: alpha-r01-1, factor: 0.15}]")
	defer o.logIncidentsOnFailure()
	p := openPage(t, pki.BuildBaseURL(o.findNode("ledger-1").AdminAddress))
	p.waitForText("#login", "read-only")
	p.run(chromedp.SendKeys(chromedp.CSS("#token"), o.readToken(pki.ReadOnly)+"\r"))
	p.waitFor("document.querySelectorAll('.pop').length === 140")
	reloadedAt := time.Now()
	p.run(chromedp.Reload(), chromedp.WaitVisible(chromedp.CSS(".pop")))
	t.Logf("a reload showed all PoPs after %v", time.Since(reloadedAt))

	p.waitForText("#findings", "alpha-r01-1 reports 15% of its earlier capacity")
	p.waitForText("#moves", "alpha-r01-1")
	p.saveScreenshot("incident.png")
	p.run(chromedp.Click(chromedp.CSS(".pop.degraded")))
	p.waitForText("#detail", "Estimated capacity")
	p.saveScreenshot("pop.png")
	p.run(chromedp.Click(chromedp.CSS(`#detail a[href^="#cohort"]`)))
	p.waitForText("#detail article", "Runner-up")
	p.waitFor(`[...document.querySelectorAll('#detail article')].every((article) => {
		const rows = [...article.querySelectorAll('tr:has(td)')];
		const readShare = (row) => parseFloat(row.cells[1].innerText);
		const best = rows.find((row) => article.innerText.includes('Best path: ' + row.cells[0].innerText + '.'));
		return readShare(best) === Math.max(...rows.map(readShare));
	})`)
	p.saveScreenshot("cohort.png")
	p.run(chromedp.Click(chromedp.CSS("#detail .close")))

	// The focused link moves from the last row to the first.
	p.run(chromedp.Evaluate[chromedp.Void](`import('./dashboard/dom.js').then(({createElement, renderTable, updateChildren}) => {
		const parent = document.body.appendChild(createElement('div', {}));
		const render = (names) => updateChildren(parent, [renderTable(['Name'], names.map((name) => [createElement('a', {href: '#' + name}, name)]), '')]);
		render(['a', 'b', 'c']);
		parent.querySelector('tr:last-child a').focus();
		render(['c', 'b', 'a']);
		window.focusedRow = document.activeElement.innerText + document.activeElement.closest('tr')?.rowIndex;
		parent.remove();
	}); undefined`))
	p.waitFor("window.focusedRow === 'c1'")

	const markup = `<img src=x onerror=alert(1)>`
	o.deployment.Providers = append(o.deployment.Providers, config.Provider{Name: "<b>" + markup, PricePerGB: o.deployment.Providers[0].PricePerGB})
	o.deployment.Pops = append(o.deployment.Pops, config.Pop{Name: markup, Provider: "<b>" + markup, Region: "r01"})
	agent := o.findNode("pop-agent-1")
	agent.Pops = append(agent.Pops, markup)
	o.applyDeployment()
	p.waitForText("#findings", markup)
	_, err := o.tryCommand("drain", markup, "--reason", markup, "--author", markup)
	require.NoError(t, err)
	o.run("mode canary 0.5 --reason test")
	p.waitForText("#overrides", "drain "+markup)
	p.waitForText("#comparison", "Unsteered")
	p.saveScreenshot("canary.png")
	p.run(chromedp.Click(chromedp.CSS(".pop.drained")))
	p.waitForText("#detail h2", markup)
	p.waitFor("document.images.length === 0")

	p.waitFor("document.getElementById('stale').hidden")
	o.cluster.GetProcess("ledger-1").Signal(syscall.SIGSTOP)
	p.waitForText(".stale #stale", "Stale: no new data")
	p.saveScreenshot("stale.png")
	o.cluster.GetProcess("ledger-1").Signal(syscall.SIGCONT)
	p.waitFor("document.getElementById('stale').hidden")
	signalOtherRoles := func(signal syscall.Signal) {
		for _, node := range o.deployment.Nodes {
			if node.Role != config.RoleLedger {
				o.cluster.GetProcess(node.Name).Signal(signal)
			}
		}
	}
	p.run(chromedp.Click(chromedp.CSS("#detail .close")))
	p.waitForText("#stalls .value", "%")
	signalOtherRoles(syscall.SIGSTOP)
	for _, selector := range []string{"#stalls .value", "#viewers .value", "#cohorts", "#moves", "#findings"} {
		p.waitForText(selector, "unknown")
	}
	p.waitFor("document.querySelector('.shard.unknown') && !document.querySelector('.shard.degraded')")
	p.saveScreenshot("unknown.png")
	signalOtherRoles(syscall.SIGCONT)
	p.waitForText("#stalls .value", "%")

	p.waitForText("#spend .value", "$")
	o.cluster.GetProcess("ledger-2").Signal(syscall.SIGSTOP)
	o.cluster.GetProcess("ledger-3").Signal(syscall.SIGSTOP)
	p.waitForText("#spend .value", "unknown")
	p.waitForText("#findings", "The ledger has no leader")
	p.waitForText("#stalls .value", "%")
	p.waitFor(fmt.Sprintf("[...document.querySelectorAll('#incidents li:not(.resolved)')].some((item) => item.innerText.includes(%q))", lostCapacityText))
	p.saveScreenshot("no-quorum.png")
	o.cluster.GetProcess("ledger-2").Signal(syscall.SIGCONT)
	o.cluster.GetProcess("ledger-3").Signal(syscall.SIGCONT)
	p.waitForText("#spend .value", "$")
	for problem := range p.problems.Range {
		t.Error(problem)
	}
	stop()
}
