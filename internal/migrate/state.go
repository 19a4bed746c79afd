// Package migrate reads what earlier releases stored in layouts that this one no longer writes.
// Whatever any release has stored must open, so nothing here may be deleted.
//
//	Stored by                  What                                 Read by
//	49d829f                    counts, in saved state 1             ReadCount
//	up to 25870f5              counts with changes, in state 2      ReadCount
//	up to 25870f5              the ledger in the state's trailer    ReadLedger
//	up to 25870f5              summaries saved at a stop            package leaves
//	up to 25870f5              a file for each final answer         package history
//
// Since then formats have grown only at their ends, so each has one reader, which takes a missing field for zero.
// Folders with earlier names are renamed by store.FleetFolders.
package migrate

import (
	"math"
	"slices"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
)

// AppendCount appends a region's count as format 2 of the saved state has it, with no fall and no changes.
func AppendCount(b []byte, region string, nodes int) []byte {
	return append(wire.AppendInt(wire.AppendBytes(b, region), nodes), 0, 0)
}

// ReadCount returns a region's count without the nodes that had left. Those that had stopped may have come back unseen.
func ReadCount(in *wire.Reader, format byte) (name string, nodes int, fell bool) {
	name, nodes, fell = string(in.Bytes(ident.MaxName)), min(in.Int(math.MaxInt32), summary.MaxNodes), in.Uvarint() > 0
	if format == 1 {
		return name, nodes, fell
	}
	changes := in.Int(in.Len())
	skip(in, min(changes, 1))
	for range changes {
		skip(in, 1)
		nodes -= in.Int(summary.MaxNodes)
		skip(in, 3)
	}
	return name, nodes, fell
}

// Ledger is what is still of use in the part of the saved state's trailer that comes before the roster.
type Ledger struct {
	// Copied is set if the counts come only from copies of other nodes' state.
	Copied bool
	// Keys are the nodes that 25870f5 surely expected, by region.
	Keys map[string]roll.Roll
	// RosterFollows is set if a later release wrote the trailer.
	RosterFollows bool
}

// AppendLedger appends what 25870f5 takes for an empty ledger of another epoch length. The roster must follow.
func AppendLedger(b []byte, copied bool) []byte {
	return append(wire.AppendBool(append(b, 0, 0, 0, 0), copied), 0, 0)
}

// ReadLedger reads what AppendLedger wrote, or all the rest of an earlier release's trailer.
func ReadLedger(in *wire.Reader) (l Ledger) {
	isOld := in.Varint() != 0
	in.Bool()
	for range in.Int(in.Len()) {
		ReadCount(in, 2)
		skip(in, 2*in.Int(in.Len()))
	}
	if in.Len() == 0 {
		return l
	}
	skipByRegion(in)
	if l.Copied, l.RosterFollows = in.Bool(), !isOld; l.RosterFollows {
		skip(in, 2)
	} else if rest := wire.NewReader(in.Take(in.Len())); rest.Len() > 0 {
		if l.Keys = readKeys(rest); rest.Err() != nil {
			l.Keys = nil // The counts do without them.
		}
	}
	return l
}

// readKeys reads the end of 25870f5's trailer: a region's last roll, and groups of nodes of which so many had fallen silent.
func readKeys(in *wire.Reader) map[string]roll.Roll {
	byRegion := map[string]roll.Roll{}
	skipByRegion(in)
	for range in.Int(in.Len()) {
		row, keys := total.ReadRegion(in), slices.Concat(readRoll(in), readRoll(in))
		skip(in, 4)
		for range in.Int(in.Len()) {
			if group := readRoll(in); in.Int(len(group)) == len(group) {
				keys = append(keys, group...)
			}
			skip(in, 4)
		}
		if row.Leaving == 0 {
			byRegion[row.Name] = roll.Of(keys...)
		}
	}
	return byRegion
}

func readRoll(in *wire.Reader) (keys []roll.Key) {
	var key roll.Key
	for range in.Int(2*in.Len()) / 2 {
		key += roll.Key(in.Uvarint())
		keys = append(keys, key)
	}
	return keys
}

// skipByRegion skips a list of region ids that each have two numbers.
func skipByRegion(in *wire.Reader) {
	for range in.Int(in.Len()) {
		in.Uint32()
		skip(in, 2)
	}
}

func skip(in *wire.Reader, numbers int) {
	for range numbers {
		in.Uvarint()
	}
}
