package endtoend

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

func (a *agent) finalAnswer(t *testing.T, q client.Query) (answer api.Answer) {
	t.Helper()
	testtool.Eventually(t, func() (bool, string) {
		var err error
		answer, err = a.client.Answer(t.Context(), q)
		return answer.Final, fmt.Sprintf("%+v, %v", answer, err)
	})
	return answer
}

func (a *agent) fetch(t *testing.T, path string) string {
	t.Helper()
	reply, err := http.Get("http://" + a.http + path)
	testtool.Must(t, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	testtool.Must(t, err)
	return string(body)
}

func TestTheSlowestGroupsAndAMisspeltLabel(t *testing.T) {
	t.Parallel()
	a := countedAgent(t)
	timed := func(route string, ms ...float64) api.Readings {
		return api.Readings{Labels: map[string]string{"route": route}, Distributions: map[string][]float64{"ms": ms}}
	}
	receipt, err := a.client.RecordAll(t.Context(), []api.Readings{timed("/busy", 5, 6, 7, 8), timed("/slow\x1b[2J", 900), timed("/fair", 40, 50)})
	testtool.Must(t, err)
	a.finalAnswer(t, client.Query{Epoch: &receipt.Epoch})
	answer := fmt.Sprint("answer ms --epoch ", receipt.Epoch)
	a.expect(t, answer+" --by route --sort p99 --top 2", nil, 0, `(?s)/slow\\x1b.*/fair.*\(other\)`)
	a.expect(t, answer+" --by route", nil, 0, `(?s)/busy.*/fair.*/slow`)
	a.expect(t, answer+" --sort p99", nil, 2, "--by route")
	a.expect(t, answer+" --by route --sort slowest", nil, 2, "such as p99")
	a.expect(t, answer+` --match ruote="/busy"`, nil, 0, `no series has the label "ruote"; the labels are "route"`)
}

// The nodes die after the close, when an answer may count them although their labelled metrics have not left them.
// A few series travel with the headline, and many apart from it.
func TestAShortLabelledTotalNeverPassesForWhole(t *testing.T) {
	each(t, map[string]int{"few series": 0, "many series": 600}, killAfterTheClose)
}

func killAfterTheClose(t *testing.T, otherSeries int) {
	const nodes, killed, length = 10, 4, 4 * time.Second
	agents := []*agent{startAgent(t, "0", "fra", "--epoch", length.String())}
	for i := 1; i < nodes; i++ {
		agents = append(agents, startAgent(t, fmt.Sprint(i), "fra", "--epoch", length.String(), "--join", agents[0].bind))
	}
	reader := agents[0]
	reader.awaitCount(t, nodes, nodes)
	epoch := reader.openEpoch(t) + 1
	time.Sleep(time.Until(time.Unix(0, epoch*int64(length)).Add(length / 8)))
	writes := []api.Readings{{Epoch: &epoch, Labels: map[string]string{"code": "503"}, Counters: map[string]uint64{"errors": 1}}}
	for i := range otherSeries {
		route := fmt.Sprintf("/%x", sha256.Sum256(fmt.Append(nil, i)))
		writes = append(writes, api.Readings{Epoch: &epoch, Labels: map[string]string{"route": route}, Counters: map[string]uint64{"hits": 1}})
	}
	for _, a := range agents {
		_, err := a.client.RecordAll(t.Context(), writes)
		testtool.Must(t, err)
	}
	time.Sleep(time.Until(time.Unix(0, (epoch+1)*int64(length)).Add(150 * time.Millisecond)))
	for _, a := range agents[nodes-killed:] {
		a.Kill()
	}

	answer := reader.finalAnswer(t, client.Query{Epoch: &epoch, Metrics: []string{"errors"}})
	command := fmt.Sprint("answer errors --epoch ", epoch)
	if answer.Status == api.NotConverged {
		reader.expect(t, command, nil, 4)
		return
	}
	if held := reader.fetch(t, fmt.Sprint("/v1/answer?held_only=true&epoch=", epoch)); !strings.Contains(held, fmt.Sprintf(`"counted":%d,`, answer.Counted)) {
		t.Errorf("without a fetch the answer is %s", held)
	}
	sum := answer.Counters["errors"].Sum.Int64()
	t.Logf("%d of %d errors are in an answer that counts %d nodes", sum, nodes, answer.Counted)
	if sum >= 9 {
		reader.expect(t, command, nil, 0)
		return
	}
	reader.expect(t, command, nil, 3, fmt.Sprintf("PARTIAL: .*only %d of 10 nodes", sum))

	// The running coverage falls short of the epochs by what each final answer lacks.
	page, lacking := reader.fetch(t, "/metrics/fleet?metric=errors"), 0.0
	history, err := reader.client.History(t.Context(), client.Query{Metrics: []string{"errors"}})
	testtool.Must(t, err)
	for _, a := range history {
		if a.Status != api.NotConverged && a.Epoch <= epoch {
			lacking += 1 - float64(a.Covered())/float64(a.Expected)
		}
	}
	if got := valueIn(t, page, "peerstat_answer_epochs_total") - valueIn(t, page, "peerstat_answer_coverage_total"); got < lacking-1e-9 {
		t.Errorf("the running coverage lacks %v, want at least %v", got, lacking)
	}
}

func valueIn(t *testing.T, page, series string) float64 {
	t.Helper()
	found := regexp.MustCompile(`(?m)^` + series + ` (.*)$`).FindStringSubmatch(page)
	if found == nil {
		t.Fatalf("there is no %s in\n%s", series, page)
	}
	v, err := strconv.ParseFloat(found[1], 64)
	testtool.Must(t, err)
	return v
}
