package judge

import (
	"fmt"
	"maps"
	"math/big"
	"slices"

	"peerstat/lab/audit/record"
)

// body is an answer, or a region of one, as docs/http-api.md gives it.
type body struct {
	Status, Reason, Fingerprint, Name string
	Epoch                             int64
	Counted, Expected                 int
	Gauges, Distributions             map[string]spread
	Counters                          map[string]counter
	Regions                           []body
	Missing                           []body `json:"missing_regions"`
	Short                             []body `json:"short_regions"`
}

func (b *body) hasFigures() bool { return b.Status == "converged" || b.Status == "partial" }

// answer is one distinct answer, and what was worked out about it.
type answer struct {
	body       body
	judged     bool
	attributed bool                  // members is known
	members    map[*process][]*write // the processes whose readings it holds
	unnamed    int                   // counted, but with no reading to tell who they are
	broken     map[Promise]string
}

func (a *answer) breaks(promise Promise, format string, args ...any) {
	if a.broken[promise] == "" {
		a.broken[promise] = fmt.Sprintf(format, args...)
	}
}

// writesIn returns the writes that the process said it would count in the epoch, and those that
// it may have taken without a receipt getting back.
func (j *judge) writesIn(p *process, epoch int64) (sure, unsure []*write) {
	for _, w := range p.writes {
		switch r := w.receipt; {
		case r != nil && r.Counted && r.Epoch == epoch:
			sure = append(sure, w)
		case r == nil && w.At < j.Opens(epoch+1)+slack && p.lastSeen > j.Opens(epoch)-slack && (w.Epoch == 0 || w.Epoch == epoch):
			unsure = append(unsure, w)
		}
	}
	return sure, unsure
}

// mayCount reports whether the process started before the window opened, and may have seen it close.
func (j *judge) mayCount(p *process, epoch int64) bool {
	all := j.byNode[p.node]
	replaced := all[len(all)-1] != p && all[slices.Index(all, p)+1].started < j.Opens(epoch+1)-slack
	return p.started < j.Opens(epoch) && p.exited > j.Opens(epoch+1)-slack && !replaced
}

// attribute reads from the roll counters whose writes the answer holds.
func (j *judge) attribute(a *answer) {
	epoch := a.body.Epoch
	a.members = map[*process][]*write{}
	withoutReadings := 0
	for node, all := range j.byNode {
		var p *process
		var sure, unsure []*write
		if i := slices.IndexFunc(all, func(p *process) bool { return j.mayCount(p, epoch) }); i >= 0 {
			p = all[i]
			sure, unsure = j.writesIn(p, epoch)
		}
		held := len(sure) // a plain answer has no roll, and is attributed only if it counts everyone
		if !j.plain(epoch) {
			held = slot(a.body.Counters[record.RollName(node)].Sum, node)
		}
		switch {
		case held == 0 && p != nil && len(sure) == 0:
			withoutReadings++
		case held == 0:
		case p == nil:
			a.breaks(Restarts, "holds %d writes of %s, of which no process lived through the window", held, record.NodeName(node))
		case held < len(sure) || held > len(sure)+len(unsure):
			a.breaks(ExactlyOnce, "holds %d writes of %s, which took %d", held, j.name(p), len(sure))
		default:
			a.members[p] = append(sure, unsure[:held-len(sure)]...)
		}
	}
	a.unnamed = a.body.Counted - len(a.members)
	if len(a.broken) > 0 || j.plain(epoch) && a.unnamed < withoutReadings {
		return
	}
	if a.attributed = a.unnamed >= 0 && a.unnamed <= withoutReadings; !a.attributed {
		a.breaks(ExactlyOnce, "counted is %d, but it holds readings of %d nodes, and %d had none", a.body.Counted, len(a.members), withoutReadings)
	}
}

func slot(sum *big.Int, node int) int {
	if sum == nil {
		return 0
	}
	return int(sum.Uint64() >> (node % record.SlotsPerRoll * record.SlotBits) % (1 << record.SlotBits))
}

// examine tests an answer's content, once however often it was seen.
func (j *judge) examine(a *answer) {
	if a.judged {
		return
	}
	a.judged, a.broken = true, map[Promise]string{}
	b := &a.body
	if !b.hasFigures() {
		if b.Status != "not converged" || b.Reason == "" || b.Counted+len(b.Gauges)+len(b.Counters)+len(b.Distributions) > 0 {
			a.breaks(NoFigures, "status %q, reason %q, counted %d", b.Status, b.Reason, b.Counted)
		}
		return
	}
	if j.attribute(a); a.attributed {
		j.compare(a, b, a.members)
		j.checkRegions(a)
		for p, writes := range a.members {
			if j.wrongClock(p.node, j.Opens(b.Epoch), j.Opens(b.Epoch+1)) {
				a.breaks(WrongClocks, "counts %s", j.name(p))
			}
			for _, w := range writes {
				if w.At > j.Opens(b.Epoch+1)+slack || w.receipt != nil && w.receipt.At < j.Opens(b.Epoch)-slack {
					a.breaks(RightEpoch, "holds a reading that %s took at %.3f", j.name(p), j.elapsed(w.At))
				}
			}
		}
	}
	if b.Counted > b.Expected || (b.Status == "converged") != (b.Counted*10 >= b.Expected*9) {
		a.breaks(Status, "%s with %d of %d", b.Status, b.Counted, b.Expected)
	}
	if b.Epoch >= j.origin+record.Warmup && b.Expected != j.size {
		a.breaks(Expected, "%s with %d of %d expected, in a fleet of %d", b.Status, b.Counted, b.Expected, j.size)
	}
	if b.Epoch >= j.origin+record.Warmup && a.attributed && a.unnamed == 0 {
		j.checkShortfalls(a)
	}
}

// checkShortfalls recomputes missing_regions and short_regions from the roll.
func (j *judge) checkShortfalls(a *answer) {
	counted := make([]int, len(j.Regions))
	for p := range a.members {
		counted[j.Region(p.node)]++
	}
	type shortfall struct {
		missing           bool
		counted, expected int
	}
	got, want, first := map[string]shortfall{}, map[string]shortfall{}, 0
	for region, size := range j.Regions {
		if counted[region] < size {
			want[j.RegionName(first)] = shortfall{counted[region] == 0, counted[region], size}
		}
		first += size
	}
	for i, region := range slices.Concat(a.body.Missing, a.body.Short) {
		got[region.Name] = shortfall{i < len(a.body.Missing), region.Counted, region.Expected}
	}
	if !maps.Equal(got, want) {
		a.breaks(Shortfalls, "lists %v, want %v", got, want)
	}
}

func (j *judge) checkRegions(a *answer) {
	if a.body.Regions == nil {
		return
	}
	counted, rest := 0, maps.Clone(a.members)
	part := answer{broken: map[Promise]string{}}
	for _, region := range a.body.Regions {
		members := maps.Clone(rest)
		maps.DeleteFunc(members, func(p *process, _ []*write) bool { return j.RegionName(p.node) != region.Name })
		maps.DeleteFunc(rest, func(p *process, _ []*write) bool { return members[p] != nil })
		j.compare(&part, &region, members)
		for _, why := range part.broken {
			a.breaks(Regions, "region %s: %s", region.Name, why)
		}
		if counted += region.Counted; region.Counted < len(members) {
			a.breaks(Regions, "region %s counts %d, but has readings of %d", region.Name, region.Counted, len(members))
		}
	}
	if counted != a.body.Counted || len(rest) > 0 {
		a.breaks(Regions, "the regions count %d of %d", counted, a.body.Counted)
	}
}
