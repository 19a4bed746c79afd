package own

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"peerstat/internal/base/wire"
	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

// Until replicas among a majority have said whether its log is behind, a process trusts the log and takes writes. Those are guesses: they may repeat
// the writes of a process that the log knows nothing of, and are flagged if one turns up. The state of this check is logged, so later
// processes carry it on until one has the reply. It is in a mark too, in case the log is lost before that.

const (
	// Beyond maxGuessed metrics, the node as a whole is flagged.
	maxGuessed = 64
	// maxUnchecked bounds the boots that are remembered of processes which have had no reply.
	maxUnchecked = 16
	// uncheckedMark names the mark that carries an unchecked. No feeder has this name.
	uncheckedMark = "\xfd"
)

// unchecked is the state of a check that has had no reply yet. There is no such check if it has no boots.
type unchecked struct {
	// boots are those of the log's processes since the check began.
	boots []uint32
	// since is where the log ended then, or zero if it was new. known is the epoch of the latest mark that it has accounted for.
	since, known int64
	guessed      suspects
}

// suspects are the metrics of some writes, which are in the epochs from first to last.
type suspects struct {
	first, last int64
	keys        map[summary.Key]bool
}

// add reports whether the write has a new metric.
func (s *suspects) add(w *Write, epoch int64) (isNews bool) {
	for _, key := range summary.Keys(w.Batches) {
		if key.Kind == summary.Gauge {
			continue
		}
		if s.first, s.last = earliest(s.first, epoch), max(s.last, epoch); !s.keys[key] && len(s.keys) < maxGuessed {
			if s.keys == nil {
				s.keys = map[summary.Key]bool{}
			}
			s.keys[key], isNews = true, true
		}
	}
	return isNews
}

func (s *suspects) sorted() []summary.Key {
	return slices.SortedFunc(maps.Keys(s.keys), func(a, b summary.Key) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Kind, b.Kind))
	})
}

// flag marks some suspects incomplete in each of their minutes, and forgets them.
func (b *Book) flag(s *suspects) {
	if len(s.keys) == 0 {
		return
	}
	batches, epochs := []*summary.Batch{{Missing: s.sorted(), Lost: len(s.keys) == maxGuessed, BestEffort: true}}, b.host.Epochs
	earlier := len(b.amends)
	b.amend(b.host.ID, s.first, s.last, func(first, last int64) *body.Body {
		flags := replay{origin: summary.Origin{ID: b.host.ID}, source: settle.Source{ID: b.host.ID, Boot: b.madeUpBoot(b.madeUp)}}
		for epoch := first; epoch <= last; epoch++ {
			if epoch == first || epochs.MinuteOf(epoch) != epochs.MinuteOf(epoch-1) {
				flags.add(entry{epoch: epoch, Write: Write{Batches: batches}})
			}
		}
		return flags.end()
	})
	for i := earlier; i < len(b.amends); i++ {
		b.amends[i].Key = b.booked(b.amends[i].Key)
	}
	*s, b.feeders.changed = suspects{}, true
}

// beginUnchecked opens the question, or joins this process to it.
func (b *Book) beginUnchecked() {
	t, u := &b.feeders, &b.feeders.unchecked
	if u.boots == nil {
		u.since, u.known = b.check.logEnd, b.check.logEnd
	}
	u.boots, t.changed = append(u.boots[max(len(u.boots)+1-maxUnchecked, 0):], b.host.Boot), true
}

// noteGuess takes a write of some epoch, which repeats another if the log proves to be behind.
func (b *Book) noteGuess(w *Write, epoch int64) {
	t := &b.feeders
	if !b.check.wanted || b.check.confirmed || w.Feeder.ID == "" && w.BatchCheckpoint == nil {
		return
	}
	if end := b.check.logEnd; end > 0 { // A backlog is of any minute since.
		epoch = min(epoch, end-unsavedEpochs)
	}
	if t.changed = true; t.unchecked.guessed.add(w, epoch) {
		t.save(b.log)
	}
}

// isUnknown reports whether a row is of a process that the log has not accounted for, if it has marks from some epoch.
func (u *unchecked) isUnknown(boot uint32, epoch int64) bool {
	return u.boots != nil && epoch > u.known && !slices.Contains(u.boots, boot)
}

// retract follows the news that a process which the log lacked has taken writes up to some epoch. It flags the guessed writes, which may repeat those.
// If the log is older than that process, the log's batch checkpoints are out of date.
// Its recovered writes are then flagged too, since that process may have taken them again.
func (b *Book) retract(until int64) {
	c, u := &b.check, &b.feeders.unchecked
	if c.logEnd > 0 && until > max(u.since, b.feeders.joinedIn) && !c.hasStaleBatchCheckpoints {
		c.hasStaleBatchCheckpoints = true
		b.batchCheckpoints.last++ // The gap tells every later process too.
		b.noteBatchCheckpoint([]byte{})
		b.flag(&c.recovered)
	}
	u.guessed.last = max(u.guessed.last, b.open)
	b.flag(&u.guessed)
}

// heedGuesses flags what the processes of another log have guessed, if one that they knew nothing of had ended by then.
func (b *Book) heedGuesses(marks []signed) {
	c := &b.check
	for _, m := range marks {
		if m.Feeder != uncheckedMark || c.logged[m.row.Boot] || slices.Contains(c.heeded, m.row.Boot) {
			continue
		}
		r := wire.NewReader(m.State)
		if u := readUnchecked(r); r.Err() == nil && slices.ContainsFunc(marks, func(o signed) bool {
			return hasWrites(o.Mark) && u.isUnknown(o.row.Boot, o.Epoch) && c.endings[o.row.Boot].epoch < m.Epoch
		}) {
			c.heeded = append(c.heeded, m.row.Boot)
			b.flag(&u.guessed)
		}
	}
}

func (u *unchecked) append(b []byte) []byte {
	if b = wire.AppendInt(b, len(u.boots)); u.boots == nil {
		return b
	}
	for _, boot := range u.boots {
		b = binary.BigEndian.AppendUint32(b, boot)
	}
	for _, epoch := range []int64{u.since, u.known, u.guessed.first, u.guessed.last} {
		b = binary.AppendVarint(b, epoch)
	}
	b = wire.AppendInt(b, len(u.guessed.keys))
	for _, key := range u.guessed.sorted() {
		b = wire.AppendBytes(append(b, byte(key.Kind)), key.Name)
	}
	return b
}

func readUnchecked(r *wire.Reader) (u unchecked) {
	for range r.Int(maxUnchecked) {
		u.boots = append(u.boots, r.Uint32())
	}
	if u.boots == nil {
		return u
	}
	u.since, u.known, u.guessed = r.Varint(), r.Varint(), suspects{r.Varint(), r.Varint(), map[summary.Key]bool{}}
	for range r.Int(maxGuessed) {
		u.guessed.keys[summary.Key{Kind: summary.Kind(r.Byte()), Name: string(r.Bytes(r.Len()))}] = true
	}
	return u
}
