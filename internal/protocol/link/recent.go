package link

import "time"

// recent is a map that forgets. It keeps an entry for one to two lifetimes after it
// was put, unless more than size others are put within one.
type recent[K comparable, V any] struct {
	young, old map[K]V
	rotateAt   time.Duration
}

func (m *recent[K, V]) get(key K) (V, bool) {
	if v, ok := m.young[key]; ok {
		return v, true
	}
	v, ok := m.old[key]
	return v, ok
}

// turns reports whether the next put forgets the older generation.
func (m *recent[K, V]) turns(now time.Duration, size int) bool {
	return m.young == nil || now >= m.rotateAt || len(m.young) >= size
}

func (m *recent[K, V]) put(key K, v V, now, lifetime time.Duration, size int) {
	if m.turns(now, size) {
		m.young, m.old, m.rotateAt = map[K]V{}, m.young, now+lifetime
	}
	m.young[key] = v
}
