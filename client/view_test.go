package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"peerstat/api"
)

// The agent's clock is a year ahead, and its epochs last 10 s.
func TestAViewKnowsTheAgeOfAnswersThatWaitedForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		step := 365 * 24 * time.Hour
		newest := func() api.Answer {
			now := time.Now().Add(step).Unix()
			return api.Answer{Status: api.Converged, Epoch: (now-1)/10 - 1, EpochSeconds: 10, AgeSeconds: float64((now-1)%10 + 1)}
		}
		var v View
		var hung error
		events, done := make(chan api.Answer), make(chan struct{})
		go func() {
			defer close(done)
			ask := func() (api.Answer, error) { return newest(), hung }
			v.newest.Store(noAnswer(v.follow(ask, func(yield func(api.Answer, error) bool) {
				for a := range events {
					if !yield(a, nil) {
						return
					}
				}
				yield(api.Answer{}, context.Canceled)
			}).Error()))
		}()
		check := func(what string, status api.AnswerStatus, age float64) {
			t.Helper()
			if synctest.Wait(); v.Load().Status != status || v.Load().AgeSeconds != age {
				t.Errorf("%s: it is %s, and %v s old", what, v.Load().Status, v.Load().AgeSeconds)
			}
		}
		send := func(held time.Duration) {
			time.Sleep(time.Until(time.Now().Truncate(10 * time.Second).Add(11 * time.Second)))
			a := newest()
			time.Sleep(held)
			events <- a
		}
		send(0)
		check("a prompt answer", api.Converged, 1)
		send(8 * time.Second)
		check("one that waited", api.Converged, 9)
		time.Sleep(17 * time.Second)
		check("the same, 26 s after its close", api.NotConverged, 0)

		step -= time.Minute
		for range 7 {
			send(0)
		}
		check("after the agent's clock was set back", api.Converged, 1)

		hung = errors.New("the agent hangs")
		send(30 * time.Second)
		check("after a pause", api.NotConverged, 0)
		close(events)
		<-done
	})
}
