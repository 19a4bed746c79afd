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
	// Overwrite is Replace in place, so a full disk allows it if the file has that length. An error or a crash may leave any content.
	Overwrite(name string, data []byte) error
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

// AllFrames is Frames, but goes on past damage, for which it yields false.
// A frame that is cut short and a tail of zeros are what a power cut leaves, and are not yielded.
func AllFrames(file []byte) iter.Seq2[[]byte, bool] {
	return func(yield func([]byte, bool) bool) {
		for rest := file; len(rest) >= frameHead; {
			end := frameEnd(rest)
			if beginsWithFrame(rest) {
				if !yield(rest[frameHead:end:end], true) {
					return
				}
				rest = rest[end:]
				continue
			}
			fits := end <= uint64(len(rest)) && binary.BigEndian.Uint64(rest) != 0
			if !fits || !beginsWithFrame(rest[end:]) {
				end = soundFrom(rest)
			}
			if isTorn := !fits && end == uint64(len(rest)) && !lacksOnlyLength(rest); isTorn || !yield(nil, false) {
				return
			}
			rest = rest[end:]
		}
	}
}

func frameEnd(file []byte) uint64 { return frameHead + uint64(binary.BigEndian.Uint32(file)) }

func beginsWithFrame(file []byte) bool {
	return len(file) >= frameHead && frameEnd(file) <= uint64(len(file)) && checksum(file[:frameEnd(file)]) == binary.BigEndian.Uint32(file[4:])
}

// soundFrom returns where the intact frames at the end of a file begin. Searching forwards would take a checksum at nearly every byte.
func soundFrom(file []byte) uint64 {
	from := len(file)
	for at := from - frameHead; at > 0; at-- {
		if frameEnd(file[at:]) == uint64(from-at) && beginsWithFrame(file[at:]) {
			from = at
		}
	}
	return uint64(from)
}

// lacksOnlyLength tells a last frame whose length is damaged from one that was cut short.
func lacksOnlyLength(frame []byte) bool {
	return beginsWithFrame(append(binary.BigEndian.AppendUint32(nil, uint32(len(frame)-frameHead)), frame[4:]...))
}
