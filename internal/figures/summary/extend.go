package summary

import "fmt"

// Part is a supplement: a summary of nodes that are not in the one whose fingerprint is Onto. Its maker proves that by their rolls.
type Part struct {
	Onto uint64
	*Summary
}

// Extend adds a supplement to the summary that it goes onto, and fails for any other. Its result
// depends on nothing else, so every node derives the same bytes.
func Extend(base *Summary, more Part) (*Summary, error) {
	if more.Epoch != base.Epoch || more.Prefix != base.Prefix || more.Onto != base.Fingerprint || more.Onto == 0 {
		return nil, fmt.Errorf("cannot add a supplement to version %016x of %s in epoch %d to version %016x of %s in epoch %d",
			more.Onto, more.Prefix, more.Epoch, base.Fingerprint, base.Prefix, base.Epoch)
	}
	return add(base.Epoch, base.Prefix, []*Summary{base, more.Summary}, base.Names())
}
