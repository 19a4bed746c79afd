package store

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"peerstat/internal/testtool"
)

func TestAFleetFindsItsOwnFolderAndNoOther(t *testing.T) {
	folders := FleetFolders{Prefix: "log-", Numbered: regexp.MustCompile(`^log(\.\d+)?$`)}
	with := func(keys ...string) Owner { return Owner{Network: "n", Keys: keys} }
	own, stranger := with("a"), with("z")
	unreadable := func(stamp string) error { return os.Symlink(stamp, stamp) }
	for name, c := range map[string]struct {
		folder string
		stamp  Owner
		// fault takes the place of the stamp.
		fault func(stamp string) error
		isOwn bool
	}{
		"an earlier release's":                    {"log.2", own, nil, true},
		"an earlier release's, with a bad stamp":  {"log", own, unreadable, true},
		"from before a rotation of keys":          {folders.nameFor(with("old"), 0), with("old", "a"), nil, true},
		"from before one, with its stamp lost":    {folders.nameFor(with("old"), 0), own, func(string) error { return nil }, true},
		"its own, with a bad stamp":               {folders.nameFor(own, 0), own, unreadable, true},
		"another fleet's":                         {"log", stranger, nil, false},
		"another fleet's, with a bad stamp":       {folders.nameFor(stranger, 0), stranger, unreadable, false},
		"of a fleet that once had the same key":   {folders.nameFor(own, 0), stranger, nil, false},
		"something else that begins the same way": {"log-backup", own, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			data := t.TempDir()
			dir := filepath.Join(data, c.folder)
			testtool.Must(t, Stamp(dir, c.stamp))
			testtool.Must(t, os.WriteFile(filepath.Join(dir, "writes"), nil, 0o600))
			if c.fault != nil {
				testtool.Must(t, os.Remove(filepath.Join(dir, FileName)))
				testtool.Must(t, c.fault(filepath.Join(dir, FileName)))
			}
			chosen, _ := folders.Choose(data, own)
			if _, err := os.Stat(filepath.Join(chosen, "writes")); (err == nil) != c.isOwn {
				t.Errorf("it chooses %s: %v", chosen, err)
			}
			if blind, _ := folders.Choose(filepath.Join(data, "absent"), own); c.isOwn && filepath.Base(blind) != filepath.Base(chosen) {
				t.Errorf("a start that cannot read the directory takes %s for %s", blind, chosen)
			}
		})
	}
}

func TestAStartWithTheNextKeyAloneHidesNothingOnceBothAreHeld(t *testing.T) {
	folders, data := FleetFolders{Prefix: "log-", Numbered: regexp.MustCompile(`^log$`), Link: "log"}, t.TempDir()
	start := func(keys ...string) string {
		owner := Owner{Keys: keys}
		dir, _ := folders.Choose(data, owner)
		testtool.Must(t, Stamp(dir, owner))
		return dir
	}
	first := start("a")
	testtool.Must(t, os.WriteFile(filepath.Join(first, "writes"), nil, 0o600))
	if born(first) == 0 {
		t.Skip("this file system does not date folders")
	}
	time.Sleep(20 * time.Millisecond) // Their dates are as coarse as the kernel's tick.
	start("b")
	for _, keys := range [][]string{{"a", "b"}, {"b", "a"}, {"b"}} {
		for _, dir := range []string{start(keys...), filepath.Join(data, "log")} {
			if _, err := os.Stat(filepath.Join(dir, "writes")); err != nil {
				t.Errorf("with the keys %v: %v", keys, err)
			}
		}
	}
}
