package store

import (
	"path/filepath"
	"time"
)

// Born returns the Unix time at which the state's file was made, or zero if that is not known.
// Each save makes a new file, so one that is much younger than its state is likely to be a copy.
func Born(dir string) time.Duration { return born(filepath.Join(dir, FileName)) }

// IsCopy reports whether the state's file was made later than the moment that Save wrote into it.
// That also finds a copy that was made at once. The files of 78fb152 do not say.
func IsCopy(dir string, owner Owner) bool {
	said, _ := statedBirth(dir, owner) // Another node's state says so too.
	return isCopy(filepath.Join(dir, FileName), said)
}

func isCopy(path string, said time.Duration) bool {
	return said != 0 && born(path) > said+time.Millisecond
}

// IsOfEarlierRelease reports whether the state does not say when its file was made, though the file system knows.
func IsOfEarlierRelease(dir string, owner Owner) bool {
	said, ok := statedBirth(dir, owner)
	return ok && said == 0 && Born(dir) != 0
}

// UnstatedBirth is Born for a file that IsCopy cannot judge, and otherwise zero.
// A save that has waited for a hung disk is much younger than its state too.
func UnstatedBirth(dir string, owner Owner) time.Duration {
	if !IsOfEarlierRelease(dir, owner) {
		return 0
	}
	return Born(dir)
}

func statedBirth(dir string, owner Owner) (said time.Duration, ok bool) {
	file, err := read(filepath.Join(dir, FileName))
	if err != nil {
		return 0, false
	}
	_, said, err = decodeBorn(file, owner)
	return said, err == nil
}
