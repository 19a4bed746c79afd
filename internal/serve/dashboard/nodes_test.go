package dashboard_test

import (
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
)

func TestOneDeadNodeAfterAnother(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	page, s, f := openFleet(t)
	// Two nodes of one region leave it equally short.
	first := slices.IndexFunc(s.Nodes, func(n scenario.Node) bool { return n.Region != s.Nodes[0].Region && regionSize(s, n.Region) > 1 })
	second := first + 1
	if first < 0 || s.Nodes[second].Region != s.Nodes[first].Region {
		t.Fatal("no other region has two nodes")
	}
	f.Kill(first)
	page.sees("#counted", "91.6% of 12 expected")
	page.sees("#status", "converged")
	page.row("missing", s.Nodes[first].Name)
	page.sees("#incidents", "Nodes missing in "+s.RegionName(first))

	// The second dies in the first epoch that counts the other again, so no count changes.
	testtool.Must(t, f.SleepUntil(s.Calendar().Open(f.Epoch()+1)))
	testtool.Must(t, f.Revive(first, scenario.SameDisk))
	testtool.Must(t, f.SleepUntil(s.Calendar().Open(f.Epoch()+1)+s.Epoch/2))
	f.Kill(second)
	page.row("missing", s.Nodes[second].Name)
	page.await(`missing.tBodies[0].rows.length === 1`)
}

func TestNodesThatStoppedOrLeft(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	page, s, f := openFleet(t)
	const leaver = 3
	stopped := []int{8, 9, 10, 11}
	f.Leave(leaver)
	for _, node := range stopped {
		f.Stop(node)
	}
	check := func() {
		t.Helper()
		page.sees("#counted", "100% of 7 expected; 4 more departed")
		page.sees("#banner .partial", "4 nodes stopped cleanly")
		page.sees("#banner", "No node is left in ")
		page.sees("#regions", "all stopped")
		page.sees("#incidents", "4 nodes stopped and not replaced")
		page.row("missing", s.Nodes[leaver].Name, s.RegionName(leaver), "left")
		for _, node := range stopped {
			page.row("missing", s.Nodes[node].Name, s.RegionName(node), "stopped")
		}
	}
	check()
	page.picture("departed")
	page.do(chromedp.Reload())
	check()
}

func TestAnotherNodesProblemAndRelease(t *testing.T) {
	t.Parallel()
	page, args := newTab(t), append(loneAgent(t), "--region=fra")
	address, _ := startAgent(t, append(args, "--name=edge-a")...)
	agent, err := client.New(client.Config{Address: address})
	testtool.Must(t, err)
	s, err := agent.Status(t.Context())
	testtool.Must(t, err)
	args = append(args, "--join="+s.Advertise)
	_, kill := startAgent(t, append(args, "--name=edge-b")...)
	startAgent(t, append(args, "--name=edge-c", "--scrape=http://"+address+"/no-such-page", "--scrape-gauge=load")...)

	page.do(chromedp.Navigate("http://" + address))
	page.sees("#health", "problems on")
	page.row("nodes", "edge-c", "fra", s.Version, "up")
	page.sees("#nodes", "it replied 404")
	page.sees("#fleet-note", "scrape_failed on 1")
	page.row("versions", s.Version, "3", "100%")
	page.picture("problems")

	kill()
	page.sees("#fleet-note", "1 expected node did not answer")
	page.row("versions", "unknown: no answer", "1")
	page.press("#versions button", s.Version)
	page.row("nodes", "edge-a", "fra", s.Version, "up")
	page.row("nodes", "edge-b", "fra", s.Version, "silent")
	page.sees("#nodes", "scrape_failed")
	page.picture("all-nodes")
}

func TestARolloutIsShown(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	c := newCanned(t, script{health: &api.Health{
		Heard: 8, Unheard: 2, OtherFormat: true, Problems: []api.ProblemCount{},
		Versions: []api.VersionCount{{Version: "0.3.0", Nodes: 5}, {Version: "0.2.0", Nodes: 3}},
	}})
	page.do(chromedp.Navigate(c.url))
	page.sees("#health", "mixed versions")
	page.row("versions", "0.3.0", "5", "50%")
	page.row("versions", "0.2.0", "3", "30%")
	page.row("versions", "unknown: no answer", "2", "20%")
	page.sees("#fleet-note", "another datagram format")
}
