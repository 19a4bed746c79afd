package agent

import (
	"errors"
	"testing"

	"peerstat/internal/host/seal"
	"peerstat/internal/testtool"
)

func TestAnEphemeralAgentSaysWhatGoesWithItsFolder(t *testing.T) {
	t.Parallel()
	dir, key := t.TempDir(), testtool.File(t, seal.NewKey())
	start := func() *stoppable {
		return runStoppable(t, Config{Name: "a", KeyFile: key, DataDir: dir, Ephemeral: true}, nil)
	}
	if err := start().stop(); err != nil {
		t.Errorf("with no readings the stop gives %v", err)
	}
	writer := start()
	writer.confirm()
	if err := writer.stop(); !errors.Is(err, ErrReadingsLost) || writer.handedOver {
		t.Errorf("with readings of its own the stop gives %v", err)
	}
	next := start()
	if err := next.stop(); !errors.Is(err, ErrReadingsLost) || next.handedOver {
		t.Errorf("with another process's readings the stop gives %v", err)
	}
}
