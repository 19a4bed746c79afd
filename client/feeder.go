package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"peerstat/api"
)

// retryEvery is how often a Feeder sends a write again.
const retryEvery = 200 * time.Millisecond

// Feeder sends each write until the agent has taken it, through restarts and crashes of the agent. It numbers them,
// so that none counts twice. It is safe for concurrent use, and sends one write at a time.
type Feeder struct {
	client *Client
	id     string

	mu sync.Mutex
	// sequence is the last number that was used, once known is set.
	sequence uint64
	known    bool
	// position is that of the last write that the agent is known to have.
	position string
	// inDoubt is set while the write with that number has a position, and may still be on its way.
	inDoubt bool
}

// NewFeeder returns a feeder. With an empty id it makes one up. Only one feeder of a node may use an id at a time.
func (c *Client) NewFeeder(id string) *Feeder {
	return &Feeder{client: c, id: cmp.Or(id, rand.Text()), known: id == ""}
}

// Record is Client.RecordAll, repeated until the receipt is Counted, the readings are refused, or ctx ends.
// If ctx ends they may or may not have been taken. The feeder's position stays as it is.
func (f *Feeder) Record(ctx context.Context, writes ...api.Readings) (api.Receipt, error) {
	return f.RecordThrough(ctx, "", writes...)
}

// RecordThrough is Record for a program that reads its input from a file or a queue.
// The agent logs the position with the readings, so it has both or neither. After an error, Position tells which.
// A position that is not UTF-8 is refused, so give a binary one in hexadecimal.
func (f *Feeder) RecordThrough(ctx context.Context, position string, writes ...api.Readings) (api.Receipt, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.known || f.inDoubt {
		if _, err := f.ask(ctx); err != nil {
			return api.Receipt{}, err
		}
	}
	f.sequence++
	// A program with a position may have lost it, and be reading its input again. Any other's readings are new.
	receipt, tries, err := f.repeat(ctx, api.Feeder{ID: f.id, Sequence: f.sequence, Position: cmp.Or(position, f.position)}, position == "", writes...)
	if receipt.Duplicate && (tries == 1 || f.isAnothers(receipt.Feeder, position)) {
		f.known = false
		return api.Receipt{}, fmt.Errorf("the readings were not taken, since another writer has used the feeder id %q", f.id)
	}
	if f.inDoubt = err != nil && position != ""; err == nil {
		f.position = cmp.Or(position, f.position)
	}
	return receipt, err
}

// isAnothers reports whether the agent's latest write has this feeder's last number, but not the position that went with it.
func (f *Feeder) isAnothers(latest *api.Feeder, position string) bool {
	return latest != nil && latest.Sequence == f.sequence && latest.Position != position && position != "" && latest.Position != ""
}

// Position returns that of the last write which the agent has from this id. It is empty if the agent does not know, as with a new or restored disk.
// A write whose context has ended is either behind that position, or will never count.
func (f *Feeder) Position(ctx context.Context) (string, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.ask(ctx)
}

// ask returns the agent's position. If that lacks a write in doubt, a blank write uses up its number, so that it cannot be taken later.
func (f *Feeder) ask(ctx context.Context) (position string, err error) {
	for {
		receipt, _, err := f.repeat(ctx, api.Feeder{ID: f.id}, true)
		if err != nil {
			return "", err
		}
		latest := cmp.Or(receipt.Feeder, new(api.Feeder))
		if !f.inDoubt || latest.Sequence >= f.sequence {
			f.sequence, f.position, f.known, f.inDoubt = max(f.sequence, latest.Sequence), latest.Position, true, false
			return latest.Position, nil
		}
		if _, _, err := f.repeat(ctx, api.Feeder{ID: f.id, Sequence: f.sequence, Position: latest.Position}, latest.Position == ""); err != nil {
			return "", err
		}
		f.inDoubt = false // The next reply shows which of the two came first.
	}
}

// repeat sends a request until it is counted or refused, or if it has no number until it is answered. With isNew, its first try says that it is no retry.
func (f *Feeder) repeat(ctx context.Context, named api.Feeder, isNew bool, writes ...api.Readings) (_ api.Receipt, tries int, _ error) {
	writes = append(slices.Clip(writes), api.Readings{Feeder: &named})
	for tries = 1; ; tries++ {
		receipt, err := f.client.recordAll(ctx, writes, tries == 1 && isNew)
		switch {
		case err == nil && !receipt.Counted && (named.Sequence > 0 || receipt.Feeder == nil):
			err = errors.New(receipt.Reason)
		case !mayPass(err):
			return receipt, tries, err
		}
		select {
		case <-ctx.Done():
			return receipt, tries, fmt.Errorf("%w, after: %w", ctx.Err(), err)
		case <-time.After(retryEvery):
		}
	}
}

func mayPass(err error) bool {
	if refused, ok := errors.AsType[*RefusedError](err); ok {
		return slices.Contains([]int{http.StatusServiceUnavailable, http.StatusTooManyRequests, http.StatusRequestTimeout}, refused.StatusCode)
	}
	_, unreachable := errors.AsType[*UnreachableError](err)
	return unreachable
}
