package roster

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/total"
)

var testEpochs = clock.Epochs{Length: 10 * time.Second}

var testLabels = []*Label{
	nil, {"a", "v1", time.Second, time.Minute, false, 0}, {"a", "v2", time.Second, time.Minute, false, 0}, {"a", "v1", 2 * time.Second, time.Minute, false, 0},
	{"a", "v1", time.Second, time.Hour, false, 0}, {"a", "v1", time.Second, time.Hour, false, time.Hour},
}

// anyEntry draws from few values, so that ties are common.
func anyEntry(random *rand.Rand, keys int) entry {
	at := func() time.Duration { return time.Duration(1+random.IntN(4)) * testEpochs.Length }
	e := entry{
		key: roll.Key(2 + 2*random.IntN(keys)), label: testLabels[random.IntN(len(testLabels))],
		stamp: at(), state: state(random.IntN(int(left) + 1)), missed: random.Int32N(3), since: at(), counted: at(), basis: basis(random.IntN(3)),
	}
	if e.isTombstone() {
		e.bury(e.state, at())
	}
	return e
}

func newShard() *shard {
	return &shard{prefix: ident.ID{}.Prefix(ident.RegionDepth), epochs: testEpochs}
}

func TestJoiningIsCommutativeAssociativeAndIdempotent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		a, b, c := anyEntry(random, 1), anyEntry(random, 1), anyEntry(random, 1)
		if a.join(b) != b.join(a) || a.join(b).join(c) != a.join(b.join(c)) || a.join(a) != a {
			t.Fatalf("%+v, %+v and %+v", a, b, c)
		}
	}
}

func TestFloorsJoinInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	draw := func() floor {
		f := floor{Count: total.Count{Expected: random.IntN(3), Falls: random.IntN(3)}, changed: time.Duration(random.IntN(3)), dated: time.Duration(random.IntN(3))}
		f.Departed, f.order = int(f.dated), order{time.Duration(random.IntN(3)), random.IntN(2), random.IntN(2) == 0}
		return f
	}
	for range 100_000 {
		if a, b, c := draw(), draw(), draw(); a.join(b) != b.join(a) || a.join(b).join(c) != a.join(b.join(c)) || a.join(a) != a {
			t.Fatalf("%+v, %+v and %+v", a, b, c)
		}
	}
}

func TestTheOrderOfNewsDoesNotMatter(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 2000 {
		news := make([]entry, 1+random.IntN(30))
		for i := range news {
			news[i] = anyEntry(random, 6)
		}
		a, b := newShard(), newShard()
		for _, e := range news {
			a.put(e, 0)
		}
		news = append(news, news[:random.IntN(len(news))]...)
		random.Shuffle(len(news), func(i, j int) { news[i], news[j] = news[j], news[i] })
		for _, e := range readEntries(wire.NewReader(appendEntries(nil, news, true))) {
			b.put(e, 0)
		}
		for i := range min(len(a.entries), len(b.entries)) { // A rest says what its copy has seen, and no count depends on it.
			a.entries[i].rest, b.entries[i].rest = rest{}, rest{}
		}
		const all = withSilence | withLabels
		if !reflect.DeepEqual(a.entries, b.entries) || !slices.Equal(a.digests(5, all, 2), b.digests(5, all, 2)) {
			t.Fatalf("%+v is not %+v", a.entries, b.entries)
		}
	}
}

func TestAStopAndTheNextStartOutlastLaterNews(t *testing.T) {
	witness, newcomer := newShard(), newShard()
	for i, s := range []state{up, stopped, up, up} {
		witness.put(entry{key: 2, state: s, stamp: time.Duration(i+1) * time.Minute}, 0)
	}
	newcomer.put(entry{key: 2, stamp: 5 * time.Minute}, 0)
	held, _, _ := newcomer.put(readEntries(wire.NewReader(appendEntries(nil, witness.entries, false)))[0], 0)
	if want := (rest{2 * time.Minute, 3 * time.Minute}); held.rest != want {
		t.Errorf("the rest is %v, not %v", held.rest, want)
	}
}

// story plays epochs on one shard. Its nodes are named by letters.
type story struct {
	*shard
	t     *testing.T
	epoch int64
}

func keyOf(node rune) roll.Key { return roll.Key(2 * node) }

// tell begins with an epoch that counts some nodes.
func tell(t *testing.T, nodes string) *story {
	s := &story{newShard(), t, 100}
	return s.pass(1, nodes)
}

// pass plays so many epochs, each with a majority's total of some nodes. Ten of them age a node out.
func (s *story) pass(epochs int, nodes string) *story {
	for range epochs {
		for _, node := range nodes {
			e := s.sighting(keyOf(node), s.epoch)
			e.counted = s.closeOf(s.epoch)
			s.put(e, 0)
		}
		s.age(s.epoch, 10, false, func(*entry) {})
		s.ageStops(s.epoch, 10, func(*entry) {})
		s.expire(s.epoch)
		s.epoch++
	}
	return s
}

// say takes word of a node from the middle of the open epoch.
func (s *story) say(node rune, as state) *story {
	e := entry{key: keyOf(node), state: as, stamp: s.closeOf(s.epoch) - time.Second, since: s.closeOf(s.epoch - 1)}
	if as == left {
		e.until = s.closeOf(s.epoch)
	}
	s.put(e, 0)
	return s
}

func (s *story) want(want tally) *story {
	s.t.Helper()
	got := s.tally(s.epoch, clock.Never)
	if want.fingerprint = got.fingerprint; got != want {
		s.t.Fatalf("epoch %d has %+v, want %+v", s.epoch, got, want)
	}
	return s
}

