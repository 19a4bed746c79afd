package sim

import (
	"math"
	"runtime"
	"runtime/debug"
	"sync"
)

const (
	// A world's heap grows to about heapPerMachine bytes a machine. Addresses are prepared for it in chunks.
	heapPerMachine, heapChunk = 400_000, 256 << 20
	// mostHeap is for 400,000 nodes on a machine of 100 GB. The collector runs more often to stay below it, unless GOMEMLIMIT gives another.
	mostHeap = 96e9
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
	if debug.SetMemoryLimit(-1) == math.MaxInt64 {
		debug.SetMemoryLimit(mostHeap)
	}
	chunks := make([][]byte, 2+min(machines*heapPerMachine, mostHeap)/heapChunk)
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
