package dashboard_test

import (
	"fmt"
	"net/url"
	"testing"

	"github.com/chromedp/chromedp"

	"peerstat/api"
	"peerstat/client"
)

func TestASetShowsItsDistinctMembersAndNoRate(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	address, _ := startAgent(t, loneAgent(t)...)
	var many []string
	for i := range 5000 {
		many = append(many, fmt.Sprint(i))
	}
	feed(t, client.Config{Address: address},
		api.Readings{Labels: map[string]string{"site": "big"}, Sets: map[string][]string{"users": many}},
		api.Readings{Labels: map[string]string{"site": "small"}, Sets: map[string][]string{"users": many[:7]}})
	page.do(chromedp.Navigate("http://" + address + "/#by=site&regions=1"))
	page.sees("#total", "distinct users")
	page.sees("#total", "standard error 0.82%")
	page.row("counter-groups", "small", "7", "exact")
	page.sees("#rate", "distinct users in each epoch by site")
	page.sees("#counter-chart .u-legend", "small")
	page.sees("#by-region", "distinct users")
	page.picture("sets")
}

func TestAShortSetShowsOnlyItsBounds(t *testing.T) {
	t.Parallel()
	page, _ := openCanned(t, "counter=sets/users", func(a *api.Answer, _ url.Values) {
		a.Sets = map[string]api.Set{"users": {Distinct: 55, Low: 50, High: 90, Short: true, Nodes: 2, Coverage: 0.2}}
	})
	page.sees("#total output", "50 to 90")
	page.sees("#total", "reported by only 2")
}
