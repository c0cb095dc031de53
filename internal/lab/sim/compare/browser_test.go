//go:build browser

package compare

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"kiwara.example/steer/internal/lab/browser"
	"kiwara.example/steer/internal/lab/require"
)

func TestBrowserShowsTheWinnerItsMarginAndTheTerms(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, newFinishedComparison(t, "name: test").WriteFiles(directory))
	chromium, err := browser.Start(t.Output())
	require.NoError(t, err)
	defer chromium.Close()
	ctx, err := chromium.OpenPage("compare", "file://"+filepath.Join(directory, "compare.html"))
	require.NoError(t, err)
	text, err := chromedp.Run(ctx, chromedp.Evaluate[string]("document.body.innerText"))
	require.NoError(t, err)
	for _, expected := range []string{"mpc has the highest", "QoE 0.625 higher", "0.1000% against 10.0000%"} {
		if !strings.Contains(text, expected) {
			t.Errorf("the page does not show %q:\n%s", expected, text)
		}
	}
	for _, selector := range []string{"dd", "svg"} {
		height, err := chromedp.Run(ctx, chromedp.Evaluate[float64]("document.querySelector('"+selector+"').getBoundingClientRect().height"))
		if err != nil || height == 0 {
			t.Errorf("the first %s has height %v, with error %v", selector, height, err)
		}
	}
}
