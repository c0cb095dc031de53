//go:build browser

package admin

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/storage/vfs"

	"kiwara.example/steer/internal/admin/incident"
	"kiwara.example/steer/internal/admin/timeline"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

const lostCapacityText = "alpha-r01-1 reports 15% of its earlier capacity"

// saveScreenshots saves what a phone and a laptop show, and requires that the phone needs no horizontal scrolling.
func (p *page) saveScreenshots(name string) {
	p.t.Helper()
	p.run(chromedp.EmulateViewport(390, 844))
	p.waitFor("document.documentElement.scrollWidth <= innerWidth")
	p.saveScreenshot(name + "-phone.png")
	p.run(chromedp.EmulateViewport(1440, 940))
	p.saveScreenshot(name + "-laptop.png")
}

func (p *page) submitSearch(text string) {
	p.t.Helper()
	p.run(chromedp.SendKeys(chromedp.CSS("#search input"), text+"\r"))
}

func (o *operator) logIncidentsOnFailure() {
	if o.t.Failed() {
		output, _ := o.tryCommand("incidents")
		o.t.Log(output)
	}
}

func checkSignIn(o *operator, p *page, origin string) {
	p.run(chromedp.EmulateViewport(390, 844), chromedp.Navigate("about:blank"), chromedp.Navigate(origin+"/#cohort=r01/isp001/mobile"))
	p.waitFor("document.activeElement.id === 'token' && !document.getElementById('detail').checkVisibility()")
	p.run(chromedp.KeyEvent("wrong\r"))
	p.waitForText("#login-error", "did not accept")
	p.run(chromedp.KeyEvent(o.readToken(pki.ReadOnly) + "\r"))
	p.waitForText("#detail", "an edge moves a single viewer")
	mobile := o.deployment.DeviceClasses[slices.IndexFunc(o.deployment.DeviceClasses, func(c config.DeviceClass) bool { return c.Name == "mobile" })]
	p.waitFor(fmt.Sprintf("[...document.querySelectorAll('article td:last-child')].every((cell) => parseFloat(cell.innerText) <= %d / 1000)", mobile.MaxKbps))

	tabContext, closeTab := chromedp.NewContext(p.ctx)
	defer closeTab()
	secondTab := &page{t: p.t, ctx: tabContext}
	secondTab.run(chromedp.Navigate(origin))
	secondTab.waitForText("#incidents", "Recent incidents")
}

func checkKeyboard(p *page) {
	p.run(chromedp.Reload(), chromedp.WaitVisible(chromedp.CSS("#findings a")), chromedp.KeyEvent(strings.Repeat(kb.Tab, 3)))
	p.waitFor("document.activeElement.closest('#findings')")
	p.run(chromedp.KeyEvent(kb.Enter))
	p.waitFor("document.activeElement.id === 'detail'")
	p.waitForText("#detail", "Viewers leaving")
	p.saveScreenshots("pop")
	p.run(chromedp.KeyEvent(kb.Escape))
	p.waitFor("document.activeElement.closest('#findings')")
}

func loadHistory(t *testing.T, dataDirectory string) (*statusHistory, *historyStore) {
	history := &statusHistory{}
	store := newHistoryStore(vfs.Default, dataDirectory)
	require.NoError(t, store.load(clock.FromTime(time.Now()), history))
	return history, store
}

// extendHistory repeats the newest frame of a stopped ledger backward, until its timeline covers the whole retention.
func extendHistory(t *testing.T, dataDirectory string) {
	history, store := loadHistory(t, dataDirectory)
	frames := history.listFrames(0)
	var added timeline.Frames
	for age := timeline.Interval; age <= timeline.Retention; age += timeline.Interval {
		frame := proto.CloneOf(frames[len(frames)-1])
		frame.StartMs = frames[0].StartMs - int64(age)
		added = append(added, frame)
	}
	history.timeline.Merge(added)
	require.NoError(t, store.save(history))
}

