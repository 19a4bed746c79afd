package summary_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/sketch/sketchtest"
	"peerstat/internal/figures/summary"
)

func shareOf(s *summary.Summary) summary.Share {
	return summary.Share{Roll: roll.Of(roll.KeyOf(s.Prefix.First(), s.Counted > 0)), Summary: s}
}

func addShares(into ident.Prefix, shares []summary.Share) (*summary.Summary, error) {
	adder := summary.Adder{Epoch: epoch, Into: into}
	for _, share := range shares {
		if err := adder.Add(share); err != nil {
			return nil, err
		}
	}
	return adder.Sum()
}

// sumOf adds shares, and passes the result through its encoding.
func sumOf(t *testing.T, into ident.Prefix, shares []summary.Share) (sum summary.Share) {
	t.Helper()
	s, err := addShares(into, shares)
	if err != nil {
		t.Fatal(err)
	}
	for _, share := range shares {
		sum.Roll = sum.Roll.Plus(share.Roll)
	}
	sum.Summary = decode(t, s.Append(nil))
	return sum
}

// Random shares of four nodes in each of two regions overlap in every possible way.
func TestSumTakesExactlyDisjointShares(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	taken := 0
	for range 50_000 {
		into, valid := ident.ID{Region: r.Uint32N(2)}.Prefix(r.IntN(2)-1), true
		var shares []summary.Share
		seen, counted := map[ident.ID]bool{}, 0
		for range r.IntN(5) {
			region := r.Uint32N(2)
			head := summary.Head{Epoch: epoch + int64(r.IntN(30)/29), Prefix: ident.ID{Region: region}.Prefix(ident.RegionDepth)}
			var keys []roll.Key
			for _, node := range r.Perm(8)[:1+r.IntN(2)] {
				// Odd numbers stand for the idle successors of the even ones, and may be added to them.
				id := ident.ID{Region: region, Node: uint64(node)}
				keys, valid = append(keys, roll.KeyOf(id, node%2 == 0)), valid && !seen[id]
				head.Counted, head.Idle, seen[id] = head.Counted+1-node%2, head.Idle+node%2, true
			}
			valid, counted = valid && head.Epoch == epoch && into.Holds(head.Prefix), counted+head.Counted
			shares = append(shares, summary.Share{Roll: roll.Of(keys...), Summary: &summary.Summary{Head: head}})
		}
		s, err := addShares(into, shares)
		if (err == nil) != valid || valid && (s.Counted != counted || s.Counted+s.Idle != len(seen)) {
			t.Fatalf("%v into %v: error %v", shares, into, err)
		}
		if valid && len(shares) > 2 {
			taken++
		}
	}
	if taken < 100 {
		t.Errorf("only %d valid sums of three or more shares were tried", taken)
	}
}

func TestASumOfRegionsIsAddedOnlyIfEveryRollIsApartAndFits(t *testing.T) {
	of := func(region uint32, keys ...roll.Key) summary.Share {
		head := summary.Head{Epoch: epoch, Prefix: ident.ID{Region: region}.Prefix(ident.RegionDepth), Counted: len(keys)}
		return summary.Share{Roll: keys, Summary: &summary.Summary{Head: head}}
	}
	zone := summary.Adder{Epoch: epoch, Into: ident.Fleet}
	if err := errors.Join(zone.Add(of(7, 2, 4)), zone.Add(of(5, 2))); err != nil {
		t.Fatal(err)
	}
	sum, err := zone.Subtotal()
	if err != nil {
		t.Fatal(err)
	}
	rolls := roll.Book{{Region: 5, Roll: roll.Of(2)}, {Region: 7, Roll: roll.Of(2, 4)}}
	for name, c := range map[string]struct {
		rolls roll.Book
		other summary.Share
		sound bool
	}{
		"other nodes of its regions": {rolls, of(7, 6), true},
		"a node of its first region": {rolls, of(5, 2), false},
		"a node of its last region":  {rolls, of(7, 4, 6), false},
		"a roll too few":             {rolls[:1], of(7, 2), false},
		"another first region":       {roll.Book{{Region: 4, Roll: roll.Of(2)}, rolls[1]}, of(5, 2), false},
	} {
		sumFirst, sumLast := summary.Adder{Epoch: epoch, Into: ident.Fleet}, summary.Adder{Epoch: epoch, Into: ident.Fleet}
		for _, err := range []error{
			errors.Join(sumFirst.AddRegions(c.rolls, sum), sumFirst.Add(c.other)),
			errors.Join(sumLast.Add(c.other), sumLast.AddRegions(c.rolls, sum)),
		} {
			if (err == nil) != c.sound {
				t.Errorf("%s: error %v", name, err)
			}
		}
	}
	if err := (&summary.Adder{Epoch: epoch, Into: sum.Prefix}).AddRegions(rolls, sum); err == nil {
		t.Error("two regions were added into the first")
	}
}

