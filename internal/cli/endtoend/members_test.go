package endtoend

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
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
		return name + " +" + region + " +" + regexp.QuoteMeta(status.Version) + " +" + state + " .* ago .*\n"
	}
	const head = `^NODE +REGION +VERSION +STATE +LAST COUNTED +PROBLEMS\n`
	const end = "\nVersions: "
	running := head + row("edge-c", "ams", "up") + row("edge-a", "fra", "up")
	c.awaitOutput(t, "members", running+row("edge-b", "fra", "up")+row("edge-d", "fra", "up")+end)
	a.awaitOutput(t, "members --region ams", head+row("edge-c", "ams", "up")+end)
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
	c.awaitOutput(t, "members --state silent", head+row("edge-b", "fra", "silent")+row("edge-d", "fra", "silent")+end)
	c.awaitOutput(t, "forget edge-d edge-x", `no node named "edge-x"`)
	testtool.Eventually(t, func() (bool, string) {
		out, err := c.command("forget", "edge-b").CombinedOutput() // A busy machine may leave it with no answer for a moment.
		return err == nil, string(out)
	})
	for _, asked := range []*agent{a, c} {
		asked.awaitCount(t, 2, 3)
		asked.awaitOutput(t, "members", running+row("edge-d", "fra", "silent")+end)
	}

	startAgent(t, "edge-b", "fra", "--join", a.bind)
	c.awaitCount(t, 3, 4)
}

func TestMembersShowsAnotherNodesProblemWhileItLasts(t *testing.T) {
	t.Parallel()
	var isMended atomic.Bool
	exporter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if !isMended.Load() {
			w.WriteHeader(http.StatusInternalServerError)
		}
		_, _ = io.WriteString(w, "# TYPE load gauge\nload 1\n")
	}))
	defer exporter.Close()
	a, b, c := startFleet(t)
	startAgent(t, "edge-d", "fra", "--join", a.bind, "--scrape", exporter.URL, "--scrape-gauge", "load")
	c.awaitCount(t, 4, 4)
	// A busy machine may give any node the problem "starved" besides.
	c.awaitOutput(t, "members", `(?s)edge-d +fra +\S+ +up [^\n]* scrape_failed.*\nVersions: \S+ on 4 nodes\.\nProblems on .*scrape_failed on 1[^\n]*\n$`)
	c.awaitOutput(t, "members --problems", `edge-d +fra +\S+ +up +scrape_failed: .*it replied 500`)
	c.awaitOutput(t, "members --problems --region ams", `Versions: \S+ on 1 node\.`)

	isMended.Store(true)
	b.Kill()
	testtool.Eventually(t, func() (bool, string) {
		page, err := c.client.Members(t.Context(), api.MembersQuery{Problems: true})
		if err != nil {
			return false, err.Error()
		}
		fails := slices.ContainsFunc(page.Health.Problems, func(p api.ProblemCount) bool { return p.Code == "scrape_failed" })
		return !fails && page.Truncated && page.Health.Heard == 3 && page.Health.Unheard == 1, fmt.Sprintf("%+v", page.Health)
	})
	c.awaitOutput(t, "members --problems", `(?s)on 3 nodes, unknown on 1 node\..*1 expected node did not answer`)
}

func TestAPlainBuildHasTheChangelogsVersion(t *testing.T) {
	t.Parallel()
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	testtool.Must(t, err)
	version := string(regexp.MustCompile(`(?m)^## (\d+\.\d+\.\d+)$`).FindSubmatch(changelog)[1])
	manifest, err := os.ReadFile("../../../deploy/kubernetes/kustomization.yaml")
	testtool.Must(t, err)
	if !strings.Contains(string(manifest), "newTag: "+version+"\n") {
		t.Errorf("the Kubernetes manifests do not ask for the image %s", version)
	}
	a := countedAgent(t)
	a.expect(t, "version", nil, 0, "^peerstat "+regexp.QuoteMeta(version)+" ")
	reply, err := http.Get("http://" + a.http + "/metrics")
	testtool.Must(t, err)
	defer reply.Body.Close()
	page, err := io.ReadAll(reply.Body)
	testtool.Must(t, err)
	if !strings.Contains(string(page), `version="`+version+`"} 1`) {
		t.Errorf("/metrics does not have the version %s", version)
	}
}
