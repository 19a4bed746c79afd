package endtoend

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	datadog "github.com/DataDog/datadog-go/v5/statsd"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

func TestDistinctMembersFromEveryInputToEveryOutput(t *testing.T) {
	t.Parallel()
	a := startAgent(t, "a", "fra", "--drop-label", "pod")
	b := startAgent(t, "b", "ams", "--statsd", "127.0.0.1:0", "--join", a.bind)
	a.awaitCount(t, 2, 2)
	statsd, err := datadog.New(b.Await(t, ` statsd=(\S+)\s`))
	testtool.Must(t, err)
	defer statsd.Close()
	crowd := make([]string, 20_000)
	for i := range crowd {
		crowd[i] = fmt.Sprint("user", i)
	}
	// Members may be written again, so this holds however the epochs fall.
	var users api.Set
	testtool.Eventually(t, func() (bool, string) {
		_, err := a.client.RecordAll(t.Context(), []api.Readings{
			{Labels: map[string]string{"site": "shop", "pod": "1"}, Sets: map[string][]string{"users": crowd}},
			{Labels: map[string]string{"site": "blog"}, Sets: map[string][]string{"users": {"2001:db8::1", "a=b", "c"}}},
		})
		err = errors.Join(err, statsd.Set("users", "2001:db8::1", []string{"site:blog"}, 1), statsd.Flush(),
			b.command("record", "users@=a=b", "users@=d", "--label", "site=blog").Run())
		time.Sleep(time.Second)
		got, unread := b.client.Answer(t.Context(), client.Query{Metrics: []string{"users"}, Window: 5 * time.Minute, By: []string{"site"}, ByRegion: true})
		users = got.Sets["users"]
		return len(got.Regions) == 2 && got.Regions[0].Sets["users"].Distinct == 3 && len(users.Groups) == 2, fmt.Sprintf("%+v, %v, %v", got, err, unread)
	})
	if blog := users.Groups[1]; users.Low > 20_004 || users.High < 20_004 || users.Error != 0.0082 || users.Short || blog.Low != 4 || blog.High != 4 || blog.Error != 0 {
		t.Errorf("of 20,004 users, 4 are the blog's: %+v", users)
	}
	a.awaitOutput(t, "answer users --window 5m --by site", `(?s)users \(set\).*DISTINCT.*shop .* 0.82%.*blog .* 4 +0%`)
	var page string
	testtool.Eventually(t, func() (bool, string) {
		page = a.fetch(t, "/metrics/fleet?metric=users&by=site&window=5m")
		return strings.Contains(page, `_distinct{metric="users",kind="set",site="blog"} 4`+"\n"), page
	})
	for line := range strings.Lines(page) {
		if strings.Contains(line, `site="shop"`) && !strings.Contains(line, "_distinct") {
			t.Errorf("a set has no sum or rate: %s", line)
		}
	}
	testtool.Eventually(t, func() (bool, string) {
		names := a.fetch(t, "/v1/names?window=5m")
		return strings.Contains(names, `"sets":{"users":["site"]}`), names
	})
	if _, err := a.client.Record(t.Context(), api.Readings{Sets: map[string][]string{"users": {"\xff"}}}); err == nil || !strings.Contains(err.Error(), "UTF-8") {
		t.Errorf("a member that JSON would change gives %v", err)
	}
}
