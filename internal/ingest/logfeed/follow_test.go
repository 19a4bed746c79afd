package logfeed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/base/clock"
	"peerstat/internal/ingest/follow"
	"peerstat/internal/testtool"
)

// scriptedAgent is an agent whose log a test can cut short, or begin in the past.
type scriptedAgent struct {
	mu   sync.Mutex
	boot uint32
	log  []loggedLines
	// drops is how many requests are still to get no reply.
	drops int
	// refusals are the statuses that the next requests with lines get. A proxy gives those of 500 and up, once the agent has the lines.
	refusals []int
	// checks is how many questions are still to come while it checks its log.
	checks int
	// isUnaware is set while it tells a follower nothing of its log, which is until that writes.
	isUnaware bool
}

type loggedLines struct {
	api.Feeder
	lines   uint64
	at      time.Time
	flagged bool
}

func (a *scriptedAgent) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	var writes []api.Readings
	if json.Unmarshal(body, &writes) != nil {
		writes = make([]api.Readings, 1)
		_ = json.Unmarshal(body, &writes[0])
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if r.Method != http.MethodPost {
		panic(http.ErrAbortHandler)
	}
	if a.drops > 0 {
		a.drops--
		panic(http.ErrAbortHandler)
	}
	note, receipt := writes[len(writes)-1], api.Receipt{Epoch: time.Now().Unix() / 10, Counted: true, Logged: true, Boot: a.boot}
	switch f := note.Feeder; {
	case f == nil:
	case f.Sequence == 0 && a.checks > 0:
		a.checks, receipt.Counted = a.checks-1, false
	case f.Sequence == 0 && len(a.log) > 0 && !a.isUnaware:
		receipt.Feeder = &a.log[len(a.log)-1].Feeder
	case f.Sequence == 0:
		receipt.Feeder = f
	case slices.ContainsFunc(a.log, func(l loggedLines) bool { return l.Sequence == f.Sequence }):
		receipt.Duplicate, a.isUnaware = true, false
	default:
		entry := loggedLines{Feeder: *f, at: note.At, flagged: note.Incomplete != nil}
		for _, write := range writes {
			entry.lines += write.Counters["lines"]
		}
		status := http.StatusOK
		if entry.lines > 0 && len(a.refusals) > 0 {
			status, a.refusals = a.refusals[0], a.refusals[1:]
		}
		if w.WriteHeader(status); status/100 != 4 {
			a.log = append(a.log, entry)
		}
		if status != http.StatusOK {
			_ = json.NewEncoder(w).Encode(api.Error{Message: "it took too long"})
			return
		}
	}
	_ = json.NewEncoder(w).Encode(receipt)
}

// await returns the entries that have lines, once there is any entry and they have so many.
func (a *scriptedAgent) await(t *testing.T, lines uint64) (entries []loggedLines) {
	t.Helper()
	testtool.Eventually(t, func() (bool, string) {
		a.mu.Lock()
		defer a.mu.Unlock()
		got := uint64(0)
		entries = slices.DeleteFunc(slices.Clone(a.log), func(l loggedLines) bool { got += l.lines; return l.lines == 0 })
		return got == lines && len(a.log) > 0, fmt.Sprintf("the agent has %d lines, want %d", got, lines)
	})
	return entries
}

// follow starts a follower, and returns a function that stops it and gives its error.
func (a *scriptedAgent) follow(t *testing.T, path string) (stop func() error) {
	a.boot = 1
	server := httptest.NewServer(a)
	t.Cleanup(server.Close)
	c, err := client.New(client.Config{Address: server.URL})
	testtool.Must(t, err)
	lines, err := NewReader(Config{Path: path, Metrics: []Metric{{CountLines: "lines"}}})
	testtool.Must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- NewStream(lines, c, func(string) {}).Run(ctx, nil) }()
	return func() error {
		cancel()
		return <-ended
	}
}

func addLines(t *testing.T, path, text string) {
	log, err := os.OpenFile(path, os.O_APPEND|os.O_WRONLY, 0)
	testtool.Must(t, err)
	_, err = log.WriteString(text)
	testtool.Must(t, errors.Join(err, log.Close()))
}

