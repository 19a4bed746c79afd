package node

import (
	"maps"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/past"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/series"
)

const (
	// ownEpochs is how many closed epochs' own readings a node keeps, and as many totals stay decoded.
	ownEpochs = 3
	// readPatience is how long a read waits for its figures.
	readPatience = 8 * time.Second
	// What has been read is fetched in each epoch for interestFor, which outlasts a slow scraper's interval, and for two epochs more.
	interestFor = 70 * time.Second
	// maxReads bounds the reads that wait, and maxInterests the names that are remembered as lately read.
	maxReads, maxInterests = 4096, 1024
)

// Ask says what to read.
type Ask struct {
	// Epoch is nil for the latest.
	Epoch *int64
	// Metrics are names, of any kind. None selects all.
	Metrics []string
	// Labels, if there are any, are the only ones that the result must tell apart. No label is named "".
	Labels []string
	// Window, if not zero, asks for the figures of the epochs in that span, ending with Epoch.
	Window time.Duration
	// End, if not zero, ends a window of whole minutes in place of Epoch. It counts from 1970, and is on a minute.
	// With a Step, of which both it and Window are multiples, the result is only Steps.
	End, Step time.Duration
	// Cuts keeps the ends of such a window where they are, though only counters may be kept by less than the hour there.
	Cuts bool
	// Live makes a window the sum of its epochs' live answers, with nothing from the settled view.
	ByRegion, Live bool
	// Once keeps the metrics from being fetched ahead in later epochs, as those of other reads are.
	Once bool
}

// Result is an answer with the figures that were asked for. If its Total is nil, so is all else.
type Result struct {
	Answer
	Figures series.Figures
	// Regions add up to Figures, and follow the order of Total.Regions. They are set for Ask.ByRegion.
	Regions []RegionFigures
	// Window is set for Ask.Window. Then the Answer is that of the window's last epoch.
	Window *Window
	// Steps are the windows that Ask.Step asks for, oldest first. Those with no figures are left out.
	Steps []Result
	// StepsMissing is set if some are left out because their rows were dropped for room, or have not come.
	StepsMissing bool
}

// RegionFigures is one region's share of a Result.
type RegionFigures = past.Region

// Window says which epochs a Result's figures are over.
type Window = past.Window

// reads is the state behind Read, Watch and Own.
type reads struct {
	pending []*read
	watches []*Watch
	// asked says until when each name that has been read is fetched. The empty name stands for all.
	asked map[string]time.Duration
	// due is when reads and watches next need a look, if no figures come before.
	due time.Duration

	own     []ownReadings
	decoded []decoded
}

type read struct {
	ask   Ask
	done  func(Result, error)
	until time.Duration
	// refilled is set once peers have been asked for an epoch that the node sat out.
	refilled bool
}

// decoded is a total's summary. All readers get the same one.
type decoded struct {
	digest  uint64
	summary *summary.Summary
}

func (r *reads) waiting() bool { return len(r.pending)+len(r.watches)+len(r.asked) > 0 }

type ownReadings struct {
	epoch int64
	get   func() *summary.Summary
}

func (r *reads) keepOwn(epoch int64, get func() *summary.Summary) {
	r.own = append(slices.Delete(r.own, 0, max(len(r.own)+1-ownEpochs, 0)), ownReadings{epoch, get})
}

func (r *reads) headline(t *total.Total) *summary.Summary {
	at := slices.IndexFunc(r.decoded, func(d decoded) bool { return d.digest == t.Digest })
	var d decoded
	if at >= 0 {
		d = r.decoded[at]
		r.decoded = slices.Delete(r.decoded, at, at+1)
	} else {
		d = decoded{t.Digest, t.Summary()}
	}
	r.decoded = append(slices.Delete(r.decoded, 0, max(len(r.decoded)-ownEpochs, 0)), d)
	return d.summary
}

// result returns an answer with the selected figures, which are whole if the state is series.Stale or better.
func (n *Node) result(a Answer, metrics []string, effort series.Effort) (Result, series.State) {
	if a.Total == nil {
		return Result{Answer: a}, series.Current
	}
	figures, state := n.sharding.store.Figures(n.reads.headline(a.Total), metrics, effort)
	if a.Final && state == series.Stale {
		state = series.Absent // all nodes must end on the same figures
	}
	return Result{Answer: a, Figures: figures}, state
}

// unfetched is the answer for an epoch whose selected metrics are not all here.
func (n *Node) unfetched(a Answer, state series.State) Result {
	reason := "the labelled metrics of that epoch could not be fetched from the nodes that hold them"
	switch {
	case state == series.Unknown && a.Final:
		reason = "gossip about the labelled metrics did not settle before the deadline"
	case state == series.Unknown:
		reason = "gossip about the labelled metrics has not settled yet"
	}
	return Result{Answer: Answer{Epoch: a.Epoch, Final: a.Final, Reason: reason}}
}

