package api

// AnswerStatus says how far an answer can be trusted to cover the fleet.
type AnswerStatus string

const (
	// Converged answers count at least 90% of the expected nodes, for every metric that was asked for.
	Converged AnswerStatus = "converged"
	// Partial answers count fewer. Every figure is right for those counted.
	Partial AnswerStatus = "partial"
	// NotConverged answers have a reason and no figures.
	NotConverged AnswerStatus = "not converged"
)

// Answer is what one node knows of one epoch.
type Answer struct {
	Status AnswerStatus `json:"status"`
	Epoch  int64        `json:"epoch"`
	// Reason says why the status is NotConverged.
	Reason string `json:"reason,omitempty"`
	// Final is true once the deadline has passed. A window is final only once nothing more is due for it.
	Final bool `json:"final"`
	// AgeSeconds is the time since the epoch's close; zero before it.
	AgeSeconds float64 `json:"age_seconds"`
	// EpochSeconds is the length of an epoch. This one closed at Unix time (Epoch+1) × EpochSeconds.
	EpochSeconds float64 `json:"epoch_seconds"`

	// The remaining fields are absent when the status is NotConverged.

	// WaitSeconds is the time from the close until this node held these figures. It is absent for older epochs.
	WaitSeconds float64 `json:"wait_seconds,omitzero"`
	// Counted is the exact number of nodes covered. A metric that covers another set has its own.
	Counted int `json:"counted,omitzero"`
	// Expected is how many nodes the network is believed to have.
	Expected int `json:"expected,omitzero"`
	// Restarting is how many of the expected nodes are up but sit this epoch out.
	Restarting int `json:"restarting,omitzero"`
	// Departed is how many nodes stopped cleanly in the last hour, have not come back, and are no longer expected.
	Departed int `json:"departed,omitzero"`
	// Replaced is how many of those have been followed by a new node of their region.
	Replaced int `json:"replaced,omitzero"`
	// DepartedRegions are those that such stops have left with no node.
	DepartedRegions []string `json:"departed_regions,omitempty"`
	// Feeding is how many counted nodes had any reading. It is in the JSON of every answer with figures.
	Feeding *int `json:"feeding,omitzero"`
	// Incomplete is how many counted nodes lost input without knowing of which metrics.
	Incomplete int `json:"incomplete,omitzero"`
	// UnreachedSeeds keep the answer Partial until the fleet has once reached most of its seeds.
	UnreachedSeeds []string `json:"unreached_seeds,omitempty"`
	// Doubt keeps the answer Partial whatever it counts, and says what sign there is of nodes that it cannot count.
	Doubt string `json:"doubt,omitempty"`
	// Fingerprint is equal exactly when two answers cover the same processes in the same epoch. A window has none.
	Fingerprint string `json:"fingerprint,omitzero"`
	// LabelledCounted is set if some of the metrics asked for were collected from other nodes than Counted, and is the fewest
	// that any were. A metric that is absent may then have been reported by a node that was left out.
	// Zero always means not set: metrics that were collected from no node make the answer NotConverged.
	LabelledCounted int `json:"labelled_counted,omitzero"`
	// Warnings say in words why the figures may not be what the reader meant to ask for.
	Warnings []string `json:"warnings,omitempty"`
	// Window is set when the figures are over several epochs, of which Epoch is the last.
	Window *Window `json:"window,omitzero"`
	Metrics
	// Own holds the answering node's own readings of the epoch. It comes with own=true.
	Own *Metrics `json:"own,omitzero"`
	// MissingRegions are expected, but none of their nodes is counted.
	MissingRegions []Region `json:"missing_regions,omitempty"`
	// ShortRegions have some nodes counted, but fewer than expected.
	ShortRegions []Region `json:"short_regions,omitempty"`
	// RegionCounts is how many nodes each region has in Counted. It comes with region_counts=true.
	RegionCounts map[string]int `json:"region_counts,omitempty"`
	// UnlistedRegions is set if those three may leave regions out, as they do without by=region in a fleet of over 64.
	UnlistedRegions *UnlistedRegions `json:"unlisted_regions,omitzero"`
	// Regions is the breakdown that by=region asks for, sorted by name or as sort= asks. It adds up to this answer.
	Regions []RegionAnswer `json:"regions,omitempty"`
	// RegionsError says why an answer in a History lacks the breakdown that was asked for.
	RegionsError string `json:"regions_error,omitempty"`
}

