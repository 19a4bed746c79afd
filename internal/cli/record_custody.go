package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"peerstat/api"
	"peerstat/client"
)

const (
	// exitRetry is how soon a failed wait for the agent's exit is begun again.
	exitRetry = streamHeartbeat
	// exitGrace is how long the last word of an agent that has gone may take to be read.
	exitGrace = time.Second
)

// custody is what one process of the agent has confirmed. A crash, a pause or a cut can lose it until its epoch's answer is final.
type custody struct {
	// boot is zero for an agent that is too old to say how it ends.
	boot uint32
	// epochs have confirmed lines, and no final answer yet. The oldest is first.
	epochs []int64
	// exits has the last words of the agent's processes.
	exits chan api.Exit
}

// awaitExits keeps a request open at the agent until ctx ends.
func awaitExits(ctx context.Context, agent *client.Client) chan api.Exit {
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
func (s *lineStream) confirmed(p parcel, sent time.Time, receipt api.Receipt) {
	c := &s.custody
	if receipt.Boot != c.boot {
		s.agentEnded()
		c.boot = receipt.Boot
	}
	if len(c.epochs) > 0 && c.epochs[0] <= receipt.LeftOut {
		s.missConfirmed(errors.New("was then paused or cut off, so that the fleet's answer may lack it"))
	}
	c.epochs = slices.DeleteFunc(c.epochs, func(epoch int64) bool {
		return epoch <= receipt.LeftOut || sent.UnixNano() > int64(s.epochs.Deadline(epoch))
	})
	if p.numbers > 0 && receipt.Counted && c.boot != 0 && !slices.Contains(c.epochs, receipt.Epoch) {
		c.epochs = append(c.epochs, receipt.Epoch)
	}
}

func (s *lineStream) missConfirmed(cause error) {
	s.missed = fmt.Sprintf("the agent confirmed some, and %v", cause)
	s.name("lines may have been missed: %s", s.missed)
}

// agentEnded accounts for the lines that were in the custody of a process which has gone.
func (s *lineStream) agentEnded() {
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
				return errors.New("stopped with no peer to take them, so they count only if it was back in time with its saved state")
			}
		case <-grace:
			return errors.New("crashed or was lost from sight before their answer was final")
		}
	}
}
