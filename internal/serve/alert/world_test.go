package alert

// This file plays fleets of senders with no agents. Each side's total is the merge of what its nodes have entered.

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"peerstat/internal/agent"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/node"
	"peerstat/internal/testtool"
)

const (
	epochLength = 10 * time.Second
	firstEpoch  = 180_000_000
	// slowRule fires in the seventh epoch in a row in which a side has a slow node.
	slowRule = `{alert: Slow, expr: slow, for: 1m, annotations: {summary: "{{ $labels.route }} is slow"}}`
	// lowTraffic holds on a machine that has had a minority's answer in the last minute.
	lowTraffic = `rate(requests[1m]) < 1`
)

type world struct {
	*testing.T
	epoch    int64
	machines []*machine
	url      string

	mu sync.Mutex
	// heard has each alert that the webhook got, as "EPOCH STATUS ROUTE". It refuses all while the one that is sending is blocked.
	heard   []string
	posts   int
	header  http.Header
	sending *machine
	// gate, if it is set, is sent to by the next request, which then waits until it is closed.
	gate atomic.Pointer[chan struct{}]
}

type machine struct {
	*sender
	region, side  string
	down, blocked bool
	// waiting ones go on with their requests under way.
	waiting bool
	// mute machines get their side's total and are not in it.
	mute bool
	// idle ones have just started, and sit the epoch out.
	idle bool
	// stopping ones are counted for the last time, without their lots.
	stopping bool
	disk     []byte
	// slow are the routes for which the rule holds on the machine's side.
	slow     []string
	failing  error
	entered  summary.Lots
	answers  []agent.Answer
	holds    promql.Vector
	problems map[string]string
}

// newWorld deals the machines into three regions, and lets them draw their senders.
func newWorld(t *testing.T, size int) *world {
	w := &world{T: t, epoch: firstEpoch}
	server := httptest.NewServer(w)
	t.Cleanup(server.Close)
	w.url = server.URL
	config := w.config(slowRule)
	for i := range size {
		m := &machine{region: []string{"fra", "iad", "sin"}[i%3]}
		m.start(config)
		w.machines = append(w.machines, m)
	}
	w.run(2)
	return w
}

func (w *world) config(rules string) *Config {
	c, err := Load(Flags{Rules: []string{testtool.File(w, "groups: [{name: g, rules: ["+rules+"]}]")}, Webhooks: []string{w.url}})
	testtool.Must(w, err)
	return c
}

func (w *world) ServeHTTP(reply http.ResponseWriter, r *http.Request) {
	if gate := w.gate.Swap(nil); gate != nil {
		*gate <- struct{}{}
		<-*gate
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	var m hookMessage
	w.header = r.Header
	if w.posts++; w.sending.blocked || json.NewDecoder(r.Body).Decode(&m) != nil {
		reply.WriteHeader(http.StatusBadGateway)
	}
	for _, a := range m.Alerts {
		w.heard = append(w.heard, fmt.Sprint(w.epoch-firstEpoch, " ", a.Status, " ", a.Labels["route"]))
	}
}

func (w *world) run(epochs int) {
	for range epochs {
		w.epoch++
		sides := map[string][]*machine{}
		for _, m := range w.where(func(m *machine) bool { return !m.down }) {
			sides[m.side] = append(sides[m.side], m)
		}
		for _, name := range slices.Sorted(maps.Keys(sides)) {
			answer, holds := w.addUp(sides[name])
			for _, m := range sides[name] {
				m.answers, m.holds = append(m.answers, answer), holds
				w.step(m)
			}
		}
	}
}

// until runs up to an epoch, counted from the world's start.
func (w *world) until(epoch int) { w.run(epoch - int(w.epoch-firstEpoch)) }

func (w *world) addUp(side []*machine) (agent.Answer, promql.Vector) {
	head, regions := summary.Head{Epoch: w.epoch, Prefix: ident.Fleet}, []total.Region{{Name: "fra"}, {Name: "iad"}, {Name: "sin"}}
	for i := range w.machines {
		regions[i%3].Expected++
	}
	var slow []string
	for _, m := range side {
		region := &regions[slices.IndexFunc(regions, func(r total.Region) bool { return r.Name == m.region })]
		if m.idle {
			head.Idle++
			region.Idle++
		} else if !m.mute {
			head.Counted++
			region.Counted++
			head.Fingerprint += ident.Of(m.region, fmt.Sprint(slices.Index(w.machines, m))).Mark(0, w.epoch)
			if slow = append(slow, m.slow...); m.stopping {
				region.Stopping++
			} else {
				head.Lots = head.Lots.Plus(m.entered)
			}
		}
	}
	var holds promql.Vector
	for _, route := range slices.Compact(slices.Sorted(slices.Values(slow))) {
		holds = append(holds, promql.Sample{Metric: labels.FromStrings("route", route), F: 900})
	}
	t := total.New(&summary.Summary{Head: head}, regions)
	return agent.Answer{Answer: node.Answer{Epoch: w.epoch, Status: node.Converged, Expected: t.Expected, Total: t}}, holds
}

func (w *world) step(m *machine) {
	w.mu.Lock()
	w.sending = m
	w.mu.Unlock()
	if m.hasWork() {
		m.step(w.Context())
	}
	if len(m.toSave) > 0 {
		m.disk = <-m.toSave
	}
	for _, box := range m.outboxes {
		for box.busy && !m.waiting {
			m.delivered(w.Context(), <-m.deliveries)
		}
	}
}

func (w *world) where(is func(*machine) bool) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !is(m) })
}

