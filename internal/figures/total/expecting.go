package total

import "slices"

// ExpectsFewerThan returns those of the given regions that this total expects fewer nodes in. Clones come on top of either count.
func (t *Total) ExpectsFewerThan(known []Region) (least []Region) {
	rows := t.Regions()
	for _, k := range known {
		if at, found := findRow(rows, k.Name); !found || rows[at].Expected-rows[at].Clones < k.Expected {
			least = append(least, k)
		}
	}
	return least
}

// Expecting returns the total as a node shows it that knows some regions to have at least so many nodes.
// Its bytes and its digest stay those of the original.
func (t *Total) Expecting(least []Region) *Total {
	if len(least) == 0 {
		return t
	}
	shown := *t
	shown.least = least
	expected := 0
	for _, r := range shown.Regions() {
		expected += r.Expected
	}
	shown.Expected = max(t.Expected, expected)
	return &shown
}

// raise makes the rows expect what Expecting was given.
func (t *Total) raise(rows []Region) []Region {
	for _, k := range t.least {
		at, found := findRow(rows, k.Name)
		if !found {
			rows = slices.Insert(rows, at, Region{Name: k.Name})
		}
		rows[at].Expected = max(rows[at].Expected, k.Expected+rows[at].Clones)
	}
	return rows
}
