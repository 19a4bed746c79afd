package dashboard_test

import (
	"net/url"
	"testing"

	"peerstat/api"
)

func TestAWindowSaysWhomItWaitsForAndWhatItGaveUp(t *testing.T) {
	t.Parallel()
	page, _ := openCanned(t, "window=1000s", func(a *api.Answer, _ url.Values) {
		if w := a.Window; w != nil {
			w.Owed, w.WrittenOff, w.Amended = 30, 2, 1
			w.WaitingFor = &api.Waiting{Count: 5, Nodes: []api.Awaited{{Name: "Jo's <b>", Region: "fra"}, {Region: "sin"}}}
		}
	})
	page.sees("#banner", "until Jo's <b> in fra, nodes of sin and 3 more can deliver")
	page.sees("#banner", `peerstat forget --region fra 'Jo'\''s <b>'`)
	page.sees("#banner", "The fleet gave up 2 nodes")
	page.sees("#banner", "include 1 write that came late")
}

func TestAWaitWithNoNamesSaysWhereToLook(t *testing.T) {
	t.Parallel()
	page, _ := openCanned(t, "window=1000s", func(a *api.Answer, _ url.Values) {
		if a.Window != nil {
			a.Window.WaitingFor = &api.Waiting{Count: 1, Nodes: []api.Awaited{}}
		}
	})
	page.sees("#banner", "until 1 node can deliver. This agent has yet to learn which; Missing nodes")
}
