package roster

import (
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/roll"
	"peerstat/internal/figures/total"
	"peerstat/internal/migrate"
)

// Saved state has the regions' counts where earlier releases look for them, and the roster at the end of its trailer.

// Recalled is what saved state says of the fleet beside its counts.
type Recalled struct {
	// Seeds are those that its process was started with, or nil if it does not say.
	Seeds []string
	// Nodes is how many it lists as up, if that is more than it expects for no known reason.
	Nodes int
}

// Saved is the roster's part of saved state.
type Saved struct {
	seeded, copied bool
	// Fallen is set if any count had been lowered.
	Fallen bool
	seeds  []string
	floors []floor
	hubs   []uint32
	// parts are nil if an earlier release saved it. Keys are then those that it surely expected, by region.
	parts []part
	keys  map[string]roll.Roll
}

// AppendCounts appends the counts as format 2 of the saved state has them.
func (r *Roster) AppendCounts(b []byte) []byte {
	b = wire.AppendInt(wire.AppendBool(b, r.seeded), len(r.sizes))
	for _, s := range r.sizes {
		b = migrate.AppendCount(b, s.Name, s.Nodes)
	}
	return b
}

// ReadCounts reads those of a format. Each becomes a floor that has never fallen: in a slow upgrade the nodes that are
// still to come stop expecting those that have gone ahead, and that must not prevail among the upgraded.
func (s *Saved) ReadCounts(in *wire.Reader, format byte) {
	s.seeded = format == 1 || in.Bool()
	for range in.Int(min(ident.MaxRegions+maxEmptied, in.Len())) {
		name, nodes, fell := migrate.ReadCount(in, format)
		if s.Fallen = s.Fallen || fell; nodes > 0 {
			s.floors = append(s.floors, floor{Count: total.Count{Name: name, Expected: nodes}, id: ident.RegionOf(name)})
		}
	}
}

// AppendTrailer appends the seeds, an empty ledger for earlier releases, and the roster.
func (r *Roster) AppendTrailer(b []byte, seeds []string) []byte {
	b = wire.AppendInt(b, len(seeds))
	for _, seed := range seeds {
		b = wire.AppendBytes(b, seed)
	}
	b = migrate.AppendLedger(b, r.Copied())
	parts := make([]part, len(r.shards))
	for i, h := range r.shards {
		parts[i] = part{h.prefix, ending, h.entries, []uint32{0}, h.horizon, h.known, h.falls, 0}
	}
	b = append(appendFloors(b, r.all(), r.host.Now.Wall), entriesMessage(isLabelled, 0, parts...)...)
	if !r.IsWide() {
		return append(b, 0, 0) // no hubs, and no count of regions
	}
	return r.appendHubs(b)
}

// ReadTrailer reads what AppendTrailer wrote, or an earlier release's.
func (s *Saved) ReadTrailer(in *wire.Reader) {
	s.seeds = make([]string, in.Int(in.Len()))
	for i := range s.seeds {
		s.seeds[i] = string(in.Bytes(in.Len()))
	}
	ledger := migrate.ReadLedger(in)
	if s.copied, s.keys = ledger.Copied, ledger.Keys; ledger.RosterFollows {
		s.floors = readFloors(in)
		in.Uvarint() // the flags and the epoch of a roster message
		in.Uvarint()
		s.parts = readParts(in, 0)
		s.hubs = readHubs(in)
		orZero(in, ident.MaxRegions)
	}
}

// Estrange is for state that was saved with another epoch length. Its nodes are still expected, but what their processes did
// was in another fleet, with other rows. So a stop there may be a start here, and any word from this fleet outranks a sighting there.
func (s *Saved) Estrange() {
	for _, p := range s.parts {
		for i, e := range p.entries {
			if p.entries[i] = (entry{key: e.key, label: e.label, stamp: max(p.horizon, time.Millisecond)}); e.isTombstone() {
				p.entries[i].stamp, p.entries[i].stop = e.stamp, e.stop
				p.entries[i].bury(e.state, e.until)
			}
		}
	}
}

// Restore takes in saved state. The neighbours are the contacts in this node's region that were saved with it.
func (r *Roster) Restore(s *Saved, neighbours []ident.ID, savedAt time.Duration) {
	r.seeded, r.copied, r.Recalled.Seeds = s.seeded, s.copied, s.seeds
	for _, f := range s.floors {
		if s.parts == nil {
			f.named = r.closeOf(r.host.Epochs.At(savedAt) - 1)
		}
		r.put(f)
	}
	r.hubs, r.isPlaced = s.hubs, r.named(r.host.Region).Expected > 0
	r.followFloors()
	for _, p := range s.parts {
		h := r.copyFor(p.prefix, true)
		if h == nil {
			continue
		}
		for _, e := range p.entries {
			// No majority has outlasted this stop. If the whole fleet stopped, the others may be restarting out of reach.
			if e.state == stopped && e.missed == 0 && r.of(h.region()).dated <= h.closeOf(h.epochOf(e.stamp)) {
				e.state = up
			}
			h.put(e, 0)
		}
		h.trim(p.horizon)
		if h.behind, h.obeyed = true, r.of(h.region()).order; h.prefix == p.prefix {
			h.known, h.falls = p.known, p.falls
		}
	}
	if s.parts == nil && len(s.floors) > 0 {
		keys, expected := s.keys[r.host.Region], r.of(r.self.Region).Expected
		// Where an earlier release lacked keys, contacts that are as many as it counted are the region.
		if len(keys) < expected && len(neighbours)+1 == expected {
			for _, id := range neighbours {
				keys = append(keys, roll.KeyOf(id, true))
			}
		}
		for _, key := range append(keys, r.ownKey()) {
			r.home.put(entry{key: key, stamp: millis(savedAt) - time.Millisecond}, 0)
		}
	}
	for _, h := range r.shards {
		h.savedAt, h.savedWith = millis(savedAt), r.of(h.region()).Fingerprint
	}
	r.undate()
}

// doubtSaved is for a copy from disk, once peers' floors have come. If the region has had other nodes since, its names need not be
// those that the floor counts. So they are as good as new until another copy shows otherwise.
func (r *Roster) doubtSaved(h *held) {
	f := r.of(h.region())
	if h.savedAt == 0 || h.version > 0 || f.named < h.savedAt+(StopEpochs-1)*r.host.Epochs.Length || f.Fingerprint != 0 && f.Fingerprint == h.savedWith || f.Lacking == 0 {
		return
	}
	for i := range h.entries {
		if e := &h.entries[i]; e.since < f.named {
			e.since, e.basis = f.named, firstIdle
		}
	}
	h.savedAt, h.known, h.changes = 0, 0, h.changes+1
}
