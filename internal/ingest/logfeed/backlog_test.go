package logfeed

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/base/clock"
	"peerstat/internal/ingest/follow"
	"peerstat/internal/testtool"
)

func TestAFollowerWhoseClockIsBehindStillPromisesAcrossTheClose(t *testing.T) {
	epochs := clock.Epochs{Length: time.Hour}
	open := func() int64 { return epochs.At(time.Duration(time.Now().UnixNano())) }
	ahead := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusConflict)
		_ = json.NewEncoder(w).Encode(api.Error{Message: "another epoch is open", Epoch: new(open() + 2)})
	}))
	defer ahead.Close()
	agent, err := client.New(client.Config{Address: ahead.URL})
	testtool.Must(t, err)
	s := NewStream(&Reader{}, agent, func(string) {})
	s.epochs = epochs
	if got := s.promised(time.Now(), open()+1); got != 0 {
		t.Errorf("long before the close it promises %v", got)
	}
	_ = s.send(t.Context(), &parcel{since: time.Now()}, 0, true)
	if got := s.promised(time.Now().Add(time.Hour), open()+9); got <= 0 {
		t.Errorf("once it has found its clock behind it promises %v", got)
	}
}

func TestAPipeThatEndsWhileTheAgentChecksItsLogAwaitsTheVerdict(t *testing.T) {
	for _, keepsLog := range []bool{true, false} {
		a := &scriptedAgent{boot: 1}
		server := httptest.NewServer(a)
		t.Cleanup(server.Close)
		agent, err := client.New(client.Config{Address: server.URL})
		testtool.Must(t, err)
		lines, err := NewReader(Config{Metrics: []Metric{{CountLines: "lines"}}})
		testtool.Must(t, err)
		pipe, input := io.Pipe()
		ended := make(chan error, 1)
		// The input ends with the warning that the agent is away.
		go func() { ended <- NewStream(lines, agent, func(string) { input.Close() }).Run(t.Context(), pipe) }()
		_, _ = io.WriteString(input, "a line\n")
		a.await(t, 1)
		a.mu.Lock()
		if a.boot, a.drops, a.checks = 2, 1, 4; !keepsLog {
			a.log = nil
		}
		a.mu.Unlock()
		if err := <-ended; (err == nil) != keepsLog || err != nil && !strings.Contains(err.Error(), "crashed") {
			t.Errorf("with its log kept: %v, it ends with %v", keepsLog, err)
		}
	}
}

func TestLinesThatGrowOldAfterTheyAreReadKeepTheirOwnMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lines, err := NewReader(Config{Metrics: []Metric{{CountLines: "lines"}}})
		testtool.Must(t, err)
		s, minute := NewStream(lines, nil, func(string) {}), time.Now()
		s.epochs, s.flow = clock.Epochs{Length: 10 * time.Second}, waiting
		text := ""
		for _, second := range []time.Duration{-1, 1, 59, 70} {
			text += minute.Add(second*time.Second).Format(time.RFC3339) + "\n"
		}
		time.Sleep(111 * time.Second)
		s.take(t.Context(), follow.Chunk{Text: []byte(text + "no date\n"), Since: minute.Add(-2 * time.Second)})
		s.pack(0)
		if _, late, _ := s.settlesAt(&s.backlog.parcels[0]); late == nil {
			t.Error("lines of under two minutes ago are kept from running totals")
		}
		time.Sleep(10 * time.Second)
		got := ""
		for _, p := range s.backlog.parcels {
			at, _, flagged := s.settlesAt(&p)
			got += fmt.Sprintf("%d in %v %v; ", p.numbers, at.Truncate(time.Minute).Sub(minute), flagged)
		}
		if want := "1 in -1m0s false; 2 in 0s false; 1 in 1m0s false; 1 in 2m0s true; "; got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	})
}

// noteTaker is an agent that takes every write, and keeps an account of those that have lines.
type noteTaker struct {
	Agent
	minute time.Time
	got    string
}

func (a *noteTaker) RecordJSON(_ context.Context, body []byte) (api.Receipt, error) {
	var writes []api.Readings
	err := json.Unmarshal(body, &writes)
	switch note, lines := writes[len(writes)-1], writes[0].Counters["lines"]; {
	case lines == 0:
	case note.At.IsZero():
		a.got += fmt.Sprintf("%d live; ", lines)
	default:
		late := "no"
		if note.Late != nil {
			late = fmt.Sprintf("%.0f-%.0f", note.Late.From.Sub(a.minute).Seconds(), note.Late.To.Sub(a.minute).Seconds())
		}
		a.got += fmt.Sprintf("%d in minute %.0f, late %s, flagged %v; ", lines, note.At.Truncate(time.Minute).Sub(a.minute).Minutes(), late, note.Incomplete != nil)
	}
	return api.Receipt{Counted: true, Logged: true}, err
}

func TestABacklogKeepsItsOwnMinuteAndEntersNoLiveAnswer(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct {
		// Each is counted from a whole minute.
		written, read, sent time.Duration
		isDated             bool
		want                string
	}{
		"in its own epoch":                    {second, 5 * second, 9 * second, false, "1 live; "},
		"just across a close":                 {9900 * time.Millisecond, 10 * second, 10100 * time.Millisecond, false, "1 live; "},
		"an epoch later":                      {5 * second, 12 * second, 12 * second, false, "1 in minute 0, late 5-12, flagged false; "},
		"read at once, and sent in the next":  {55 * second, 55 * second, 90 * second, false, "1 in minute 0, late 55-55, flagged false; "},
		"read in the next minute":             {0, 90 * second, 90 * second, true, "1 in minute 0, late 0-60, flagged false; "},
		"read in the next, and with no date":  {0, 90 * second, 90 * second, false, "1 in minute 1, late 0-90, flagged true; "},
		"too old for running totals":          {0, 600 * second, 600 * second, true, "1 in minute 0, late no, flagged false; "},
		"too old for those, and with no date": {0, 600 * second, 600 * second, false, "1 in minute 10, late no, flagged true; "},
	} {
		for _, flow := range []flow{flowing, waiting} {
			synctest.Test(t, func(t *testing.T) {
				lines, err := NewReader(Config{Metrics: []Metric{{CountLines: "lines"}}})
				testtool.Must(t, err)
				a := &noteTaker{minute: time.Now()}
				s, written, line := NewStream(lines, a, func(string) {}), a.minute.Add(c.written), "a line\n"
				if s.epochs, s.flow = (clock.Epochs{Length: 10 * second}), flow; c.isDated {
					line = written.Format(time.RFC3339) + "\n"
				}
				time.Sleep(c.read)
				s.take(t.Context(), follow.Chunk{Text: []byte(line), Since: written})
				time.Sleep(c.sent - c.read)
				if s.finish(t.Context()); a.got != c.want {
					t.Errorf("%s: got %q, want %q", name, a.got, c.want)
				}
			})
		}
	}
}
