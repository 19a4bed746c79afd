package main

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"

	"peerstat/api"
)

// ledger has every request that an agent has confirmed. It is safe for concurrent use.
type ledger struct {
	mu     sync.Mutex
	epochs map[int64]*tally
}

// tally counts requests by each label's value, and by latency.
type tally struct {
	All       int64
	By        map[string]map[string]int64
	Latencies map[int]int64
}

func newTally() *tally {
	return &tally{By: map[string]map[string]int64{"customer": {}, "status": {}, "route": {}, "region": {}}, Latencies: map[int]int64{}}
}

// openLedger reads what an earlier run has saved, if anything.
func openLedger(path string) (*ledger, error) {
	l := &ledger{epochs: map[int64]*tally{}}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return l, gob.NewDecoder(file).Decode(&l.epochs)
}

func (l *ledger) save(path string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(l.epochs), file.Close())
}

func (l *ledger) record(epoch int64, region string, requests []request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.epochs[epoch] == nil {
		l.epochs[epoch] = newTally()
	}
	l.epochs[epoch].add(region, requests)
}

func (t *tally) add(region string, requests []request) {
	t.All += int64(len(requests))
	t.By["region"][region] += int64(len(requests))
	for _, r := range requests {
		t.By["customer"][customerName(r.customer)]++
		t.By["route"][routeName(r.route)]++
		t.By["status"][statuses[r.status]]++
		t.Latencies[r.latency]++
	}
}

// over adds up the epochs from first to last. It tells apart the values of one label, or of none.
func (l *ledger) over(first, last int64, label string) *tally {
	l.mu.Lock()
	defer l.mu.Unlock()
	sum := newTally()
	for epoch, t := range l.epochs {
		if epoch < first || epoch > last {
			continue
		}
		sum.All += t.All
		for value, n := range t.By[label] {
			sum.By[label][value] += n
		}
		for latency, n := range t.Latencies {
			sum.Latencies[latency] += n
		}
	}
	return sum
}

// checkQuantile fails unless a quantile of all latencies is within its stated rank error.
func (t *tally) checkQuantile(q api.Quantile) error {
	var below, atOrBelow float64
	for latency, n := range t.Latencies {
		if value := float64(latency) / 10; value <= q.Value {
			if atOrBelow += float64(n); value < q.Value {
				below += float64(n)
			}
		}
	}
	if low, high := below/float64(t.All), atOrBelow/float64(t.All); q.Q < low-q.RankError-1e-9 || q.Q > high+q.RankError+1e-9 {
		return fmt.Errorf("quantile %v has the ranks %v to %v, and states an error of %v", q.Q, low, high, q.RankError)
	}
	return nil
}

// check compares an answer's one metric, and its groups by a label, with the ledger. It says how many of the groups are exact.
func (l *ledger) check(a api.Answer, label string) (string, error) {
	if a.Window == nil {
		return "", fmt.Errorf("no figures: %s", a.Reason)
	}
	want := l.over(a.Window.FirstEpoch, a.Epoch, label)
	all, groups := amountsOf(a.Metrics, label)
	if all != want.All {
		return "", fmt.Errorf("%d of %d requests, %s, with %d epochs missing and %d owed", all, want.All, a.Status, a.Window.MissingEpochs, a.Window.Owed)
	}
	for _, r := range a.Regions {
		n, _ := amountsOf(r.Metrics, "")
		groups[r.Name] = bounds{n, n}
	}
	for _, q := range a.Distributions["latency_ms"].Quantiles {
		if err := want.checkQuantile(q); err != nil {
			return "", err
		}
	}
	exact := 0
	for value, got := range groups {
		if n := want.By[label][value]; n < got.least || n > got.most {
			return "", fmt.Errorf("%s has %d to %d of %d requests", value, got.least, got.most, n)
		}
		if got.least == got.most {
			exact++
		}
	}
	if label == "" {
		return "exact", nil
	}
	return fmt.Sprintf("%d of %d exact", exact, len(want.By[label])), nil
}

// bounds are the fewest and the most requests that an answer allows a group.
type bounds struct{ least, most int64 }

// amountsOf returns the requests that the one metric has in all, and for each value of a label.
func amountsOf(m api.Metrics, label string) (all int64, groups map[string]bounds) {
	groups = map[string]bounds{}
	for _, c := range m.Counters {
		all = c.Sum.Int64()
		for _, g := range c.Groups {
			groups[g.Labels[label]] = bounds{g.Sum.Int64(), cmp.Or(g.SumAtMost, g.Sum).Int64()}
		}
	}
	for _, d := range m.Distributions {
		all = int64(d.Count)
		for _, g := range d.Groups {
			groups[g.Labels[label]] = bounds{int64(g.Count), int64(max(g.CountAtMost, g.Count))}
		}
	}
	return all, groups
}
