package own

import (
	"cmp"
	"slices"

	"peerstat/internal/protocol/settle/body"
)

// This file reads the rows of one node's name, to find which processes have had that name and which of them are still awaited.

// tenuresOf returns the tenures in some rows, the latest last.
func tenuresOf(rows []*body.Body) (tenures []body.Tenure) {
	for _, figures := range rows {
		if t, ok := figures.Tenure(); ok {
			tenures = append(tenures, t)
		}
	}
	slices.SortStableFunc(tenures, body.Tenure.Compare)
	return tenures
}

// claimed is a claim with the disk of its claimant.
type claimed struct {
	body.Claim
	by uint32
}

// unwaived returns the claims of some rows that no waiver has followed, the earliest first.
func unwaived(rows []*body.Body) (claims []claimed) {
	waived := map[uint32]int64{}
	for _, figures := range rows {
		t, _ := figures.Tenure() // A row that has only a claim still has the disk.
		for _, c := range figures.Claims() {
			if claims = append(claims, claimed{c, t.Disk}); c.Kind == body.Waived || c.Kind == body.GivenUp {
				waived[c.Disk] = max(waived[c.Disk], c.Last)
			}
		}
	}
	slices.SortStableFunc(claims, func(a, b claimed) int { return cmp.Compare(a.First, b.First) })
	return slices.DeleteFunc(claims, func(c claimed) bool { return c.Last <= waived[c.Disk] })
}

// isGivenUp reports whether some rows write a process off from its last epoch on.
func isGivenUp(rows []*body.Body, t body.Tenure) bool {
	return slices.ContainsFunc(rows, func(b *body.Body) bool {
		return slices.ContainsFunc(b.Claims(), func(c body.Claim) bool { return c.Kind == body.GivenUp && c.Disk == t.Disk && c.Last > t.Last })
	})
}

// seeksAnother reports whether some claim awaits a process with an unknown disk, and none of the tenures can be that process's.
// A tenure may end up to lag epochs before the claim begins, since a busy node's rows are late.
func seeksAnother(claims []claimed, tenures []body.Tenure, lag int64) bool {
	claims = slices.DeleteFunc(slices.Clone(claims), func(c claimed) bool { return c.Disk != 0 || c.Kind == body.Held })
	return len(claims) > 0 && !slices.ContainsFunc(tenures, func(t body.Tenure) bool {
		return t.Disk != 0 && t.Last >= claims[0].First-lag && !slices.ContainsFunc(claims, func(c claimed) bool { return c.by == t.Disk })
	})
}

// Unpaid returns the first epoch of the claims in a name's rows that a silent process has not paid by the open epoch, or zero.
func Unpaid(rows []*body.Body, open int64) int64 {
	paid := map[uint32]int64{}
	for _, t := range tenuresOf(rows) {
		paid[t.Disk] = t.Last
	}
	for _, c := range unwaived(rows) {
		if c.Last > max(paid[c.Disk], paid[0]) && (c.Disk == 0 || paid[c.Disk] < open-newsTakes) {
			return c.First
		}
	}
	return 0
}

// Abandoned finds a name's disks that have been replaced by another, with no clean stop and no write-off.
// It returns the last epoch of the earliest such disk, or zero.
func Abandoned(rows []*body.Body) (last int64) {
	latest, newest := map[uint32]body.Tenure{}, uint32(0)
	for _, t := range tenuresOf(rows) {
		latest[t.Disk], newest = t, cmp.Or(t.Disk, newest)
	}
	for _, t := range latest {
		if t.Disk != newest && !t.Ended && t.Last > latest[0].Last {
			last = earliest(last, t.Last)
		}
	}
	return last
}