func TestAStopIsExpectedForFiveMoreEpochsAndDepartedForAnHour(t *testing.T) {
	s := tell(t, "abc").say('c', stopped).pass(1, "abc").pass(4, "ab").want(tally{expected: 3, stopped: 1})
	s.pass(1, "ab").want(tally{expected: 2, departed: 1}).pass(350, "ab").want(tally{expected: 2, departed: 1})
	s.pass(10, "ab").want(tally{expected: 2})
	if len(s.entries) != 2 {
		t.Errorf("it keeps %+v", s.entries)
	}
}

func TestALeaveTakesEffectInTheNextEpoch(t *testing.T) {
	tell(t, "abc").say('c', left).want(tally{expected: 3}).pass(1, "abc").want(tally{expected: 2})
}

func TestANewcomerTakesOverFromAStopButNotThePlaceOfASilentNode(t *testing.T) {
	s := tell(t, "abc").say('b', stopped).pass(1, "ab").say('x', up).want(tally{expected: 3, replaced: 1})
	s.say('y', up).pass(1, "axy").want(tally{expected: 4, relieved: 1, replaced: 1})
	s.pass(8, "axy").want(tally{expected: 3, replaced: 1})
}

func TestANodeThatStartedBeforeAStopDoesNotTakeOverFromIt(t *testing.T) {
	tell(t, "ab").pass(1, "abx").say('b', stopped).pass(1, "abx").pass(5, "ax").want(tally{expected: 2, departed: 1})
}

func TestNodesThatAreSilentInTurnDoNotAgeOut(t *testing.T) {
	tell(t, "abc").pass(9, "ab").pass(9, "ac").pass(9, "ab").want(tally{expected: 3}).pass(1, "ab").want(tally{expected: 2})
}

func TestWordOfAnOldSightingDoesNotRestartTheWait(t *testing.T) {
	s := tell(t, "abc")
	s.epoch += 5 // with no majority
	s.pass(6, "ab").put(s.sighting(keyOf('c'), 103), 0)
	s.pass(4, "ab").want(tally{expected: 2}).put(s.sighting(keyOf('c'), 104), 0)
	s.want(tally{expected: 2})
}

func TestALaterSightingOutlivesAnyTombstone(t *testing.T) {
	stale, current := tell(t, "abc").pass(10, "ab").want(tally{expected: 2}), tell(t, "abc").pass(1, "abc").pass(9, "ab")
	for _, e := range stale.entries {
		current.put(e, 0)
	}
	current.want(tally{expected: 3})
}

func TestAnOldDiskRevivesNoNodeWhoseTombstoneHasGone(t *testing.T) {
	s, old := tell(t, "abc").pass(400, "ab"), tell(t, "abc")
	for _, e := range old.entries {
		s.put(e, 0)
	}
	if s.want(tally{expected: 2}); len(s.entries) != 2 {
		t.Errorf("it keeps %+v", s.entries)
	}
}

func TestAnOrderForgetsTheLongestSilentFirst(t *testing.T) {
	s := tell(t, "abcd").pass(1, "acd").pass(1, "ad").pass(1, "a")
	s.forget(s.epoch-1, 2, false, func(*entry) {})
	if d, _ := s.want(tally{expected: 2}).get(keyOf('d')); d.isTombstone() {
		t.Errorf("it has %+v", s.entries)
	}
}

func TestShardsAreClustersOfTheTree(t *testing.T) {
	for size, want := range map[int]int{1: 0, 1024: 0, 1025: 3, 1343: 3, 1344: 4, 40_000: 8} {
		if got := ShardDepth(size); got != want {
			t.Errorf("a region of %d has depth %d, want %d", size, got, want)
		}
	}
}

func TestNodesFirstSeenInTheEpochOfTheirStopDoNotReplaceEachOther(t *testing.T) {
	const epoch, nodes = 5, 10
	b := newShard()
	for i := range nodes {
		e := b.sighting(roll.KeyOf(ident.ID{Node: uint64(i+1) << 8}, true), epoch)
		if e.state = stopped; i == 0 {
			e.since = 0 // Only this one's own entry has come.
		}
		b.put(e, 0)
	}
	if got := b.tally(epoch+1, clock.Never); got.expected != nodes || got.stopped != nodes {
		t.Errorf("%d nodes that stopped together come to %+v", nodes, got)
	}
}

func TestANodeThatIsHeardOfLateAgesFromItsLastSighting(t *testing.T) {
	s := tell(t, "ab")
	late := s.sighting(keyOf('c'), s.epoch)
	s.pass(8, "ab").put(late, 0)
	s.pass(2, "ab").want(tally{expected: 3}).pass(1, "ab").want(tally{expected: 2})
}

func TestAnyCopyKeepsTheMissesThatCameAfterALateSighting(t *testing.T) {
	home := newShard()
	home.put(home.sighting(2, 1), 0)
	for epoch := int64(10); epoch < 15; epoch++ {
		home.age(epoch, 100, false, func(*entry) {})
	}
	silent := readEntries(wire.NewReader(appendEntries(nil, home.entries, false)))[0]
	for seenIn, want := range map[int64]int32{9: 5, 10: 0} {
		for _, news := range [][]entry{{silent, home.sighting(2, seenIn)}, {home.sighting(2, seenIn), silent}} {
			replica := newShard()
			replica.put(news[0], 0)
			if held, _, _ := replica.put(news[1], 0); held.missed != want {
				t.Errorf("with a sighting in epoch %d it is %+v", seenIn, *held)
			}
		}
	}
}
