package summary

import (
	"slices"
	"strings"
)

// DatedLimit returns how many names of a kind a node takes in one hour's dated writes, beside its established ones.
// One metric shard of a period has room for them, so none is dropped however the names and their dates are spread.
func (k Kind) DatedLimit() int { return plan{window: true}.room(k) }

// DatedNames holds a node's dated writes to DatedLimit. NodeLimit cannot, since each may be of another epoch. The zero value is empty.
type DatedNames struct {
	taken map[Key]struct{}
	kinds [knownKinds]int
}

// Admit notes the names of some valid batches, or returns a *RefusedError and notes none. Those that the roster or its fleet has take no room.
func (d *DatedNames) Admit(roster *Roster, batches []*Batch) error {
	if d.taken == nil {
		d.taken = map[Key]struct{}{}
	}
	established := Readings{Roster: roster}
	var fresh []Key
	for _, b := range batches {
		writes, _ := b.writes() // It is valid.
		for i := range writes {
			key := writes[i].Key
			if _, isTaken := d.taken[key]; isTaken || established.expects(key) {
				continue
			}
			if d.kinds[key.Kind] == key.Kind.DatedLimit() {
				d.release(fresh)
				return refuse(key, ErrLimit, "a node takes at most %d %ss an hour in dated writes, beside its established ones", key.Kind.DatedLimit(), key.Kind)
			}
			key.Name = strings.Clone(key.Name)
			d.taken[key], fresh = struct{}{}, append(fresh, key)
			d.kinds[key.Kind]++
		}
	}
	return nil
}

// Known returns those of some metrics that dated writes have had, or that are established.
func (d *DatedNames) Known(roster *Roster, keys []Key) []Key {
	established := Readings{Roster: roster}
	return slices.DeleteFunc(slices.Clone(keys), func(key Key) bool {
		_, isTaken := d.taken[key]
		return !isTaken && !established.expects(key)
	})
}

func (d *DatedNames) release(keys []Key) {
	for _, key := range keys {
		delete(d.taken, key)
		d.kinds[key.Kind]--
	}
}
