package logfeed

import (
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
	"peerstat/internal/testtool/known"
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
		if at, _ := s.settlesAt(&s.backlog.parcels[0]); !at.IsZero() {
			t.Errorf("lines that may still count in an answer are dated %v", at)
		}
		time.Sleep(10 * time.Second)
		got := ""
		for _, p := range s.backlog.parcels {
			at, flagged := s.settlesAt(&p)
			got += fmt.Sprintf("%d in %v %v; ", p.numbers, at.Truncate(time.Minute).Sub(minute), flagged)
		}
		if want := "1 in -1m0s false; 2 in 0s false; 1 in 1m0s false; 1 in 2m0s true; "; got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	})
}

func TestAShortBacklogKeepsItsOwnMinute(t *testing.T) {
	known.Bug(t, "A follower's short backlog counts in a later epoch and minute", "goes into the open epoch", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			lines, err := NewReader(Config{Metrics: []Metric{{CountLines: "lines"}}})
			testtool.Must(t, err)
			s, written := NewStream(lines, nil, func(string) {}), time.Now()
			s.epochs, s.flow = clock.Epochs{Length: 10 * time.Second}, waiting
			time.Sleep(90 * time.Second)
			s.take(t.Context(), follow.Chunk{Text: []byte(written.Format(time.RFC3339) + "\n"), Since: written})
			s.pack(0)
			if at, _ := s.settlesAt(&s.backlog.parcels[0]); at.IsZero() {
				t.Error("a line that is 90 s old goes into the open epoch")
			}
		})
	})
}
