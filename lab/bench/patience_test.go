package bench

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestARunIsGivenUpForItsOwnCPUAlone(t *testing.T) {
	for _, c := range []struct {
		cores        float64
		takes, until time.Duration
		want         error
	}{
		{1, time.Hour, patience, errEndless},
		{8, time.Hour, patience, errEndless},
		{0.125, 7 * patience, 7 * patience, nil},
		{0.125, time.Hour, 8 * patience, errEndless},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, done := time.Now(), make(chan Outcome)
			defer time.AfterFunc(c.takes, func() { close(done) }).Stop()
			_, err := await(t.Context(), done, func() time.Duration { return time.Duration(c.cores * float64(time.Since(began))) })
			if took := time.Since(began); !errors.Is(err, c.want) || took != c.until {
				t.Errorf("a run of %v on %v cores ended after %v with %v", c.takes, c.cores, took, err)
			}
		})
	}
}