func TestSumRefusesAShareThatItsRollDoesNotFit(t *testing.T) {
	sound := summary.Head{Epoch: epoch, Prefix: region, Counted: 2, Idle: 1}
	for name, spoil := range map[string]func(*summary.Share){
		"sound":          nil,
		"no roll":        func(s *summary.Share) { s.Roll = nil },
		"a key too few":  func(s *summary.Share) { s.Roll = s.Roll[1:] },
		"a key too many": func(s *summary.Share) { s.Roll = roll.Of(2, 4, 7, 8) },
		"idle, counted":  func(s *summary.Share) { s.Roll = roll.Of(2, 5, 7) },
		"a total":        func(s *summary.Share) { s.Prefix = ident.Fleet },
		"a window":       func(s *summary.Share) { s.Epochs, s.FirstEpoch = 2, epoch-1 },
	} {
		share := summary.Share{Roll: roll.Of(2, 4, 7), Summary: &summary.Summary{Head: sound}}
		if spoil != nil {
			spoil(&share)
		}
		if _, err := addShares(ident.Fleet, []summary.Share{share}); (err == nil) != (spoil == nil) {
			t.Errorf("%s: error %v", name, err)
		}
	}
}

// Parts take any route, so a region is added up in any order and grouping, and often one node at a time.
func TestOrderAndGroupingChangeNoCountOrSumAndKeepTheQuantilesBound(t *testing.T) {
	for i, data := range sketchtest.All() {
		r := rand.New(rand.NewPCG(6, uint64(i)))
		var leaves []summary.Share
		var all []summary.Observation
		for j := range 300 {
			id, latency := ident.ID{Node: r.Uint64()}, data.Draw(r, r.Float64())
			leaves = append(leaves, shareOf(leaf(t, id, fmt.Sprint("n", j), mainJob(latency, r.Uint64()>>1))))
			all = append(all, summary.Observation{Value: latency, Weight: 1})
			if j%50 == 0 {
				leaves = append(leaves, shareOf(summary.Idle(id, epoch)))
			}
		}
		want := sumOf(t, ident.Fleet, leaves)
		for _, chain := range []bool{false, true} {
			shares := slices.Clone(leaves)
			r.Shuffle(len(shares), reflect.Swapper(shares))
			for len(shares) > 1 {
				at, end := 0, 2
				if !chain {
					at = r.IntN(len(shares) - 1)
					end = min(at+2+r.IntN(8), len(shares))
				}
				shares = slices.Replace(shares, at, end, sumOf(t, region, shares[at:end]))
			}
			got := sumOf(t, ident.Fleet, shares)
			requests, wanted := got.Metric(summary.Counter, "requests"), want.Metric(summary.Counter, "requests")
			if got.Head != want.Head || requests.Total().Cmp(wanted.Total()) != 0 || requests.Nodes != wanted.Nodes {
				t.Errorf("%s: got %+v and %v requests, want %+v and %v", data.Name, got.Head, requests.Total(), want.Head, wanted.Total())
			}
			checkSum(t, got.Metric(summary.Gauge, "latency_ms"), all)
			checkQuantiles(t, got.Metric(summary.Gauge, "latency_ms"), all)
		}
	}
}

func TestManySeriesAddUpExactlyInBatches(t *testing.T) {
	const regions, series = 8, 45_000
	batches := []*summary.Batch{mainJob(12.5, 1)}
	for i := range series {
		batches = append(batches, count(labels(t, "key", fmt.Sprint(i)), "hits", 3))
	}
	var shares []summary.Share
	for region := range regions {
		var readings summary.Readings
		if err := readings.Add(batches...); err != nil {
			t.Fatal(err)
		}
		shares = append(shares, shareOf(readings.Freeze(summary.Origin{ID: ident.Of(fmt.Sprint(region), "n"), Name: "n", Epoch: epoch})))
	}
	fleet := sumOf(t, ident.Fleet, shares)
	got := fleet.Metric(summary.Counter, "hits").Series
	wrong := slices.IndexFunc(got, func(s summary.Series) bool { return s.Sum() != 3*regions || s.Nodes != regions || s.Folded() })
	if fleet.Counted != regions || len(got) != series || wrong >= 0 {
		t.Errorf("%d nodes have %d series, and the first that is wrong is number %d", fleet.Counted, len(got), wrong)
	}
	if _, err := addShares(ident.Fleet, append(shares, shares[0])); err == nil {
		t.Error("a share of the first batch was taken again")
	}
}
