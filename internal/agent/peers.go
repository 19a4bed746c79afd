package agent

import (
	"cmp"
	"context"
	"slices"
	"time"

	"peerstat/api"
	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/node"
)

const (
	// A round trip is slow if it is longer than any inside a region, or than any on Earth.
	slowAtHome, slowAbroad = 100 * time.Millisecond, 500 * time.Millisecond
	// A link has failed once failedTries in a row have gone unanswered for failedAfter. At 10% loss one in 800 seems to.
	failedTries, failedAfter = 4, time.Second
	// It is one-way if the peer was heard after ignoredTries of them. Once may be the end of a pause or of a partition.
	ignoredTries = 2
	// A peer is still heard if the tries have gone on for no more than stillHeard since.
	stillHeard = 15 * time.Second
)

// roleOrder lists the peers that matter most first.
var roleOrder = []engine.Role{engine.Parent, engine.Standby, engine.Bridge, engine.Mate, engine.Child, engine.NoRole}

// Peers lists the node's parents, children and contacts. It sends nothing until it has the list, and then only asks for names.
func (a *Agent) Peers(ctx context.Context) api.Peers {
	var peers []node.Peer
	var regions map[uint32]string
	var now time.Duration
	a.drive(func(t clock.Time) { peers, regions, now = a.node.Peers(t), a.node.RegionNames(), t.Mono })
	slices.SortFunc(peers, func(p, q node.Peer) int {
		return cmp.Or(
			cmp.Compare(slices.Index(roleOrder, p.Role), slices.Index(roleOrder, q.Role)),
			cmp.Compare(regions[p.ID.Region], regions[q.ID.Region]),
			p.Addr.AddrPort().Compare(q.Addr.AddrPort()))
	})
	ago := func(at time.Duration) *float64 {
		if at == 0 {
			return nil
		}
		return new(seconds(now - at))
	}
	listed := make([]link.Peer, len(peers))
	for i, p := range peers {
		listed[i] = p.Peer
	}
	names := a.namesOf(ctx, regions, listed)
	list := make([]api.Peer, len(peers))
	for i, p := range peers {
		list[i] = api.Peer{
			Node: names.node(engine.Tie{Peer: p.Peer, Role: p.Role}), ID: p.ID.String(), Contact: p.Contact,
			State:           stateOf(p, regions[p.ID.Region] == a.cfg.Region, now),
			HeardSecondsAgo: ago(p.HeardAt), RelayedSecondsAgo: ago(p.RelayedAt), AckedSecondsAgo: ago(p.AckedAt), Unanswered: p.Unanswered,
		}
		if p.AckedAt != 0 {
			list[i].RoundTripSeconds = new(seconds(p.RoundTrip))
		}
	}
	return api.Peers{Peers: list}
}

func stateOf(p node.Peer, atHome bool, now time.Duration) api.PeerState {
	failed := p.Unanswered >= failedTries && now > p.AskedAt+p.RoundTrip+failedAfter
	heard := func(at time.Duration) bool { return at > p.AskedAt && at > p.TriedAt-stillHeard }
	slow := slowAbroad
	if atHome {
		slow = slowAtHome
	}
	switch {
	case failed && heard(p.HeardAt) && p.Ignored >= ignoredTries:
		return api.PeerOneWay
	case failed && heard(p.RelayedAt):
		return api.PeerRelayed
	case failed && p.HeardAt < p.TriedAt, p.Down:
		return api.PeerSilent
	case p.RoundTrip > slow:
		return api.PeerSlow
	case p.HeardAt != 0:
		return api.PeerUp
	case p.RelayedAt != 0:
		return api.PeerRelayed
	}
	return api.PeerUntried
}

// peerNames are those of regions and of nodes, by id.
type peerNames struct {
	regions map[uint32]string
	nodes   map[ident.ID]string
}

// namesOf goes without the nodes' names if the request ends first.
func (a *Agent) namesOf(ctx context.Context, regions map[uint32]string, peers []link.Peer) peerNames {
	nodes, _ := fetch(ctx, a, func(now clock.Time, done func(map[ident.ID]string, error)) {
		a.node.Names(now, peers, func(names map[ident.ID]string) { done(names, nil) })
	})
	return peerNames{regions, nodes}
}

func (n peerNames) node(t engine.Tie) api.Node {
	return api.Node{Name: n.nodes[t.ID], Address: t.Addr.String(), Region: n.regions[t.ID.Region], Role: string(t.Role)}
}

func seconds(d time.Duration) float64 {
	return float64(d.Round(time.Millisecond).Milliseconds()) / 1000
}
