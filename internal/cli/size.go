package cli

import (
	"errors"

	"github.com/docker/go-units"
)

// diskSize is a flag for room on disk, in bytes.
type diskSize int64

// minDiskSize holds some hours of a small fleet. Less is more likely a size with its unit left out.
const minDiskSize = units.MiB

func (s *diskSize) Set(text string) error {
	bytes, err := units.RAMInBytes(text)
	if err != nil || bytes < minDiskSize {
		return errors.New("want a size of at least 1MiB, with its unit, such as 500MiB or 4GiB")
	}
	*s = diskSize(bytes)
	return nil
}

func (s *diskSize) String() string { return units.BytesSize(float64(*s)) }

func (*diskSize) Type() string { return "size" }
