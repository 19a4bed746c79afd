package client

import (
	"errors"
	"io"
	"sync/atomic"
)

// offer is a request's body that is either read or withdrawn, whichever comes first.
type offer struct {
	text  io.Reader
	state atomic.Int32
}

const (
	offered = iota
	read
	withdrawn
)

func (o *offer) Read(p []byte) (int, error) {
	o.state.CompareAndSwap(offered, read)
	if o.state.Load() == withdrawn {
		return 0, errors.New("the write was withdrawn")
	}
	return o.text.Read(p)
}

// withdraw reports whether no byte has been read, and then none ever will be.
func (o *offer) withdraw() bool { return o.state.CompareAndSwap(offered, withdrawn) }
