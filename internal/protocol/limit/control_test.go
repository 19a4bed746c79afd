package limit

import (
	"fmt"
	"reflect"
	"testing"

	"peerstat/internal/base/wire"
)

func nothingUsed(Subject) float64 { return 0 }

var whole = Side{Epoch: 1, Counted: 10, Expected: 10, Majority: true}

func TestAListThatOverflowsKeepsTheKeysFurthestOver(t *testing.T) {
	sums := map[Subject]*count{{Limit: "api", Key: "near"}: {amount: 1, admitted: 9}, {Limit: "api", Key: "light"}: {amount: 1, admitted: 1}}
	for i := range MaxListed + 5 {
		sums[Subject{Limit: "api", Key: fmt.Sprint(i)}] = &count{amount: 1, admitted: float64(100 + i)}
	}
	l := nextList(&list{}, sums, 10, whole, testEpoch, nothingUsed)
	has := func(key string) bool { return l.find(Subject{Limit: "api", Key: key}) != nil }
	if len(l.entries) != MaxListed || l.omitted != 5 || has("4") || !has("5") || has("near") {
		t.Errorf("%d are listed and %d omitted", len(l.entries), l.omitted)
	}
}

func TestKeysThatHaveFallenSilentGiveWayToOneThatIsOver(t *testing.T) {
	acme, sums, side := Subject{Limit: "api", Key: "acme"}, map[Subject]*count{}, whole
	for i := range MaxListed {
		sums[Subject{Limit: "ip", Key: fmt.Sprint(i)}] = &count{amount: 10.0 / 60, admitted: 10, denied: 5}
	}
	l := nextList(&list{}, sums, 10, side, testEpoch, nothingUsed)
	for range 3 {
		side.Epoch++
		l = nextList(l, map[Subject]*count{acme: {amount: 50, admitted: 2000}}, 10, side, testEpoch, nothingUsed)
	}
	if e := l.find(acme); e == nil || e.throttled == 0 {
		t.Errorf("the only key that is over its rate has the entry %+v", e)
	}
}

// A list that comes late lets more of each pulse pass, so the bucket is full again after each gap.
func TestTheTailOfAPulseDoesNotFreeTheNext(t *testing.T) {
	acme := Subject{Limit: "api", Key: "acme"}
	last := &list{entries: []entry{{Subject: acme, amount: 50, listed: 30, throttled: 30, balance: 150, peak: 2700, pressure: 2400, pass: 0.24}}}
	l := nextList(last, map[Subject]*count{acme: {amount: 50, admitted: 80, denied: 260}}, 10, whole, testEpoch, nothingUsed)
	if next := 2400 * l.find(acme).pass; next > 1250 {
		t.Errorf("the next pulse would get %.0f, of 500 an epoch", next)
	}
}

func TestAKeyThatCalmsDownLeavesTheList(t *testing.T) {
	acme, l := Subject{Limit: "api", Key: "acme"}, &list{}
	for side := whole; side.Epoch < 100; side.Epoch++ {
		c := &count{amount: 50, admitted: 100}
		if side.Epoch == 1 {
			c.admitted = 1e6
		}
		if l = nextList(l, map[Subject]*count{acme: c}, 10, side, testEpoch, nothingUsed); side.Epoch == 1 && l.find(acme).pass > 0.001 {
			t.Fatalf("a flood has the entry %+v", l.find(acme))
		}
	}
	if len(l.entries) > 0 {
		t.Errorf("after 99 quiet epochs it has the entry %+v", l.entries[0])
	}
}

func TestReportsThatAreMissingDoNotFreeAKey(t *testing.T) {
	acme, l, side := Subject{Limit: "api", Key: "acme"}, &list{}, whole
	step := func(reports int) (pass float64) {
		demand, pass := 300*float64(reports), 1.0
		if e := l.find(acme); e != nil {
			pass = e.pass
		}
		sums := map[Subject]*count{acme: {amount: 50, admitted: demand * pass, denied: demand * (1 - pass)}}
		l = nextList(l, sums, reports, side, testEpoch, nothingUsed)
		side.Epoch++
		return l.find(acme).pass
	}
	for range 40 {
		step(10)
	}
	if usual, short := step(10), step(4); short > 1.01*usual || short < 0.99*usual {
		t.Errorf("with 4 reports of 10, %.3f of the requests pass, and otherwise %.3f", short, usual)
	}
}

