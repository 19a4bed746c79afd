package logfeed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"peerstat/api"
)

const (
	// exitRetry is how soon a failed wait for the agent's exit is begun again.
	exitRetry = streamHeartbeat
	// exitGrace is how long the last word of an agent that has gone may take to be read.
	exitGrace = time.Second
)

// custody is what one process of the agent has confirmed. If its log does not outlast it, a crash can lose that until the epoch's answer is final.
type custody struct {
	boot uint32
	// epochs have confirmed lines, and no final answer yet. The oldest is first.
	epochs []int64
	// sequence and since are of the last request that it took. unlogged is set while it has lines that may be in
	// no log, and lastUnlogged is the last epoch with such lines.
	sequence     uint64
	since        time.Time
	unlogged     bool
	lastUnlogged int64
	// unsure is set while a later process runs, and cannot yet say whether it has those lines.
	unsure bool
	// exits has the last words of the agent's processes.
	exits chan api.Exit
}

// awaitExits keeps a request open at the agent until ctx ends.
func awaitExits(ctx context.Context, agent Agent) chan api.Exit {
	exits := make(chan api.Exit, 1)
	go func() {
		for ctx.Err() == nil {
			if exit, err := agent.AwaitExit(ctx); err == nil {
				select {
				case <-exits: // Nobody has written to that process since.
				default:
				}
				exits <- exit
			}
			time.Sleep(exitRetry)
		}
	}()
	return exits
}

// confirmed takes the receipt for a parcel that was sent at some time.
func (s *Stream) confirmed(p *parcel, sent time.Time, receipt api.Receipt) {
	c := &s.custody
	if receipt.Boot != c.boot {
		if c.unlogged || !s.recovered(receipt, p.named.ID == "" || !receipt.Counted) {
			s.agentEnded()
		}
		c.boot, c.epochs, c.unlogged = receipt.Boot, nil, false
	}
	// What a pause or a cut has kept out of an answer waits in the agent until it settles.
	c.epochs = slices.DeleteFunc(c.epochs, func(epoch int64) bool {
		return epoch > receipt.LeftOut && sent.UnixNano() > int64(s.epochs.Deadline(epoch)) || sent.UnixNano() > int64(s.epochs.Deadline(max(epoch, receipt.LeftOut))+backlogAge)
	})
	if p.named.ID != "" && receipt.Counted {
		if !receipt.Logged {
			c.lastUnlogged = receipt.Epoch
		}
		c.sequence, c.since, c.unlogged = p.named.Sequence, p.since, !receipt.Logged || len(c.epochs) > 0 && c.epochs[0] <= c.lastUnlogged
	}
	if p.numbers > 0 && receipt.Counted && !slices.Contains(c.epochs, receipt.Epoch) {
		c.epochs = append(c.epochs, receipt.Epoch)
	}
}

// recovered reports whether a new process has all that the last one confirmed, by its first receipt.
// If it has taken no lines yet, it may do so once the log has been rewound.
func (s *Stream) recovered(first api.Receipt, mayRewind bool) bool {
	latest := first.Feeder
	if latest == nil || latest.Sequence >= s.custody.sequence {
		return true
	}
	to, _, ok := parsePosition(latest.Position)
	if ok = ok && mayRewind && latest.Position != startMark+s.unsent && s.custody.since.Sub(to.Since) < maxRewind; ok {
		s.halt, s.custody.sequence = &rewind{&to}, latest.Sequence
	}
	return ok
}

func (s *Stream) missConfirmed(cause error) {
	s.missed = fmt.Sprintf("the agent confirmed some, and %v", cause)
	s.name("lines may have been missed: %s", s.missed)
}

// agentEnded accounts for the lines that were in the custody of a process which has gone.
func (s *Stream) agentEnded() {
	c := &s.custody
	if len(c.epochs) == 0 {
		return
	}
	c.epochs = nil
	if err := c.handedOver(); err != nil {
		s.missConfirmed(err)
	}
}

func (c *custody) handedOver() error {
	for grace := time.After(exitGrace); ; {
		select {
		case exit := <-c.exits:
			switch {
			case exit.Boot != c.boot:
			case exit.HandedOver:
				return nil
			default:
				return errors.New("stopped with no peer to take them, so they count only once it is back with its log")
			}
		case <-grace:
			return errors.New("crashed or was lost from sight before their answer was final, and has not come back with its log")
		}
	}
}
