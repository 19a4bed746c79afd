package launch

import "sync"

// Log collects what a process prints, and may be read meanwhile.
type Log struct {
	// Limit, if not zero, is how many of the last bytes are kept.
	Limit int

	mu   sync.Mutex
	text []byte
}

func (l *Log) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.text = append(l.text, p...)
	if l.Limit > 0 {
		l.text = l.text[max(len(l.text)-l.Limit, 0):]
	}
	return len(p), nil
}

// String returns all that is kept.
func (l *Log) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return string(l.text)
}
