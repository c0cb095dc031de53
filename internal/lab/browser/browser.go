// Package browser runs real web players in headless Chromium, for the browser tests and the testbed.
package browser

import (
	"context"
	"fmt"
	"io"
	"log"
	"os/exec"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
)

// program is the build of Chromium without a user interface.
const program = "chromium-headless-shell"

// Browser is a running Chromium. It reaches only loopback addresses.
type Browser struct {
	ctx    context.Context
	cancel context.CancelFunc
	logger *log.Logger
	// playerCount numbers the players in the console log.
	playerCount int
}

// Start starts Chromium, and writes the console messages and uncaught exceptions of its pages to console.
func Start(console io.Writer) (*Browser, error) {
	path, err := exec.LookPath(program)
	if err != nil {
		return nil, err
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.Flag("host-resolver-rules", "MAP *.localhost 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
		chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("disable-audio-output", true),
		chromedp.Flag("autoplay-policy", "no-user-gesture-required"))
	allocator, cancel := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, _ := chromedp.NewContext(allocator)
	if err := chromedp.Do(ctx); err != nil {
		cancel()
		return nil, fmt.Errorf("start %s: %w", path, err)
	}
	return &Browser{ctx: ctx, cancel: cancel, logger: log.New(console, "", log.Ltime|log.Lmicroseconds)}, nil
}

// Close ends the browser and its pages.
func (b *Browser) Close() { b.cancel() }

// OpenPage loads url in a page with its own connections and cache, as on another device. It returns the page's chromedp
// context. name labels the page's console messages.
func (b *Browser) OpenPage(name, url string) (context.Context, error) {
	page, _ := chromedp.NewContext(b.ctx, chromedp.WithNewBrowserContext())
	if err := chromedp.Listen(page, func(event any) { b.logEvent(name, event) }); err != nil {
		return nil, err
	}
	// chromedp enables the network inspector, which copies every response.
	if _, err := chromedp.Call(page, network.Disable, cdp.Empty{}); err != nil {
		return nil, err
	}
	return page, chromedp.Do(page, chromedp.Navigate(url))
}

func (b *Browser) logEvent(name string, event any) {
	switch event := event.(type) {
	case *runtime.EventExceptionThrown:
		b.logger.Printf("%s: %s %+v", name, event.ExceptionDetails.Text, event.ExceptionDetails.Exception)
	case *runtime.EventConsoleAPICalled:
		for _, argument := range event.Args {
			b.logger.Printf("%s: %s%s", name, argument.Value, argument.Description)
		}
	}
}
