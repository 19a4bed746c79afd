package judge

import (
	"encoding/json"
	"fmt"
	"testing"

	"peerstat/lab/audit/record"
)

func TestAWindowMayGainOnlyAFinalAnswerThatAPeerGave(t *testing.T) {
	withSum := func(sum int) *answer {
		a := new(answer)
		if err := json.Unmarshal(fmt.Appendf(nil, `{"status": "partial", "window": {"epochs": 2}, "counters": {%q: {"sum": %d}}}`, record.Checksum, sum), &a.body); err != nil {
			t.Fatal(err)
		}
		return a
	}
	gave := func(sum int, final bool) *process {
		return &process{answers: map[int64][]*sighting{1: {{&record.Event{Kind: record.Numbered, Final: final}, withSum(sum)}}}}
	}
	j := &judge{processes: []*process{gave(10, true), gave(20, true), gave(40, false)}}
	for sum, right := range map[int]bool{11: true, 21: true, 1: false, 12: false, 30: false, 31: false, 41: false} {
		if got := j.withRefills(withSum(sum), []*answer{withSum(1)}, []int64{1}); (got != nil) != right {
			t.Errorf("a window of %d is taken for the sum of %d finals", sum, len(got))
		}
	}
}

func parsed(t *testing.T, query, format string, args ...any) *answer {
	a := &answer{query: parseQuery(query), results: map[Promise]string{}}
	if err := json.Unmarshal(fmt.Appendf(nil, format, args...), &a.body); err != nil {
		t.Fatal(err)
	}
	return a
}

// In an overload two nodes may end on the same headline, and on series shards of different nodes.
func TestOnlyAWindowsOwnNodeSaysWhomItsSeriesShardsCountedInAnOverload(t *testing.T) {
	headline, readers, askers := &cover{digest: 1}, &cover{digest: 2}, &cover{digest: 3}
	gave := func(kind record.Kind, shard string) map[int64][]*sighting {
		a := parsed(t, "metric=calls", `{"status": "partial", "epoch": 1, "fingerprint": "headline", "counters": {"calls": {"fingerprint": %q}}}`, shard)
		return map[int64][]*sighting{1: {{&record.Event{Kind: kind}, a}}}
	}
	for name, c := range map[string]struct {
		stated, itemized bool
		standing         standing
		want             *cover
	}{
		"it states no other nodes": {false, false, excused, headline},
		"it gave the epoch":        {true, true, excused, askers},
		"it was connected":         {true, false, connected, readers},
		"it was overloaded":        {true, false, excused, nil},
	} {
		asker, reader := &process{}, &process{signalled: never, answers: gave(record.Followed, "reader's")}
		j := &judge{
			Plan: &record.Plan{EpochSeconds: 3}, readers: []*process{reader},
			standings: map[int64]map[*process]standing{1: {asker: c.standing, reader: c.standing}},
			covers:    map[epochSet[string]]*cover{{1, "reader's"}: readers, {1, "asker's"}: askers},
		}
		window, final := parsed(t, "metric=calls", `{}`), parsed(t, "metric=requests", `{"epoch": 1, "fingerprint": "headline"}`)
		window.asker, final.cover = asker, headline
		if c.stated {
			window.body.LabelledCounted = new(1)
		}
		if c.itemized {
			asker.answers = gave(record.Itemized, "asker's")
		}
		if got := j.endedCover(window, final, "calls"); got != c.want {
			t.Errorf("%s: the series shard is taken to count %+v, want %+v", name, got, c.want)
		}
	}
}

func TestAWindowsCountTellsWhichEpochWithNoWritesItHas(t *testing.T) {
	epochs := []*answer{parsed(t, "", `{"counted": 4}`), parsed(t, "", `{"counted": 7}`)}
	for counted, want := range map[int]int{4: 4, 7: 7, 5: 7} {
		if got := lowestCounted(addingUpTo(parsed(t, "", `{"counted": %d}`, counted), 1, epochs)); got != want {
			t.Errorf("a window of %d nodes is taken for the epoch of %d", counted, got)
		}
	}
}

func TestAWindowMustBeTheSumOfTheEpochsThatItsNodeGave(t *testing.T) {
	asker, finals := &process{answers: map[int64][]*sighting{}}, []*answer{}
	for epoch := range int64(2) {
		a := parsed(t, "metric=calls,ms", `{"epoch": %d, "counters": {"calls": {"sum": 5}}, "gauges": {"ms": {"count": 2}}}`, epoch)
		asker.answers[epoch], finals = []*sighting{{&record.Event{Kind: record.Itemized}, a}}, append(finals, a)
	}
	for figures, right := range map[[2]int]bool{{10, 4}: true, {11, 4}: false, {10, 3}: false} {
		window := parsed(t, "metric=calls,ms", `{"counters": {"calls": {"sum": %d}}, "gauges": {"ms": {"count": %d}}}`, figures[0], figures[1])
		window.asker = asker
		if checkItemized(window, finals); (window.results[Windows] == "") != right {
			t.Errorf("a window of %v has %q", figures, window.results[Windows])
		}
	}
}
