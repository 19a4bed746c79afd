package agent

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/disk"
	"peerstat/internal/figures/summary"
	"peerstat/internal/host/seal"
	"peerstat/internal/host/store"
	"peerstat/internal/protocol/rollcall"
	"peerstat/internal/testtool"
)

const lastMetric = "last_words"

// stoppable is an agent that a test runs and stops.
type stoppable struct {
	*Agent
	t      *testing.T
	cancel func()
	ended  chan error
}

// runStoppable starts an agent whose epochs outlast any stall of a test. Before, if not nil, is called before it runs.
func runStoppable(t *testing.T, cfg Config, before func(*Agent)) *stoppable {
	t.Helper()
	if cfg.KeyFile == "" {
		cfg.KeyFile = testtool.File(t, seal.NewKey())
	}
	cfg.Region, cfg.Bind, cfg.Epoch, cfg.Engine, cfg.Log = "fra", "127.0.0.1:0", 5*time.Second, rollcall.New, slog.New(slog.DiscardHandler)
	a, err := New(t.Context(), cfg)
	testtool.Must(t, err)
	t.Cleanup(a.Close)
	if before != nil {
		before(a)
	}
	ctx, cancel := context.WithCancel(t.Context())
	s := &stoppable{Agent: a, t: t, cancel: cancel, ended: make(chan error, 1)}
	go func() {
		a.Run(ctx)
		s.ended <- a.Lost()
	}()
	// The saver must not write into a folder that is being removed.
	t.Cleanup(func() {
		a.Close()
		<-a.saver.ended
		<-a.writes.ended
	})
	return s
}

func (s *stoppable) confirm() {
	s.t.Helper()
	testtool.Eventually(s.t, func() (bool, string) {
		r, err := s.Record(nil, &summary.Batch{Counters: map[string]uint64{lastMetric: 1}})
		return err == nil && r.Counted, r.Reason
	})
}

func (s *stoppable) stop() error {
	s.cancel()
	return <-s.ended
}

func hasReadings(dir string) bool {
	files, _ := filepath.Glob(filepath.Join(dir, logFolders.Prefix+"*", "*"))
	return slices.ContainsFunc(files, func(path string) bool {
		file, _ := os.ReadFile(path)
		return bytes.Contains(file, []byte(lastMetric))
	})
}

// faultyDir calls a function before each write that has the last readings, and fails if that does.
type faultyDir struct {
	disk.Dir
	fault func() error
}

func (d faultyDir) write(do func(string, []byte) error, name string, data []byte) error {
	if bytes.Contains(data, []byte(lastMetric)) {
		if err := d.fault(); err != nil {
			return err
		}
	}
	return do(name, data)
}

func (d faultyDir) Append(name string, data []byte) error  { return d.write(d.Dir.Append, name, data) }
func (d faultyDir) Replace(name string, data []byte) error { return d.write(d.Dir.Replace, name, data) }

func withLogFault(fault func() error) func(*Agent) {
	return func(a *Agent) { a.writes.files.Dir = faultyDir{a.writes.files.Dir, fault} }
}

func TestAStopWaitsForASlowDiskToTakeTheReadings(t *testing.T) {
	t.Parallel()
	dir, ready := t.TempDir(), make(chan struct{})
	s := runStoppable(t, Config{Name: "a", DataDir: dir}, withLogFault(func() error {
		<-ready
		return nil
	}))
	s.confirm()
	time.AfterFunc(ordinaryStop+time.Second, func() { close(ready) })
	if err := s.stop(); err != nil || !hasReadings(dir) {
		t.Errorf("the stop gives %v, and the readings are saved: %t", err, hasReadings(dir))
	}
}

func TestAStopThatLosesReadingsSaysSo(t *testing.T) {
	t.Parallel()
	full := withLogFault(func() error { return errors.New("no space left") })
	for cause, dir := range map[string]string{"no space left": t.TempDir(), "no --data-dir": ""} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			if err := runStoppable(t, Config{Name: "idle", DataDir: dir}, full).stop(); err != nil {
				t.Errorf("with no readings the stop gives %v", err)
			}
			s := runStoppable(t, Config{Name: "a", DataDir: dir}, full)
			s.confirm()
			if err := s.stop(); !errors.Is(err, ErrReadingsLost) || !strings.Contains(err.Error(), cause) {
				t.Errorf("the stop gives %v", err)
			}
		})
	}
}

