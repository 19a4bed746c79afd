package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/ident"
	"peerstat/internal/figures/total"
	"peerstat/internal/protocol/link"
	"peerstat/internal/protocol/member"
	"peerstat/internal/protocol/roster"
)

func (n *Node) newRoster(contacts *member.Table) *roster.Roster {
	return roster.New(roster.Host{
		Region: n.cfg.Region, Label: roster.Label{Name: n.cfg.Name, Release: n.cfg.Release[:min(len(n.cfg.Release), roster.MaxRelease)], Ephemeral: n.cfg.Ephemeral},
		Epochs: n.epochs, Now: &n.now, Link: n.link, Contacts: contacts, Seed: n.cfg.Seed,
		ForgetAfter: n.forgetAfter(), LeftOut: n.ownAbsence, Problems: n.allProblems,
	})
}

func (n *Node) forgetAfter() time.Duration {
	return cmp.Or(n.cfg.ForgetAfter, roster.DefaultForgetAfter)
}

// stepRoster comes before the engine's step, so that the offer of a node's last epoch says that it leaves.
func (n *Node) stepRoster() time.Duration {
	c := &n.calendar
	leaves, _ := n.exit.After(c.last)
	return n.members.Step(roster.Self{
		Joined: n.trusted(), First: c.first, Last: c.last, ForGood: leaves, Ends: n.exit.Stopping() || c.open > c.last,
		Uncovered: n.book.Uncovered(), Clones: n.clones.Count(), Outlived: n.clones.Outlived() || n.book.Outlived(),
	})
}

// Members fetches a page of the nodes that the latest answer expects, and of those that have lately gone.
// It calls done once, which must not call the node.
func (n *Node) Members(now clock.Time, q roster.Query, done func(roster.List, error)) {
	n.advance(now)
	defer n.step()
	latest := n.Latest(now)
	switch t := latest.Total; {
	case t == nil:
		done(roster.List{}, &NoAnswerError{latest.Reason})
	case q.OnlyProblems:
		n.survey(t, q, func(h *roster.Health) { done(n.members.ListTroubled(h, t.Epoch, q), nil) })
	case q.WithProblems:
		var list roster.List
		var health *roster.Health
		pending := 2
		join := func() {
			if pending--; pending == 0 {
				done(list.WithHealth(health), nil)
			}
		}
		n.survey(t, q, func(h *roster.Health) { health = h; join() })
		n.list(t, q, func(l roster.List) { list = l; join() })
	default:
		n.list(t, q, func(l roster.List) { done(l, nil) })
	}
}

// survey fetches a total's regions only to learn how many nodes to expect in one. If it cannot, it has heard from none.
func (n *Node) survey(t *total.Total, q roster.Query, done func(*roster.Health)) {
	if q.Region == "" {
		n.members.Survey(t, q, done)
		return
	}
	n.recall.Unabridge(t, func(full *total.Total, err error) {
		if err != nil {
			done(&roster.Health{Unheard: t.Expected})
			return
		}
		n.members.Survey(full, q, done)
		n.recall.After(0, func() {}) // The roster has had its turn in this step.
	})
}

// list gives an empty list, which is truncated, if a total's regions cannot be fetched.
func (n *Node) list(t *total.Total, q roster.Query, done func(roster.List)) {
	n.recall.Unabridge(t, func(full *total.Total, err error) {
		if err != nil {
			done(roster.List{Epoch: t.Epoch, Truncated: true})
			return
		}
		n.members.List(full, q, done)
		n.recall.After(0, func() {}) // The roster has had its turn in this step.
	})
}

// NoAnswerError refuses what can be told only beside an answer.
type NoAnswerError struct{ Reason string }

func (e *NoAnswerError) Error() string {
	return "this node has no answer, so it cannot tell who is counted: " + e.Reason
}

// Missing is Members for the nodes that are not counted, in one page. Without an answer the list is empty and truncated.
func (n *Node) Missing(now clock.Time, done func(roster.List)) {
	n.Members(now, roster.Query{Absent: true, Limit: roster.MaxPage}, func(l roster.List, err error) {
		l.Truncated = l.Truncated || l.Next != nil || err != nil
		done(l)
	})
}

// Names finds the names of as many peers as it can within about a second. It calls done once, which must not call the node.
func (n *Node) Names(now clock.Time, peers []link.Peer, done func(map[ident.ID]string)) {
	n.advance(now)
	n.members.Names(peers, done)
	n.step()
}

// judged returns the answer against which nodes may be forgotten. An order is dated by this node's clock.
func (n *Node) judged(now clock.Time) (*total.Total, error) {
	latest := n.Latest(now)
	switch {
	case latest.Total == nil:
		return nil, &NoAnswerError{latest.Reason}
	case n.time.Adrift():
		return nil, errors.New(n.adriftMessage())
	}
	return latest.Total, nil
}

