package store

import (
	"path/filepath"
	"time"
)

// Born returns the Unix time at which the state's file was made, or zero if that is not known.
// Each save makes a new file, so one that is much younger than its state is a copy.
func Born(dir string) time.Duration { return born(filepath.Join(dir, FileName)) }

// IsCopy reports whether the state's file was made later than the moment that Save wrote into it.
// That also finds a copy that was made at once. The files of 78fb152 do not say.
func IsCopy(dir string, owner Owner) bool {
	file, err := read(filepath.Join(dir, FileName))
	if err != nil {
		return false
	}
	_, said, err := decodeBorn(file, owner)
	made := Born(dir)
	return err == nil && said != 0 && made > said+time.Millisecond
}
