package past_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/rollcall"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// BenchmarkWindows reads, on the labelled day, five minutes of one metric on nodes that never held it, and reports
// simulated seconds. Every other window ends with a final epoch, and is checked against what watchers saw live.
// Run it with -benchtime 1x.
func BenchmarkWindows(b *testing.B) {
	const firstRead, epochs, readsEach = 36, 46, 30
	for _, size := range [][2]int{{300, 500}, {1000, 10_000}} {
		nodes, series := size[0], scenario.SeriesOptions{CounterSeries: size[1]}
		b.Run(fmt.Sprint(nodes), func(b *testing.B) {
			seed := rand.Uint64N(1e9)
			s, err := scenario.New(scenario.Options{Seed: seed, Nodes: nodes, Day: scenario.Labelled, Epochs: epochs, SeriesOptions: series})
			if err != nil {
				b.Fatal(err)
			}
			l := &windowLog{s: s, finals: map[figure]final{}, clocks: make([]*clock.Time, len(s.Nodes))}
			l.World = sim.New(s, sim.Options{Engine: rollcall.New, Cores: 4, NoContacts: true, Configure: l.configure})
			random := rand.New(rand.NewPCG(seed, 0))
			for epoch := int64(1); epoch <= epochs; epoch++ {
				for i := range readsEach {
					if err := l.RunUntil(s.Calendar().Close(epoch) + s.Epoch*time.Duration(i)/readsEach); err != nil {
						b.Fatal(err)
					}
					switch machine := random.IntN(nodes); {
					case !l.Running(machine):
					case i == 0 && (epoch < 4 || epoch%8 == 0):
						l.watch(machine)
					case epoch >= firstRead && epoch < epochs-1:
						ask := node.Ask{Metrics: []string{l.names[random.IntN(len(l.names))]}, Window: 5 * time.Minute}
						if i%2 == 0 {
							ask.Epoch = new(l.Base() + epoch - 2)
						}
						l.read(machine, ask)
					}
				}
			}
			b.Logf("seed %d", seed)
			l.report(b)
			var all, recall, busiest int64
			steady := l.Record().Traffic[firstRead-12 : firstRead]
			for _, t := range steady {
				recall, busiest = recall+t.Kinds["ask"]+t.Kinds["reply"], max(busiest, slices.Max(t.Sent))
				for _, sent := range t.Sent {
					all += sent
				}
			}
			b.ReportMetric(float64(all)/float64(len(steady)*nodes), "all-B/node/epoch")
			b.ReportMetric(float64(recall)/float64(len(steady)*nodes), "recall-B/node/epoch")
			b.ReportMetric(float64(busiest), "busiest-B")
		})
	}
}

type figure struct {
	name  string
	epoch int64
}

// final is the heaviest sum that a watcher has ended on.
type final struct {
	counted int
	sum     float64
}

type timedWindow struct {
	node.Result
	ask  node.Ask
	took time.Duration
	// troubled is set if the reader was cut off, paused or behind a slow link meanwhile.
	troubled bool
	machine  int
}

type windowLog struct {
	*sim.World
	sync.Mutex
	s       *scenario.Scenario
	clocks  []*clock.Time
	names   []string
	finals  map[figure]final
	windows []timedWindow
}

func (l *windowLog) configure(machine int, cfg *node.Config) {
	cfg.Engine = func(h *engine.Host) engine.Engine {
		l.clocks[machine] = h.Now
		return rollcall.New(h)
	}
}

func (l *windowLog) watch(machine int) {
	l.With(machine, func(n *node.Node, now clock.Time) {
		n.Watch(now, nil, func(r node.Result) {
			l.Lock()
			defer l.Unlock()
			for m, replica := range r.Figures.Metrics() {
				if f := (figure{m.Name, r.Epoch}); m.Series != nil && r.Final && replica.Counted > l.finals[f].counted {
					if l.finals[f] = (final{replica.Counted, m.Sum()}); !slices.Contains(l.names, m.Name) {
						l.names = append(l.names, m.Name)
					}
				}
			}
		})
	})
}

func (l *windowLog) read(machine int, ask node.Ask) {
	start := l.Now()
	l.With(machine, func(n *node.Node, now clock.Time) {
		n.Read(now, ask, func(r node.Result, _ error) {
			l.Lock()
			defer l.Unlock()
			took := l.clocks[machine].Mono - now.Mono
			l.windows = append(l.windows, timedWindow{r, ask, took, l.troubled(machine, scenario.Span{From: start, To: start + took}), machine})
		})
	})
}

func (l *windowLog) troubled(machine int, during scenario.Span) bool {
	return slices.ContainsFunc(l.s.Events, func(e scenario.Event) bool {
		return e.Node == machine && (e.Action == scenario.Pause || e.Action == scenario.Resume) && during.Has(e.At)
	}) || slices.ContainsFunc(l.s.Links, func(f scenario.LinkFault) bool {
		return f.During.Overlaps(during) && slices.ContainsFunc([]scenario.Group{f.From, f.To}, func(g scenario.Group) bool {
			return !g.Not && (slices.Contains(g.Regions, l.s.Nodes[machine].Region) || slices.Contains(g.Nodes, machine))
		})
	})
}

func (l *windowLog) report(b *testing.B) {
	var took []time.Duration
	var refused, holed, checked, troubled int
	var slowest time.Duration
	for _, w := range l.windows {
		if w.troubled {
			troubled, slowest = troubled+1, max(slowest, w.took)
			continue
		}
		if w.Window == nil {
			refused++
			continue
		}
		if took = append(took, w.took); w.Window.MissingEpochs > 0 {
			holed++
		}
		// A node that was cut off may have ended on other totals than the watchers.
		calendar := l.s.Calendar()
		if w.ask.Epoch == nil || w.Window.Partial ||
			l.troubled(w.machine, scenario.Span{From: calendar.Open(w.Window.FirstEpoch - l.Base()), To: calendar.Deadline(w.Epoch - l.Base())}) {
			continue
		}
		want, seen := 0.0, true
		for epoch := w.Window.FirstEpoch; epoch <= w.Epoch; epoch++ {
			f := l.finals[figure{w.ask.Metrics[0], epoch}]
			want, seen = want+f.sum, seen && f.counted > 0
		}
		for m := range w.Figures.Metrics() {
			if checked += oneIf(seen); seen && (m.Sum() < want*(1-1e-9) || m.Sum() > want*(1+1e-9)) {
				b.Errorf("%s to epoch %d is %v, and the watchers saw %v", m.Name, w.Epoch-l.Base(), m.Sum(), want)
			}
		}
	}
	slices.Sort(took)
	b.ReportMetric(slowest.Seconds(), "troubled-max-s")
	for name, percent := range map[string]int{"p50-s": 50, "p90-s": 90, "p99-s": 99} {
		b.ReportMetric(took[len(took)*percent/100].Seconds(), name)
	}
	for name, n := range map[string]int{"windows": len(took), "with-missing-epochs": holed, "refused": refused, "checked": checked, "troubled": troubled} {
		b.ReportMetric(float64(n), name)
	}
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}
