package disk_test

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"peerstat/internal/base/disk"
	"peerstat/internal/base/disk/disktest"
	"peerstat/internal/host/store"
)

func payloads(file []byte) (all []string) {
	for payload := range disk.Frames(file) {
		all = append(all, string(payload))
	}
	return all
}

func TestFramesEndAtTheFirstDamage(t *testing.T) {
	first := disk.AppendFrame(nil, []byte("on"), []byte("e"))
	file := disk.AppendFrame(slices.Clone(first), []byte("two"))
	if got := payloads(append(slices.Clone(file), make([]byte, 64)...)); !slices.Equal(got, []string{"one", "two"}) {
		t.Errorf("before a tail of zeros: %q", got)
	}
	for at := len(first); at < len(file); at++ {
		damaged := slices.Clone(file)
		damaged[at] ^= 0x40
		for _, got := range [][]string{payloads(file[:at]), payloads(damaged)} {
			if !slices.Equal(got, []string{"one"}) {
				t.Errorf("with a fault at byte %d: %q", at, got)
			}
		}
	}
}

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestTheRealAndTheSimulatedFolderAgree(t *testing.T) {
	for _, d := range []disk.Dir{store.NewDir(filepath.Join(t.TempDir(), "log")), new(disktest.Disk).Dir("log")} {
		if names, err := d.List(); names != nil || err != nil {
			t.Errorf("%T starts with %q, %v", d, names, err)
		}
		must(t, d.Append("b", []byte("old")), d.Remove("b"), d.Append("b", []byte("1")), d.Append("c", []byte("x")), d.Append("b", []byte("2")),
			d.Sync("b"), d.Overwrite("a", []byte("x")), d.Replace("a", []byte("older")), d.Overwrite("a", []byte("new")), d.Remove("c"), d.Remove("c"))
		names, _ := d.List()
		a, _ := d.Read("a")
		b, _ := d.Read("b")
		_, err := d.Read("c")
		if !slices.Equal(names, []string{"a", "b"}) || string(a) != "new" || string(b) != "12" || !errors.Is(err, fs.ErrNotExist) || !errors.Is(d.Sync("c"), fs.ErrNotExist) {
			t.Errorf("%T has %q with %q and %q, and %v for a removed file", d, names, a, b, err)
		}
	}
}

func TestAPowerCutKeepsWhatIsSyncedAndMayDropTheRest(t *testing.T) {
	var original disktest.Disk
	d := original.Dir("log")
	must(t, d.Append("log", []byte("ab")), d.Sync("log"), d.Append("log", []byte("cd")), d.Replace("gone", []byte("x")), d.Remove("gone"), d.Append("new", []byte("y")))
	seen := map[string]bool{}
	for seed := range uint64(100) {
		cut := original.Clone()
		cut.PowerCut(seed)
		log, _ := cut.Dir("log").Read("log")
		names, _ := cut.Dir("log").List()
		seen[string(log)], seen[strings.Join(names, " ")] = true, true
	}
	want := []string{"ab", "abc", "abcd", "log", "gone log", "log new", "gone log new"}
	if len(seen) != len(want) || slices.ContainsFunc(want, func(s string) bool { return !seen[s] }) {
		t.Errorf("saw %v, want %q", seen, want)
	}
}
