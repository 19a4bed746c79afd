package agent

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"peerstat/api"
	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/link"
)

// settlesIn is how long after its close, at most half an epoch, a healthy node knows that it is counted.
const settlesIn = 1500 * time.Millisecond

// traced is what the agent has of one epoch.
type traced struct {
	engine.Trace
	// took is set if the node took any part. Otherwise obstacle may say why not.
	took     bool
	obstacle string
	traffic  api.Traffic
	names    peerNames
}

// Trace returns the node's part in a recent epoch, or in the newest that has had time to settle if epoch is nil.
// It sends nothing but to ask peers their names. The error says which epochs are traced.
func (a *Agent) Trace(ctx context.Context, epoch *int64) (api.Trace, error) {
	var t traced
	var missed []int64
	var err error
	a.drive(func(now clock.Time) {
		epochs := clock.Epochs{Length: a.cfg.Epoch}
		oldest, newest := a.tallies[0].epoch, a.tallies[len(a.tallies)-1].epoch
		wanted := *cmp.Or(epoch, new(max(epochs.At(now.Wall-min(settlesIn, epochs.Length/2))-1, oldest)))
		at := slices.IndexFunc(a.tallies, func(t tally) bool { return t.epoch == wanted })
		if at < 0 {
			err = fmt.Errorf("epoch %d is not traced: this agent has the epochs from %d to %d", wanted, oldest, newest)
			return
		}
		t.Trace, t.took = a.node.Trace(now, wanted)
		t.Epoch, t.Ended = wanted, t.Ended || now.Wall >= epochs.Deadline(wanted)
		t.obstacle, t.names.regions, t.traffic = a.node.Uncounted(now), a.node.RegionNames(), a.tallies.during(at, a.socket.counts())
		for _, other := range a.tallies {
			trace, _ := a.node.Trace(now, other.epoch)
			if now.Wall >= epochs.Deadline(other.epoch) && now.MonoAt(epochs.Open(other.epoch)) > 0 && !counts(trace) {
				missed = append(missed, other.epoch)
			}
		}
	})
	if err != nil {
		return api.Trace{}, err
	}
	peers := slices.Clone(t.Absent)
	for _, m := range t.Messages {
		peers = append(peers, m.Peer)
	}
	t.names = a.namesOf(ctx, t.names.regions, peers)
	out := t.public()
	out.Missed = missed
	return out, nil
}

func counts(t engine.Trace) bool { return t.Included && t.Majority }

func (t traced) public() api.Trace {
	out := api.Trace{
		Epoch: t.Epoch, Final: t.Ended, Counted: counts(t.Trace), OmittedMessages: t.Omitted, Traffic: t.traffic,
		Messages: []api.TracedMessage{}, Totals: []api.TracedTotal{},
	}
	if !out.Counted {
		out.Reason = t.reason()
	}
	for _, m := range t.Messages {
		out.Messages = append(out.Messages, t.message(m))
	}
	for _, child := range t.Absent {
		out.SilentChildren = append(out.SilentChildren, t.names.node(engine.Tie{Peer: child}))
	}
	for _, held := range t.Totals {
		out.Totals = append(out.Totals, t.total(held))
	}
	for _, held := range t.SeriesShards {
		out.Stripes = append(out.Stripes, t.total(held))
	}
	slices.SortFunc(out.Stripes, func(a, b api.TracedTotal) int { return cmp.Compare(a.Stripe, b.Stripe) })
	return out
}

func (t traced) message(m engine.Message) api.TracedMessage {
	out := api.TracedMessage{
		AtSeconds: seconds(m.At), Direction: "sent", Kind: m.Kind.String(), Peer: t.names.node(m.Tie),
		Nodes: m.Nodes, Bytes: m.Bytes, Tries: m.Tries,
	}
	if m.Incoming {
		out.Direction = "received"
	}
	if m.Acked {
		out.AckedSeconds = new(seconds(m.AckedAt))
	}
	return out
}

func (t traced) total(held engine.Held) api.TracedTotal {
	out := api.TracedTotal{Stripe: int(held.Lane), AtSeconds: seconds(held.At), Counted: held.Counted, Expected: held.Expected, Included: held.Included}
	if held.Maker != (link.Addr{}) {
		out.Maker, out.Fingerprint = held.Maker.String(), fmt.Sprintf("%016x", held.Fingerprint)
	}
	if held.Giver != (engine.Tie{}) {
		out.Giver = new(t.names.node(held.Giver))
	}
	return out
}

// reason says why the node is not counted: what came of the epoch, and then the likeliest cause.
func (t traced) reason() string {
	late := time.Duration(t.traffic.LatenessSeconds * float64(time.Second)).Round(10 * time.Millisecond)
	switch {
	case t.took && !t.Contributed:
		return "it sat the epoch out, as it does after a start and while its clock or its name is in doubt"
	case late > starvedAbove:
		return fmt.Sprintf("%s. Its timers ran %v late, so its host was short of CPU or the process was paused", t.outcome(), late)
	case !t.took && t.obstacle != "":
		return t.outcome() + ". At present " + t.obstacle
	case !t.took:
		return t.outcome() + ", since it had not joined the fleet or its clock was in doubt"
	}
	return t.outcome() + ". " + t.offersFate()
}

func (t traced) outcome() string {
	switch {
	case !t.took:
		return "it took no part"
	case len(t.Totals) == 0:
		return "no total reached it"
	case t.Included:
		last := t.Totals[len(t.Totals)-1]
		return fmt.Sprintf("it is only in a total of %d of the %d expected nodes", last.Counted, last.Expected)
	case t.Withheld:
		return "it got the fleet's total too late to be added"
	}
	return "its last total is not known to count it"
}

// offersFate names the next node towards the root, or says why there is none.
func (t traced) offersFate() string {
	acked := slices.DeleteFunc(slices.Clone(t.Messages), func(m engine.Message) bool { return !m.Acked })
	// Mates offer to each other, so following those would lead in a circle.
	upstreams := []engine.Role{engine.Parent, engine.Standby, engine.Bridge}
	taken := slices.IndexFunc(acked, func(m engine.Message) bool { return m.Kind == link.KindOffer && slices.Contains(upstreams, m.Role) })
	var giver engine.Tie
	if len(t.Totals) > 0 {
		giver = t.Totals[len(t.Totals)-1].Giver
	}
	switch {
	case taken >= 0:
		return fmt.Sprintf("%v took its offer %v after the close, so trace that node next", acked[taken].Addr, acked[taken].AckedAt.Round(time.Millisecond))
	case t.Included && giver != engine.Tie{}:
		return fmt.Sprintf("It got that total from %v, so trace that node next", giver.Addr)
	case t.traffic.ReceivedDatagrams == 0:
		return "It heard nothing after the close, so it is cut off or its peers are down"
	case len(acked) > 0:
		return "It is at the top of the nodes that it reaches, so the rest are down or the network is split"
	}
	return "It heard peers, but none took its readings, so what it sends may not arrive"
}
