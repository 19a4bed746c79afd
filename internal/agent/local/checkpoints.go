package local

// Checkpoints carries what a feeder wants saved for the node's next process. It has one sender, which closes it.
type Checkpoints chan []byte

// NewCheckpoints returns an empty channel.
func NewCheckpoints() Checkpoints { return make(Checkpoints, 1) }

// Put never waits. If the disk is slow, the checkpoint replaces one that has not been saved yet.
func (n Checkpoints) Put(checkpoint []byte) {
	select {
	case <-n:
	default:
	}
	n <- checkpoint
}
