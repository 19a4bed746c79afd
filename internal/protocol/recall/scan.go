package recall

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
)

const (
	// maxFindings bounds what is listed of one region. With the longest names it fits one message.
	maxFindings = 1900
	// A node takes part in at most maxScans scans at once.
	maxScans = 64
	// hopMargin, and two timeouts, is the time that each hop keeps back for its reply.
	hopMargin = 40 * time.Millisecond
	// delegateTries is how many members of a cluster are asked in turn to scan it.
	delegateTries = 4
)

// absence is a State on the wire.
type absence uint8

const (
	silent absence = iota
	left
	// restarted is a process that started in the epoch asked about.
	restarted
	// restartedSince is one that started later, so the node may have been counted.
	restartedSince
	// stopped is a process that said goodbye. Its node stays expected for a few epochs.
	stopped
	// paused is a process that is up, and did not run at the close.
	paused
	// unheard is one that is up, and knows of no reason why it is not counted.
	unheard
	// present overrules a watcher that cannot reach the node. Only small regions can afford to say it.
	present
	// departed is a stopped one that is no longer expected. The asker works it out, so it does not travel.
	departed
)

var absences = [...]struct {
	state  State
	reason string
}{
	silent:         {Silent, "it does not answer: it has crashed, is paused, is cut off or has a wrong clock"},
	left:           {Left, "it was told to leave"},
	restarted:      {Restarted, "it sat out the epoch in which it started, or in which its clock or name was put right"},
	restartedSince: {Restarted, "it has started again since"},
	stopped:        {Silent, "it stopped cleanly, and is expected for a few more epochs"},
	paused:         {Late, "its process did not run at the close: it was paused, or its host is short of CPU"},
	unheard:        {Late, "its readings did not get through in time: it was cut off, or the network is slow or lossy"},
	departed:       {Stopped, "it stopped cleanly, and has not come back"},
}

func (a absence) reason() string { return absences[a].reason }

func (a absence) isNewProcess() bool { return a == restarted || a == restartedSince }

// finding is a watcher's word on a watched node.
type finding struct {
	name string
	why  absence
	// heard and seen are the watched node's, in Unix seconds.
	heard, seen int64
	// isNew is the node's own word that the fleet may not have expected it.
	isNew bool
}

// question asks which nodes of a region an epoch does not count.
type question struct {
	region uint32
	epoch  int64
	// counted is how many nodes the asker's total has in all.
	counted int
}

// findings is what some watchers have said.
type findings struct {
	list      []finding
	truncated bool
	// replied is set if they are what a peer sent.
	replied bool
	// proven is set if the region's whole roll lacks every one of them.
	proven bool
}

// add merges in more findings, keeping for each node the word of whoever heard from it last.
func (f *findings) add(more findings) {
	f.list = append(f.list, more.list...)
	slices.SortFunc(f.list, func(a, b finding) int {
		return cmp.Or(strings.Compare(a.name, b.name), cmp.Compare(b.weight(), a.weight()), cmp.Compare(b.why, a.why))
	})
	merged := f.list[:0]
	for _, o := range f.list {
		if len(merged) == 0 || merged[len(merged)-1].name != o.name {
			merged = append(merged, o)
		} else if best := &merged[len(merged)-1]; best.why == o.why {
			best.seen, best.isNew = max(best.seen, o.seen), best.isNew || o.isNew
		}
	}
	f.list = merged
	f.truncated = f.truncated || more.truncated || len(f.list) > maxFindings
	f.list = atMost(f.list, maxFindings)
}

// weigh ranks accounts of a node by when it was last heard. It favours a goodbye, since other watchers may hear the same process a little later.
func (a absence) weigh(heard time.Duration) time.Duration {
	if a == silent {
		return heard - 2*patience
	}
	return heard
}

func (f finding) weight() time.Duration { return f.why.weigh(time.Duration(f.heard) * time.Second) }