// Read calls done once, when the node holds every metric selected, or has no answer, or gives up
// fetching what it lacks. The latest epoch is the newest of which it can have them all. Done must not call the node.
func (n *Node) Read(now clock.Time, ask Ask, done func(Result, error)) {
	n.catchUp(now)
	n.advance(now)
	defer n.step()
	r := &read{ask: ask, done: done, until: now.Mono + readPatience}
	switch finished := n.tryRead(r); {
	case finished:
	case len(n.reads.pending) >= maxReads:
		done(Result{}, recall.ErrBusy)
	default:
		n.reads.pending, n.reads.due = append(n.reads.pending, r), min(n.reads.due, now.Mono+recheck)
	}
	if !ask.Once && ask.End == 0 {
		n.noteInterest(ask.Metrics)
	}
}

func (n *Node) noteInterest(metrics []string) {
	r := &n.reads
	if r.asked == nil {
		r.asked = map[string]time.Duration{}
	}
	if len(metrics) == 0 {
		metrics = []string{""}
	}
	for _, name := range metrics {
		if _, known := r.asked[name]; known || len(r.asked) < maxInterests {
			r.asked[name] = n.now.Mono + interestFor + 2*n.cfg.Epoch
		}
	}
}

// tryRead finishes a read if it can, or leaves it to readPast, and otherwise has what it lacks fetched.
func (n *Node) tryRead(r *read) bool {
	if r.ask.End > 0 {
		n.readMinutes(r)
		return true
	}
	a := n.latest()
	if r.ask.Epoch != nil {
		a = n.answer(*r.ask.Epoch)
	}
	// A window or a breakdown fetches for itself, and only needs the totals of its last epoch.
	gathers, enough, effort := r.ask.Window > 0 || r.ask.ByRegion, series.Stale, series.Hurry
	if gathers {
		enough = series.Absent
	}
	if gathers || a.Final {
		effort = series.Peek
	}
	result, state := n.result(a, r.ask.Metrics, effort)
	// Series shards come later than the headline, so the epoch before may be the latest for now.
	for epoch, best := a.Epoch-1, state; r.ask.Epoch == nil && state < enough && epoch >= n.calendar.open-2; epoch-- {
		if best > series.Unknown {
			effort = series.Peek
		}
		if earlier := n.answer(epoch); earlier.Total != nil {
			result, best = n.result(earlier, r.ask.Metrics, effort)
			if best >= enough {
				a, state = earlier, best
			}
		}
	}
	switch {
	case a.Total == nil && r.ask.Epoch != nil && !r.refilled && n.trusted() && !a.Final && a.Epoch < n.epochs.FirstInFlight(n.now.Wall):
		n.refillFor(r)
	case a.Total == nil || state >= enough && !gathers:
		r.done(result, nil)
	case a.Final || state >= enough:
		n.readPast(r, a)
	case state == series.Absent && r.ask.Epoch != nil && n.now.MonoAt(n.epochs.Deadline(a.Epoch)) < r.until+readPatience/2 && n.now.Mono < r.until+readPatience:
		return false // from the deadline on, the series shard's replicas can be found even if its roots are dead
	case n.now.Mono >= r.until:
		r.done(n.unfetched(a, state), nil)
	default:
		return false
	}
	return true
}

// recheck is how often reads and watches that wait are looked at, since some wait only for time to pass.
const recheck = 250 * time.Millisecond

// stepReads fetches what is watched or has lately been read, and finishes what waited for it.
func (n *Node) stepReads() time.Duration {
	r := &n.reads
	if changed := n.sharding.store.Changed(); !r.waiting() {
		return clock.Never
	} else if !changed && n.now.Mono < r.due {
		return r.due
	}
	r.due = clock.Never
	n.prefetch()
	r.pending = slices.DeleteFunc(r.pending, n.tryRead)
	waits := len(r.pending) > 0
	for _, w := range r.watches {
		waits = n.stepWatch(w) || waits
	}
	if waits {
		r.due = n.now.Mono + recheck
	}
	return r.due
}

// prefetch asks for all the metrics of interest at once, in the epochs that have closed since the last one to end.
func (n *Node) prefetch() {
	r := &n.reads
	maps.DeleteFunc(r.asked, func(_ string, until time.Duration) bool { return until <= n.now.Mono })
	names := slices.Collect(maps.Keys(r.asked))
	for _, w := range r.watches {
		names = append(names, w.metrics...)
		if len(w.metrics) == 0 {
			names = append(names, "")
		}
	}
	if len(names) == 0 {
		return
	}
	if slices.Contains(names, "") {
		names = nil
	}
	for _, d := range n.answers.open {
		if d.latest.SeriesShards > 0 {
			n.sharding.store.Figures(r.headline(d.latest), names, series.Follow)
		}
	}
}

// Own returns all of this node's own readings of one of the last three closed epochs, or nil.
func (n *Node) Own(now clock.Time, epoch int64) *summary.Summary {
	n.catchUp(now)
	if at := slices.IndexFunc(n.reads.own, func(o ownReadings) bool { return o.epoch == epoch }); at >= 0 {
		return n.reads.own[at].get()
	}
	return nil
}
