package node

import (
	"slices"
	"time"

	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/settle/body"
)

const (
	// A node whose keepers have had no row of it for goneAfter is not running.
	goneAfter = 2 * time.Minute
	// A name with no region is looked for in each, if there are at most maxSearched.
	maxSearched = 64
)

// agedOut is a node that the roster has dropped, and that windows may still wait for.
type agedOut struct {
	name string
	id   ident.ID
	// last is the last epoch of its newest row's minute or hour.
	last int64
}

// findAgedOut asks the keepers of rows which of some names have run in the last days, and do not now. It calls done once.
func (n *Node) findAgedOut(region string, names []string, done func([]agedOut)) {
	var regions []string
	if sizes := n.members.Sizes(); region != "" {
		regions = []string{region}
	} else if len(sizes) <= maxSearched && !n.members.IsWide() {
		for _, s := range sizes {
			regions = append(regions, s.Name)
		}
	}
	var nodes []agedOut
	for _, name := range names {
		for _, region := range regions {
			nodes = append(nodes, agedOut{name: name, id: ident.Of(region, name)})
		}
	}
	left, now := len(nodes)+1, n.now.Wall
	end := func() {
		if left--; left == 0 {
			done(slices.DeleteFunc(nodes, func(a agedOut) bool { return a.last == 0 || n.epochs.Close(a.last+2) > now-goneAfter }))
		}
	}
	for i, a := range nodes {
		q := settle.Query{Shelf: settle.Source{ID: a.id}.Shelf(), To: int64((now + time.Hour) / time.Second), Metrics: []string{"-"}}
		n.settlement.Read(q, func(rows []settle.Row, _ error) { // A name that cannot be looked up is unknown.
			for _, row := range rows {
				if b, err := body.Decode(row.Body); err == nil && row.ID == a.id && b.CountsNodes() {
					_, last := b.Span()
					nodes[i].last = max(nodes[i].last, last)
				}
			}
			end()
		})
	}
	end()
}
