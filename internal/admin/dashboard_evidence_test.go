//go:build browser

package admin

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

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
	p.waitFor("location.hash = 'isp=r02/isp001'")
	p.waitForText("#detail", "r02/isp001/tv")
	p.waitFor("!document.getElementById('detail').innerText.includes('r01/')")
	p.saveScreenshot("isp.png")
	p.waitFor("location.hash = 'cohort=r02/isp001/tv'")
	p.waitForText("#detail article", "Its ceiling is bound by")
	p.saveScreenshot("cohort.png")
}