func TestAnOldBacklogOnlySettlesAtItsOwnTimeOrFlagged(t *testing.T) {
	path, then := testtool.File(t, "before\n"), time.Now().Add(-time.Hour).Truncate(time.Minute)
	log, err := follow.Open(t.Context(), path)
	testtool.Must(t, err)
	position := log.Position(0)
	position.Since = then
	testtool.Must(t, log.Close())
	line := func(after time.Duration) string {
		return then.Add(after).Format("[02/Jan/2006:15:04:05 -0700] GET /\n")
	}
	addLines(t, path, line(time.Second)+line(59*time.Second)+line(10*time.Minute)+"no date\n"+line(-24*time.Hour))
	a := &scriptedAgent{log: []loggedLines{{Feeder: api.Feeder{Sequence: 9, Position: position.String()}}}}
	stop := a.follow(t, path)
	var got []string
	for _, e := range a.await(t, 5) {
		got = append(got, fmt.Sprint(e.lines, min(e.at.Sub(then).Truncate(time.Minute), time.Hour), e.flagged))
	}
	if err := stop(); err != nil || !slices.Equal(got, []string{"2 0s false", "1 10m0s false", "2 1h0m0s true"}) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAFollowerRereadsWhatAPowerCutTookFromItsAgent(t *testing.T) {
	path, a := testtool.File(t, ""), new(scriptedAgent)
	stop := a.follow(t, path)
	a.await(t, 0)
	addLines(t, path, "synced\n")
	a.await(t, 1)
	addLines(t, path, "lost\nlost\n")
	lost := a.await(t, 3)[1]
	a.mu.Lock()
	a.log, a.boot, a.drops = a.log[:slices.Index(a.log, lost)], 2, 1
	a.mu.Unlock()
	addLines(t, path, "after\n")
	a.await(t, 4)
	if err := stop(); err != nil {
		t.Error(err)
	}
	a.await(t, 4)
}

func TestOneOfTwoFollowersOfALogGivesWay(t *testing.T) {
	path, a := testtool.File(t, ""), new(scriptedAgent)
	stop := a.follow(t, path)
	a.await(t, 0)
	a.mu.Lock()
	next := a.log[len(a.log)-1].Sequence + 1
	a.log = append(a.log, loggedLines{Feeder: api.Feeder{Sequence: next}, lines: 1})
	a.mu.Unlock()
	addLines(t, path, "the other has this\n")
	if err := stop(); !errors.Is(err, errTwin) {
		t.Errorf("it ends with %v", err)
	}
	a.await(t, 1)
}

func TestABusyFollowerTrustsTheLogAgainOnceItsUnloggedEpochIsFinal(t *testing.T) {
	s := &Stream{epochs: clock.Epochs{Length: time.Second}}
	for epoch := range int64(10) {
		p := &parcel{numbers: 1, named: api.Feeder{ID: "f", Sequence: uint64(epoch + 1)}}
		s.confirmed(p, time.Unix(100+epoch, 0), api.Receipt{Epoch: 100 + epoch, Counted: true, Logged: epoch != 2})
		if want := epoch >= 2 && epoch <= 4; s.custody.unlogged != want {
			t.Errorf("in epoch %d unlogged is %v", epoch, s.custody.unlogged)
		}
	}
}

func TestAFollowerWhoseAgentLearnsItsPositionLateGoesOnFromThere(t *testing.T) {
	path, a := testtool.File(t, "taken\n"), &scriptedAgent{isUnaware: true}
	log, err := follow.Open(t.Context(), path)
	testtool.Must(t, err)
	a.log = []loggedLines{{Feeder: api.Feeder{Sequence: 1, Position: log.Position(0).String()}}}
	testtool.Must(t, log.Close())
	addLines(t, path, "while\naway\n")
	stop := a.follow(t, path)
	if a.await(t, 2); errors.Is(stop(), errTwin) {
		t.Error("it gave way to its predecessor")
	}
}

func TestLinesWhoseRequestTimedOutCountOnce(t *testing.T) {
	for _, status := range []int{http.StatusRequestTimeout, http.StatusBadGateway, http.StatusGatewayTimeout} {
		path, a := testtool.File(t, ""), &scriptedAgent{refusals: []int{status}}
		stop := a.follow(t, path)
		a.await(t, 0)
		addLines(t, path, "one\ntwo\n")
		a.await(t, 2)
		addLines(t, path, "three\n")
		a.await(t, 3)
		if err := stop(); err != nil {
			t.Errorf("after a %d: %v", status, err)
		}
	}
}
