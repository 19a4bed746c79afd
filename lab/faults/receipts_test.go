package faults

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/past"
	"peerstat/internal/testtool"
	"peerstat/lab/scenario"
	"peerstat/lab/sim"
)

// ledger is a fleet in which each machine adds 1 to a counter of its own in every epoch. Windows are judged by the receipts alone,
// with no model of the protocol.
type ledger struct {
	*writers
	// counted and awaited are the receipts that said so.
	counted, awaited map[receiptKey]int
	// finals has the last final window of each minute, by its end.
	finals map[time.Duration]verdict
	// idle machines take no writes.
	idle map[int]bool
}

type receiptKey struct {
	machine int
	epoch   int64
}

// openLedger starts all machines but the spare ones, and runs until the fleet has a final minute.
func openLedger(t *testing.T, s *scenario.Scenario, spares []int, configure func(machine int, cfg *node.Config)) ledger {
	return openLedgerWith(t, s, spares, sim.Options{Configure: configure})
}

func openLedgerWith(t *testing.T, s *scenario.Scenario, spares []int, o sim.Options) ledger {
	for _, m := range spares {
		s.Nodes[m].Spare = true
	}
	o.Unfed, o.Unchecked = true, true
	f := startWith(t, s, o)
	l := ledger{&writers{fleet: f}, map[receiptKey]int{}, map[receiptKey]int{}, map[time.Duration]verdict{}, map[int]bool{}}
	l.until(l.midway(4))
	l.run(2 * time.Minute)
	return l
}

func forgetting(ephemeral bool, after time.Duration) func(int, *node.Config) {
	return func(_ int, cfg *node.Config) { cfg.Ephemeral, cfg.ForgetAfter = ephemeral, after }
}

func counterOf(machine int) string { return fmt.Sprint("writes_of_", machine) }

func (l ledger) run(d time.Duration) {
	for range d / l.s.Epoch {
		for _, m := range l.running() {
			l.With(m, func(n *node.Node, now clock.Time) {
				if l.idle[m] || n.Undecided(now) {
					return
				}
				r, err := n.Write(now, &node.Write{Write: own.Write{Batches: []*summary.Batch{{Counters: map[string]uint64{counterOf(m): 1}}}}})
				if err == nil && r.Counted {
					if l.counted[receiptKey{m, r.Epoch}]++; r.Awaited {
						l.awaited[receiptKey{m, r.Epoch}]++
					}
				}
			})
		}
		l.until(l.Now() + l.s.Epoch)
	}
}

func (l ledger) running() []int {
	return slices.DeleteFunc(span(0, len(l.s.Nodes)), func(m int) bool { return !l.Running(m) })
}

// verdict is a window beside the receipts.
type verdict struct {
	final      bool
	writtenOff int
	amended    int64
	// has is by machine. Short are those whose awaited writes it lacks, and over those of which it has more than were counted.
	has, short, over []int
	waitingFor       []string
	// isEmpty is set if the read is refused because no node has said anything of that minute.
	isEmpty bool
	owed    int64
}

func (l ledger) minuteAgo(d time.Duration) time.Duration { return (l.wall() - d).Truncate(time.Minute) }

// judge reads the minute that ends at some time. It fails the test if that is wrong by the receipts, or has changed with no sign since it was final.
func (l ledger) judge(reader int, end time.Duration) (v verdict) {
	l.t.Helper()
	var got *node.Result
	l.With(reader, func(n *node.Node, now clock.Time) {
		n.Read(now, node.Ask{End: end, Window: time.Minute, Once: true}, func(r node.Result, err error) {
			got, v.isEmpty = &r, errors.Is(err, past.ErrNoEpoch)
		})
	})
	for i := 0; got == nil && i < 400; i++ {
		l.until(l.Now() + 100*ms)
	}
	got = cmp.Or(got, new(node.Result))
	w := cmp.Or(got.Window, new(past.Window))
	v.final, v.writtenOff, v.amended, v.owed = got.Final && got.Window != nil, w.WrittenOff, w.Amended, w.Owed
	first, last := l.OfMinutes(int64(end/time.Minute)-1, 1)
	for _, id := range w.WaitingFor {
		v.waitingFor = append(v.waitingFor, id.Region+"/"+id.Name)
	}
	for m := range l.s.Nodes {
		has, due, most := int((sales{Result: *got}).sumOf(counterOf(m))), 0, 0
		for epoch := first; epoch <= last; epoch++ {
			due, most = due+l.awaited[receiptKey{m, epoch}], most+l.counted[receiptKey{m, epoch}]
		}
		if v.has = append(v.has, has); has < due {
			v.short = append(v.short, m)
		} else if has > most {
			v.over = append(v.over, m)
		}
	}
	before, was := l.finals[end]
	switch where := fmt.Sprintf("at %v, #%d has the minute that ended %v ago as %+v", l.Now(), reader, l.wall()-end, v); {
	case v.over != nil:
		l.t.Fatalf("too many writes: %s", where)
	case v.final && len(v.short) > v.writtenOff:
		l.t.Fatalf("a false final: %s", where)
	case v.final && was && v.isSilentChangeOf(before):
		l.t.Fatalf("a final minute has changed with no sign: %s, after %+v", where, before)
	}
	if v.final {
		l.finals[end] = v
	}
	return v
}

// isSilentChangeOf reports whether a window differs from an earlier one that has the same counts. Those that are written off may differ:
// a live answer can bring their figures ahead of their rows.
func (v verdict) isSilentChangeOf(before verdict) bool {
	changed := 0
	for m := range v.has {
		if v.has[m] != before.has[m] {
			changed++
		}
	}
	return changed > v.writtenOff && v.amended == before.amended && v.writtenOff == before.writtenOff
}

// wantFinal judges a minute, which must be final or not.
func (l ledger) wantFinal(reader int, end time.Duration, final bool) verdict {
	l.t.Helper()
	v := l.judge(reader, end)
	if v.final != final {
		l.t.Errorf("at %v, #%d has the minute that ended %v ago as %+v", l.Now(), reader, l.wall()-end, v)
	}
	return v
}

var forgetCommand = regexp.MustCompile(`peerstat forget --region ([^ ;]+)(?: --keep (\d+))?([^;#]*)`)

// obeyNoQuorum runs the commands that a machine's report of a lost quorum gives, and returns them.
func (f *fleet) obeyNoQuorum(machine int) (commands []string) {
	f.t.Helper()
	for _, p := range f.Status(machine).Problems {
		if p.Code != node.ProblemNoQuorum {
			continue
		}
		for _, command := range forgetCommand.FindAllStringSubmatch(p.Message, -1) {
			keep, _ := strconv.Atoi(command[2]) // It is zero if there is none.
			commands = append(commands, command[0])
			testtool.Must(f.t, f.operate(machine, command[1], keep, strings.Fields(command[3])))
		}
	}
	return commands
}

// operate forgets some nodes of a region, or if none is named, all but so many.
func (f *fleet) operate(machine int, region string, keep int, names []string) error {
	var result *error
	f.With(machine, func(n *node.Node, now clock.Time) {
		if len(names) == 0 {
			result = new(n.Forget(now, region, keep))
		} else {
			n.ForgetNodes(now, region, names, func(err error) { result = &err })
		}
	})
	for result == nil {
		f.until(f.Now() + 50*ms)
	}
	return *result
}
