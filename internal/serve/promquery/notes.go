package promquery

import (
	"fmt"
	"time"

	"github.com/prometheus/prometheus/util/annotations"

	"peerstat/internal/figures/summary"
)

// A doubt is a reason why a result may not be what it seems.
type doubt string

func (d doubt) Error() string { return string(d) }

// Is makes the doubts that many results have infos, and not warnings.
func (d doubt) Is(target error) bool {
	return (d == byMinute || d == awaited) && target == annotations.PromQLInfo
}

const (
	partial      doubt = "some figures are partial: totals lack nodes or epochs, and other series are named peerstat_partial_*"
	shortRegion  doubt = "some regions are partial, so their series are short or absent"
	absentRegion doubt = "the fleet has no node in a region that the query names"
	mixedUnits   doubt = "some metrics come in several units, which cannot be added: match one " + summary.UnitLabel + ", or group by that label"
	unfinished   doubt = "the query reaches past the newest figures, so a range has only what there is so far"
	owed         doubt = "some nodes still owe their writes, so the figures may grow"
	dated        doubt = "some nodes have taken dated writes, which the newest minutes may not have yet"
	short        doubt = "some live answers lack nodes"
	missing      doubt = "some epochs have no figures, and totals do not grow in them"
	unfetched    doubt = "some figures could not be fetched, and are left out"
	unsettled    doubt = "the settled view is out of reach, so the figures are this node's live answers"
	folded       doubt = `there were too many series, so some are short or absent, and their readings may be under peerstat_group="other"`
	incomplete   doubt = "some nodes lost or doubt input"
	dropped      doubt = "some metrics were dropped for lack of room"
	byHour       doubt = "figures are kept by the hour: sums are spread evenly over it, and other figures are those of all of it"
	byMinute     doubt = "figures are kept by the minute: sums are spread evenly over it, and other figures are those of all of it"
	awaited      doubt = "the newest epoch has no figures yet, so the one before stands in for it"
	restarts     doubt = "totals count from 0 in each query, so use rate() or increase(): these hold the growth"

	// Only a live engine notes these. For a reader, partial, short, incomplete and missing say as much.
	thin        doubt = "some labelled metrics lack a hundredth of the nodes that are counted, or more"
	patchy      doubt = "a hundredth of the nodes lost or doubt input, or more"
	interrupted doubt = "some epochs have no figures, though earlier ones do"
)

// notes has the first and the last epoch that each doubt applies to.
type notes map[doubt]span

func (n notes) add(d doubt, in span) {
	if in.epochs() == 0 {
		return
	}
	if before, known := n[d]; known {
		in = span{min(in.first, before.first), max(in.last, before.last)}
	}
	n[d] = in
}

func (n notes) annotations(c calendar) (all annotations.Annotations) {
	stamp := func(epoch int64) string { return time.UnixMilli(c.closeOf(epoch)).UTC().Format(time.RFC3339) }
	for d, in := range n {
		all.Add(fmt.Errorf("%w (between %s and %s)", d, stamp(in.first-1), stamp(in.last)))
	}
	return all
}
