package total

import "slices"

// Expecting returns the total as a node shows it that knows some regions to have at least so many nodes.
// Its bytes and its digest stay those of the original.
func (t *Total) Expecting(least []Region) *Total {
	if len(least) == 0 {
		return t
	}
	shown := *t
	shown.least, shown.made = least, t.AsMade()
	expected := 0
	for _, r := range shown.Regions() {
		expected += r.Expected
	}
	shown.Expected = max(t.Expected, expected)
	return &shown
}

// AsMade undoes Expecting.
func (t *Total) AsMade() *Total {
	if t.made != nil {
		return t.made
	}
	return t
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
