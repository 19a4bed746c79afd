package sim

import (
	"runtime"
	"runtime/debug"
	"sync"
)

const (
	// A world's heap grows to about heapPerMachine bytes a machine. Addresses are prepared for it in chunks.
	heapPerMachine, heapChunk = 600_000, 256 << 20
	// ballastSize is what the collector is led to take for live besides. A small fleet has only a few MB, and would be collected all the time.
	ballastSize = 64 << 20
)

// heap is what has been done to the process's heap. None of it touches a page, so it takes no memory. See journal/simulator.md.
var heap struct {
	sync.Mutex
	ballast []byte
	chunks  int
}

// prepareHeap asks for huge pages at the addresses that the heap will grow into. Each event is on another
// node's memory, so with small pages much of its time goes on finding them.
func prepareHeap(machines int) {
	heap.Lock()
	defer heap.Unlock()
	chunks := make([][]byte, 2+machines/(heapChunk/heapPerMachine))
	if len(chunks) <= heap.chunks {
		return
	}
	if heap.chunks = len(chunks); heap.ballast == nil {
		heap.ballast = make([]byte, ballastSize)
	}
	for i := range chunks {
		chunks[i] = make([]byte, heapChunk)
		preferHugePages(chunks[i])
	}
	runtime.KeepAlive(chunks)
	debug.FreeOSMemory()
}
