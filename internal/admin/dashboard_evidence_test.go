//go:build browser

package admin

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"kiwara.example/steer/internal/runtime/pki"
)

// TestDashboardEvidence checks what the page says about parts whose state is unknown, or that an operator has drained.
func TestDashboardEvidence(t *testing.T) {
	t.Parallel()
	o, _ := startLoad(t, `{duration: 10m, warmup: 1s, conditions: {preset: field}, topology: {regions: 2, isps_per_region: 4},
audience: {peak_viewers: 1500}, events: [{at: 25s, type: pop_down, pops: "cobalt-*"}]}`)
	defer o.logIncidentsOnFailure()
	p := openPage(t, pki.BuildBaseURL(o.findNode("ledger-1").AdminAddress))

	t.Log("signing in fails with a message while the ledger does not answer")
	p.waitForText("#login", "read-only")
	p.waitFor("window.originalFetch ??= fetch, window.fetch = () => Promise.reject(new Error('offline'))")
	p.run(chromedp.SendKeys(chromedp.CSS("#token"), o.readToken(pki.ReadOnly)+"\r"))
	p.waitForText("#login-error", "does not answer (offline)")
	p.saveScreenshot("sign-in.png")
	p.waitFor("window.fetch = originalFetch")

	t.Log("a PoP that reports no load does not show 0")
	p.waitFor("document.querySelector('.pop.healthy.load-unknown')?.title.includes('load unknown')")

	t.Log("a drain ends no outage")
	const outageText = "PoPs of cobalt are not reporting"
	p.waitForText("#incidents", outageText)
	o.run("drain --provider cobalt --reason test")
	p.waitFor("document.querySelector('.pop.silent.drained')")
	p.waitForText("#findings li.critical[data-key='pop_silent/cobalt']", outageText)
	p.waitForText("#incidents li.critical[data-key^='pops/cobalt']", outageText)

	t.Log("an expanded row stays expanded when a newer incident is listed above it")
	p.waitFor("document.querySelector(`#incidents [data-key^='pops/cobalt'] details`).open = true")
	o.cluster.GetProcess("aggregator-1").Signal(syscall.SIGSTOP)
	defer o.cluster.GetProcess("aggregator-1").Signal(syscall.SIGCONT)
	p.waitForText("#incidents", "aggregator-1")
	p.waitFor(fmt.Sprintf("[...document.querySelectorAll('#incidents li')].every((item) => item.querySelector('details').open === item.innerText.includes(%q))", outageText))
	p.saveScreenshot("drained.png")

	t.Log("an ISP of one region lists the cohorts of that region")
	p.submitSearch("R02/isp001")
	p.waitForText("#detail", "r02/isp001/tv")
	p.waitFor("!document.getElementById('detail').innerText.includes('r01/')")
	p.saveScreenshot("isp.png")
	p.waitFor("location.hash = 'cohort=r02/isp001/tv'")
	p.waitForText("#detail article", "Its ceiling is bound by")
	p.saveScreenshot("cohort.png")

	checkRemainingViewers(o, p)
	checkPastView(p)

	t.Log("a finding about reports counts its PoPs")
	// Without a third pop-agent as its witness, a standby waits for a takeover.
	o.cluster.GetProcess("pop-agent-1").Kill()
	o.cluster.GetProcess("pop-agent-2").Kill()
	p.waitFor(`[document.querySelector('#findings [data-key="pop_reports_unusable/"] details')].every((list) =>
		list && (list.open = true) && list.innerText.includes('All ' + list.querySelectorAll('a[href*="pop="]').length))`)
	p.waitForText("#incidents", "pop-agent-1")
	p.saveScreenshot("restart.png")

	t.Log("a stale page is not called live")
	o.cluster.GetProcess("ledger-1").Signal(syscall.SIGSTOP)
	defer o.cluster.GetProcess("ledger-1").Signal(syscall.SIGCONT)
	p.waitForText(".stale #selected-time", "Stale: ")
	p.saveScreenshot("stale.png")
}

func checkRemainingViewers(o *operator, p *page) {
	o.run("mode canary 0.5 --reason test")
	o.run("freeze --reason test")
	o.run("drain alpha-r01-1 --reason test")
	p.submitSearch("alpha-r01-1")
	p.waitForText("#remaining", "stay while steering is frozen")
	p.saveScreenshot("remaining.png")
	p.run(chromedp.KeyEvent(kb.Escape))
	p.waitForText("#comparison", "With bitrate")
	p.waitFor("document.querySelectorAll('.badge').length === 3")
	p.saveScreenshots("badges")
	o.run("unfreeze --reason test")
}

func checkPastView(p *page) {
	p.t.Log("the slider adds one entry to the browser's history, and the past has its own PoPs, overrides and cap")
	p.waitFor("document.getElementById('moment').focus() ?? (window.entryCount = history.length)")
	for _, key := range []string{kb.Home, kb.ArrowRight, kb.ArrowRight} {
		p.waitFor("window.previous = {hash: location.hash}")
		p.run(chromedp.KeyEvent(key))
		p.waitFor("location.hash !== previous.hash && document.getElementById('moment').valueAsNumber === Date.parse(new URLSearchParams(location.hash.slice(1)).get('at'))")
	}
	p.waitFor("history.length === entryCount + 1")
	p.waitForText("#past-controls", "No override was active")
	p.waitFor("document.querySelectorAll('.pop').length === 14 && !document.querySelector('.pop.drained')")
	p.waitFor("location.hash = 'at=' + new Date().toISOString()")
	p.waitForText("#past-controls", "drain alpha-r01-1")
	p.waitForText("#past-controls", "The cap was $")
	p.waitFor("document.querySelector('.pop.silent.drained')")
	p.saveScreenshots("past")
	p.submitSearch("cobalt-r01-1")
	p.waitForText("#detail", "Show the present")
	p.waitFor("!document.getElementById('detail').innerText.includes(' now')")
	p.saveScreenshot("past-pop.png")
	p.waitFor("location.hash = 'minutes=10'")
}
