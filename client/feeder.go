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
}

// NewFeeder returns a feeder. With an empty id it makes one up. Only one feeder of a node may use an id at a time.
func (c *Client) NewFeeder(id string) *Feeder {
	return &Feeder{client: c, id: cmp.Or(id, rand.Text()), known: id == ""}
}

// Record is Client.RecordAll, repeated until the receipt is Counted, the readings are refused, or ctx ends.
// If ctx ends they may or may not have been taken.
func (f *Feeder) Record(ctx context.Context, writes ...api.Readings) (api.Receipt, error) {
	return f.RecordThrough(ctx, "", writes...)
}

// RecordThrough is Record for a program that reads its input from a file or a queue.
// The agent logs the position with the readings, so it has both or neither.
func (f *Feeder) RecordThrough(ctx context.Context, position string, writes ...api.Readings) (api.Receipt, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.known {
		if _, err := f.ask(ctx); err != nil {
			return api.Receipt{}, err
		}
	}
	f.sequence++
	named := api.Readings{Feeder: &api.Feeder{ID: f.id, Sequence: f.sequence, Position: position}}
	return f.repeat(ctx, append(slices.Clip(writes), named), true)
}

// Position returns that of the last write which the agent has from this id. It is empty if the agent does not know, as with a new or restored disk.
func (f *Feeder) Position(ctx context.Context) (string, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.ask(ctx)
}

func (f *Feeder) ask(ctx context.Context) (position string, err error) {
	receipt, err := f.repeat(ctx, []api.Readings{{Feeder: &api.Feeder{ID: f.id}}}, false)
	if f.known = f.known || err == nil; receipt.Feeder != nil {
		f.sequence, position = max(f.sequence, receipt.Feeder.Sequence), receipt.Feeder.Position
	}
	return position, err
}

func (f *Feeder) repeat(ctx context.Context, writes []api.Readings, untilCounted bool) (api.Receipt, error) {
	for first := true; ; first = false {
		receipt, err := f.client.RecordAll(ctx, writes)
		switch {
		case first && receipt.Duplicate:
			f.known = false
			return api.Receipt{}, fmt.Errorf("the readings were not taken, since another writer has used the feeder id %q", f.id)
		case err == nil && !receipt.Counted && (untilCounted || receipt.Feeder == nil):
			err = errors.New(receipt.Reason)
		case !mayPass(err):
			return receipt, err
		}
		select {
		case <-ctx.Done():
			return receipt, fmt.Errorf("%w, after: %w", ctx.Err(), err)
		case <-time.After(retryEvery):
		}
	}
}

func mayPass(err error) bool {
	if refused, ok := errors.AsType[*RefusedError](err); ok {
		return refused.StatusCode == http.StatusServiceUnavailable || refused.StatusCode == http.StatusTooManyRequests
	}
	_, unreachable := errors.AsType[*UnreachableError](err)
	return unreachable
}
