package rowstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"

	"peerstat/internal/base/disk"
	"peerstat/internal/base/wire"
	"peerstat/internal/host/store"
	"peerstat/internal/protocol/settle"
)

const (
	journalName = "recent.log"
	// maxJournal is the length at which its changes move to the files. Until then they are also in memory.
	maxJournal = 256 << 10
)

// changes are the last rows put with some keys. One of no weight has been deleted.
type changes map[settle.Key]*settle.Row

// journal is a file of the changes that the other files lack, each a frame of key | weight | body.
// An append writes one page with one sync, where a commit of bbolt's writes about eight with two.
type journal struct {
	path string
	dir  *store.Dir
	// length is maxJournal if the file may end in a torn frame, which nothing must follow.
	length int
	// isSigned is set while the file has the signature.
	isSigned bool
}

// signature is a frame that is no change. Earlier releases skip it, and their first write resets the journal without it.
var signature = []byte{0xFF}

// openJournal returns no journal if there is a file that cannot be read.
func openJournal(path string) (*journal, changes, error) {
	j, found := &journal{path: path, dir: store.NewDir(path)}, changes{}
	file, err := j.dir.Read(journalName)
	if store.IsAbsent(err) {
		return j, found, nil
	}
	if err != nil {
		return nil, found, err
	}
	j.length = maxJournal
	for frame, intact := range disk.AllFrames(file) {
		if !intact {
			err = fmt.Errorf("%w: some are gone from %s", ErrDamaged, filepath.Join(path, journalName))
			continue
		}
		j.isSigned = j.isSigned || bytes.Equal(frame, signature)
		r := wire.NewReader(frame)
		if row := (&settle.Row{Key: settle.ReadKey(r), Weight: r.Uvarint(), Body: bytes.Clone(r.Rest())}); r.Err() == nil {
			found[row.Key] = row
		}
	}
	return j, found, err
}

func (c changes) frames() (b []byte) {
	for key, row := range c {
		b = disk.AppendFrame(b, binary.AppendUvarint(key.Append(nil), row.Weight), row.Body)
	}
	return b
}

// add reports whether some changes have found room, and are on disk.
func (j *journal) add(c changes) bool {
	length := j.length
	for _, row := range c {
		length += memoryOf(row)
	}
	if length > maxJournal {
		return false
	}
	frames := c.frames()
	if j.dir.Append(journalName, frames) != nil || j.dir.Sync(journalName) != nil {
		j.length = maxJournal
		return false
	}
	j.length += len(frames)
	return true
}

// reset leaves only some changes. No other comes back after a power cut, to undo a later one in the files.
func (j *journal) reset(c changes) (err error) {
	frames := c.frames()
	j.dir.Close()
	if len(frames) > 0 {
		err = j.dir.Replace(journalName, frames)
	} else if j.length > 0 {
		err = errors.Join(j.dir.Remove(journalName), store.SyncPath(j.path))
	}
	if j.length, j.isSigned = len(frames), false; err != nil {
		j.length = maxJournal
	}
	return err
}

// sign does not wait for the disk. A signature that is lost only has the next process add up its rows again.
func (j *journal) sign() {
	if j.isSigned || j.length >= maxJournal {
		return
	}
	frame := disk.AppendFrame(nil, signature)
	if j.isSigned, j.length = j.dir.Append(journalName, frame) == nil, j.length+len(frame); !j.isSigned {
		j.length = maxJournal
	}
}
