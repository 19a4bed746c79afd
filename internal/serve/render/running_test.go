package render

import (
	"context"
	"errors"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"

	"peerstat/internal/figures/match"
	"peerstat/internal/testtool"
)

func TestOtherWorkDoesNotUseUpThePatternsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, err := match.Parse(`status=~"5.."`)
		testtool.Must(t, err)
		ctx, set, cancel := limitPatterns(t.Context(), set)
		defer cancel()
		for series := range 10 {
			if !set.Matches(func(string) string { return "503" }) || ctx.Err() != nil {
				t.Fatalf("the limit ran out after %d series", series)
			}
			time.Sleep(matchLimit) // stands for adding the series up
		}
	})
}

// This stops the test's own process, so it must not run in parallel.
func TestAPauseDoesNotUseUpThePatternsTime(t *testing.T) {
	pause := exec.Command("sh", "-c", "read start; kill -STOP $PPID; sleep 3; kill -CONT $PPID")
	start, err := pause.StdinPipe()
	testtool.Must(t, err)
	testtool.Must(t, pause.Start())
	ctx, cancel := withRunningLimit(t.Context(), matchLimit, errSlowMatch, func() bool { return true })
	defer cancel()
	start.Close()
	testtool.Must(t, pause.Wait())
	if ctx.Err() != nil {
		t.Fatal("the limit ran out during the pause")
	}
	<-ctx.Done()
	if err := context.Cause(ctx); !errors.Is(err, errSlowMatch) {
		t.Errorf("the limit ended with %v", err)
	}
}
