package node

import (
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
	"peerstat/internal/protocol/recall"
	"peerstat/internal/protocol/series"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// settlement is the node's part in settling, and what it tells that of the live answers.
type settlement struct {
	*settle.Service
	// made are the totals that this node has made, of the epochs in flight, and that are not yet live rows.
	made []madeTotal
	// lastMade is the epoch of the last total that this node made. Inside a cut, the replicas may hear of that answer only from its maker.
	lastMade int64
	orphans  orphans
	// present are the regions in presentIn, which is a recent total.
	present   map[uint32]bool
	presentIn *total.Total
	turns     body.Turns
	// untaken has the weights of the node's own rows that have readings, and that no peer has taken.
	untaken map[settle.Key]uint64
	// writingOff counts the searches that may yet end in a write-off.
	writingOff int
	// progress is that of a stop, as of the last step.
	progress settle.Progress
}

type madeTotal struct {
	epoch       int64
	lane        engine.Lane
	fingerprint uint64
}

func (n *Node) newSettlement() *settle.Service {
	store := n.cfg.Rows
	if store == nil {
		store = &settle.Memory{}
	}
	return settle.New(settle.Host{
		Epochs: n.epochs, Now: &n.now, Rand: rand.New(rand.NewPCG(n.cfg.Seed, ident.Mix(n.cfg.Seed, 0, uint64(link.KindRows)))),
		Link: n.link, Boot: n.boot, Store: store, Figures: body.Figures{Epochs: n.epochs, Turns: &n.settlement.turns}, Offload: n.offload,
		Contacts: n.possibleReplicas, Joined: n.trusted, Fleet: n.members.Fleet, RegionSize: n.members.Expected, Turn: func() { n.putLiveRows(); n.adoptOrphans(); n.reportRoom() },
		Taken: n.taken, Lost: func(key settle.Key) { n.book.Lost(key) }, Outranked: n.clones.Outlived, IsApart: func() bool { return !n.isInQuorum() },
		Newest: func() time.Duration { return n.epochs.Open(n.time.Counted()) },
	})
}

// Rows counts the rows that the node holds for settlement. A node by itself has no peer to wait for.
func (n *Node) Rows() settle.Status {
	rows := n.settlement.Status()
	if n.contacts.Alone() {
		rows.Untaken = 0
	}
	return rows
}

// possibleReplicas yields the live contacts. It leaves out the regions that the latest answer lacks, since to find
// each of their contacts silent in turn would take a cut-off side minutes.
func (n *Node) possibleReplicas(abroad bool) iter.Seq[link.Peer] {
	contacts, s := n.contacts.Home(), &n.settlement
	if abroad {
		contacts = n.contacts.Far()
		if t := n.latest().Total; t != s.presentIn {
			if s.presentIn, s.present = t, nil; t != nil {
				s.present = map[uint32]bool{}
				for _, r := range t.Regions() {
					s.present[ident.RegionOf(r.Name)] = r.Present() > 0
				}
			}
		}
	}
	return func(yield func(link.Peer) bool) {
		for _, c := range contacts {
			if !c.Down && (!abroad || n.mayBePresent(c)) && !yield(c.Peer) {
				return
			}
		}
	}
}

// mayBePresent reports whether the latest answer may have a contact's region. Where an abridged minority's
// does not tell, the contact must have been heard of in the last minute.
func (n *Node) mayBePresent(c member.Contact) bool {
	s := &n.settlement
	if present, listed := s.present[c.ID.Region]; listed || s.present == nil || !s.presentIn.IsAbridged() {
		return present || s.present == nil
	}
	return total.Majority(s.presentIn.Counted+s.presentIn.Idle, s.presentIn.Expected) || c.Seen > n.now.Mono-time.Minute
}

// noteMade is engine.Host's Made.
func (n *Node) noteMade(epoch int64, lane engine.Lane, fingerprint uint64) {
	s := &n.settlement
	s.made = slices.DeleteFunc(s.made, func(m madeTotal) bool { return m.epoch == epoch && m.lane == lane })
	s.made, s.lastMade = append(s.made, madeTotal{epoch, lane, fingerprint}), epoch
}

// putLiveRows turns the answers that this node has made into live rows. They stand in for the processes' rows
// until those have come up the tree, and for good if some never do.
func (n *Node) putLiveRows() {
	s := &n.settlement
	s.made = slices.DeleteFunc(s.made, func(m madeTotal) bool {
		a := n.answer(m.epoch)
		if a.Total == nil {
			return a.Final || !series.Kept(m.epoch, n.calendar.open)
		}
		read, fingerprint := func() (*summary.Summary, error) { return a.Total.Summary(), nil }, a.Total.Fingerprint
		bytes := 0
		if m.lane != engine.Headline {
			fingerprint = n.sharding.store.Outline(m.epoch, m.lane).Fingerprint
		}
		if fingerprint == m.fingerprint && m.lane != engine.Headline {
			layers := n.sharding.store.Layers(m.epoch, m.lane, nil, series.Spare)
			if layers == nil {
				return !series.Kept(m.epoch, n.calendar.open)
			}
			read, bytes = func() (*summary.Summary, error) { return sumOfLayers(layers) }, sizeOfLayers(layers)
		}
		if fingerprint == m.fingerprint {
			n.putLive(m, a.Total, bytes, read)
			s.orphans.note(m, a.Total)
		}
		return fingerprint == m.fingerprint || a.Final
	})
}

func sizeOfLayers(layers [][]byte) (bytes int) {
	for _, layer := range layers {
		bytes += len(layer)
	}
	return bytes
}

func sumOfLayers(layers [][]byte) (*summary.Summary, error) {
	sums, err := recall.Sums(layers, nil)
	if err != nil {
		return nil, err
	}
	return sums[0], nil
}

// putLive makes the live rows of what read returns, for which it decodes so many bytes.
func (n *Node) putLive(m madeTotal, headline *total.Total, bytes int, read func() (*summary.Summary, error)) {
	expected := summary.Expectation{Nodes: headline.Expected, Stopped: n.members.StoppedBefore(headline)}
	key := settle.LiveKey(n.epochs, m.epoch, uint8(m.lane), m.fingerprint)
	var rows []settle.Row
	n.offload(func() {
		defer n.settlement.turns.Take(bytes)()
		s, err := read()
		if err != nil {
			return
		}
		var bodies [settle.MetricShards][]byte
		weight := uint64(max(s.Counted, 1)) // The summary can then go before briefs are made.
		if m.lane == engine.Headline {
			bodies, _ = body.Live(s, expected).Split()
		} else {
			bodies = body.SplitSeriesShard(s, expected)
		}
		for metricShard, b := range bodies {
			if key.MetricShard = uint8(metricShard); b != nil {
				rows = append(rows, settle.Row{Key: key, Weight: weight, Body: body.WithBrief(b)})
			}
		}
	}, func() {
		for _, row := range rows {
			n.settlement.Put(row)
		}
	})
}

// passing is stop.Rows.
type passing struct {
	*settle.Service
	node *Node
}

func (p passing) Progress() settle.Progress {
	if p.node.book.Busy() {
		return settle.LastCopies
	}
	return p.Service.Progress()
}

func (p passing) Untaken() int {
	rows := p.node.book.Withheld()
	for key := range p.node.settlement.untaken {
		if !p.IsTooOld(key) {
			rows++
		}
	}
	return rows
}

// taken is settle.Host's Taken.
func (n *Node) taken(key settle.Key, weight uint64) {
	if n.book.Taken(key, weight); weight >= n.settlement.untaken[key] {
		delete(n.settlement.untaken, key)
	}
}

// stepSettlement runs after the stop's step, so it sees a stop begin.
func (n *Node) stepSettlement() time.Duration {
	s := &n.settlement
	if !n.exit.Stopping() {
		return s.Step()
	}
	s.Stop()
	next, before := s.Step(), s.progress
	if s.progress = (passing{s.Service, n}).Progress(); s.progress != before {
		return n.now.Mono // so that the stop goes on
	}
	return next
}
