package summary

// Census says whom a window counts.
type Census struct {
	// The window spans Epochs epochs from First on. Missing ones count no node, and Unheard ones are those of them in which
	// no node says that it sat out either. Partial ones count some, but under 90% of those expected.
	First                             int64
	Epochs, Missing, Unheard, Partial int
	// Restarts is how many epochs had a process stop, or lose input as in a crash. Its successor may have taken writes there too.
	Restarts int
	// Lapses is how many epochs are still owed in which a node had just aged out, or a process was displaced from its name. It may have writes for any later epoch too.
	Lapses int
	// Debts are whom the processes' own view waits for.
	Debts *Debts
	// WrittenOff is how many nodes were given up without having delivered. offAtFirst are those of the first epoch, and staysOff as in Arrears for the last.
	WrittenOff, offAtFirst, staysOff int
	// Lead is how many of the first epochs are known to count no node in any view.
	Lead int
	// Filled is the most that Metric.Filled can be.
	Filled int
	// founding is set if the first epoch that is heard of is the fleet's first. Nobody can speak for those before it, so they are not Unheard.
	founding bool
	// Counted and Expected are those of the epoch that counts the fewest nodes, and Feeding is the lowest epoch's.
	// MostExpected and Incomplete are the highest epoch's. Missing epochs are in none of these.
	Counted, Expected, MostExpected, Feeding, Incomplete int
	// beyond is what Known has more than Expected. It may be negative.
	beyond int
	// NodeEpochs adds up the epochs' counted nodes, and Owed their expected nodes that have not been heard from.
	NodeEpochs, Owed int64
}

// Coverage is how many nodes reported a metric whole in an epoch, and how many nodes that epoch expected.
type Coverage struct{ Whole, Expected int }

// Lower returns the lower of two coverages. The zero value stands for none.
func (c Coverage) Lower(other Coverage) Coverage {
	if c.Expected == 0 || int64(other.Whole)*int64(c.Expected) < int64(c.Whole)*int64(other.Expected) {
		return other
	}
	return c
}

// Last returns the window's last epoch.
func (c Census) Last() int64 { return c.First + int64(c.Epochs) - 1 }

// CountsNodes reports whether any epoch counts a node.
func (c Census) CountsNodes() bool { return c.Missing < c.Epochs }

// HasFounding reports whether the first epoch that is heard of is the fleet's first.
func (c Census) HasFounding() bool { return c.founding }

// Known returns the fewest nodes that any epoch which is not missing has expected or heard from.
func (c Census) Known() int { return c.Expected + c.beyond }

// then returns the census of c's epochs and of those that follow them.
func (c Census) then(next Census) Census {
	sum := c.worst(next)
	sum.Epochs, sum.Missing, sum.Unheard = c.Epochs+next.Epochs, c.Missing+next.Missing, c.Unheard+next.Unheard
	sum.Partial, sum.Restarts, sum.Lapses = c.Partial+next.Partial, c.Restarts+next.Restarts, c.Lapses+next.Lapses
	sum.debtsThen(c, next)
	sum.NodeEpochs, sum.Owed = c.NodeEpochs+next.NodeEpochs, c.Owed+next.Owed
	sum.Lead = c.Lead + next.Lead*oneIf(c.Lead == c.Epochs)
	if sum.Filled = next.Filled; c.Filled > 0 {
		sum.Filled = c.Filled + next.Missing
	}
	if next.founding && c.Unheard == c.Epochs {
		sum.founding, sum.Unheard = true, next.Unheard
	}
	return sum
}

// worst returns c with the lowest or highest counts of nodes that either has.
func (c Census) worst(other Census) Census {
	if !other.CountsNodes() {
		return c
	}
	known := min(c.Known(), other.Known())
	if !c.CountsNodes() {
		c.Counted, c.Expected, c.Feeding, known = other.Counted, other.Expected, other.Feeding, other.Known()
	} else if other.Counted < c.Counted {
		c.Counted, c.Expected = other.Counted, other.Expected
	}
	c.beyond = known - c.Expected
	c.Feeding, c.MostExpected, c.Incomplete = min(c.Feeding, other.Feeding), max(c.MostExpected, other.MostExpected), max(c.Incomplete, other.Incomplete)
	return c
}
