package judge

import (
	"net/http"
	"slices"

	"peerstat/lab/audit/record"
)

// stopTakes is how many epochs after its stop a node is no longer expected.
const stopTakes = 6

// span is a number that is known within bounds.
type span struct{ least, most int }

func (s span) has(n int) bool { return s.least <= n && n <= s.most }

// note adds one that surely or possibly belongs.
func (s *span) note(surely, possibly bool) {
	if surely {
		s.least++
	}
	if surely || possibly {
		s.most++
	}
}

// expectation is how many nodes a majority's answer must expect in each region, and in all.
type expectation struct {
	regions []span
	all     span
}

func (j *judge) expected(epoch int64) expectation {
	regions, all := make([]span, len(j.Regions)), span{}
	for node, lives := range j.byNode {
		surely, possibly := true, true
		for i, p := range lives {
			if j.hasLeft(p, epoch) {
				surely, possibly = false, !j.carried[p]
			}
			if !p.termed || p.left || j.EpochAt(p.signalled-slack)+stopTakes > epoch {
				continue
			}
			stop, countedSince := j.EpochAt(p.signalled+slack), false
			for _, next := range lives[i+1:] {
				for e := stop; e < stop+stopTakes-1; e++ {
					countedSince = countedSince || j.standingsIn(e)[next] == connected
				}
			}
			surely = surely && countedSince
			handed := j.standingsIn(stop)[p] == handedOver || j.standingsIn(stop - 1)[p] == handedOver
			carried := handed && j.carried[p] && !p.slowToStop()
			back := i+1 < len(lives) && lives[i+1].started < j.Opens(epoch+1)+slack
			possibly = possibly && (back || !carried || stop+stopTakes > epoch)
		}
		regions[j.Region(node)].note(surely, possibly)
		all.note(surely, possibly)
	}
	return expectation{regions, all}
}

// enough reports whether so many nodes make an answer converged.
func enough(counted, expected int) bool { return counted*10 >= expected*9 }

// checkStatus tests that an answer is converged exactly if it, and each metric that covers other nodes, counts enough.
func checkStatus(a *answer) {
	b := &a.body
	whole := enough(b.Counted, b.Expected) && len(b.UnreachedSeeds) == 0 && b.Doubt == ""
	fewest, apart := b.fewestApart()
	promise := Status
	if apart && whole {
		promise, whole = LabelledStatus, enough(fewest, b.Expected)
	}
	a.test(promise, b.Counted <= b.Expected && (b.Status == "converged") == whole,
		"%s with %d of %d, and %d in its shortest metric", b.Status, b.Counted, b.Expected, min(fewest, b.Counted))
}

// checkCounts tests what an epoch's answer says of nodes.
func (j *judge) checkCounts(a *answer) {
	b := &a.body
	checkStatus(a)
	losers := j.countedLosers(a)
	a.test(Incomplete, losers.has(b.Incomplete), "says that %d nodes lost input, but %v of those counted refused a write or slept", b.Incomplete, losers)
	want, planned := j.expectations[b.Epoch]
	if b.Epoch < j.origin+int64(j.Warmup) || !planned {
		return
	}
	regions, all := want.regions, want.all
	if b.Counted*2 <= all.least { // a minority need not have heard of the stops
		regions, all.most = slices.Clone(regions), j.size
		for i := range regions {
			regions[i].most = j.Regions[i]
		}
	}
	promise := Expected
	if all.least < j.size {
		promise = ScaleIn
	}
	a.test(promise, all.has(b.Expected) && len(b.UnreachedSeeds) == 0 && b.Doubt == "",
		"%s with %d of %d expected, want %v; unreached seeds %v, doubt %q", b.Status, b.Counted, b.Expected, all, b.UnreachedSeeds, b.Doubt)
	j.checkDeparted(a, regions)
	if a.cover == nil {
		return
	}
	a.test(Feeding, span{0, a.cover.exporters}.has(b.Feeding-len(a.cover.members)) && b.Counted == a.cover.counted(),
		"has %d feeding of %d, want %d of %d", b.Feeding, b.Counted, len(a.cover.members), a.cover.counted())
	uncounted := -a.cover.unnamed
	for _, lives := range j.byNode {
		up := func(p *process) bool { return p.started < j.Deadline(b.Epoch) && p.exited > j.Opens(b.Epoch)-slack }
		if slices.ContainsFunc(lives, up) && !slices.ContainsFunc(lives, func(p *process) bool { return a.cover.members[p] != nil }) {
			uncounted++
		}
	}
	a.test(Feeding, b.Restarting <= uncounted, "has %d restarting, but only %d nodes were up and are not counted", b.Restarting, uncounted)
	if a.cover.unnamed == 0 {
		j.checkShortfalls(a, regions)
	}
}

// checkShortfalls recomputes missing_regions and short_regions from the roll.
func (j *judge) checkShortfalls(a *answer, expected []span) {
	counted := make([]int, len(j.Regions))
	for p := range a.cover.members {
		counted[j.Region(p.node)]++
	}
	listed, found := slices.Concat(a.body.Missing, a.body.Short), 0
	for region, want := range expected {
		name := j.RegionName(j.First(region))
		i := slices.IndexFunc(listed, func(b body) bool { return b.Name == name })
		if i < 0 {
			a.test(Shortfalls, counted[region] >= want.least, "does not list %s, with %d of %v", name, counted[region], want)
			continue
		}
		got := listed[i]
		found++
		a.test(Shortfalls, got.Counted == counted[region] && want.has(got.Expected) && got.Counted < got.Expected &&
			(got.Counted == 0) == (i < len(a.body.Missing)), "lists %s with %d of %d, want %d of %v", name, got.Counted, got.Expected, counted[region], want)
	}
	a.test(Shortfalls, found == len(listed), "lists a region twice, or an unknown one")
}

// stoppedIn reports whether the process took its SIGTERM before the epoch's close.
func (j *judge) stoppedIn(p *process, epoch int64) (surely, possibly bool) {
	if !p.termed || p.left {
		return false, false
	}
	closes := j.Opens(epoch + 1)
	prompt := !p.slowToStop() && !j.struck(p, p.signalled, closes, record.Pause, record.Busy)
	refused := slices.ContainsFunc(p.writes, func(w *write) bool {
		return w.receipt != nil && w.receipt.Code == http.StatusServiceUnavailable && w.receipt.At < closes-slack
	})
	return p.exited < closes-slack || refused || p.signalled < closes-slack && prompt, p.signalled < closes+slack
}

// slowToStop reports whether the process outlived its SIGTERM by over 3 s. That leaves open when it took the signal.
func (p *process) slowToStop() bool { return p.exited-p.signalled > ordinaryStop }
