//go:build linux

package agent

import (
	"context"
	"testing"

	"peerstat/internal/base/clock"
)

// Requests that the HTTP server has taken are still answered after the node has stopped.
func TestAnAgentThatHasStoppedTakesNoAnswerBack(t *testing.T) {
	t.Parallel()
	a := prepare(t, Config{Name: "a", Bind: "127.0.0.1:0"})
	running, stop := context.WithCancel(t.Context())
	go a.Run(running)
	awaitCount(t, a)
	held := a.Latest()
	stop()
	<-a.done
	for range 100 {
		if r, err := a.Read(t.Context(), Ask{Epoch: &held.Epoch}); err != nil || r.Total == nil || r.Total.Digest != held.Total.Digest {
			t.Fatalf("the answer that it held reads as %+v (%v)", r.Answer, err)
		}
	}
}

func TestAnAnswersWaitLastsAsLongAsTheAnswer(t *testing.T) {
	t.Parallel()
	a := start(t, Config{Name: "a", Bind: "127.0.0.1:0"})
	var first Answer
	eventually(t, a, "an answer has a wait", func() bool {
		first = a.Latest()
		return first.Wait > 0
	})
	a.drive(func(clock.Time) {
		for later := range int64(3600) {
			answer := first.Answer
			answer.Epoch, answer.Repeat = answer.Epoch+1+later, false
			a.noteArrival(answer)
		}
	})
	if again := a.Answer(first.Epoch); again.Wait != first.Wait {
		t.Errorf("after an hour's answers the wait is %v, and was %v", again.Wait, first.Wait)
	}
}
