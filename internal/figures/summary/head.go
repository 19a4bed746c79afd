package summary

import (
	"cmp"
	"encoding/binary"
	"math"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
)

// The low bits of a summary's flags say what it has. Each later bit says that one of the
// head's counts follows, so that a count with its usual value costs nothing.
const (
	isHeadline = 1 << iota
	hasSenders
	hasLabels
	hasAbsences
	firstCount
)

const headCounts = 21

// Votes is what some nodes say of whether dormant votes may wake.
type Votes struct {
	// Blank is how many of the provisional nodes do not remember having voted.
	Blank int
	// Ended, unless it is 0, says that votes have ended which were cast so many epochs before the summary's, or earlier.
	Ended int
}

func (v Votes) plus(o Votes) Votes {
	return Votes{v.Blank + o.Blank, min(cmp.Or(v.Ended, o.Ended), cmp.Or(o.Ended, v.Ended))}
}

// hasTails is the flag of a count that is 1 if the folds' tails and the rankings follow the senders.
const hasTails = firstCount << 13

// counts returns the head's counts, each in a form that is usually 0. Two places are taken by counts that only saved summaries have.
func (h *Head) counts(flags int) [headCounts]int {
	return [...]int{
		h.Counted ^ 1, h.Counted ^ h.Feeding, h.Idle, h.SeriesShards, h.Leaving, h.Incomplete, h.Stopping, h.Clones,
		h.Epochs, int(h.Epoch - h.firstEpoch()), 0, 0, oneIf(h.Strangers), oneIf(flags&hasTails != 0), h.Awaiting, oneIf(h.Dated),
		h.Provisional, oneIf(h.MissesPeers), h.Dormant, h.Votes.Blank, h.Votes.Ended,
	}
}

func (h *Head) appendHead(b []byte, flags int) []byte {
	counts := h.counts(flags)
	for i, n := range counts {
		if n != 0 {
			flags |= firstCount << i
		}
	}
	b = wire.AppendInt(h.Prefix.Append(binary.AppendVarint(b, h.Epoch)), flags)
	for _, n := range counts {
		if n != 0 {
			b = wire.AppendInt(b, n)
		}
	}
	return binary.BigEndian.AppendUint64(b, h.Fingerprint)
}

// DecodeHead reads only the head of an encoded summary.
func DecodeHead(b []byte) (Head, error) {
	r := wire.NewReader(b)
	head, _ := readHead(r)
	return head, r.Err()
}

func readHead(r *wire.Reader) (h Head, flags int) {
	h = Head{Epoch: r.Varint(), Prefix: ident.ReadPrefix(r)}
	var c [headCounts]int
	flags = r.Int(math.MaxInt)
	for i := range c {
		if flags&(firstCount<<i) != 0 {
			c[i] = r.Int(math.MaxInt32)
		}
	}
	r.SkipFlagged(uint64(flags / (firstCount << len(c))))
	h.Counted, h.Feeding = c[0]^1, c[0]^1^c[1]
	h.Idle, h.SeriesShards, h.Leaving, h.Incomplete, h.Stopping, h.Clones, h.Epochs = c[2], c[3], c[4], c[5], c[6], c[7], c[8]
	if h.Epochs > 0 {
		h.FirstEpoch = h.Epoch - int64(c[9])
	}
	h.Strangers, h.Awaiting, h.Dated, h.Provisional, h.MissesPeers = c[12] != 0, c[14], c[15] != 0, c[16], c[17] != 0
	h.Dormant, h.Votes, h.Fingerprint = c[18], Votes{c[19], c[20]}, r.Uint64()
	if max(h.Counted+h.Idle, h.Clones, h.SeriesShards, h.Awaiting) > MaxNodes || max(h.Leaving, h.Stopping, h.Provisional+h.Dormant) > h.Counted+h.Idle || h.Votes.Blank > h.Provisional ||
		max(h.Feeding, h.Incomplete) > h.mostNodes() || h.Epochs > min(c[9]+1, maxEpochs) {
		r.Fail("counts contradict each other")
	}
	return h, flags
}
