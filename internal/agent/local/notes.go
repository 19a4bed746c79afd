package local

// Notes carries what a feeder wants saved for the node's next process. It has one sender, which closes it.
type Notes chan []byte

// NewNotes returns an empty channel.
func NewNotes() Notes { return make(Notes, 1) }

// Put never waits. If the disk is slow, the note replaces one that has not been saved yet.
func (n Notes) Put(note []byte) {
	select {
	case <-n:
	default:
	}
	n <- note
}
