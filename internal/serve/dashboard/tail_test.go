package dashboard_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"peerstat/client"
)

func TestOneClickSaysWhoIsInTheTail(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	address, _ := startAgent(t, append(loneAgent(t), "--name=edge-1", "--region=fra")...)
	feed(t, client.Config{Address: address}, tenant("busy", 1, 200, 10), tenant(markupRoute, 1, 3, 900), tenant("also", 1, 1, 900))
	page.do(chromedp.Navigate("http://" + address))
	page.sees("#p99", "900")
	page.press("#who", "")
	page.sees("#tail-note", "ms from 900 up")
	page.row("tail", "fra", "100%", "900", "204")
	page.row("tail", "edge-1 in fra", "100%", "900", "204")
	page.row("tail", markupRoute, "75%", "900", "3")
	page.await(`document.images.length === 1 && !document.getElementById("tail").textContent.includes("busy")`)
	page.picture("tail")

	page.press("#tail button", "fra")
	page.await(`document.getElementById("match").value === 'region="fra"'`)
	page.row("tail", "edge-1 in fra", "100%", "900", "204")
	page.press("#tail button", "also")
	page.row("tail", "also", "100%", "900", "1")
	page.sees("#tail-note", "Nodes are listed only")
}
