package growth

import (
	"errors"
	"time"

	"peerstat/api"
	"peerstat/internal/agent/local"
	"peerstat/internal/figures/summary"
)

// Late returns a sink for growth that belongs to another time than the open epoch. Windows get it at that time.
// The open epoch carries it beside its own figures, with its age, so that running totals of the answers get it too.
func Late(sink local.Sink, at time.Duration, age summary.Age) local.Sink {
	return lateSink{sink, at, age}
}

// LastEpoch is the age of growth that has just missed its epoch.
var LastEpoch = summary.Age{Least: 1, Most: 1}

type lateSink struct {
	local.Sink
	at  time.Duration
	age summary.Age
}

func (s lateSink) Record(_ *int64, batches ...*summary.Batch) (api.Receipt, error) {
	receipt, err := s.Backdated(s.at).Record(nil, batches...)
	if err != nil || !receipt.Counted {
		return receipt, err
	}
	var late []*summary.Batch
	for _, b := range batches {
		if again := b.AsLate(); again != nil {
			again.Age = s.age
			late = append(late, again)
		}
	}
	_, _ = s.Sink.Record(nil, late...) // If the epoch does not count the node, its answer says so.
	return receipt, nil
}

// OrLate returns a sink for the growth of one epoch, which is Late at some time if that epoch has closed.
func OrLate(sink local.Sink, epoch int64, at time.Duration) local.Sink {
	return epochSink{sink, epoch, at}
}

type epochSink struct {
	local.Sink
	epoch int64
	at    time.Duration
}

func (s epochSink) Record(_ *int64, batches ...*summary.Batch) (api.Receipt, error) {
	receipt, err := s.Sink.Record(&s.epoch, batches...)
	if _, refused := errors.AsType[*summary.RefusedError](err); err == nil || refused {
		return receipt, err
	}
	return Late(s.Sink, s.at, LastEpoch).Record(nil, batches...)
}
