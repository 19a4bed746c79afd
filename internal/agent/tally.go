package agent

import (
	"maps"
	"slices"
	"time"

	"peerstat/api"
	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/engine"
)

// tallies split the agent's traffic and lateness at each close, for the epochs that are traced. They are oldest first.
type tallies []tally

// tally begins at an epoch's close, and ends where the next one begins.
type tally struct {
	epoch int64
	// before is the traffic up to then, and late how overdue a timer has been since.
	before api.Traffic
	late   time.Duration
}

// tallyUp runs before each call on the node, with how overdue its timer is.
func (a *Agent) tallyUp(now clock.Time, late time.Duration) {
	epochs := clock.Epochs{Length: a.cfg.Epoch}
	closed := epochs.At(now.Wall) - 1
	if len(a.tallies) == 0 || a.tallies[len(a.tallies)-1].epoch != closed {
		a.tallies.turn(closed, a.socket.counts())
	}
	for i := len(a.tallies) - 1; i >= 0 && a.tallies[i].epoch >= epochs.At(now.Wall-late)-1; i-- {
		a.tallies[i].late = max(a.tallies[i].late, late)
	}
}

// turn begins the tally of an epoch, and of those that the process has slept through.
func (ts *tallies) turn(closed int64, traffic api.Traffic) {
	oldest := closed - engine.TracedEpochs + 1
	next := closed
	if len(*ts) > 0 {
		next = min(max((*ts)[len(*ts)-1].epoch+1, oldest), closed)
	}
	*ts = slices.DeleteFunc(*ts, func(t tally) bool { return t.epoch < oldest || t.epoch >= closed })
	for ; next <= closed; next++ {
		*ts = append(*ts, tally{epoch: next, before: traffic})
	}
}

// during returns the traffic and the lateness of the tally at an index, given the traffic up to now.
func (ts tallies) during(at int, upTo api.Traffic) api.Traffic {
	if at+1 < len(ts) {
		upTo = ts[at+1].before
	}
	before := ts[at].before
	byKind := maps.Clone(upTo.SentBytesByKind)
	for kind, bytes := range before.SentBytesByKind {
		byKind[kind] -= bytes
	}
	maps.DeleteFunc(byKind, func(_ string, bytes uint64) bool { return bytes == 0 })
	return api.Traffic{
		SentDatagrams: upTo.SentDatagrams - before.SentDatagrams, SentBytes: upTo.SentBytes - before.SentBytes,
		ReceivedDatagrams: upTo.ReceivedDatagrams - before.ReceivedDatagrams, ReceivedBytes: upTo.ReceivedBytes - before.ReceivedBytes,
		ReceivedRowBytes: upTo.ReceivedRowBytes - before.ReceivedRowBytes, SentBytesByKind: byKind, LatenessSeconds: seconds(ts[at].late),
	}
}
