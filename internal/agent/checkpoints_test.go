package agent

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"peerstat/api"
	"peerstat/internal/agent/local"
	"peerstat/internal/host/store"
	"peerstat/internal/testtool"
)

const checkpointedFeeder = "feeder"

// keepCheckpoint has an agent save one checkpoint, and returns a function that ends that.
func keepCheckpoint(a *Agent) (finish func()) {
	checkpoints, saved := local.NewCheckpoints(), make(chan struct{})
	checkpoints.Put([]byte("note"))
	go func() {
		defer close(saved)
		a.saveCheckpoints(checkpointedFeeder, checkpoints)
	}()
	return func() {
		close(checkpoints)
		<-saved
	}
}

func hasProblem(a *Agent, code string) bool {
	return slices.ContainsFunc(a.Status().Problems, func(p api.Problem) bool { return p.Code == code })
}

func TestACheckpointOutlastsAKeyRotation(t *testing.T) {
	t.Parallel()
	a := runStoppable(t, Config{Name: "a", DataDir: t.TempDir()}, nil)
	keepCheckpoint(a.Agent)()
	rotateKey(t, a.Agent)
	if checkpoint := a.LastCheckpoint(checkpointedFeeder); string(checkpoint) != "note" {
		t.Errorf("the checkpoint is %q", checkpoint)
	}
}

func TestACheckpointIsSavedOnceTheDiskTakesIt(t *testing.T) {
	t.Parallel()
	a := runStoppable(t, Config{Name: "a", DataDir: t.TempDir()}, nil)
	obstacle := filepath.Join(a.cfg.DataDir, checkpointedFeeder)
	testtool.Must(t, os.WriteFile(obstacle, nil, 0o600))
	defer keepCheckpoint(a.Agent)()
	testtool.Eventually(t, func() (bool, string) { return hasProblem(a.Agent, "state_unsaved"), "no problem is reported" })
	testtool.Must(t, os.Remove(obstacle))
	testtool.Eventually(t, func() (bool, string) {
		return string(a.LastCheckpoint(checkpointedFeeder)) == "note", "the checkpoint is not saved"
	})
}

func TestADamagedCheckpointIsAProblem(t *testing.T) {
	t.Parallel()
	a := runStoppable(t, Config{Name: "a", DataDir: t.TempDir()}, nil)
	keepCheckpoint(a.Agent)()
	testtool.Must(t, os.Truncate(filepath.Join(a.cfg.DataDir, checkpointedFeeder, store.FileName), 20))
	if checkpoint := a.LastCheckpoint(checkpointedFeeder); checkpoint != nil || !hasProblem(a.Agent, "state_damaged") {
		t.Errorf("the checkpoint is %q, and the problems are %v", checkpoint, a.Status().Problems)
	}
}
