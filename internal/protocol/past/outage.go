package past

import (
	"errors"
	"slices"

	"peerstat/internal/protocol/recall"
)

// Totals outlast a restart of the whole fleet on disk, but records do not. To search for each of an hour's would use up a read's time.

// lostAfter is how many records from before an outage are sought in vain, with none found, before the rest are taken to be lost too.
const lostAfter = atOnce / wholeWeight

// outage is the last epoch of a read in which every process may have ended.
type outage struct {
	// epoch is zero if there is none, or a record from before it has been found.
	epoch  int64
	unheld int
}

// lastOutage looks for an epoch that has no answer, or that counts only nodes which stopped in it.
func lastOutage(entries []recall.Entry) outage {
	for i, e := range slices.Backward(entries) {
		ranOn := e.Counted
		for _, r := range e.Regions() {
			ranOn -= r.Stopping
		}
		if ranOn <= 0 || i > 0 && entries[i-1].Epoch < e.Epoch-1 {
			return outage{epoch: e.Epoch}
		}
	}
	return outage{}
}

// note takes the outcome of a fetch.
func (o *outage) note(epoch int64, err error) {
	switch {
	case epoch >= o.epoch:
	case err == nil:
		*o = outage{}
	case errors.Is(err, recall.ErrNotHeld):
		o.unheld++
	}
}

// hasLost reports whether an epoch's records are not worth a search.
func (o *outage) hasLost(epoch int64) bool { return epoch < o.epoch && o.unheld >= lostAfter }
