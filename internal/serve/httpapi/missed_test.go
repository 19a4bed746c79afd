package httpapi

import (
	"context"
	"fmt"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"peerstat/internal/agent"
	"peerstat/internal/figures/query"
	"peerstat/internal/figures/summary"
	"peerstat/internal/figures/total"
	"peerstat/internal/serve/render"
	"peerstat/internal/testtool"
)

func TestOnlyEpochsThatEndedUnheardArePassedOver(t *testing.T) {
	heard := heardEpochs{upTo: 10, beyond: map[int64]bool{}}
	for _, step := range []struct {
		epoch    int64
		answered bool
		missed   []int64
	}{
		{11, true, nil},
		{13, true, nil}, // The deadline of 12 is still to come.
		{12, false, nil},
		{17, false, []int64{14, 15, 16}},
		{20, true, []int64{18}},
		{21, true, []int64{19}},
		{22, true, nil},
		{2000, false, nil}, // The node's clock is far ahead,
		{26, true, []int64{23, 24}},
		{25, false, nil},
		{27, true, nil},
		{35, false, []int64{28, 29, 30, 31, 32, 33, 34}}, // and then a little.
		{30, true, []int64{26, 27, 28}},
		{33, true, []int64{29, 31}},
	} {
		var r agent.Result
		r.Epoch = step.epoch
		if step.answered {
			r.Total = new(total.Total)
		}
		if got := heard.passedOver(r); !slices.Equal(got, step.missed) {
			t.Errorf("epoch %d passes over %v", step.epoch, got)
		}
	}
}

func TestAMissedEpochThatTheNodeHoldsIsToldHoweverLongTheOnesBeforeTook(t *testing.T) {
	t.Parallel()
	s := serve(t)
	epoch := s.finalWith(&summary.Batch{Counters: map[string]uint64{"requests": 1}})
	var told []bool
	testtool.Must(t, s.tellMissed(t.Context(), []int64{epoch - 1000, epoch}, query.Query{}, func(of int64, page render.Page) error {
		defer page.Release()
		told = append(told, page.HasFigures())
		if of < epoch {
			time.Sleep(missedWait)
		}
		return nil
	}))
	if !slices.Equal(told, []bool{false, true}) {
		t.Errorf("the events have figures: %v", told)
	}
}

// unanswered is an agent whose peers never reply.
type unanswered struct{ *agent.Agent }

func (unanswered) Read(ctx context.Context, _ agent.Ask) (agent.Result, error) {
	<-ctx.Done()
	return agent.Result{}, ctx.Err()
}

// firstEvent is a client that goes away after one event.
type firstEvent struct {
	*httptest.ResponseRecorder
	leave func()
}

func (w firstEvent) Flush() {
	if strings.Contains(w.Body.String(), "data: ") {
		w.leave()
	}
}

func TestNoAnswerOnAStreamWaitsForTheFetchOfAMissedEpoch(t *testing.T) {
	t.Parallel()
	running := serve(t).agent
	s := &Server{agent: running, view: render.NewView(unanswered{running})}
	var missed agent.Result
	missed.Epoch = time.Now().Unix() - 5
	live := resultOf(t, missed.Epoch+1, 1, 0)
	feed := make(chan agent.Result, 2)
	feed <- missed
	feed <- live
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	w := firstEvent{httptest.NewRecorder(), leave}
	s.stream(ctx, w, query.Query{}, missed.Epoch-1, feed)
	epochs := regexp.MustCompile(`"epoch":(\d+)`)
	if first := epochs.FindStringSubmatch(w.Body.String()); first == nil || first[1] != fmt.Sprint(live.Epoch) {
		t.Errorf("the stream does not begin with epoch %d:\n%s", live.Epoch, w.Body)
	}

	// A feed's end does not cut off what is owed.
	feed = make(chan agent.Result, 1)
	feed <- missed
	close(feed)
	whole := httptest.NewRecorder()
	s.stream(t.Context(), whole, query.Query{}, missed.Epoch-1, feed)
	if all := epochs.FindAllStringSubmatch(whole.Body.String(), -1); len(all) != 1 || all[0][1] != fmt.Sprint(missed.Epoch) {
		t.Errorf("the stream does not tell epoch %d once:\n%s", missed.Epoch, whole.Body)
	}
}