// Forget makes the whole fleet expect only keep nodes in a region, whose others are gone for good.
func (n *Node) Forget(now clock.Time, region string, keep int) error {
	n.advance(now)
	defer n.step()
	t, err := n.judged(now)
	if err != nil {
		return err
	}
	row := total.RowIn(t.Regions(), region)
	running, expected, stopped := row.Present()-row.Leaving, row.Expected-row.Clones-row.Leaving, total.CountIn(t.Census(), region).Stopped+row.Stopping
	switch {
	case running > keep && row.Stopping > 0:
		return fmt.Errorf("region %q had %d running nodes at the last close, of which %d were stopping: "+
			"try again in an epoch, which shows whether they are back", region, running, row.Stopping)
	case running > keep && running > 0:
		return fmt.Errorf("region %q still has %d running nodes: pass --keep %d to forget only the others, "+
			"or run 'peerstat leave' on each", region, running, running)
	case expected <= 0 && keep == 0 && n.members.Remembers(region): // Its nodes have stopped, and windows may wait for them.
	case expected <= 0 && t.IsAbridged():
		return fmt.Errorf("the latest answer lists no region named %q as missing or short: name the nodes to forget, or forget those that it lists first", region)
	case expected <= 0:
		return fmt.Errorf("no region named %q is expected", region)
	case keep < 0 || keep >= expected:
		return fmt.Errorf("region %q is expected to have %d nodes, so --keep must be from 0 to %d", region, expected, expected-1)
	case keep > running && roster.ShardDepth(row.Expected) > ident.RegionDepth:
		return fmt.Errorf("region %q is too large to keep places by count: name the nodes to forget, or pass --keep %d", region, running)
	case stopped > 0 && keep > row.Counted-row.Leaving-row.Stopping && row.Present() > 0 && n.isSureMajority(t):
		// A count cannot say whose places are to be kept.
		return fmt.Errorf("region %q has %d nodes that have stopped and may be restarting: name the nodes to forget, "+
			"or try again once those are counted, or after %d epochs", region, stopped, roster.StopEpochs)
	}
	if keep == running {
		n.writeOffAbsent(t, region)
	}
	n.members.Forget(t, region, keep)
	return nil
}

// ForgetNodes makes the whole fleet stop expecting the named nodes, or none of them, and windows stop waiting for them.
// The region may be empty unless two missing nodes share a name. It calls done once, which must not call the node.
func (n *Node) ForgetNodes(now clock.Time, region string, names []string, done func(error)) {
	n.advance(now)
	defer n.step()
	t, err := n.judged(now)
	if err != nil {
		done(err)
		return
	}
	n.list(t, roster.Query{Region: region, Absent: true, Limit: roster.MaxPage}, func(missing roster.List) {
		unlisted := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
			return len(listedAs(missing, name)) > 0 || missing.Truncated || missing.Next != nil
		})
		n.findDebtors(region, unlisted, func(debtors []debtor) {
			nodes, err := toForget(missing, slices.DeleteFunc(slices.Clone(names), func(name string) bool {
				return slices.ContainsFunc(debtors, func(d debtor) bool { return d.name == name })
			}))
			for _, m := range nodes {
				n.forgetNode(m, t.Epoch)
			}
			if err == nil {
				n.forgetEmptied(t, nodes)
				n.writeOff(debtors, t.Epoch)
				for _, d := range debtors {
					n.members.ForgetStop(d.id, t.Epoch)
				}
			}
			done(err)
		})
	})
}

func listedAs(missing roster.List, name string) []roster.Member {
	return slices.DeleteFunc(slices.Clone(missing.Nodes), func(m roster.Member) bool { return ident.Of(m.Region, name).Node|1 != m.ID.Node|1 })
}

// toForget finds names among the missing nodes. One whose name is lost is found by its id.
func toForget(missing roster.List, names []string) (nodes []roster.Member, err error) {
	for _, name := range names {
		found := listedAs(missing, name)
		switch {
		case len(found) == 0 && (missing.Truncated || missing.Next != nil):
			return nil, fmt.Errorf("no node named %q is among the missing nodes that could be listed: pass --region, or forget by count with --keep", name)
		case len(found) == 0:
			return nil, fmt.Errorf("no node named %q is missing: check 'peerstat members', and run 'peerstat leave' on a node that is up", name)
		case len(found) > 1:
			return nil, fmt.Errorf("regions %q and %q each lack a node named %q: pass --region", found[0].Region, found[1].Region, name)
		case found[0].State == roster.Late || found[0].State == roster.Restarted:
			return nil, fmt.Errorf("node %q is up, though it is not counted: run 'peerstat leave' on it", name)
		case found[0].State != roster.Left:
			nodes = append(nodes, found[0])
		}
	}
	return nodes, nil
}
