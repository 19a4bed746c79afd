package wal

import "peerstat/internal/base/disk"

type note struct {
	name  string
	frame []byte
}

// Note queues a few bytes for a file of their own, whose name has no dot. If that had as many before, a full disk takes them too.
// A log has one note. It is written once, and a fault may leave the earlier one or none.
func (l *Log) Note(name string, data []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.dir != nil {
		l.note = &note{name, disk.AppendFrame(nil, data)}
		signal(l.Unsynced)
	}
}

// ReadNote returns the last one that was written, or nil. It waits for the disk.
func (l *Log) ReadNote(name string) []byte {
	if l.dir == nil {
		return nil
	}
	file, _ := l.dir.Read(name) // It then has no frame.
	for frame := range disk.Frames(file) {
		return frame
	}
	return nil
}

func (l *Log) writeNote() {
	l.mu.Lock()
	n := l.note
	l.note = nil
	l.mu.Unlock()
	if n != nil {
		_ = l.dir.Overwrite(n.name, n.frame) // Other files report the disk's fault.
	}
}
