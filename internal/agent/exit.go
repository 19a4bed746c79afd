package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"peerstat/api"
	"peerstat/internal/base/clock"
	"peerstat/internal/protocol/node"
)

const (
	// An ordinary stop is over after ordinaryStop, and lastSaveLimit more if the disk needs that.
	ordinaryStop  = 2300 * time.Millisecond
	lastSaveLimit = 300 * time.Millisecond
	// StopLimit bounds a stop that waits for peers or the disk to take readings. A supervisor must allow a little more.
	StopLimit = node.StopLimit + 4*time.Second
)

// ErrReadingsLost says that confirmed readings went with the process.
var ErrReadingsLost = errors.New("confirmed readings are lost")

// ErrLeaveLost says that the fleet was not told of a leave.
var ErrLeaveLost = errors.New("the node took no part in its last epoch, so the fleet was not told that it left: if it is still expected, run 'peerstat forget' on another node")

// Lost returns ErrReadingsLost, with its cause, or ErrLeaveLost, if Run has ended so.
func (a *Agent) Lost() error { return a.lost }

// AwaitExit waits until Run has ended the node, and says how.
func (a *Agent) AwaitExit(ctx context.Context) (api.Exit, error) {
	select {
	case <-a.exited:
		return api.Exit{Boot: a.boot, HandedOver: a.handedOver}, nil
	case <-ctx.Done():
		return api.Exit{}, ctx.Err()
	}
}

// Signalled has StopLimit count from now. It is for a caller that lets its feeders finish before it ends Run.
func (a *Agent) Signalled() {
	a.deadline()
	a.drive(a.node.Signalled)
}

// awaitExit waits while the node hands over and the state is saved, and reports readings that neither has made safe.
// A leave has no deadline until the context ends.
func (a *Agent) awaitExit(ctx context.Context) error {
	began := time.Now()
	notice := time.AfterFunc(ordinaryStop+lastSaveLimit, func() {
		a.log.Warn("the stop is waiting for peers or the disk to take this node's data", "at_most", StopLimit)
	})
	defer notice.Stop()
	select {
	case <-a.done:
	case <-ctx.Done():
		a.Signalled()
		awaitClose(a.done, time.Until(a.deadline())-time.Second)
	}
	var left node.Unplaced
	a.drive(func(clock.Time) {
		left = a.node.Unplaced()
		a.finish()
	})
	// An agent with no folder has been told to keep no history through a stop of its whole fleet.
	rowsGo, patience := left.ForGood || a.cfg.Ephemeral || a.rows.store == nil && left.PeerStays, lastSaveLimit
	if rowsGo {
		patience = StopLimit
	}
	stranded := (rowsGo || left.HasPeers) && a.rows.mayHaveReadings(left.Rows, patience)
	a.handedOver = left.Readings == 0 && !stranded
	if left.Readings > 0 {
		a.awaitInTime(a.writes.ended, StopLimit)
	}
	savedBy := time.Now().Add(max(ordinaryStop-time.Since(began), lastSaveLimit))
	a.awaitInTime(a.saver.ended, time.Until(savedBy))
	a.awaitInTime(a.writes.ended, min(time.Until(savedBy), lastSaveLimit))
	if left.Records > 0 {
		a.log.Info("no peer took some records of past figures: unless others hold them, windows and breakdowns will lack their epochs", "records", left.Records)
	}
	if left.Readings == 0 && stranded && rowsGo {
		return fmt.Errorf("%w, unless other nodes have copies: no peer is known to have saved %d rows of the fleet's history", ErrReadingsLost, len(left.Rows))
	}
	if left.Readings == 0 && left.Unannounced {
		return ErrLeaveLost
	}
	if left.Readings == 0 {
		return nil
	}
	if left.ForGood {
		return fmt.Errorf("%w: the node has left, but no peer took its last readings, so the fleet may still expect it", ErrReadingsLost)
	}
	if a.cfg.Ephemeral {
		return fmt.Errorf("%w: no peer took them, and with --ephemeral they go with the folder", ErrReadingsLost)
	}
	if err := a.writes.outcome(); err != nil {
		return fmt.Errorf("%w: no peer took them, and they are not saved: %w", ErrReadingsLost, err)
	}
	a.log.Warn("no peer took the last readings: windows get them when this agent is back with its folder")
	return nil
}

// awaitInTime is awaitClose within the stop's deadline.
func (a *Agent) awaitInTime(c <-chan struct{}, limit time.Duration) {
	awaitClose(c, min(limit, time.Until(a.deadline())))
}

func awaitClose(c <-chan struct{}, limit time.Duration) {
	select {
	case <-c:
	case <-time.After(limit):
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// outcome returns nil if the writes of a node that has stopped are on disk.
func (l *writeLog) outcome() error {
	switch {
	case l.path == "":
		return errors.New("the agent has no --data-dir")
	case !isClosed(l.ended):
		return errors.New("the disk has not taken them in time")
	}
	return l.Fault()
}
