package past

import (
	"cmp"
	"maps"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// piece is a part of a window with what has been read of it: rows if it is settled or compared, and live figures unless it is settled. It may lack either.
type piece struct {
	part
	rows fetched
	live Figures
	// stated has the counts of the minutes from that in which the node was told the fleet's size, if the piece began before.
	stated *summary.Window
	// isStep is set if it is a whole step of a history.
	isStep bool
}

// sheet is the figures of some epochs, for the fleet and for each region by its id.
type sheet struct {
	fleet   *summary.Window
	regions map[uint32]*summary.Window
	names   map[uint32]string
	// proof is that of the rows, if the figures come from those.
	proof body.Proof
	// oneSided and dropped are as in settle.Row.
	oneSided, dropped bool
	// regionsLack is set if the regions' rows have less than the fleet's.
	regionsLack bool
	// sumIsShort is set if the fleet's figures are the regions', and those have less of some metric.
	sumIsShort bool
	// cutting is the highest of the rows'.
	cutting body.Cutting
}

func (c piece) sheet(ask WindowAsk) (sheet, error) {
	if !c.settled && c.rows == nil {
		return c.liveSheet(ask), nil
	}
	whole := c
	whole.First -= int64(c.lead)
	kept, err := whole.settledSheet(ask)
	if err == nil && !kept.dropLead(c.lead) { // Rows have come for those epochs since the survey.
		err = recall.ErrBusy
	}
	if err != nil || c.settled {
		return kept, err
	}
	if c.live.Summaries == nil {
		kept.fleet.Owed = max(kept.fleet.Owed, c.owed)
		return kept, nil
	}
	live := c.liveSheet(ask)
	live.fleet.Debts, live.proof.Amended = kept.fleet.Debts, kept.proof.Amended
	return live.orMoreOf(kept, ask.ByRegion)
}

// orMoreOf returns the sheet with each series of the other's in place of its own, in each region where that has more of it.
func (s sheet) orMoreOf(other sheet, byRegion bool) (_ sheet, err error) {
	larger := func(own, theirs *summary.Window) (*summary.Window, error) {
		w, err := summary.Larger(own, theirs)
		if err == nil {
			w.Census = own.Census
		}
		return w, err
	}
	for id, theirs := range other.regions {
		if s.regions[id], err = larger(cmp.Or(s.regions[id], theirs), theirs); err != nil {
			return s, err
		}
		s.names[id] = cmp.Or(s.names[id], other.names[id])
	}
	if s.fleet, err = larger(s.fleet, other.fleet); err != nil || !byRegion {
		return s, err
	}
	return s.addedUp()
}

func (c piece) liveSheet(ask WindowAsk) sheet {
	s := sheet{fleet: summary.Blank(c.First, c.Last), regions: map[uint32]*summary.Window{}, names: map[uint32]string{}}
	if s.fleet.Owed = c.owed; c.live.Summaries == nil {
		return s
	}
	f, headline := c.live, c.live.Summaries[0]
	census := summary.Census{
		First: c.First, Epochs: f.Epochs, Missing: f.MissingEpochs, Owed: f.Owed,
		Counted: f.Counted, Expected: f.Expected, MostExpected: f.MostExpected, Feeding: headline.Feeding, Incomplete: headline.Incomplete,
	}
	for _, seriesShard := range f.Summaries {
		census.Counted = min(census.Counted, seriesShard.Counted)
	}
	if f.Partial {
		census.Partial = 1
	}
	s.fleet = ask.coarsen(summary.WindowOf(census, f.Lowest, f.Summaries...))
	for _, r := range f.ByRegion {
		id := ident.RegionOf(r.Name)
		census.Counted, census.Expected, census.MostExpected = r.Counted, r.Expected, r.MostExpected
		s.regions[id], s.names[id] = ask.coarsen(summary.WindowOf(census, r.Lowest, r.Figures.Summaries...)), r.Name
	}
	return s
}

func (s *sheet) dropLead(epochs int) (ok bool) {
	for id, w := range s.regions {
		if s.regions[id], ok = w.WithoutLead(epochs); !ok {
			return false
		}
	}
	s.fleet, ok = s.fleet.WithoutLead(epochs)
	return ok
}

// coarsen gives live figures the labels of the settled ones. Side by side, the two kinds of series might pass a limit and fold.
func (ask WindowAsk) coarsen(w *summary.Window) *summary.Window {
	if len(ask.Labels) == 0 {
		return w
	}
	return w.Coarsen(ask.Labels)
}

func (c piece) settledSheet(ask WindowAsk) (s sheet, err error) {
	var fleet body.ShardRows
	regions := map[uint32]*body.ShardRows{}
	for _, row := range c.rows {
		into := &fleet
		if row.Level == settle.Region {
			regions[row.ID.Region] = cmp.Or(regions[row.ID.Region], new(body.ShardRows))
			into = regions[row.ID.Region]
		}
		if into[row.MetricShard], err = body.Read(row, c.First, c.Last); err != nil {
			return s, err
		}
		s.cutting = max(s.cutting, into[row.MetricShard].Cutting())
	}
	wanted := summary.MetricShardsOf(ask.Metrics)
	s = sheet{cutting: s.cutting, regions: map[uint32]*summary.Window{}, names: map[uint32]string{}, oneSided: settle.AnyOneSided(c.rows), dropped: settle.AnyDropped(c.rows)}
	if s.fleet, s.proof = fleet.Window(c.First, c.Last, wanted); !ask.rising { // Until then live answers stand in for rows as a matter of course.
		s.fleet.Owed = max(s.fleet.Owed, s.proof.Lacks)
	}
	if !ask.ByRegion {
		return s, nil
	}
	for id, of := range regions {
		if of[0] != nil {
			w, proof := of.Window(c.First, c.Last, wanted)
			if s.regions[id], s.names[id] = w, of[0].Region(); proof.Lost > 0 {
				w.Counted = int(max(int64(w.Counted)-proof.Lost, 0))
				w.Feeding = min(w.Feeding, w.Counted)
			}
		}
	}
	parts := fleet.Compare(maps.Values(regions), wanted)
	s.proof.Lost, s.proof.Matched, s.proof.Hollow = s.proof.Lost+parts.Lost, s.proof.Matched && parts.Matched, s.proof.Hollow || parts.Hollow
	s.regionsLack = parts.Lost > 0
	return s.addedUp()
}

// addedUp makes the fleet's figures the regions', since a breakdown adds up to its answer. It is partial if they have less.
func (s sheet) addedUp() (_ sheet, err error) {
	var shares []*summary.Window
	for _, id := range slices.Sorted(maps.Keys(s.regions)) {
		shares = append(shares, s.regions[id])
	}
	var short bool
	if s.fleet, short, err = s.fleet.AddRegions(shares...); short {
		s.fleet.Partial, s.fleet.Owed, s.proof.Matched = max(s.fleet.Partial, 1), max(s.fleet.Owed, 1), false
		s.sumIsShort = true
	}
	return s, err
}
