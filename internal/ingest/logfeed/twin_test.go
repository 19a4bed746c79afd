package logfeed

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/base/clock"
	"peerstat/internal/testtool"
)

// numberingAgent takes each number once, unless it is down.
type numberingAgent struct {
	Agent
	isDown, losesReplies bool
	taken                map[uint64]bool
	latest               api.Feeder
}

func (a *numberingAgent) RecordJSON(_ context.Context, body []byte) (receipt api.Receipt, _ error) {
	writes := make([]api.Readings, 1)
	if json.Unmarshal(body, &writes[0]) != nil {
		_ = json.Unmarshal(body, &writes)
	}
	named := *writes[len(writes)-1].Feeder
	receipt = api.Receipt{Counted: true, Logged: true, Duplicate: a.taken[named.Sequence], Feeder: new(a.latest)}
	if !a.isDown && named.Sequence > 0 {
		if a.taken[named.Sequence] = true; named.Sequence > a.latest.Sequence {
			a.latest = named
		}
	}
	if a.isDown || a.losesReplies {
		return api.Receipt{}, &client.UnreachableError{Err: io.EOF}
	}
	return receipt, nil
}

// The follower's second request gets no reply. Before it tries again, another follower may send the same lines under that number.
func TestAFollowerWithARequestInDoubtGivesWayOnlyToAnother(t *testing.T) {
	for i := range 6 {
		isBeat, wasTaken, hasTwin := i%2 == 0, i/2 == 1, i/2 == 2
		lines, err := NewReader(Config{Metrics: []Metric{{CountLines: "lines"}}})
		testtool.Must(t, err)
		a := &numberingAgent{taken: map[uint64]bool{}}
		s := NewStream(lines, a, func(string) {})
		s.epochs = clock.Epochs{Length: time.Hour}
		s.beat(t.Context(), true)
		if a.isDown, a.losesReplies = !wasTaken, true; isBeat {
			s.beat(t.Context(), true)
		}
		s.backlog.push(parcel{writes: lines.zeros(), numbers: 1, since: time.Now(), named: api.Feeder{Position: "mine"}})
		s.deliver(t.Context())
		if a.isDown, a.losesReplies = false, false; hasTwin {
			a.taken[2], a.latest = true, api.Feeder{Sequence: 2, Position: "another's"}
		}
		s.deliver(t.Context())
		if errors.Is(s.halt, errTwin) != hasTwin || s.recorded == 0 != hasTwin {
			t.Errorf("a beat (%v) that was taken (%v), and a twin (%v): %d lines count, and it halts with %v", isBeat, wasTaken, hasTwin, s.recorded, s.halt)
		}
	}
}