func TestReadingsAreSavedOverForeignState(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	testtool.Must(t, store.Save(dir, store.Owner{Name: "another"}, nil))
	s := runStoppable(t, Config{Name: "a", DataDir: dir}, nil)
	s.confirm()
	if err := s.stop(); err != nil || !hasReadings(dir) {
		t.Errorf("the stop gives %v, and the readings are saved: %t", err, hasReadings(dir))
	}
}

// forsaken returns an agent with confirmed readings, whose only peer has crashed.
func forsaken(t *testing.T, dir string) *stoppable {
	t.Helper()
	key := testtool.File(t, seal.NewKey())
	peer := runStoppable(t, Config{Name: "peer", KeyFile: key}, nil)
	s := runStoppable(t, Config{Name: "a", KeyFile: key, DataDir: dir, Join: []string{peer.bind.String()}}, nil)
	testtool.Eventually(t, func() (bool, string) { return s.Ready() && peer.Ready(), "the two have not met" })
	peer.Close()
	s.confirm()
	return s
}

// A supervisor may kill the process at any moment of its wait.
func TestReadingsAreSavedBeforeTheHandOverEnds(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := forsaken(t, dir)
	s.cancel()
	<-s.stopping
	<-s.writes.Barrier().Synced.Done()
	testtool.Eventually(t, func() (bool, string) { return hasReadings(dir), "the readings are not saved" }) // A snapshot may be replacing their file.
	if isClosed(s.done) {
		t.Error("the node no longer waits")
	}
}

func TestALeaveThatNobodyHearsIsAnError(t *testing.T) {
	t.Parallel()
	s := forsaken(t, t.TempDir())
	s.Leave()
	if err := <-s.ended; !errors.Is(err, ErrReadingsLost) {
		t.Errorf("the leave gives %v", err)
	}
}

func TestALeaveOfANodeThatHasNotJoinedIsAnError(t *testing.T) {
	t.Parallel()
	seed := prepare(t, Config{Name: "a seed with another key", Bind: "127.0.0.1:0"})
	s := runStoppable(t, Config{Name: "a", Join: []string{seed.bind.String()}}, nil)
	s.Leave()
	if err := s.stop(); !errors.Is(err, ErrLeaveLost) {
		t.Errorf("the leave gives %v", err)
	}
}

// A leave in the first epoch puts the hand-over off for longer than a successor waits for a process that is not stopping.
func TestAFolderIsMarkedBeforeTheHandOverBegins(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	a := prepare(t, Config{Name: "a", Bind: "127.0.0.1:0", DataDir: dir})
	go a.saver.run()
	close(a.saver.asked)
	testtool.Eventually(t, func() (bool, string) { return store.IsStopping(dir), "the folder is not marked" })
	a.Close()
	<-a.saver.ended
}

func TestAStartWaitsForAPredecessorThatIsStopping(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	release, err := store.Claim(dir)
	testtool.Must(t, err)
	defer store.MarkStopping(dir)()
	time.AfterFunc(predecessorStops+time.Second, release)
	runStoppable(t, Config{Name: "a", DataDir: dir}, nil)
}

// In a folder of its own it would lack the readings that its predecessor saves.
func TestAStartWaitsForAPredecessorInTheDefaultFolder(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	dir := store.FolderUnder(home, store.Owner{Region: "fra", Name: "a"}, 1)
	release, err := store.Claim(dir)
	testtool.Must(t, err)
	defer store.MarkStopping(dir)()
	time.AfterFunc(time.Second, release)
	if s := runStoppable(t, Config{Name: "a", StateHome: home}, nil); s.saver.dir != dir {
		t.Errorf("it uses %s, and its predecessor %s", s.saver.dir, dir)
	}
}

// The node's own total counts them, and goes with the process.
func TestAClosedEpochsReadingsAreSavedOverForeignState(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	testtool.Must(t, store.Save(dir, store.Owner{Name: "another"}, nil))
	s := runStoppable(t, Config{Name: "a", DataDir: dir}, nil)
	var epoch int64
	testtool.Eventually(t, func() (bool, string) {
		r, err := s.Record(nil, &summary.Batch{Gauges: map[string]float64{lastMetric: 1}})
		epoch = r.Epoch
		return err == nil && r.Counted, r.Reason
	})
	testtool.Eventually(t, func() (answered bool, reason string) {
		s.drive(func(now clock.Time) {
			a := s.node.Answer(now, epoch)
			answered, reason = a.Total != nil, a.Reason
		})
		return answered, reason
	})
	if err := s.stop(); err != nil || !hasReadings(dir) {
		t.Errorf("the stop gives %v, and the readings are saved: %t", err, hasReadings(dir))
	}
}
