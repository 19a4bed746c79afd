package demo

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestAgentLinksNothingOfTheLab(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", "peerstat/cmd/peerstat").Output()
	if err != nil {
		t.Fatal(err)
	}
	for name := range strings.FieldsSeq(string(out)) {
		if strings.HasPrefix(name, "peerstat/lab/") {
			t.Errorf("peerstat links %s", name)
		}
	}
}

func TestProgramIsFoundWhereArchiveAndPackagePutIt(t *testing.T) {
	for _, place := range []string{"bin", "libexec/peerstat"} {
		root := t.TempDir()
		want := filepath.Join(root, place, program)
		if err := os.MkdirAll(filepath.Dir(want), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(want, nil, 0o700); err != nil {
			t.Fatal(err)
		}
		if got, err := find(t.Context(), filepath.Join(root, "bin")); got != want {
			t.Errorf("found %q, %v; want %q", got, err, want)
		}
	}
}

func TestNothingIsBuiltOutsideTheClone(t *testing.T) {
	t.Chdir(t.TempDir())
	if got, err := find(t.Context(), t.TempDir()); err == nil || !strings.Contains(err.Error(), "go install ./cmd/peerstat-demo") {
		t.Errorf("found %q, %v; want an error that says how to install it", got, err)
	}
}

func TestASignalDuringTheBuildStartsNoDemo(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	// A demo of no nodes would replace the test, and fail.
	if err := Exec(ctx, Settings{}); err != nil {
		t.Error(err)
	}
}
