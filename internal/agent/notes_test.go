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

const notedFeeder = "feeder"

// keepNote has an agent save one note, and returns a function that ends that.
func keepNote(a *Agent) (finish func()) {
	notes, saved := local.NewNotes(), make(chan struct{})
	notes.Put([]byte("note"))
	go func() {
		defer close(saved)
		a.saveNotes(notedFeeder, notes)
	}()
	return func() {
		close(notes)
		<-saved
	}
}

func hasProblem(a *Agent, code string) bool {
	return slices.ContainsFunc(a.Status().Problems, func(p api.Problem) bool { return p.Code == code })
}

func TestANoteOutlastsAKeyRotation(t *testing.T) {
	t.Parallel()
	a := runStoppable(t, Config{Name: "a", DataDir: t.TempDir()}, nil)
	keepNote(a.Agent)()
	rotateKey(t, a.Agent)
	if note := a.LastNote(notedFeeder); string(note) != "note" {
		t.Errorf("the note is %q", note)
	}
}

func TestANoteIsSavedOnceTheDiskTakesIt(t *testing.T) {
	t.Parallel()
	a := runStoppable(t, Config{Name: "a", DataDir: t.TempDir()}, nil)
	obstacle := filepath.Join(a.cfg.DataDir, notedFeeder)
	testtool.Must(t, os.WriteFile(obstacle, nil, 0o600))
	defer keepNote(a.Agent)()
	testtool.Eventually(t, func() (bool, string) { return hasProblem(a.Agent, "state_unsaved"), "no problem is reported" })
	testtool.Must(t, os.Remove(obstacle))
	testtool.Eventually(t, func() (bool, string) { return string(a.LastNote(notedFeeder)) == "note", "the note is not saved" })
}

func TestADamagedNoteIsAProblem(t *testing.T) {
	t.Parallel()
	a := runStoppable(t, Config{Name: "a", DataDir: t.TempDir()}, nil)
	keepNote(a.Agent)()
	testtool.Must(t, os.Truncate(filepath.Join(a.cfg.DataDir, notedFeeder, store.FileName), 20))
	if note := a.LastNote(notedFeeder); note != nil || !hasProblem(a.Agent, "state_damaged") {
		t.Errorf("the note is %q, and the problems are %v", note, a.Status().Problems)
	}
}
