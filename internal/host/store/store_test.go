package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

var (
	owner = Owner{Network: "net", Region: "fra", Name: "edge-1", Keys: []string{"k1", "k2"}}
	state = []byte("contacts")
)

func accept([]byte) error { return nil }

func saved(t *testing.T) string {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "not", "yet")
	if err := Save(dir, owner, state); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestStateComesBackAndLeavesOneFile(t *testing.T) {
	dir := saved(t)
	if err := Save(dir, owner, []byte("newer")); err != nil {
		t.Fatal(err)
	}
	got, err := Load(dir, owner, accept)
	files, _ := os.ReadDir(dir)
	if err != nil || string(got) != "newer" || len(files) != 1 {
		t.Fatalf("loaded %q, error %v, files %v", got, err, files)
	}
}

func TestAnEmptyDiskIsNoError(t *testing.T) {
	if got, err := Load(filepath.Join(t.TempDir(), "absent"), owner, accept); got != nil || err != nil {
		t.Fatalf("loaded %q, error %v", got, err)
	}
}

func TestEveryTruncationAndFlippedBitIsDamage(t *testing.T) {
	file := encode(owner, state)
	for i := range 8 * len(file) {
		flipped := slices.Clone(file)
		flipped[i/8] ^= 1 << (i % 8)
		for _, bad := range [][]byte{flipped, file[:i/8]} {
			if _, err := decode(bad, owner); !errors.Is(err, ErrDamaged) {
				t.Fatalf("%x: got %v", bad, err)
			}
		}
	}
}

func TestDamageIsSetAside(t *testing.T) {
	for name, refuses := range map[string]bool{"by checksum": false, "by the node": true} {
		dir, check := saved(t), accept
		if refuses {
			check = func([]byte) error { return errors.New("bad contact") }
		} else if err := os.Truncate(filepath.Join(dir, FileName), 20); err != nil {
			t.Fatal(err)
		}
		if got, err := Load(dir, owner, check); got != nil || !errors.Is(err, ErrDamaged) {
			t.Fatalf("%s: loaded %q, error %v", name, got, err)
		}
		if _, err := os.Stat(filepath.Join(dir, DamagedName)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if got, err := Load(dir, owner, check); got != nil || err != nil {
			t.Errorf("%s: the next start loaded %q, error %v", name, got, err)
		}
	}
}

func TestAnotherOwnersStateIsLeftAlone(t *testing.T) {
	dir := saved(t)
	for _, other := range []Owner{
		{"other", "fra", "edge-1", owner.Keys}, {"net", "ams", "edge-1", owner.Keys},
		{"net", "fra", "edge-2", owner.Keys}, {"net", "fra", "edge-1", []string{"k3"}},
	} {
		if got, err := Load(dir, other, accept); got != nil || !errors.Is(err, ErrForeign) {
			t.Errorf("%v loaded %q, error %v", other, got, err)
		}
	}
	rotated := Owner{"net", "fra", "edge-1", []string{"k3", "k1"}}
	if got, err := Load(dir, rotated, accept); !bytes.Equal(got, state) {
		t.Errorf("after a rotation loaded %q, error %v", got, err)
	}
}

// FuzzDecode adds a right checksum, so that the fields behind it are reached.
func FuzzDecode(f *testing.F) {
	file := encode(owner, state)
	f.Add(file[:len(file)-sumSize])
	f.Fuzz(func(t *testing.T, body []byte) {
		got, err := decode(binary.BigEndian.AppendUint32(slices.Clone(body), checksum(body)), owner)
		if err == nil && (!bytes.Contains(body, got) || !bytes.Contains(body, []byte(owner.Name))) {
			t.Fatalf("loaded %q from %q", got, body)
		}
	})
}

func TestEachNewFolderIsSyncedInItsParent(t *testing.T) {
	root := t.TempDir()
	for _, want := range [][]string{{root, root + "/a"}, nil} {
		var synced []string
		err := makeFolders(root+"/a/b/", func(path string) error {
			synced = append(synced, path)
			return SyncPath(path)
		})
		if err != nil || !slices.Equal(synced, want) {
			t.Errorf("it synced %q, want %q (%v)", synced, want, err)
		}
	}
}
