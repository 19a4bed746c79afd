package dashboard_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"peerstat/internal/testtool"
	"peerstat/lab/fleet/fleettest"
)

func TestMain(m *testing.M) { fleettest.Main(m) }

var pictures = flag.String("pictures", "", "save pictures of the tests' pages in this `folder`")

// patience bounds every wait. It is no measure of speed.
const patience = time.Minute

// tab is a page in a headless Chromium.
type tab struct {
	t   *testing.T
	ctx context.Context
}

// newTab fails the test if the page throws, breaks its content security policy, or is refused with another status than those given.
func newTab(t *testing.T, refusals ...int) tab {
	t.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(testtool.Need(t, "chromium")), chromedp.DisableGPU, chromedp.WindowSize(1280, 900),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), // no other host exists
		chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, quit := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	messages := chromedp.Console(ctx)
	var reading sync.WaitGroup
	reading.Go(func() {
		for m, err := range messages {
			if err != nil {
				return
			}
			// An answer that is not converged is a 503, and a stopped agent refuses connections.
			if m.Source != "network" || strings.Contains(m.Text, "status of 4") && !slices.ContainsFunc(refusals, func(status int) bool {
				return strings.Contains(m.Text, fmt.Sprint("status of ", status))
			}) {
				t.Errorf("console: %v", m)
			}
		}
	})
	t.Cleanup(func() {
		closeTab()
		quit()
		reading.Wait()
	})
	return tab{t, ctx}
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	testtool.Must(b.t, chromedp.Do(b.ctx, steps...))
}

// picture saves the whole page, if the flag asks for pictures.
func (b tab) picture(name string) {
	b.t.Helper()
	if *pictures == "" {
		return
	}
	png, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	testtool.Must(b.t, err)
	testtool.Must(b.t, os.WriteFile(filepath.Join(*pictures, b.t.Name()+"-"+name+".png"), png, 0o600))
}

// eval returns the value of an expression as text.
func (b tab) eval(format string, args ...any) string {
	b.t.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+fmt.Sprintf(format, args...)+")"))
	testtool.Must(b.t, err)
	return text
}

// await returns once an expression is true.
func (b tab) await(format string, args ...any) {
	b.t.Helper()
	for deadline := time.Now().Add(patience); b.eval(format, args...) != "true"; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("never true: %s\nThe page says:\n%s", fmt.Sprintf(format, args...), b.eval("document.body.innerText"))
		}
	}
}

// sees returns once an element is visible and shows the text.
func (b tab) sees(selector, text string) {
	b.t.Helper()
	b.await(`[...document.querySelectorAll(%q)].some(e => e.checkVisibility() && e.innerText.includes(%q))`, selector, text)
}

func (b tab) choose(id, value string) {
	b.t.Helper()
	b.await(`[...document.getElementById(%q).options].some(o => o.value === %q)`, id, value)
	b.eval(`Object.assign(document.getElementById(%q), {value: %q}).dispatchEvent(new Event("change"))`, id, value)
}

// enter types text over a field's own, and presses Enter.
func (b tab) enter(id, text string) {
	b.t.Helper()
	b.eval(`document.getElementById(%q).select()`, id)
	b.do(chromedp.Focus(chromedp.CSS("#"+id)), chromedp.KeyEvent(kb.Backspace+text+kb.Enter))
}

// press works the button that has this text by keyboard.
func (b tab) press(selector, text string) {
	b.t.Helper()
	b.await(`(() => {
		const button = [...document.querySelectorAll(%q)].find(e => e.textContent.includes(%q));
		button?.focus();
		return button === document.activeElement;
	})()`, selector, text)
	b.do(chromedp.KeyEvent(kb.Enter))
}

// row returns once a table has a row that starts with these cells.
func (b tab) row(table string, cells ...string) {
	b.t.Helper()
	b.await(`[...document.querySelectorAll("#%s tbody tr")].some(r => r.checkVisibility() && [...r.cells].map(c => c.textContent + "|").join("").startsWith(%q))`,
		table, strings.Join(cells, "|")+"|")
}

// requests returns an expression for the addresses of the page's finished requests that hold this text.
func requests(text string) string {
	return fmt.Sprintf(`performance.getEntriesByType("resource").map(r => r.name).filter(name => name.includes(%q))`, text)
}

// paints returns once a chart has pixels of one of the style sheet's colours.
func (b tab) paints(chart, colour string) {
	b.t.Helper()
	b.await("%s", painted(chart, colour))
}

// painted returns an expression for whether a chart has pixels of one of the style sheet's colours.
func painted(chart, colour string) string {
	return fmt.Sprintf(`(() => {
		const canvas = document.querySelector("#%s canvas");
		const rgb = parseInt(getComputedStyle(document.body).getPropertyValue("--%s").slice(1), 16);
		const copy = new OffscreenCanvas(canvas.width, canvas.height).getContext("2d");
		copy.drawImage(canvas, 0, 0);
		return copy.getImageData(0, 0, canvas.width, canvas.height).data
			.some((red, i, p) => i %% 4 === 0 && (red << 16 | p[i+1] << 8 | p[i+2]) === rgb);
	})()`, chart, colour)
}