func TestAfterAHealTheLargerSidesListStands(t *testing.T) {
	large, small := rank{epoch: 10, nodes: 90}, rank{epoch: 11, nodes: 10}
	if !large.outranks(small) || small.outranks(large) || large.outranks(rank{20, 10}) || !small.outranks(rank{}) {
		t.Error("lists are ranked wrongly")
	}
}

func samplesOf() (*report, *list) {
	rate, quota := Subject{"api", "acme", 0}, Subject{"api", "acme-é", 2e9}
	vs, postings := versions{{7, 3, "fra-1"}}, []posting{{Subject: quota, standing: standing{MaxAmount - 1, MaxAmount}}}
	postings[0].holdings = &holdings{[]holding{{1, 20, 0}, {2, 5, 30}}, 10}
	m := &report{1, 2, 3, rank{4, 5}, vs, []row{{rate, count{0.5, 1, 2, 3, 0.25, 0, demand{}, 8}}, {quota, count{amount: 9, owed: 4, late: demand{5, 6}}}}, postings, 7, true, nil, false}
	l := &list{
		rank: rank{1, 2}, hasMajority: true, partial: 3, basis: 4, omitted: 5, reporting: 0.5, versions: vs, changes: postings, holdingsSum: 6,
		entries: []entry{{rate, 1, 2, 3, 4, 5, 6, 7, -8, 12, 9, 0.5, 0}, {Subject: quota, amount: 1, listed: 1, estimate: 11}},
	}
	l.encoded = l.encode()
	return m, l
}

func TestMessagesAreReadAsWritten(t *testing.T) {
	m, l := samplesOf()
	if got := readReport(wire.NewReader(m.encode()[1:])); !reflect.DeepEqual(got, m) {
		t.Errorf("the report %+v is read as %+v", m, got)
	}
	if got, err := readList(l.encoded); err != nil || !reflect.DeepEqual(got, l) {
		t.Errorf("the list %+v is read as %+v (%v)", l, got, err)
	}
}

// Whatever a peer sends, the list that a root makes of it must be one that every node can read.
func FuzzARootsListCanBeRead(f *testing.F) {
	m, l := samplesOf()
	f.Add(m.encode()[1:], l.encoded)
	f.Fuzz(func(t *testing.T, reported, listed []byte) {
		r := wire.NewReader(reported)
		m, sums := readReport(r), map[Subject]*count{}
		last, err := readList(listed)
		if r.Err() != nil || err != nil {
			return
		}
		for _, row := range m.rows {
			sums[row.Subject] = &row.count
		}
		side := Side{Epoch: 1, Counted: 1, Expected: 3, Partial: m.serial%2 == 0}
		if _, err := readList(nextList(last, sums, int(m.serial%3), side, testEpoch, nothingUsed).encode()); err != nil {
			t.Error(err)
		}
	})
}

func TestAKeyOnTheNodesThatAreMissingIsNotFreed(t *testing.T) {
	acme := Subject{Limit: "api", Key: "acme"}
	last := &list{reporting: 1, entries: []entry{{Subject: acme, amount: 50, listed: 30, throttled: 30, demand: 2000, admitted: 500, peak: 2000, pressure: 2000, pass: 0.25}}}
	l := nextList(last, map[Subject]*count{acme: {amount: 50, admitted: 160, denied: 480}}, 8, whole, testEpoch, nothingUsed)
	if pass := l.find(acme).pass; pass < 0.23 || pass > 0.27 {
		t.Errorf("with 8 reports of 10, which have a third of the key's traffic, %.2f of it passes", pass)
	}
}
