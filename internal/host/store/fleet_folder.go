package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// FleetFolders are the folders of one kind in a data directory, one for each fleet that has used it.
//
// A folder's name is made from its owner, so an agent that cannot read the directory at its start still knows which folder is its own,
// and never takes another fleet's. The stamp inside has the last word, since a rotation of keys changes the name.
type FleetFolders struct {
	// Prefix begins each name, and ten digits end it.
	Prefix string
	// Numbered matches the names that earlier releases gave them, which say nothing of the owner.
	Numbered *regexp.Regexp
	// Link, if set, names a symbolic link to the folder that is in use. After a rollback, an earlier release finds the folder by it.
	Link string
}

func (f FleetFolders) nameFor(owner Owner, nth int) string {
	return fmt.Sprintf("%s%010d", f.Prefix, crc32.ChecksumIEEE(fmt.Appendf(nil, "%q%q%q%q%d", owner.Network, owner.Region, owner.Name, owner.Keys[0], nth)))
}

// Choose returns the owner's folder, which may not exist yet, and the other fleets'. The owner has at least one key.
func (f FleetFolders) Choose(dataDir string, owner Owner) (own string, others []string) {
	entries, _ := os.ReadDir(dataDir) // A directory that cannot be read is reported by the first write.
	named := regexp.MustCompile("^" + regexp.QuoteMeta(f.Prefix) + `\d{10}$`)
	var stamped, unstamped []string
	for _, entry := range entries {
		dir, isNumbered := filepath.Join(dataDir, entry.Name()), f.Numbered.MatchString(entry.Name())
		if !isNumbered && !named.MatchString(entry.Name()) || entry.Name() == f.Link && f.isLinked(dataDir) {
			continue
		}
		stamp, err := Load(dir, owner, func([]byte) error { return nil })
		switch {
		case errors.Is(err, ErrForeign):
			others = append(others, dir)
		case stamp != nil:
			stamped = append(stamped, dir)
		case isNumbered, err == nil, errors.Is(err, ErrDamaged):
			unstamped = append(unstamped, dir)
		}
	}
	for nth := 0; own == "" || slices.Contains(others, own); nth++ {
		own = filepath.Join(dataDir, f.nameFor(owner, nth))
	}
	if len(stamped) == 0 && !slices.Contains(unstamped, own) {
		stamped = unstamped // A full disk or a power cut can take a stamp.
	}
	if len(stamped) > 0 {
		// A second folder is from a start that could not read the directory, or that had only a later key, and has the less.
		// Where the file system does not date them, the first key's is the likelier.
		oldest := stamped[max(slices.Index(stamped, own), 0)]
		for _, dir := range stamped {
			if born(dir) < born(oldest) {
				oldest = dir
			}
		}
		if oldest != own && os.Rename(oldest, own) != nil {
			own = oldest
		}
	}
	if f.Link != "" && filepath.Base(own) != f.Link {
		if f.isLinked(dataDir) {
			_ = os.Remove(filepath.Join(dataDir, f.Link))
		}
		_ = os.Symlink(filepath.Base(own), filepath.Join(dataDir, f.Link)) // This release does not need it.
	}
	return own, others
}

// isLinked reports whether Link is the agent's own. An operator's may lead to another disk, and is then a folder like any other.
func (f FleetFolders) isLinked(dataDir string) bool {
	target, err := os.Readlink(filepath.Join(dataDir, f.Link))
	return err == nil && strings.HasPrefix(target, f.Prefix) && target == filepath.Base(target)
}