func (f findings) append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendBool(b, f.truncated), len(f.list))
	for _, o := range f.list {
		b = binary.AppendVarint(append(wire.AppendBytes(b, o.name), byte(o.why)), o.heard)
		b = binary.AppendVarint(b, o.seen-o.heard)
	}
	for _, o := range f.list {
		b = wire.AppendBool(b, o.isNew)
	}
	return b
}

func readFindings(r *wire.Reader) findings {
	f := findings{truncated: r.Bool(), replied: true}
	for range r.Int(maxFindings) {
		o := finding{name: readName(r), why: absence(r.Int(int(present))), heard: r.Varint()}
		o.seen = o.heard + r.Varint()
		f.list = append(f.list, o)
	}
	if r.Len() > 0 { // An earlier release does not say.
		for i := range f.list {
			f.list[i].isNew = r.Bool()
		}
	}
	if r.Err() != nil {
		return findings{}
	}
	return f
}

// delegate has one of the peers scan a cluster that they are in, and calls done once by the given time.
// The next is asked as soon as one is overdue, but that one may yet be reached through a relay.
func (sv *Service) delegate(peers []link.Peer, about question, cluster ident.Prefix, until time.Duration, done func(findings)) {
	open, finished := 0, false
	var next func()
	next = func() {
		var budget time.Duration
		if len(peers) > 0 {
			budget = until - sv.Now.Mono - hopMargin - 2*sv.Link.Timeout(peers[0])
		}
		if finished || budget <= 0 {
			if !finished && open == 0 {
				finished = true
				done(findings{})
			}
			return
		}
		body := binary.AppendVarint(binary.BigEndian.AppendUint32(nil, about.region), about.epoch)
		body = wire.AppendInt(cluster.Append(wire.AppendInt(body, about.counted)), int(budget.Milliseconds()))
		c := &call{op: opScan, to: peers[0], temper: patient, until: until, ackBy: sv.Now.Mono + sv.silence(peers[0]), overdue: next}
		c.done = func(r reply) {
			open--
			if f := readFindings(r.Reader); !r.ok() {
				next()
			} else if !finished {
				finished = true
				done(f)
			}
		}
		open, peers = open+1, peers[1:]
		sv.call(c, body)
	}
	next()
}

// serveScan checks the node's own watched nodes, and passes the rest of the cluster on in parts that halve in size.
func (sv *Service) serveScan(q request) {
	about, cluster := question{q.Uint32(), q.Varint(), q.Int(summary.MaxNodes)}, ident.ReadPrefix(q.Reader)
	budget := min(time.Duration(q.Int(math.MaxInt32))*time.Millisecond, queryFor)
	if q.Err() != nil {
		return
	}
	if cluster == ident.Fleet || !cluster.Has(sv.Self.ID) || !sv.Joined() || sv.retiring || sv.missing.scans >= maxScans {
		q.decline()
		return
	}
	var found findings
	answered := false
	answer := func() {
		if !answered {
			answered = true
			sv.missing.scans--
			q.answer(found.append(nil))
		}
	}
	sv.missing.scans++
	sv.After(budget, answer)
	all := newGroup(answer)
	take := func(f findings) {
		// The roll of a node that was cut off is of another total, which counts that node.
		if best, _ := sv.Best(about.epoch); best.Total != nil && 2*best.Counted > about.counted {
			f.dropCounted(sv.Region, sv.Roll(about.epoch))
		}
		found.add(f)
		all.finish()
	}
	// A new process may have no watcher yet, and only it can tell whether it is a newcomer.
	if why := sv.ownAccount(about.epoch, about.counted); about.region == sv.Self.ID.Region && why.isNewProcess() {
		own := sv.findingOn(sv.asWatched(why), why)
		own.isNew = sv.MayBeNew()
		found.add(findings{list: []finding{own}})
	}
	// Only the watched nodes that may be up, and are not known to be counted, are pinged.
	lastStart := sync.OnceValue(func() time.Duration { return sv.lastStart(about) })
	for _, d := range sv.watch.watching {
		switch {
		case d.ID.Region != about.region:
		case !sv.Counts(about.epoch, d.ID) && d.gone != silent && d.goneAt > lastStart():
			found.add(findings{list: []finding{sv.findingOn(d, d.gone)}})
		case !sv.Counts(about.epoch, d.ID):
			all.add()
			sv.check(d, about, func() { take(sv.judge(d, about.epoch)) })
		case sv.hasFarWatchers(d):
			// The roll is proof, so it is dated after all that other watchers may hear during the query.
			now, later := int64(sv.Now.Wall/time.Second), int64((sv.Now.Wall+queryFor)/time.Second)
			found.add(findings{list: []finding{{name: d.name, why: present, heard: later, seen: now}}})
		}
	}
	for depth := cluster.Depth(); depth < ident.LeafDepth; depth++ {
		sibling := ident.ID{Region: sv.Self.ID.Region, Node: sv.Self.ID.Node ^ 1<<(63-depth)}.Prefix(depth + 1)
		// Ids are spread evenly, so the other half of a cluster is seldom empty if this half is crowded.
		crowded := member.Live(sv.Contacts.In(sv.Self.ID.Prefix(depth+1))) >= delegateTries
		if members := sv.membersOf(sibling); len(members) > 0 || crowded {
			all.add()
			sv.scanPart(members, about, sibling, sv.Now.Mono+budget, take)
		}
	}
	all.finish()
}

