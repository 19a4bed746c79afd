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

// survey lists the folders that say that they are the owner's, those that say nothing, and the other fleets'. named is the one that has the owner's name.
func (f FleetFolders) survey(dataDir string, owner Owner) (named string, stamped, unstamped, others []string) {
	entries, _ := os.ReadDir(dataDir) // A directory that cannot be read is reported by the first write.
	hashed := regexp.MustCompile("^" + regexp.QuoteMeta(f.Prefix) + `\d{10}$`)
	for _, entry := range entries {
		dir, isNumbered := filepath.Join(dataDir, entry.Name()), f.Numbered.MatchString(entry.Name())
		if !isNumbered && !hashed.MatchString(entry.Name()) || entry.Name() == f.Link && f.isLinked(dataDir) {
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
	for nth := 0; named == "" || slices.Contains(others, named); nth++ {
		named = filepath.Join(dataDir, f.nameFor(owner, nth))
	}
	return named, stamped, unstamped, others
}

// Seconds returns the owner's folders beside the one that Choose gave. Such a one is from a start that could not read the directory
// or that had only a later key, or from a copy that followed the link. The caller moves what it has into the first, and deletes it.
func (f FleetFolders) Seconds(dataDir string, owner Owner, chosen string) []string {
	named, stamped, unstamped, _ := f.survey(dataDir, owner)
	if slices.Contains(unstamped, named) {
		stamped = append(stamped, named)
	}
	first, unread := os.Stat(chosen)
	return slices.DeleteFunc(stamped, func(dir string) bool {
		second, err := os.Stat(dir)
		return unread != nil || err != nil || os.SameFile(first, second) // An operator's link may lead to it.
	})
}

// Choose returns the owner's folder, which may not exist yet, and the other fleets'. The owner has at least one key.
func (f FleetFolders) Choose(dataDir string, owner Owner) (own string, others []string) {
	own, stamped, unstamped, others := f.survey(dataDir, owner)
	if len(stamped) == 0 && !slices.Contains(unstamped, own) {
		stamped = unstamped // A full disk or a power cut can take a stamp.
	}
	if len(stamped) > 0 {
		// The oldest is likely to know the most of feeders. Where the file system does not date them, the first key's is taken.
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
