package render

import (
	"context"
	"errors"
	"os/exec"
	"testing"

	"peerstat/internal/testtool"
)

// This stops the test's own process, so it must not run in parallel.
func TestAPauseDoesNotUseUpThePatternsTime(t *testing.T) {
	pause := exec.Command("sh", "-c", "read start; kill -STOP $PPID; sleep 3; kill -CONT $PPID")
	start, err := pause.StdinPipe()
	testtool.Must(t, err)
	testtool.Must(t, pause.Start())
	ctx, cancel := withRunningLimit(t.Context(), matchLimit, errSlowMatch)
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
