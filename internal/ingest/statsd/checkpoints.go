package statsd

// This file carries the gauges' recurring series to the node's next process, so that one which falls silent across a restart is missed.

import (
	"time"

	"peerstat/internal/base/wire"
	"peerstat/internal/ingest/growth"
)

const checkpointFormat = 1

func carry(c *growth.Codec, series *[]fedSeries) {
	growth.List(c, series, func(s *fedSeries) {
		c.Text(&s.name)
		growth.Number(c, &s.labels)
	})
}

// Checkpoints delivers what should be kept for Recall, at most once an epoch. It is closed when Run returns.
func (l *Listener) Checkpoints() <-chan []byte { return l.checkpoints }

// renewCheckpoint delivers the recurring series, if they have changed.
func (l *Listener) renewCheckpoint(f *fed) {
	if !f.needsCheckpoint {
		return
	}
	var recurring []fedSeries
	for id, was := range f.series {
		if was.recurred {
			recurring = append(recurring, id)
		}
	}
	c := growth.Codec{Out: []byte{checkpointFormat}}
	carry(&c, &recurring)
	l.checkpoints.Put(c.Out)
	f.needsCheckpoint, l.checkpointedEpoch = false, f.epoch
}

// Recall expects the series in an earlier process's checkpoint, as if they had been set in the last epoch. It comes before Run.
// A checkpoint of any age will do, since it can only flag.
func (l *Listener) Recall(checkpoint []byte) {
	c := growth.Codec{In: wire.NewReader(checkpoint)}
	if c.In.Byte() != checkpointFormat {
		return
	}
	var recurring []fedSeries
	carry(&c, &recurring)
	if c.In.Err() != nil {
		return
	}
	f := &l.recorder.writer().fed
	f.series = map[fedSeries]feeding{}
	for _, id := range recurring {
		f.series[id] = feeding{l.recorder.epochAt(time.Now()) - 1, true}
	}
}
