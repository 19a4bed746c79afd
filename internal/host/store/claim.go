package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
)

// Claim locks a folder for this process until release is called. It fails only if another process has it.
func Claim(dir string) (release func(), err error) {
	// If the folder cannot be made or opened, Save says so.
	_ = makeFolders(dir, SyncPath)
	f, err := os.Open(dir)
	if err != nil {
		return func() {}, nil
	}
	if errors.Is(syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		f.Close()
		return func() {}, fmt.Errorf("another agent is using %s: give each its own", dir)
	}
	return func() { f.Close() }, nil
}

// stoppingName is a file that the folder's process keeps locked while it stops.
const stoppingName = "stopping"

// MarkStopping tells other processes, until release is called, that the folder will soon be free.
func MarkStopping(dir string) (release func()) {
	f, err := os.OpenFile(filepath.Join(dir, stoppingName), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return func() {} // A successor then gives up early, and says why.
	}
	_ = syscall.Flock(int(f.Fd()), syscall.LOCK_EX)
	return func() { f.Close() }
}

// IsStopping reports whether the process that has a folder has called MarkStopping.
func IsStopping(dir string) bool {
	f, err := os.Open(filepath.Join(dir, stoppingName))
	if err != nil {
		return false
	}
	defer f.Close()
	return errors.Is(syscall.Flock(int(f.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}

var unsafeInName = regexp.MustCompile(`[^A-Za-z0-9_-]`)

// FolderUnder returns a folder in home that is named after the owner. Processes of one name that run at once take one each, counting from 1.
func FolderUnder(home string, owner Owner, nth int) string {
	name := fmt.Sprintf("%.64s-%08x", unsafeInName.ReplaceAllString(owner.Region+"-"+owner.Name, "_"),
		crc32.ChecksumIEEE([]byte(owner.Network+"\x00"+owner.Region+"\x00"+owner.Name)))
	if nth > 1 {
		name = fmt.Sprintf("%s.%d", name, nth)
	}
	return filepath.Join(home, name)
}
