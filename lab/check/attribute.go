package check

import (
	"cmp"
	"slices"
	"time"
)

// attribute returns the processes that an answer counts, or nil. Whatever it
// returns has marks that add up to the answer's fingerprint.
func (e *epochCheck) attribute(f *Figures, search *search) set {
	members := newSet(len(e.marks))
	if f.Fingerprint == 0 && f.Counted == 0 {
		return members
	}
	if f.Fingerprint == 0 {
		return nil
	}
	if e.unfold(f.Fingerprint, members, 0) {
		return members
	}
	return search.find(f)
}

// unfold adds the processes behind a fingerprint to members, following the
// recorded merges, and reports whether they account for all of it.
func (e *epochCheck) unfold(fingerprint uint64, members set, depth int) bool {
	const deepest = 200 // an id has 96 bits, so anything deeper is a cycle
	if process, leaf := e.byMark[fingerprint]; leaf {
		if members.has(process) {
			e.fail(ExactlyOnce, "%s is counted twice", e.name(process))
			return false
		}
		members.add(process)
		return true
	}
	var sum uint64
	for _, part := range e.rec.Merges[fingerprint] {
		if depth == deepest || !e.unfold(part, members, depth+1) {
			return false
		}
		sum += part
	}
	return sum == fingerprint
}

// Limits on the search, in subset sums. Trying 2^44 sets gives a false match
// about once in a million, and the readings' sums would then expose it.
const (
	maxHalf       = 1 << 22
	workPerAnswer = 1 << 24
	workPerEpoch  = 1 << 26
	// maxSurprises is how many absentees the search will look for among processes
	// that had no reason to be absent, beyond those that the counts demand.
	maxSurprises = 6
)

// search works out whom an answer counts from its fingerprint and counts alone.
//
// The counts say how many processes each region lacks. Most of those are
// suspects: they died, paused or were cut off around the close, or another
// answer lacked them. The rest are taken to be neighbours by id, as when a
// cluster is late, or else anyone. Each guess at that split leaves a subset-sum
// problem over the processes' marks, which is solved by meeting in the middle.
type search struct {
	*epochCheck
	// candidates might be counted. They are sorted by id.
	candidates []int
	suspects   set
	// work is what is left for this epoch, and floor is where the current answer's share ends.
	work, floor int
}

func (e *epochCheck) newSearch() *search { return &search{epochCheck: e, work: workPerEpoch} }

func (s *search) prepare() {
	// On real processes a signal or a start is only known to within a little.
	const doubt = 50 * time.Millisecond
	// A stop first gives its feeders this long to save their state.
	const feedersSave = 300 * time.Millisecond
	s.suspects = newSet(len(s.marks))
	for i, p := range s.rec.Processes {
		// A process that stops cleanly hands over the epoch in which it acts on the signal.
		handsOver := p.Quitting != 0 && min(p.Quitting+feedersSave, p.Ended) > s.open-doubt
		if p.Started >= s.open+doubt || p.Ended <= s.close-doubt && !handsOver {
			continue
		}
		s.candidates = append(s.candidates, i)
		troubled := max(p.Started, p.Serving) > s.open-doubt || p.Ended < s.close+s.s.Epoch/5 ||
			p.Quitting != 0 && p.Quitting < s.deadline || len(p.Pauses) > 0
		cloned := slices.ContainsFunc(s.namesakes[s.ids[i]], func(j int) bool { return j != i && s.side.present.has(j) })
		if troubled || cloned || s.side.steady.has(i) && !s.side.connected.has(i) {
			s.suspects.add(i)
		}
	}
	slices.SortFunc(s.candidates, func(a, b int) int { return cmp.Or(s.ids[a].Compare(s.ids[b]), cmp.Compare(a, b)) })
}

// gap is a region in which some candidates are counted and some are not. The
// search picks whichever are fewer.
type gap struct {
	all, suspects []int
	picks         int
	// sign is what picking adds to the fingerprint, times a mark: 1 if the picked are counted, else -1.
	sign uint64
}

