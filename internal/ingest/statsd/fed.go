package statsd

import (
	"strings"

	"peerstat/internal/figures/summary"
)

const (
	// silentEpochs is for how long a series that has fallen silent is missed: as long as a stopped node is expected back.
	silentEpochs = 6
	// maxFed is the most series that are remembered. It is above what a node keeps apart.
	maxFed = 1 << 14
)

// fed remembers the gauges' series that senders keep setting. StatsD has no goodbye, so one that is silent
// in an epoch may have a reading that is not known, and its gauge's other series must not pass for all.
type fed struct {
	epoch  int64
	series map[fedSeries]feeding
	// overflowed has the last epoch in which a gauge had a series that found no room. Its silence could not be seen, so it is awaited in vain.
	overflowed map[string]int64
	// awaited counts, by name, the series that have recurred and are not yet set in this epoch.
	awaited map[string]int
	// begun are the gauges that have some series set in this epoch, and some awaited.
	begun   map[string]*summary.Batch
	changed bool
	// needsCheckpoint is set if the series that have recurred are no longer those of the last checkpoint.
	needsCheckpoint bool
}

// fedSeries has its labels as a hash, which is the same in every process.
type fedSeries struct {
	name   string
	labels uint64
}

type feeding struct {
	last     int64 // the epoch
	recurred bool  // in more than one
}

// note takes what an epoch has been given.
func (f *fed) note(s sum, epoch int64) {
	if s.Kind != summary.Gauge {
		return
	}
	if f.series == nil || epoch != f.epoch {
		f.begin(epoch)
	}
	id := fedSeries{s.Name, s.Labels.Hash()}
	was, known := f.series[id]
	switch {
	case known && was.last == epoch:
		return
	case known:
		f.series[id], f.needsCheckpoint = feeding{epoch, true}, f.needsCheckpoint || !was.recurred
	case len(f.series) < maxFed:
		f.series[fedSeries{strings.Clone(s.Name), id.labels}] = feeding{epoch, false}
	case f.overflowed[s.Name] != epoch && len(f.overflowed) < maxFed:
		name := strings.Clone(s.Name)
		f.overflowed[name] = epoch
		f.awaited[name]++
	}
	if was.recurred {
		f.awaited[s.Name]--
	}
	lacking, listed := f.awaited[s.Name] > 0, f.begun[s.Name] != nil
	switch {
	case lacking && !listed:
		f.begun[s.Name], f.changed = flag(s.Key), true
	case !lacking && listed:
		delete(f.begun, s.Name)
		f.changed = true
	}
}

func (f *fed) begin(epoch int64) {
	if f.series == nil {
		f.series = map[fedSeries]feeding{}
	}
	f.epoch, f.awaited, f.begun = epoch, map[string]int{}, map[string]*summary.Batch{}
	if f.overflowed == nil {
		f.overflowed = map[string]int64{}
	}
	for name, last := range f.overflowed {
		if last >= epoch || last < epoch-silentEpochs {
			delete(f.overflowed, name)
		} else {
			f.awaited[name]++
		}
	}
	for id, was := range f.series {
		switch {
		case was.last >= epoch || was.last < epoch-silentEpochs: // The clock may have been stepped.
			delete(f.series, id)
			f.needsCheckpoint = f.needsCheckpoint || was.recurred
		case was.recurred:
			f.awaited[id.name]++
		}
	}
}

// short returns the flags of the gauges that lack a series so far, if they have changed since the last call.
func (f *fed) short() (flags []*summary.Batch, changed bool) {
	if !f.changed {
		return nil, false
	}
	f.changed = false
	for _, b := range f.begun {
		flags = append(flags, b)
	}
	return flags, true
}
