package own

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/wire"
	"peerstat/internal/protocol/wal"
)

// maxRetired is how many feeders are remembered beside the table. One new feeder a minute takes longer than doubtFor to fill it.
const maxRetired = 10 * MaxFeeders

// retiree is what is kept of a feeder for which the table, or a row's marks, have no room. It takes about a dozen bytes.
type retiree struct {
	hash, highest uint64
	// at was open at its last write.
	at int64
	// hasGaps is set unless this node has taken all its numbers from 1.
	hasGaps bool
}

func (f *feeder) retiree(id string) retiree {
	return retiree{xxhash.Sum64String(id), f.highest(), f.at, f.forgotten+f.borrowed > 0 || f.count() != f.highest()}
}

func (r retiree) compare(other retiree) int {
	return cmp.Or(cmp.Compare(r.at, other.at), cmp.Compare(r.highest, other.highest), cmp.Compare(r.hash, other.hash))
}

// feeder returns the one that a retiree stands for, which is blank for the zero value.
func (r retiree) feeder(lostIn int64) feeder {
	f := feeder{doubt: doubt{lostIn: lostIn}}
	if r.highest > 0 {
		f.runs, f.epoch, f.at, f.ticket = []run{{1, r.highest}}, r.at, r.at, wal.Needless
	}
	if r.hasGaps {
		f.forgotten = r.highest
	}
	return f
}

// find returns what is known of a feeder. Unless it is in the table, changes to the result are lost.
func (t *feeders) find(id string) *feeder {
	if f := t.byID[id]; f != nil {
		return f
	}
	return new(t.retired[xxhash.Sum64String(id)].feeder(t.lostIn))
}

// retire keeps a retiree, unless a later one of that feeder is known. When there are too many, the oldest go together.
func (t *feeders) retire(r retiree) {
	if r.highest == 0 || r.compare(t.retired[r.hash]) <= 0 {
		return
	}
	if t.retired == nil {
		t.retired = map[uint64]retiree{}
	}
	if t.retired[r.hash], t.changed = r, true; len(t.retired) > maxRetired {
		first := t.retirees()[MaxFeeders]
		t.dropRetired(func(r retiree) bool { return r.compare(first) < 0 })
	}
}

func (t *feeders) dropRetired(goes func(retiree) bool) {
	for hash, r := range t.retired {
		if goes(r) {
			delete(t.retired, hash)
			t.loseOthers(r.at)
		}
	}
}

// retirees returns them all with some more, the oldest first.
func (t *feeders) retirees(more ...retiree) []retiree {
	all := slices.AppendSeq(more, maps.Values(t.retired))
	slices.SortFunc(all, retiree.compare)
	return all
}

// register lists feeders in brief. Any other may have had writes taken up to the epoch lostIn.
type register struct {
	lostIn   int64
	retirees []retiree
}

// register returns that of all the feeders, so that their numbers outlast any of their marks.
func (t *feeders) register() register {
	var present []retiree
	for id, f := range t.byID {
		if f.runs != nil && f.borrowed == 0 {
			present = append(present, f.retiree(id))
		}
	}
	return register{t.lostIn, t.retirees(present...)}
}

// adopt adds what a register knows better.
func (t *feeders) adopt(from register) {
	ids := map[uint64]string{}
	for id := range t.byID {
		ids[xxhash.Sum64String(id)] = id
	}
	t.loseOthers(from.lostIn)
	for _, r := range from.retirees {
		if id, isPresent := ids[r.hash]; !isPresent {
			t.retire(r)
		} else if f := t.byID[id]; r.compare(f.retiree(id)) > 0 {
			t.replace(f, r.feeder(t.lostIn))
		}
	}
}

func (g register) append(b []byte) []byte {
	b = wire.AppendInt(binary.AppendVarint(b, g.lostIn), len(g.retirees))
	var at int64
	for _, r := range g.retirees {
		b = binary.AppendUvarint(binary.BigEndian.AppendUint64(b, r.hash), r.highest)
		b, at = wire.AppendBool(binary.AppendVarint(b, r.at-at), r.hasGaps), r.at
	}
	return b
}

func readRegister(r *wire.Reader) register {
	g, at := register{lostIn: r.Varint()}, int64(0)
	for range r.Int(maxRetired + MaxFeeders) {
		one := retiree{r.Uint64(), r.Uvarint(), at + r.Varint(), r.Bool()}
		g.retirees, at = append(g.retirees, one), one.at
	}
	return g
}
