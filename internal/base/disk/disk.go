// Package disk is a folder as the protocol sees it. The agent gives it a real one, and the simulator one that can lose power.
package disk

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
)

// Dir is a flat folder of files. Any call may block for as long as the disk hangs, so none is made from a call on a node.
// Calls may be concurrent, but only one goroutine appends. A file that is not there gives fs.ErrNotExist.
type Dir interface {
	// List returns the files' names, sorted.
	List() ([]string, error)
	Read(name string) ([]byte, error)
	// Append adds to a file, which it makes if need be. The bytes then outlast the process, but a power cut may take any tail of them.
	// After an error the file may have some of them.
	Append(name string, data []byte) error
	// Sync returns once a file, and all that was appended to it before, would outlast a power cut.
	Sync(name string) error
	// Replace gives a file new content that outlasts a power cut. An error or a crash leaves the old content or the new.
	Replace(name string, data []byte) error
	// Remove deletes a file, if it is there. A power cut may undo that.
	Remove(name string) error
}

// A frame is: the payload's length (4) | CRC-32C of that length and the payload (4) | payload.
const frameHead = 8

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(frame []byte) uint32 {
	return crc32.Update(crc32.Checksum(frame[:4], castagnoli), castagnoli, frame[frameHead:])
}

// AppendFrame appends one payload, given in parts, so that Frames can tell whether all of it is there.
func AppendFrame(b []byte, parts ...[]byte) []byte {
	start := len(b)
	b = append(b, make([]byte, frameHead)...)
	for _, part := range parts {
		b = append(b, part...)
	}
	frame := b[start:]
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-frameHead))
	binary.BigEndian.PutUint32(frame[4:], checksum(frame))
	return b
}

// Frames yields a file's payloads, up to the first that is cut short or damaged. They alias the file.
func Frames(file []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for payload, intact := range AllFrames(file) {
			if !intact || !yield(payload) {
				return
			}
		}
	}
}

// AllFrames is Frames, but goes on past a damaged one as far as its length says, and tells whether each is intact.
// A frame that is cut short and a tail of zeros are what a power cut leaves, and are not yielded.
func AllFrames(file []byte) iter.Seq2[[]byte, bool] {
	return func(yield func([]byte, bool) bool) {
		for len(file) >= frameHead {
			end := frameEnd(file)
			if end > uint64(len(file)) || binary.BigEndian.Uint64(file) == 0 {
				if endsWithFrame(file) {
					yield(nil, false)
				}
				return
			}
			if !yield(file[frameHead:end:end], isIntact(file[:end])) {
				return
			}
			file = file[end:]
		}
	}
}

func frameEnd(file []byte) uint64 { return frameHead + uint64(binary.BigEndian.Uint32(file)) }

func isIntact(frame []byte) bool { return checksum(frame) == binary.BigEndian.Uint32(frame[4:]) }

// endsWithFrame tells the rest of a file that begins with a damaged length from one that was cut short.
func endsWithFrame(rest []byte) bool {
	repaired := binary.BigEndian.AppendUint32(nil, uint32(len(rest)-frameHead))
	if isIntact(append(repaired, rest[4:]...)) {
		return true
	}
	for ; len(rest) >= frameHead; rest = rest[1:] {
		if frameEnd(rest) == uint64(len(rest)) && isIntact(rest) {
			return true
		}
	}
	return false
}