// scripted is an agent whose reads give some results in turn, and then fail.
type scripted struct {
	*agent.Agent
	results chan agent.Result
}

func (s scripted) Read(context.Context, agent.Ask) (agent.Result, error) {
	select {
	case r := <-s.results:
		return r, nil
	default:
		return agent.Result{}, context.DeadlineExceeded
	}
}

func TestAWindowIsReadAgainWhenItsEpochTurnsFinal(t *testing.T) {
	t.Parallel()
	running, epoch := serve(t).agent, time.Now().Unix()-1000
	for name, c := range map[string]struct {
		repeats []bool
		reads   []uint64
		events  string
	}{
		"an earlier epoch has come": {[]bool{false, true}, []uint64{300, 400}, "300 400"},
		"nothing has changed":       {[]bool{false, true}, []uint64{300, 300}, "300"},
		"the read fails":            {[]bool{false, true}, []uint64{300}, "300"},
		"the stream is newer":       {[]bool{true}, []uint64{300}, ""},
	} {
		source, feed := scripted{running, make(chan agent.Result, 2)}, make(chan agent.Result, 2)
		for _, sum := range c.reads {
			source.results <- resultOf(t, epoch, sum, 0)
		}
		for _, repeat := range c.repeats {
			r := resultOf(t, epoch, 100, 0)
			r.Repeat, r.Final = repeat, repeat
			feed <- r
		}
		close(feed)
		s, w := &Server{agent: running, view: render.NewView(source)}, httptest.NewRecorder()
		s.stream(t.Context(), w, query.Query{Window: time.Minute}, epoch-1, feed)
		var sums []string
		for _, event := range regexp.MustCompile(`data: (?:.*"sum":(\d+))?`).FindAllStringSubmatch(w.Body.String(), -1) {
			sums = append(sums, event[1])
		}
		if !slices.Equal(sums, strings.Fields(c.events)) {
			t.Errorf("if %s, the events are:\n%s", name, w.Body)
		}
	}
}

// refilled is an agent whose first read fails. Later ones give the answer, as when its peers are back in reach.
type refilled struct {
	*agent.Agent
	answer agent.Result
	reads  *atomic.Int32
}

func (r refilled) Read(context.Context, agent.Ask) (agent.Result, error) {
	if r.reads.Add(1) == 1 {
		return agent.Result{}, context.DeadlineExceeded
	}
	return r.answer, nil
}

func TestAMissedEpochIsToldOnceItCanBeFetched(t *testing.T) {
	t.Parallel()
	var missed agent.Result
	missed.Epoch = time.Now().Unix() - 100
	running := serve(t).agent
	s := &Server{agent: running, view: render.NewView(refilled{running, resultOf(t, missed.Epoch, 7, 0), new(atomic.Int32)})}
	feed := make(chan agent.Result, 2)
	feed <- missed
	later := sync.OnceFunc(func() {
		feed <- resultOf(t, missed.Epoch+1, 1, 0)
		close(feed)
	})
	w := firstEvent{httptest.NewRecorder(), later}
	if s.stream(t.Context(), w, query.Query{}, missed.Epoch-1, feed); !strings.Contains(w.Body.String(), `"sum":7`) {
		t.Errorf("the missed epoch ends on no figures:\n%s", w.Body)
	}
}

func TestANewStreamIsNotToldOfAnEpochBeforeTheLatest(t *testing.T) {
	t.Parallel()
	running, latest := serve(t).agent, time.Now().Unix()-100
	feed, w := make(chan agent.Result, 3), httptest.NewRecorder()
	for _, epoch := range []int64{latest, latest - 1, latest + 1} {
		feed <- resultOf(t, epoch, 1, 0)
	}
	close(feed)
	(&Server{agent: running, view: render.NewView(running)}).stream(t.Context(), w, query.Query{}, latest, feed)
	if events := w.Body.String(); strings.Count(events, "data: ") != 2 || strings.Contains(events, fmt.Sprint(latest-1)) {
		t.Errorf("a stream that began after epoch %d has:\n%s", latest, events)
	}
}