func (w *world) senders() []*machine {
	all := w.where(func(m *machine) bool { return m.alerts != nil && !m.down })
	slices.SortFunc(all, func(a, b *machine) int { return a.place - b.place })
	return all
}

// bystander returns a machine that is no sender.
func (w *world) bystander() *machine {
	return w.where(func(m *machine) bool { return m.alerts == nil && !m.down })[0]
}

func (w *world) each(do func(*machine)) {
	for _, m := range w.machines {
		do(m)
	}
}

func (w *world) allSlow(routes ...string) { w.each(func(m *machine) { m.slow = routes }) }

func (w *world) cut(region string) {
	w.each(func(m *machine) { m.side = fmt.Sprint(m.region == region) })
}

// expect checks all that the webhook has got since the last check.
func (w *world) expect(want ...string) {
	w.Helper()
	if !slices.Equal(w.heard, want) {
		w.Fatalf("by epoch %d the webhook has heard %q, want %q", w.epoch-firstEpoch, w.heard, want)
	}
	w.heard = nil
}

func (m *machine) start(c *Config) {
	m.sender = newSender(Host{Node: m, Epoch: epochLength, Engine: func(storage.Queryable) Engine { return m }})
	m.use(c)
}

func (m *machine) Latest() agent.Answer         { return m.answers[len(m.answers)-1] }
func (m *machine) Answer(int64) agent.Answer    { return agent.Answer{} }
func (m *machine) History(int64) []agent.Answer { return slices.Clone(m.answers) }
func (m *machine) Enter(lots summary.Lots)      { m.entered = lots }
func (m *machine) Resolve(code string)          { delete(m.problems, code) }

func (*machine) KeepCheckpoints(context.Context, string, <-chan []byte) {}
func (m *machine) LastCheckpoint(string) []byte                         { return m.disk }

func (m *machine) Report(code, message string) {
	if m.problems == nil {
		m.problems = map[string]string{}
	}
	m.problems[code] = message
}

func (m *machine) Instant(_ context.Context, expr string, _ time.Time) (promql.Vector, annotations.Annotations, error) {
	if expr == "never" {
		return nil, nil, nil
	}
	if recent := m.answers[max(len(m.answers)-6, 0):]; expr == lowTraffic {
		if !slices.ContainsFunc(recent, func(a agent.Answer) bool { return !hasMajority(a) }) {
			return nil, nil, nil
		}
		return promql.Vector{{Metric: labels.FromStrings("route", "low")}}, nil, nil
	}
	return m.holds, nil, m.failing
}

func (m *machine) Range(context.Context, string, time.Time, time.Time, time.Duration) (promql.Matrix, annotations.Annotations, error) {
	panic("these rules record nothing")
}