// Covered returns the fewest nodes that any of the answer's metrics was collected from.
func (a Answer) Covered() int {
	if a.LabelledCounted > 0 {
		return min(a.Counted, a.LabelledCounted)
	}
	return a.Counted
}

// Seconds returns the time by which a rate is divided, for a metric or a group with so many FilledEpochs.
func (a Answer) Seconds(filled int) float64 {
	w := a.Window
	switch {
	case w == nil:
		return a.EpochSeconds
	case w.MissingEpochs == w.Epochs: // It has only dated readings.
		return a.EpochSeconds * float64(w.Epochs)
	}
	return a.EpochSeconds * float64(w.Epochs-w.MissingEpochs+filled)
}

// Window says which epochs an answer spans.
type Window struct {
	FirstEpoch int64 `json:"first_epoch"`
	// Epochs is how many epochs the window spans, and MissingEpochs how many of those count no node, or could not be fetched.
	Epochs        int `json:"epochs"`
	MissingEpochs int `json:"missing_epochs"`
	// Owed is how many node-epochs of the window's whole minutes are expected and have not come. The window grows if they do.
	Owed int64 `json:"owed"`
	// WaitingFor is set while the window is not final for want of some nodes. Owed is then above 0.
	WaitingFor *Waiting `json:"waiting_for,omitempty"`
	// WrittenOff is how many nodes were given up without having delivered some of the window's whole minutes.
	WrittenOff int `json:"written_off"`
	// Amended is how many dated writes, and writes of nodes that were not awaited, those minutes have, of any metric.
	Amended int64 `json:"amended"`
	// CountersOnly is set if other kinds of metrics are left out. The window starts or ends inside an hour of UTC that is kept by the minute no longer.
	CountersOnly bool `json:"counters_only,omitempty"`
	// Unsettled is set if the settled view could not be read, and says why. The figures are then this node's live answers alone.
	Unsettled string `json:"unsettled,omitempty"`
}

// Waiting says whom a window waits for.
type Waiting struct {
	// Count is how many nodes they are at least, and Nodes are the first few whose names could be had.
	Count int       `json:"count"`
	Nodes []Awaited `json:"nodes"`
}

// Awaited is a node that a window waits for, or without a name a whole region.
type Awaited struct {
	Name   string `json:"name,omitempty"`
	Region string `json:"region"`
}

// Region says how much of a region an answer covers.
type Region struct {
	Name     string `json:"name"`
	Counted  int    `json:"counted"`
	Expected int    `json:"expected"`
}

// UnlistedRegions describes the regions that an answer does not name.
type UnlistedRegions struct {
	// Counted and Expected are their nodes.
	Counted  int `json:"counted"`
	Expected int `json:"expected"`
	// Regions is how many are known, of which Missing have no node counted, and Short fewer than expected.
	// A side that is cut off knows only some of the regions beyond the cut.
	Regions int `json:"regions"`
	Missing int `json:"missing"`
	Short   int `json:"short"`
}

// AllMissingRegions returns how many regions are known to have no node counted, whether they are listed or not.
func (a Answer) AllMissingRegions() int {
	if a.UnlistedRegions != nil {
		return len(a.MissingRegions) + a.UnlistedRegions.Missing
	}
	return len(a.MissingRegions)
}

// RegionAnswer is one region's share of an answer. Its coverages are over the region's expected nodes.
type RegionAnswer struct {
	Region
	Metrics
}

// History holds the final answers of the last hour, or with step= a window of the settled view for each step, oldest first.
type History struct {
	Answers []Answer `json:"answers"`
	// Lacks are the epochs that this node missed and has not been able to get, though the fleet may have answers for them.
	Lacks []Epochs `json:"lacks,omitempty"`
	// Truncated is set if some steps could not be read, and says why.
	Truncated string `json:"truncated,omitempty"`
}

// Epochs are those from FirstEpoch to LastEpoch.
type Epochs struct {
	FirstEpoch int64 `json:"first_epoch"`
	LastEpoch  int64 `json:"last_epoch"`
}
