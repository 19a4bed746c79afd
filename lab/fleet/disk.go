package fleet

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"peerstat/lab/scenario"
)

func (f *Fleet) diskDir(node int) string { return filepath.Join(f.reaper.dir, strconv.Itoa(node)) }

func (f *Fleet) oldDiskDir(node int) string { return f.diskDir(node) + ".old" }

// prepareDisk gives a node that is down the data directory that it is to start with.
func (f *Fleet) prepareDisk(node int, disk scenario.Disk, diskOf int) error {
	switch {
	case disk == scenario.EmptyDisk:
		return os.RemoveAll(f.diskDir(node))
	case disk == scenario.OldDisk:
		return copyDisk(f.diskDir(node), f.oldDiskDir(diskOf))
	case diskOf != node:
		return copyDisk(f.diskDir(node), f.diskDir(diskOf))
	}
	return nil
}

// keepOldDisk copies the node's data directory aside, unless it already has a copy with something in it.
func (f *Fleet) keepOldDisk(node int) error {
	if files, _ := filesIn(f.oldDiskDir(node)); len(files) > 0 {
		return nil
	}
	return copyDisk(f.oldDiskDir(node), f.diskDir(node))
}

// copyDisk replaces one data directory by a copy of another, whose agent may be running.
func copyDisk(to, from string) error {
	files, err := filesIn(from)
	if err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(to), os.Mkdir(to, 0o700)); err != nil {
		return err
	}
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(to, name), content, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// filesIn reads the files of a folder, but not its folders, links, empty files or any that vanish meanwhile.
func filesIn(dir string) (map[string][]byte, error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	files := make(map[string][]byte)
	for _, entry := range slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return !e.Type().IsRegular() }) {
		content, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if len(content) > 0 {
			files[entry.Name()] = content
		}
	}
	return files, nil
}
