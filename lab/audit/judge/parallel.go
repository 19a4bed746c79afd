package judge

import (
	"runtime"
	"sync"
	"sync/atomic"
)

func inParallel[T any](items []T, work func(T)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < len(items); i = int(next.Add(1)) - 1 {
				work(items[i])
			}
		})
	}
	workers.Wait()
}

// memo works a value out once for each key. It is safe for concurrent use.
type memo[K comparable, T any] struct {
	mu     sync.Mutex
	values map[K]func() T
}

func (m *memo[K, T]) get(key K, work func() T) T {
	m.mu.Lock()
	if m.values == nil {
		m.values = map[K]func() T{}
	}
	if m.values[key] == nil {
		m.values[key] = sync.OnceValue(work)
	}
	value := m.values[key]
	m.mu.Unlock()
	return value()
}
