package judge

import (
	"cmp"
	"math"
	"math/big"
	"slices"

	"peerstat/lab/audit/record"
)

const (
	// mostDoubts is how many doubts of one batch are searched: two tables of 2^15 sums.
	mostDoubts = 30
	// mostGroups bounds the faults of whole machines whose nodes are tried both in and out.
	mostGroups = 5
)

// A large fleet's roll travels in a series shard, which seldom covers exactly the headline's nodes while some crash.
// So the headline has the tokens summed in a few batches, and a search finds the writes that add up to each.

// piece is writes of one node that a total holds all or none of. Sums of tokens wrap at 2^64.
type piece struct {
	node, writes int
	tokens       uint64
	likely       bool
	clarity      micros // how long before or after the close its fate was settled
}

// batch is the pieces of one counter.
type batch struct {
	doubts, likely []piece
	firstHalf      map[uint64]int // the sum of each choice among the first half of the doubts
	secondHalf     []uint64       // likewise, by choice
}

// guess is which nodes a total holds, apart from the doubts.
type guess struct {
	has   func(node int) bool
	sums  [record.Batches]uint64
	nodes int // at least
}

// puzzle is all that one epoch's totals are tried against.
type puzzle struct {
	batches [record.Batches]batch
	groups  []record.Nodes
	guesses []guess
}

// solve returns the roll that explains an answer's batches, or nil.
func (j *judge) solve(b *body) map[int]uint64 {
	z := j.puzzleOf(b.Epoch)
	for _, g := range z.guesses {
		if b.Counted < g.nodes {
			continue
		}
		if roll := z.try(&g, b); roll != nil {
			return roll
		}
	}
	return nil
}

func (z *puzzle) try(g *guess, b *body) map[int]uint64 {
	var held []piece
	for i := range z.batches {
		sum := cmp.Or(b.Counters[record.BatchName(i)], &metric{}).Sum.whole()
		chosen, ok := z.batches[i].addingUpTo(sum.And(sum, new(big.Int).SetUint64(math.MaxUint64)).Uint64() - g.sums[i])
		if !ok {
			return nil
		}
		held = append(held, chosen...)
	}
	for i := range z.batches {
		held = append(held, slices.DeleteFunc(slices.Clone(z.batches[i].likely), func(p piece) bool { return !g.has(p.node) })...)
	}
	roll := map[int]uint64{}
	for _, p := range held {
		roll[p.node/record.SlotsPerRoll] += uint64(p.writes) << (p.node % record.SlotsPerRoll * record.SlotBits)
	}
	return roll
}

func (b *batch) addingUpTo(sum uint64) (chosen []piece, ok bool) {
	for second, part := range b.secondHalf {
		first, found := b.firstHalf[sum-part]
		if !found {
			continue
		}
		for i, p := range b.doubts {
			if (first|second<<(len(b.doubts)/2))>>i&1 == 1 {
				chosen = append(chosen, p)
			}
		}
		return chosen, true
	}
	return nil, false
}

func subsetSums(pieces []piece) []uint64 {
	sums := []uint64{0}
	for _, p := range pieces {
		for _, sum := range sums {
			sums = append(sums, sum+p.tokens)
		}
	}
	return sums
}

// newBatch takes the least clear pieces as its doubts.
func newBatch(pieces []piece) (b batch) {
	slices.SortStableFunc(pieces, func(a, b piece) int { return cmp.Compare(a.clarity, b.clarity) })
	for _, p := range pieces {
		if p.clarity != never && len(b.doubts) < mostDoubts {
			b.doubts = append(b.doubts, p)
		} else if p.likely {
			b.likely = append(b.likely, p)
		}
	}
	half := len(b.doubts) / 2
	b.firstHalf, b.secondHalf = map[uint64]int{}, subsetSums(b.doubts[half:])
	for choice, sum := range subsetSums(b.doubts[:half]) {
		b.firstHalf[sum] = choice
	}
	return b
}

func (j *judge) puzzleOf(epoch int64) *puzzle {
	return j.puzzles.get(epoch, func() *puzzle {
		z := &puzzle{groups: j.troubledGroups(epoch)}
		for i := range z.batches {
			var pieces []piece
			for node := i; node < j.size; node += record.Batches {
				pieces = append(pieces, j.piecesOf(node, epoch)...)
			}
			z.batches[i] = newBatch(pieces)
		}
		for out := range 1 << len(z.groups) {
			z.addGuess(func(node int) bool {
				for i, group := range z.groups {
					if out>>i&1 == 1 && group.Has(node) {
						return false
					}
				}
				return true
			})
		}
		for _, side := range z.groups {
			z.addGuess(side.Has)
		}
		return z
	})
}

func (z *puzzle) addGuess(has func(node int) bool) {
	g := guess{has: has}
	for i := range z.batches {
		for _, p := range z.batches[i].likely {
			if has(p.node) {
				g.sums[i] += p.tokens
				g.nodes++
			}
		}
	}
	z.guesses = append(z.guesses, g)
}

// troubledGroups are the nodes of each fault that may have kept many out of the epoch together.
func (j *judge) troubledGroups(epoch int64) (groups []record.Nodes) {
	for _, f := range j.faults {
		if f.Nodes[0] < f.Nodes[1] && f.from < j.Deadline(epoch) && f.to > j.Opens(epoch)-slack && len(groups) < mostGroups {
			groups = append(groups, f.Nodes)
		}
	}
	return groups
}

// piecesOf parts a node's writes into those with a receipt, and each of the others.
func (j *judge) piecesOf(node int, epoch int64) (pieces []piece) {
	p, sure, unsure := j.writerOf(node, epoch)
	if p == nil {
		return nil
	}
	closes := j.Opens(epoch + 1)
	all := piece{node: node, writes: len(sure), likely: true, clarity: never}
	if !p.termed && p.signalled < j.Deadline(epoch) {
		all.likely, all.clarity = p.signalled > closes, max(p.signalled-closes, closes-p.signalled)
	}
	for _, i := range j.faultsOf[node] {
		if f := &j.faults[i]; f.Nodes[0] == f.Nodes[1] && f.from < closes+record.Second && f.to > closes-slack {
			all.clarity = 0
		}
	}
	for _, w := range sure {
		all.tokens += w.Token
	}
	if len(sure) > 0 {
		pieces = append(pieces, all)
	}
	for _, w := range unsure {
		if w.At < p.exited {
			pieces = append(pieces, piece{node: node, writes: 1, tokens: w.Token, clarity: min(all.clarity, slack)})
		}
	}
	return pieces
}

// checkSolved demands that the search explains a final answer, unless a group may be counted in part.
// Otherwise a node that was counted twice would only leave the answer untested.
func (j *judge) checkSolved(final *sighting) {
	epoch := final.body.Epoch
	if j.LabelledRoll && !j.plain(epoch) && (final.cover != nil || len(j.puzzleOf(epoch).groups) == 0) {
		j.testAnswer(Solved, final.cover != nil, final.asker, final,
			"counts %d, but its batches are not the sum of every untroubled node and some of the others", final.body.Counted)
	}
}