func (s *search) find(f *Figures) set {
	if s.work <= 0 {
		return nil
	}
	if s.suspects == nil {
		s.prepare()
	}
	s.work -= len(s.candidates)
	s.floor = max(s.work-workPerAnswer, 0)

	// base is the answer's members before the picks, and target what the picks must add up to.
	base, target := newSet(len(s.marks)), f.Fingerprint
	var gaps []gap
	for rest := s.candidates; len(rest) > 0; {
		size, counted := len(rest), f.Counted
		if f.Regions != nil && !f.Abridged {
			counted = f.Regions[s.s.RegionName(s.rec.Processes[rest[0]].Node)]
			if other := slices.IndexFunc(rest, func(i int) bool { return s.ids[i].Region != s.ids[rest[0]].Region }); other >= 0 {
				size = other
			}
		}
		g := gap{all: rest[:size], picks: counted, sign: 1}
		rest = rest[size:]
		if counted > size {
			return nil
		}
		if 2*counted >= size {
			g.picks, g.sign = size-counted, ^uint64(0)
			for _, i := range g.all {
				base.add(i)
				target -= s.marks[i]
			}
		}
		if g.picks > 0 {
			g.suspects = slices.DeleteFunc(slices.Clone(g.all), func(i int) bool { return !s.suspects.has(i) })
			gaps = append(gaps, g)
		}
	}

	for surprises := 0; surprises <= maxSurprises; surprises++ {
		if picked, found := s.guess(gaps, nil, surprises, target); found {
			for _, i := range picked {
				base.flip(i)
				s.suspects.add(i)
			}
			return base
		}
	}
	if f.Regions == nil {
		if members := s.findByRegions(f.Fingerprint); members != nil {
			return members
		}
	}
	return s.findScattered(f.Fingerprint)
}

// findScattered tries every subset of each answer that has been worked out, and then of the candidates, where
// those are 44 at most. While a fleet starts, the processes that are counted follow no pattern.
func (s *search) findScattered(fingerprint uint64) set {
	var pools [][]int
	for _, v := range slices.Backward(s.distinct) {
		pools = append(pools, slices.Collect(v.members.all()))
	}
	for _, pool := range append(pools, s.candidates) {
		if s.work <= 0 {
			break
		}
		var choices []choice
		for _, i := range pool {
			choices = append(choices, choice{{}, s.option(gap{sign: 1}, []int{i})})
		}
		if picked, found := s.meet(choices, fingerprint); found {
			return s.setOf(picked)
		}
	}
	return nil
}

func (s *search) setOf(processes []int) set {
	members := newSet(len(s.marks))
	for _, i := range processes {
		members.add(i)
	}
	return members
}

// guess tries each way to spend exactly so many surprises on the gaps, after the choices made so far.
func (s *search) guess(gaps []gap, choices []choice, surprises int, target uint64) ([]int, bool) {
	s.work--
	if s.work <= s.floor {
		return nil, false
	}
	if len(gaps) == 0 {
		if surprises > 0 {
			return nil, false
		}
		return s.meet(choices, target)
	}
	g := gaps[0]
	forced := max(g.picks-len(g.suspects), 0)
	for extra := 0; extra <= min(surprises, g.picks-forced); extra++ {
		free := forced + extra
		known, few := s.subsets(g, g.suspects, g.picks-free)
		if !few {
			continue
		}
		ways := [][]choice{slices.Repeat([]choice{s.runs(g, 1)}, free)}
		if free > 1 {
			ways = [][]choice{{s.runs(g, free)}, ways[0]}
		}
		for _, way := range ways {
			if picked, found := s.guess(gaps[1:], slices.Concat(choices, way, []choice{known}), surprises-extra, target); found {
				return picked, true
			}
		}
	}
	return nil, false
}