// TestDashboardHistory follows an incident through a restart of all ledgers, and looks back at it.
func TestDashboardHistory(t *testing.T) {
	t.Parallel()
	o, _ := startLoad(t, `{duration: 10m, warmup: 1s, audience: {peak_viewers: 20000}, events: [
  {at: 30s, for: 45s, type: pop_capacity, pops: alpha-r01-1, factor: 0.15}, {at: 30s, for: 45s, type: pop_down, pops: "bravo-r0[23]-*"}]}`)
	origin := pki.BuildBaseURL(o.findNode("ledger-1").AdminAddress)
	defer o.logIncidentsOnFailure()
	p := openPage(t, origin)
	checkSignIn(o, p, origin)
	p.run(chromedp.EmulateViewport(1440, 940))
	for _, name := range []string{"Bravo", "r02", "isp003"} {
		p.submitSearch(name)
		p.waitForText("#detail h2", strings.ToLower(name))
		p.waitForText("#group-viewers", "peak")
	}
	p.run(chromedp.KeyEvent(kb.Escape))

	p.waitForText("#incidents", lostCapacityText)
	p.waitForText("#findings", "and 2 more")
	p.waitFor("/viewers affected. Meanwhile, from any cause: [1-9][0-9,]+ moves/.test(document.getElementById('incidents').innerText)")
	p.saveScreenshots("during")
	p.run(chromedp.Click(chromedp.CSS("#findings summary")))
	p.waitFor("document.querySelectorAll('#findings details[open] a').length === 6")
	checkKeyboard(p)
	p.submitSearch("bravo-r02-1")
	p.waitForText("#detail", "Load\tunknown")
	p.waitForText("#detail", "Headroom, viewers in 10 s\tunknown")

	launchertest.WaitUntil(t, "the incidents are stored", func() bool {
		history, _ := loadHistory(t, o.cluster.GetDataDirectory("ledger-2"))
		incidents := history.listIncidents(func(i *incident.Incident) bool { return strings.HasPrefix(i.Category, "pops/") })
		return len(incidents) >= 2 && len(history.listFrames(clock.FromTime(incidents[0].StartedAt))) > 0
	})
	ledgers := []string{"ledger-1", "ledger-2", "ledger-3"}
	// The load test restarts a node 1 s after its exit, so the files are changed before that.
	for _, name := range ledgers {
		o.cluster.GetProcess(name).Signal(syscall.SIGSTOP)
	}
	extendHistory(t, o.cluster.GetDataDirectory("ledger-2"))
	for _, name := range ledgers {
		o.cluster.GetProcess(name).Kill()
	}
	o.waitForStatus("the lost capacity", hasFinding("pop_capacity_lost"))
	launchertest.WaitUntil(t, "ledger-1 has the history of ledger-2", func() bool {
		_, reply := o.send("ledger-1", o.readToken(pki.ReadOnly), http.MethodGet, pathSeries, "")
		return strings.Count(reply, "time_ms") > 2100
	})
	p.run(chromedp.Navigate("about:blank"))
	loadedAt := time.Now()
	p.run(chromedp.Navigate(origin+"/#minutes=360"), chromedp.WaitVisible(chromedp.CSS(".pop")))
	t.Logf("the page showed 6 hours after %v", time.Since(loadedAt))
	p.waitFor("[document.querySelector('#viewers .chart').dataset].every(({start, end}) => end - start > 5.99 * 3600e3)")

	p.run(chromedp.Click(chromedp.CSS("#spans a")))
	endedIncident := fmt.Sprintf("[...document.querySelectorAll('#incidents .resolved')].find((item) => item.innerText.includes(%q))", lostCapacityText)
	p.waitFor(endedIncident)
	p.saveScreenshots("after")
	o.run("incidents --all", lostCapacityText, "ended after", "joiners refused", "bravo-r03-3")
	p.waitFor(endedIncident + ".querySelector('a').click() ?? location.hash.includes('at=')")
	p.run(chromedp.Reload())
	p.waitForText("#selected-time", "Not live")
	p.waitForText("#incidents", lostCapacityText)
	p.waitForText("#bitrate .value", "Mbit/s")
	p.saveScreenshots("past")
	p.submitSearch("r01/isp001/tv")
	p.waitForText("#detail", "Decisions at")
	p.waitForText("#detail article", "alpha-r01-1")
	for problem := range p.problems.Range {
		t.Error(problem)
	}
}
