package member

import (
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/base/lean"
)

// admit inserts a contact if there is a place for it, and reports whether that place was a gap.
func (t *Table) admit(list *[]Contact, at int, c Contact) bool {
	insert := func() { *list, t.ungreeted = lean.Insert(*list, at, c), t.ungreeted || !c.Down }
	abroad := list == &t.far
	if !t.keeps(c.ID.Region) {
		return t.admitByDistance(at, c)
	}
	if !abroad && alike(t.home[:at], c) < Neighbours {
		insert()
		t.trimHome(c.Down)
		return true
	}
	start, end := t.group(*list, at, c.ID)
	stalest, held := t.stalest(*list, start, end, c.Down)
	var tooFewRelays, spareRelays bool
	if abroad && !c.Down {
		live := Live(t.far)
		tooFewRelays, spareRelays = live < leastFar, live > leastFar
	}
	switch {
	case spareRelays && held > perRegion:
		*list = slices.Delete(*list, stalest, stalest+1) // it was kept while few regions were known
	case tooFewRelays || held < t.quota(c) && len(t.far) < ident.MaxRegions*(perRegion+1):
		// Where a contact has just failed, the next may too: replacing it is no progress.
		gap := Live((*list)[start:end]) == end-start
		insert()
		return gap
	case stalest >= 0 && (c.Down || abroad && t.stranded() || t.replaces(c, (*list)[stalest])):
		insert()
		if stalest >= at {
			stalest++
		}
		*list = slices.Delete(*list, stalest, stalest+1)
	}
	return false
}

// replaces reports whether a live contact takes another's place, and if so counts that against the rate limit on replacements.
func (t *Table) replaces(c, old Contact) bool {
	isCharged := old.greeted || !t.filling
	if t.worth(old)+staleAfter >= t.worth(c) || isCharged && t.spent()+turnoverGap > t.now.Mono {
		return false
	}
	if isCharged {
		t.turnedOver = t.spent() + turnoverGap
	}
	return true
}

func (t *Table) spent() time.Duration { return max(t.turnedOver, t.now.Mono-maxTurnover*turnoverGap) }

// worth is how fresh a contact counts as. Abroad, each leading bit that its hash shares with the node's
// is worth staleAfter, so that nodes keep different contacts. By freshness alone, the few that
// everyone learned first are heard most, stay freshest, and get a whole fleet's traffic.
func (t *Table) worth(c Contact) time.Duration {
	if c.ID.Region == t.self.Region || c.Down {
		return c.Seen
	}
	return c.Seen + time.Duration(t.self.Shared(c.ID))*staleAfter
}

// alike counts the contacts that are up if c is, or down if c is.
func alike(contacts []Contact, c Contact) int {
	if c.Down {
		return len(contacts) - Live(contacts)
	}
	return Live(contacts)
}

func (t *Table) quota(c Contact) int {
	switch {
	case c.Down:
		return 1
	case c.ID.Region == t.self.Region:
		return perDistance
	}
	return perRegion
}

// group returns the stretch of the list around at that shares id's distance or other region.
func (t *Table) group(list []Contact, at int, id ident.ID) (start, end int) {
	depth := ident.RegionDepth
	if id.Region == t.self.Region {
		depth = t.self.Shared(id) + 1
	}
	p := id.Prefix(depth)
	for start = at; start > 0 && p.Has(list[start-1].ID); {
		start--
	}
	for end = at; end < len(list) && p.Has(list[end].ID); {
		end++
	}
	return start, end
}

// stalest counts a group's contacts in one state, and finds the one with the oldest news that is no neighbour.
func (t *Table) stalest(list []Contact, start, end int, down bool) (at, held int) {
	at, nearer := -1, Neighbours
	if start < end && list[start].ID.Region == t.self.Region {
		nearer = alike(list[:start], Contact{Down: down})
	}
	for i := start; i < end; i++ {
		if list[i].Down != down {
			continue
		}
		held++
		if nearer+held > Neighbours && (at < 0 || t.worth(list[i]) < t.worth(list[at])) {
			at = i
		}
	}
	return at, held
}

// trimHome drops the contact that a new neighbour has displaced, if its group is full without it.
func (t *Table) trimHome(down bool) {
	seen := 0
	for i, c := range t.home {
		if c.Down != down {
			continue
		}
		seen++
		if seen > Neighbours {
			start, end := t.group(t.home, i, c.ID)
			if stalest, held := t.stalest(t.home, start, end, down); held > t.quota(c) {
				t.home = slices.Delete(t.home, stalest, stalest+1)
			}
			return
		}
	}
}
