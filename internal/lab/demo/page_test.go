//go:build browser

package demo

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
)

// startDemo calls Run, and returns the URL that it prints.
func startDemo(t *testing.T, options Options) (url string, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	reader, writer := io.Pipe()
	var group sync.WaitGroup
	group.Go(func() { writer.CloseWithError(Run(ctx, options, writer)) })
	stop = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(stop)
	lines := bufio.NewReader(reader)
	for url == "" {
		line, err := lines.ReadString('\n')
		require.NoError(t, err)
		url = regexp.MustCompile(`http://\S+`).FindString(line)
	}
	return url, stop
}

type demoPage struct {
	t   *testing.T
	ctx context.Context
}

func (p demoPage) runScript(statements string) {
	p.t.Helper()
	_, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool](statements+"; true"))
	require.NoError(p.t, err)
}

func (p demoPage) waitUntil(expression string) {
	p.t.Helper()
	for start := time.Now(); time.Since(start) < phaseTimeout; time.Sleep(pollInterval) {
		isTrue, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool]("Boolean("+expression+")"))
		require.NoError(p.t, err)
		if isTrue {
			return
		}
	}
	text, _ := chromedp.Run(p.ctx, chromedp.Evaluate[string]("document.body.innerText"))
	p.t.Fatalf("timeout after %v: expected %s; the page has %.900q", phaseTimeout, expression, text)
}

func (p demoPage) selectPlayer(kind string) {
	p.t.Helper()
	p.runScript(fmt.Sprintf("select('#events').replaceChildren(); select('#kind').value = %q; select('#kind').dispatchEvent(new Event('change'))", kind))
	p.waitUntil("readText('#events').includes('New session') && select('video').played.length > 0 && !select('video').paused")
}

func TestDemoPage(t *testing.T) {
	t.Parallel()
	options := Options{Binary: launchertest.BuildBinary(t), Directory: t.ArtifactDir(), Logger: slog.New(slog.NewTextHandler(t.Output(), nil))}
	url, stop := startDemo(t, options)
	ctx, err := startBrowser(t).OpenPage("demo", url)
	require.NoError(t, err)
	p := demoPage{t: t, ctx: ctx}
	const helpers = "window.select = (selector) => document.querySelector(selector); window.readText = (selector) => select(selector).innerText"
	p.runScript(helpers)

	t.Log("a player starts after dash.js, and after a failed session request")
	p.waitUntil("readText('#pathway').endsWith('-local')")
	p.selectPlayer("dash.js")
	p.runScript(`const {fetch: original} = window;
		window.fetch = (url, options) => url !== '/playback' ? original(url, options) : (window.fetch = original, Promise.reject(new Error('offline')))`)
	p.selectPlayer("hls.js")
	p.waitUntil("readText('#events').includes('offline')")

	t.Log("the viewer can pause")
	p.runScript("select('#pause').click()")
	p.waitUntil("select('video').paused && readText('#pause') === 'Play'")
	p.runScript("select('#pause').click()")
	p.waitUntil("!select('video').paused")

	t.Log("a pause during the wait for admission holds")
	p.runScript(`const {fetch: admit} = window;
		window.fetch = (url, options) => url !== '/playback' ? admit(url, options) : (window.fetch = admit, select('#pause').click(), admit(url, options));
		select('#events').replaceChildren(); select('#kind').dispatchEvent(new Event('change'))`)
	p.waitUntil("readText('#events').includes('New session') && select('video').readyState >= HTMLMediaElement.HAVE_FUTURE_DATA")
	p.waitUntil("select('video').paused && readText('#pause') === 'Play'")
	p.runScript("select('#pause').click()")
	p.waitUntil("!select('video').paused && select('video').played.length > 0")

	t.Log("a total outage counts as stalled, and the path is the origin that serves")
	p.runScript("document.querySelectorAll('button[value=stopped]').forEach((button) => button.click())")
	p.waitUntil("parseFloat(readText('#stalled')) > 3")
	p.runScript("window.restored = readText('#pathway') === 'alpha-local' ? 'bravo-local' : 'alpha-local'")
	p.runScript("select(`fieldset[data-pathway=${restored}] button[value=healthy]`).click()")
	p.waitUntil("readText('#pathway') === restored && parseFloat(readText('#buffer')) > 2")
	p.selectPlayer("shaka-hls")
	p.waitUntil("parseFloat(readText('#stalled')) > 3")

	t.Log("after Back, the menu names the player that runs")
	p.runScript("addEventListener('unload', () => {}); location.href = '/origins'")
	require.NoError(t, chromedp.Do(ctx, chromedp.WaitReady(chromedp.CSS("pre")), chromedp.NavigateBack()))
	p.runScript(helpers)
	p.waitUntil("readText('#events').includes('New session') && (select('#kind').value === 'hls.js') === !window.shaka")

	t.Log("the page shows that the demo has stopped, and a second run can use the same directory")
	stop()
	p.waitUntil("select('#offline').checkVisibility() && !readText('#origins').includes('Sent')")
	startDemo(t, options)
}

func TestDemoPageWithSharedPlaylists(t *testing.T) {
	t.Parallel()
	options := Options{Binary: launchertest.BuildBinary(t), Directory: t.ArtifactDir(), HasSharedPlaylists: true, Logger: slog.New(slog.NewTextHandler(t.Output(), nil))}
	url, _ := startDemo(t, options)
	ctx, err := startBrowser(t).OpenPage("demo", url)
	require.NoError(t, err)
	p := demoPage{t: t, ctx: ctx}
	p.runScript("window.listSegments = () => performance.getEntriesByType('resource').map(({name}) => name).filter((name) => /segment-[0-2]-/.test(name))")
	p.waitUntil("/segment-[12]-/.test(listSegments().at(-1)) && document.querySelector('#ceiling').innerText.includes('group g0-0-0-')")

	directories, err := filepath.Glob(filepath.Join(options.Directory, "demo-*"))
	require.NoError(t, err)
	cluster := launcher.NewCluster(launcher.Options{Binary: options.Binary, Directory: directories[0]})
	_, err = launchertest.RunCommand(cluster, "limit */*/* 300 --reason test")
	require.NoError(t, err)
	p.waitUntil("listSegments().length > 3 && listSegments().slice(-2).every((name) => name.includes('segment-0-')) && !document.querySelector('video').paused")
}