// scanPart is delegate for the node's contacts in a cluster. If none replies, it looks for other members.
func (sv *Service) scanPart(members []link.Peer, about question, cluster ident.Prefix, until time.Duration, done func(findings)) {
	sv.delegate(members, about, cluster, until, func(f findings) {
		if f.replied || sv.Link.KeepsPausing() {
			done(f)
			return
		}
		sv.walk(&walk{target: cluster.First(), want: 2 * delegateTries, until: min(until, sv.Now.Mono+patience), done: func(nearest []*candidate) {
			others := slices.DeleteFunc(peersOf(nearest), func(p link.Peer) bool { return !cluster.Has(p.ID) })
			sv.delegate(others, about, cluster, until, done)
		}})
	})
}

// membersOf returns whom to try in a cluster: live contacts first.
func (sv *Service) membersOf(cluster ident.Prefix) []link.Peer {
	var up, down []link.Peer
	for _, c := range sv.Contacts.In(cluster) {
		if c.Down {
			down = append(down, c.Peer)
		} else {
			up = append(up, c.Peer)
		}
	}
	return atMost(append(up, down...), delegateTries)
}

func (sv *Service) hasFarWatchers(d *watched) bool {
	return d.ID.Region != sv.Self.ID.Region || sv.Ledger.Expected(sv.Region) <= smallRegion
}

// lastStart returns the monotonic time after which no process is known to have started in the region asked about, up to that
// epoch. A node that said goodbye later is still gone. To ping each of those after a mass stop would use up the allowance.
func (sv *Service) lastStart(about question) time.Duration {
	for epoch := about.epoch; ; epoch-- {
		e, known := sv.Best(epoch)
		if !known {
			e, known = sv.Archive.Get(epoch)
		}
		if !known || slices.ContainsFunc(e.Regions(), func(r total.Region) bool {
			return r.Idle+r.Starting > 0 && ident.RegionOf(r.Name) == about.region
		}) {
			return sv.Now.MonoAt(sv.Epochs.Close(epoch))
		}
	}
}

func (sv *Service) findingOn(d *watched, why absence) finding {
	unix := func(mono time.Duration) int64 { return int64((sv.Now.Wall - sv.Now.Mono + mono) / time.Second) }
	return finding{name: d.name, why: why, heard: unix(d.heard), seen: unix(d.seen)}
}

// judge returns the finding, if any, on a watched node that has been checked.
func (sv *Service) judge(d *watched, epoch int64) findings {
	var why absence
	switch p := d.probe; {
	case p.silent:
		why = d.gone
	case p.up && p.about.epoch == epoch && p.why != present:
		why = p.why
	case p.up && sv.hasFarWatchers(d):
		why = present
	default:
		return findings{}
	}
	return findings{list: []finding{sv.findingOn(d, why)}}
}
