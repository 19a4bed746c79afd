package endtoend

import (
	"fmt"
	"regexp"
	"slices"
	"testing"

	"peerstat/api"
	"peerstat/internal/testtool"
)

func TestMembersListsNodesByNameAndForgetDropsOne(t *testing.T) {
	t.Parallel()
	a, b, c := startFleet(t)
	d := startAgent(t, "edge-d", "fra", "--join", a.bind)
	c.awaitCount(t, 4, 4)
	status, err := a.client.Status(t.Context())
	testtool.Must(t, err)
	row := func(name, region, state string) string {
		return name + " +" + region + " +" + regexp.QuoteMeta(status.Version) + " +" + state + " .* ago\n"
	}
	const head = `^NODE +REGION +VERSION +STATE +LAST COUNTED\n`
	running := head + row("edge-c", "ams", "up") + row("edge-a", "fra", "up")
	c.awaitOutput(t, "members", running+row("edge-b", "fra", "up")+row("edge-d", "fra", "up")+"$")
	a.awaitOutput(t, "members --region ams", head+row("edge-c", "ams", "up")+"$")
	a.awaitOutput(t, "members --version v0.0.0-none", "No node matches")
	testtool.Eventually(t, func() (bool, string) {
		all, err := c.client.AllMembers(t.Context(), api.MembersQuery{Limit: 1})
		var names []string
		for _, m := range all.Members {
			names = append(names, m.Name)
		}
		slices.Sort(names)
		return slices.Equal(names, []string{"edge-a", "edge-b", "edge-c", "edge-d"}), fmt.Sprint("pages of one give ", names, err)
	})

	b.Kill()
	d.Kill()
	c.awaitOutput(t, "members --state silent", head+row("edge-b", "fra", "silent")+row("edge-d", "fra", "silent")+"$")
	c.awaitOutput(t, "forget edge-d edge-x", `no node named "edge-x"`)
	testtool.Eventually(t, func() (bool, string) {
		out, err := c.command("forget", "edge-b").CombinedOutput() // A busy machine may leave it with no answer for a moment.
		return err == nil, string(out)
	})
	for _, asked := range []*agent{a, c} {
		asked.awaitCount(t, 2, 3)
		asked.awaitOutput(t, "members", running+row("edge-d", "fra", "silent")+"$")
	}

	startAgent(t, "edge-b", "fra", "--join", a.bind)
	c.awaitCount(t, 3, 4)
}
