package alert_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/testtool"
	"peerstat/lab/fleet"
	"peerstat/lab/fleet/fleettest"
	"peerstat/lab/scenario"
)

func TestMain(m *testing.M) { fleettest.Main(m) }

const (
	epoch = 2 * time.Second
	// route would do harm if it were taken for a template, for markup or for JSON.
	route    = `{{ 1 }}<img src=x>"\`
	p99      = `max by (route) (peerstat_fleet_quantile{metric="probe_ms", q="0.99"} or peerstat_partial_quantile{metric="probe_ms", q="0.99"})`
	slowRule = `{alert: Slow, expr: '` + p99 + ` > 500', for: %v, annotations: {summary: "{{ $labels.route }} takes {{ $value }} ms"}}`
)

func group(rules string) string { return "groups: [{name: g, rules: [" + rules + "]}]" }

type notice struct {
	Status              string
	Labels, Annotations map[string]string
	StartsAt            time.Time
}

// hook is a webhook.
type hook struct {
	*httptest.Server
	mu      sync.Mutex
	notices []notice
	first   map[string]any
}

func newHook(t *testing.T) *hook {
	h := &hook{}
	h.Server = httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var body json.RawMessage
		var message struct{ Alerts []notice }
		if json.NewDecoder(r.Body).Decode(&body) != nil || json.Unmarshal(body, &message) != nil {
			return // Its sender was killed.
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.notices = append(h.notices, message.Alerts...); h.first == nil {
			_ = json.Unmarshal(body, &h.first)
		}
	}))
	t.Cleanup(h.Close)
	return h
}

func (h *hook) all(name, status string) []notice {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(h.notices), func(n notice) bool { return n.Status != status || n.Labels["alertname"] != name })
}

func (h *hook) await(t *testing.T, name, status string) notice {
	t.Helper()
	testtool.Within(t, time.Minute, func() (bool, string) { return len(h.all(name, status)) > 0, name + " is not " + status })
	return h.all(name, status)[0]
}

// startAlertmanager returns the URL of one that passes every change on to a webhook within a second.
func startAlertmanager(t *testing.T, to *hook) string {
	config := fmt.Sprintf("route: {receiver: peerstat, group_by: [alertname], group_wait: 0s, group_interval: 1s}\n"+
		"receivers: [{name: peerstat, webhook_configs: [{url: %q}]}]", to.URL)
	address := testtool.LastingAddress(t)
	testtool.Start(t, exec.Command(testtool.Need(t, "prometheus-alertmanager"), "--config.file", testtool.File(t, config),
		"--storage.path", t.TempDir(), "--web.listen-address", address, "--cluster.listen-address=")).Await(t, "Listening on")
	return "http://" + address
}

// probed is a fleet whose nodes all write the distribution probe_ms and the counter probes.
type probed struct {
	*fleet.Fleet
	plan *scenario.Scenario
	mu   sync.Mutex
	slow scenario.Group
	// hung stops the writers of the slow nodes.
	hung atomic.Bool
}

func startFleet(t *testing.T, nodes int, flags ...string) *probed {
	plan := fleettest.Scenario(t, scenario.Options{Seed: 1, Nodes: nodes, Epoch: epoch, Epochs: 500, Loss: new(0.05)})
	f := &probed{Fleet: fleettest.Start(t, plan, flags...), plan: plan}
	for node := range nodes {
		go func() {
			for client := (http.Client{Timeout: time.Second}); t.Context().Err() == nil; time.Sleep(epoch / 8) {
				f.mu.Lock()
				ms := map[bool]int{false: 20, true: 900}[plan.In(f.slow, node)]
				f.mu.Unlock()
				if ms > 20 && f.hung.Load() {
					continue
				}
				body := fmt.Sprintf(`{"distributions": {"probe_ms": [%d]}, "counters": {"probes": 1}, "labels": {"route": %q}}`, ms, route)
				if reply, err := client.Post(f.URL(node)+"/v1/readings", "application/json", strings.NewReader(body)); err == nil {
					reply.Body.Close()
				}
			}
		}()
	}
	f.awaitStatus(t, 0, func(s api.Status) bool { return s.Latest.Counted == nodes && s.Alerts != nil })
	return f
}

func (f *probed) makeSlow(g scenario.Group) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.slow = g
}

func (f *probed) awaitStatus(t *testing.T, node int, is func(api.Status) bool) {
	t.Helper()
	testtool.Eventually(t, func() (bool, string) {
		var s api.Status
		reply, err := http.Get(f.URL(node) + "/v1/status")
		testtool.Must(t, err)
		defer reply.Body.Close()
		testtool.Must(t, json.NewDecoder(reply.Body).Decode(&s))
		return is(s), fmt.Sprintf("node %d counts %d, with the problems %v and the alerts %+v", node, s.Latest.Counted, s.Problems, s.Alerts)
	})
}

func firing(n int) func(api.Status) bool {
	return func(s api.Status) bool { return s.Alerts != nil && len(s.Alerts.Firing) == n }
}

// The test cannot tell the senders from the rest, so each fault strikes every node in turn.
func TestAnAlertGoesOnThroughKillsPausesAndCuts(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	const nodes, pending = 6, 40 * time.Second
	direct, relayed := newHook(t), newHook(t)
	f := startFleet(t, nodes, "--rules", testtool.File(t, group(fmt.Sprintf(slowRule, pending)+`, {alert: Pending, expr: 'count(ALERTS{alertname="Slow"})'}`)),
		"--alert-webhook", direct.URL, "--alertmanager", startAlertmanager(t, relayed))
	inPairs := func(do, undo func(node int)) {
		for node := 0; node < nodes; node += 2 {
			do(node)
			do(node + 1)
			time.Sleep(3 * epoch)
			undo(node)
			undo(node + 1)
			time.Sleep(3 * epoch)
		}
	}
	revive := func(node int) { testtool.Must(t, f.Revive(node, scenario.EmptyDisk)) }

	f.makeSlow(scenario.Everyone())
	began := direct.await(t, "Pending", "firing").StartsAt
	inPairs(f.Kill, revive)
	for _, h := range []*hook{direct, relayed} {
		n := h.await(t, "Slow", "firing")
		if n.Labels["route"] != route || n.Annotations["summary"] != route+" takes 900 ms" || (n.StartsAt.Sub(began)-pending).Abs() > epoch {
			t.Errorf("the rule has held since %v, and the webhook got %+v", began, n)
		}
	}
	inPairs(f.Kill, revive)
	inPairs(f.Pause, f.Resume)
	inPairs(func(node int) { f.Cut(scenario.Nodes(node)) }, func(int) { f.Heal() })
	for node := range nodes {
		f.awaitStatus(t, node, firing(2))
	}
	argv := fleettest.Command(t, "status", "--http", f.URL(0))
	if out, _ := exec.Command(argv[0], argv[1:]...).CombinedOutput(); !strings.Contains(string(out), fmt.Sprintf(": Slow{route=%q} %[1]s takes 900 ms", route)) {
		t.Errorf("the status is\n%s", out)
	}
	if early := append(direct.all("Slow", "resolved"), relayed.all("Slow", "resolved")...); len(early) > 0 {
		t.Fatalf("while every node was slow, the webhooks got %+v", early)
	}
	t.Logf("the webhook heard %d times that it fires", len(direct.all("Slow", "firing")))

	f.makeSlow(scenario.Nodes())
	direct.await(t, "Slow", "resolved")
	relayed.await(t, "Slow", "resolved")
	for node := range nodes {
		f.awaitStatus(t, node, firing(0))
	}
}

func TestANodeThatIsCutOffAlertsAsAlertmanagerWould(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	direct, relayed := newHook(t), newHook(t)
	f := startFleet(t, 6, "--rules", testtool.File(t, group(fmt.Sprintf(slowRule, epoch))), "--alert-webhook", direct.URL, "--alertmanager", startAlertmanager(t, relayed))
	f.Cut(scenario.Nodes(5))
	f.makeSlow(scenario.Nodes(5))
	var bodies []string
	for _, h := range []*hook{direct, relayed} {
		h.await(t, "Slow", "firing")
		body := maps.Clone(h.first)
		body["externalURL"] = ""
		bodies = append(bodies, fmt.Sprint(body))
	}
	if bodies[0] != bodies[1] {
		t.Errorf("the agent posts\n%s\nand Alertmanager\n%s", bodies[0], bodies[1])
	}
	f.awaitStatus(t, 5, firing(1))
	f.awaitStatus(t, 0, firing(0))
	f.Heal()
	f.awaitStatus(t, 0, firing(1))
	if early := direct.all("Slow", "resolved"); len(early) > 0 {
		t.Errorf("the heal resolved %+v", early)
	}
	f.makeSlow(scenario.Nodes())
	direct.await(t, "Slow", "resolved")
	relayed.await(t, "Slow", "resolved")
}

func TestARuleOnConvergedFiguresIsNotResolvedByAPartialAnswer(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	h := newHook(t)
	f := startFleet(t, 8, "--alert-webhook", h.URL, "--rules", testtool.File(t, group(
		`{alert: Slow, expr: 'peerstat_fleet_max{metric="probe_ms"} > 500'}, {alert: Partial, expr: 'peerstat_partial_max{metric="probe_ms"} > 500', for: 4s}`)))
	f.makeSlow(scenario.Everyone())
	h.await(t, "Slow", "firing")
	f.Kill(slices.IndexFunc(f.plan.Nodes, func(n scenario.Node) bool { return n.Region == 0 })) // Its region has another node.
	h.await(t, "Partial", "firing")
	if early := h.all("Slow", "resolved"); len(early) > 0 {
		t.Errorf("the webhook got %+v", early)
	}
}

func TestAnAlertGoesOnWhileTheSlowNodesWriterHangs(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	h := newHook(t)
	f := startFleet(t, 4, "--alert-webhook", h.URL, "--rules", testtool.File(t, group(
		fmt.Sprintf(slowRule, 2*epoch)+`, {alert: Quick, expr: '`+p99+` < 500', for: 6s}`)))
	h.await(t, "Quick", "firing")
	f.makeSlow(scenario.Nodes(3))
	h.await(t, "Slow", "firing")
	h.await(t, "Quick", "resolved")
	before := len(h.all("Quick", "firing"))
	f.hung.Store(true)
	testtool.Within(t, time.Minute, func() (bool, string) { return len(h.all("Quick", "firing")) > before, "p99 has not fallen" })
	if early := h.all("Slow", "resolved"); len(early) > 0 {
		t.Errorf("the webhook got %+v", early)
	}
	f.makeSlow(scenario.Group{})
	h.await(t, "Slow", "resolved")
}

func TestReloadedRulesHaveThePastOfTheirRecordedSeries(t *testing.T) {
	testtool.Long(t)
	t.Parallel()
	h, path := newHook(t), testtool.File(t, group(fmt.Sprintf(slowRule, epoch)+`, {alert: Always, expr: "1"}`))
	config := testtool.File(t, fmt.Sprintf("rules: [%s, ../../../deploy/prometheus/agent-rules.yml]", path))
	f := startFleet(t, 1, "--config", config)
	reload := func(path, text string) {
		testtool.Must(t, os.WriteFile(path, []byte(text), 0o600))
		testtool.Must(t, syscall.Kill(f.PID(0), syscall.SIGHUP))
	}
	f.makeSlow(scenario.Everyone())
	f.awaitStatus(t, 0, func(s api.Status) bool { return firing(2)(s) && s.Alerts.Errors == nil })
	reload(config, fmt.Sprintf("rules: %s\nalert-webhook: %s", path, h.URL))
	h.await(t, "Slow", "firing")

	reload(path, "groups: [")
	f.awaitStatus(t, 0, func(s api.Status) bool {
		return slices.ContainsFunc(s.Problems, func(p api.Problem) bool { return p.Code == "rules_reload_failed" })
	})
	f.makeSlow(scenario.Nodes())
	h.await(t, "Slow", "resolved")

	reload(path, group(`{record: "route:p99", expr: '`+p99+`', labels: {unit: ms}}, {record: "route:slow", expr: "route:p99 > 500"},`+
		`{alert: IsSlow, expr: "route:slow"}, {alert: Busy, expr: 'sum(rate(peerstat_fleet_total{metric="probes"}[1m])) > 0'},`+
		`{alert: WasSlow, expr: 'max_over_time(route:slow{unit="ms"}[5m])', for: 2s, annotations: {was: "{{ $value }}", is: '{{ query "route:p99" | first | value }}'}}`))
	if n := h.await(t, "WasSlow", "firing"); n.Labels["route"] != route || n.Annotations["was"] != "900" || n.Annotations["is"] != "20" {
		t.Errorf("the webhook got %+v", n)
	}
	h.await(t, "Busy", "firing")
	h.await(t, "Always", "resolved")
	if stale := h.all("IsSlow", "firing"); len(stale) > 0 {
		t.Errorf("a recorded series has outlasted its rule's result: %+v", stale)
	}
}
