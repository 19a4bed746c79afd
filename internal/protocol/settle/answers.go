package settle

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"peerstat/internal/protocol/link"
)

// AnswersShard has one row for each epoch of the last hour: the final answer that counts the most nodes.
//
// Every node makes these rows for itself, so they cost no datagrams on a calm day, and each disk has a copy. If every node
// also compared its copy with the primary's, that one's work would grow with the fleet. So only the replicas do, and
// any node that may have a row which they lack, until it hears that they have them all.
var AnswersShard = Shard{Level: Answer}

// When a fleet has restarted or healed, about volunteers nodes offer the replicas what their disks have.
const volunteers = 64

type answers struct {
	// sharing is set while the node has ties to the shard's replicas, and started once Retain has been called.
	sharing, started bool
	// from is the start of the oldest row that is wanted.
	from int64
}

// Remember stores an epoch's answer, unless the node has a heavier one. A final one replaces a peer's copy, whose caveats may differ.
func (s *Service) Remember(epoch int64, weight uint64, body []byte, final bool) {
	if !s.HasRoom() {
		return
	}
	row := Row{Key: s.answerKey(epoch), Weight: weight, Body: body}
	sh := s.shard(AnswersShard)
	switch e := s.keep(sh, row); {
	case e != nil && len(s.passed) == 0:
		e.unsure = 0 // On a calm day the replicas have the same, and otherwise the next check shows it.
	case e == nil && final && sh.weight(row.Key) == weight:
		s.Store.Put(row)
	}
	if s.passing {
		s.offer(sh)
	}
}

// ShareAnswer offers the replicas an epoch's answer, and has the node see to it that they have all the others.
func (s *Service) ShareAnswer(epoch int64) {
	if e := s.held(AnswersShard).find(s.answerKey(epoch)); e != nil {
		s.answers.sharing, e.unsure = true, math.MaxUint8
	}
}

func (s *Service) answerKey(epoch int64) Key {
	return Key{Source: Source(AnswersShard), Period: EpochOf(s.Epochs, epoch)}
}

// Healed is told that many more nodes are counted. The replicas may then lack answers, and those that were passed over are due a probe.
func (s *Service) Healed() {
	s.volunteer(volunteers)
	for _, t := range s.held(AnswersShard).ties {
		t.checked = false
	}
	for _, a := range s.passed {
		a.probedAt = min(a.probedAt, s.Now.Mono-longestProbeGap)
	}
}

// Retain drops the answers outside the epochs from first to last, and has the replicas compare the rest.
// Call it when the node has joined, and at each deadline, so that the shard keeps pace with epochs that are shorter than a beat.
func (s *Service) Retain(first, last int64) {
	a, sh := &s.answers, s.held(AnswersShard)
	a.from = EpochOf(s.Epochs, first).Start
	s.drop(sh, func(e *entry) bool {
		return e.Start < a.from || s.Epochs.At(time.Duration(e.End())*time.Second-1) > last
	})
	if a.sharing = a.sharing || s.keepsAnswers(); !a.started && len(sh.rows) > 0 {
		if s.volunteer(volunteers); !a.sharing {
			s.watchSaved(sh.rows)
		}
	}
	if a.started = true; len(sh.rows) > 0 && (!s.stopping || s.passing) {
		s.elect(sh)
	}
}

// volunteer has the node share its answers, at such odds that about n of the fleet would.
func (s *Service) volunteer(n int) {
	s.answers.sharing = s.answers.sharing || s.Rand.IntN(max(s.Fleet(), 1)) < n
}

// keepsAnswers reports whether the node is one of the shard's replicas, as far as its contacts show.
func (s *Service) keepsAnswers() bool {
	self, point, nearer := s.Link.Self(), AnswersShard.point().Node, 0
	for p := range s.Contacts(false) {
		if p.ID.Node^point < self.ID.Node^point {
			nearer++
		}
	}
	if nearer >= AnswersShard.copies() { // This spares most nodes of a large fleet a look at all its regions.
		return false
	}
	replicas, _ := s.choose(AnswersShard, AnswersShard.copies(), nil, nil)
	return slices.Contains(replicas, self)
}

// stopSharing is told that the node is no replica, and that all who are have its answers.
func (s *Service) stopSharing(sh *shard) {
	for _, t := range sh.ties {
		t.cut = true
	}
	s.answers.sharing, sh.ties = false, nil
}

// answersCutoff leaves each replica the time to make its own row of an epoch, before it is offered another's.
func (s *Service) answersCutoff() int64 {
	return EpochOf(s.Epochs, s.Epochs.FirstInFlight(s.Now.Wall-min(time.Second, s.Epochs.Length/2))).Start
}

// ReadAnswers reads the answers of the epochs from first to last, from the replicas or from the node's own store. It calls done once.
func (s *Service) ReadAnswers(first, last int64, fromReplicas bool, done func([]Row, error)) {
	q := Query{Shard: AnswersShard, From: EpochOf(s.Epochs, first).Start, To: EpochOf(s.Epochs, last).End(), Step: Verbatim}
	if fromReplicas {
		s.Read(q, done)
	} else {
		s.readLocal(q, s.newLoader(new(atomic.Bool)), done)
	}
}

// Verbatim is the Step of a Query whose result is the shard's rows of single epochs, as they are.
// Live rows of several epochs give ErrTooLarge if they take over maxPage, and can then be read an epoch at a time.
const Verbatim = -1

// A reader holds the pages of all metric shards at once, for the sake of one epoch.
const maxPage = 2 << 20

func (q Query) verbatim(index []entry, store Store) (rows []Row, missed misses, err error) {
	var keys []Key
	for _, e := range index {
		if _, inside := q.step(e.Period); inside && e.Span == Epoch {
			keys = append(keys, e.Key)
		}
	}
	canBeSplit := q.Shard != AnswersShard && len(keys) > 0 && keys[0].Period != keys[len(keys)-1].Period
	var bytes int64
	for _, key := range keys {
		if bytes += store.Size(key); canBeSplit && bytes > maxPage {
			return nil, missed, ErrTooLarge
		}
	}
	if rows = missed.get(store, keys...); missed.unread != nil {
		err = ErrUnreached
	}
	return rows, missed, err
}

// bystanders returns a few contacts whose answers a read weighs beside the replicas'. New replicas may have yet to be given
// the rows that every older node has.
func (s *Service) bystanders() (peers []link.Peer) {
	const each = 6
	for _, abroad := range []bool{false, true} {
		some := slices.Collect(s.Contacts(abroad))
		s.Rand.Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
		peers = append(peers, some[:min(len(some), each)]...)
	}
	return peers
}
