package judge

import (
	"cmp"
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
			if !p.termed || j.EpochAt(p.signalled-slack)+stopTakes > epoch {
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

// checkCounts tests what an epoch's answer says of nodes.
func (j *judge) checkCounts(a *answer) {
	b := &a.body
	covered := b.Counted
	if b.LabelledCounted != nil {
		covered = min(covered, *b.LabelledCounted)
	}
	converged := covered*10 >= b.Expected*9 && len(b.UnreachedSeeds) == 0 && b.Doubt == ""
	a.test(Status, b.Counted <= b.Expected && (b.Status == "converged") == converged, "%s with %d of %d", b.Status, b.Counted, b.Expected)
	refusers := j.countedRefusers(a)
	a.test(Incomplete, refusers.has(b.Incomplete), "says that %d nodes lost input, but %v of those counted refused a write", b.Incomplete, refusers)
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
	a.test(promise, all.has(b.Expected) && len(b.UnreachedSeeds) == 0,
		"%s with %d of %d expected, want %v; unreached seeds %v", b.Status, b.Counted, b.Expected, all, b.UnreachedSeeds)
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

// countedRefusers is how many of an answer's nodes refused a write of its epoch. Of the nodes that no roll
// names, the refusers can be left out only as far as the answer falls short of all that it could count.
func (j *judge) countedRefusers(a *answer) (named span) {
	epoch, c := a.body.Epoch, cmp.Or(a.cover, &cover{unnamed: a.body.Counted})
	var others span
	for p, r := range j.refusals[epoch] {
		if c.members[p] != nil {
			named.note(r.sure, true)
		} else if j.mayCount(p, epoch) {
			others.note(r.sure, true)
		}
	}
	if others.least > 0 {
		named.least += max(0, others.least-max(0, j.countable(epoch)-a.body.Counted))
	}
	return span{named.least, named.most + min(others.most, c.unnamed)}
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
	if !p.termed {
		return false, false
	}
	closes := j.Opens(epoch + 1)
	prompt := !p.slowToStop() && !j.struck(p, p.signalled, closes, record.Pause)
	refused := slices.ContainsFunc(p.writes, func(w *write) bool {
		return w.receipt != nil && w.receipt.Code == http.StatusServiceUnavailable && w.receipt.At < closes-slack
	})
	return p.exited < closes-slack || refused || p.signalled < closes-slack && prompt, p.signalled < closes+slack
}

// slowToStop reports whether the process outlived its SIGTERM by over 3 s. That is a violation in itself,
// and leaves open when it took the signal.
func (p *process) slowToStop() bool { return p.exited-p.signalled > 3*record.Second }
