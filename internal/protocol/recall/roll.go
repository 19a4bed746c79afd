package recall

import (
	"encoding/binary"
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
)

// A watcher that has just started, or is in another region, cannot tell whether a total counts the node that it watches.
// Nor can that node's next process. The region's roll can, so a query for missing nodes fetches it beside the scan.

// maxRoll is the largest region in which every member is told the whole roll.
const maxRoll = 1024

// ownRoll returns who is in a total from this node's region, or nil unless it knows them all.
func (sv *Service) ownRoll(epoch int64, fingerprint uint64) roll.Roll {
	best, inFlight := sv.Best(epoch)
	if !inFlight || best.Fingerprint != fingerprint {
		return nil
	}
	keys := sv.Roll(epoch)
	isWhole := func(r total.Region) bool { return r.Name == sv.Region && r.Counted == keys.Counted() }
	if !slices.ContainsFunc(best.Regions(), isWhole) {
		return nil
	}
	return keys
}

// fetchRoll asks a region's members in turn for its roll in a total, and calls done once, with nil if none has it.
func (sv *Service) fetchRoll(t *total.Total, row total.Region, members []link.Peer, until time.Duration, done func(roll.Roll)) {
	if len(members) == 0 || row.Counted == 0 || row.Counted > maxRoll || sv.Now.Mono >= until {
		done(nil)
		return
	}
	body := binary.BigEndian.AppendUint64(binary.AppendVarint(nil, t.Epoch), t.Fingerprint)
	sv.ask(members[0], opRoll, body, hasty, min(patience, until-sv.Now.Mono), func(r reply) {
		if keys, err := roll.Read(r.Reader, nil); err == nil && keys.Counted() == row.Counted {
			done(keys)
			return
		}
		sv.fetchRoll(t, row, slices.DeleteFunc(slices.Clone(members), func(p link.Peer) bool { return p == members[0] }), until, done)
	})
}

func (sv *Service) serveRoll(q request) {
	epoch, fingerprint := q.Varint(), q.Uint64()
	if q.Err() != nil {
		return
	}
	if keys := sv.ownRoll(epoch, fingerprint); keys != nil && keys.Counted() <= maxRoll {
		q.answer(keys.Append(nil, nil))
	} else {
		q.decline()
	}
}

// dropCounted drops the findings that a region's roll, or a part of it, refutes.
func (f *findings) dropCounted(region string, keys roll.Roll) {
	f.drop(func(o finding) bool {
		return o.why != present && keys.Has(roll.KeyOf(ident.Of(region, o.name), true))
	})
}
