package agent

import (
	"sync"
	"time"
)

// Lateness is remembered for a minute, in steps of latenessStep.
const (
	latenessStep  = 10 * time.Second
	latenessSteps = 6
)

// lateness records how overdue the node's timers were when the agent got to them, which is
// its best sign that the host is short of CPU. It is safe for concurrent use.
type lateness struct {
	mu    sync.Mutex
	steps [latenessSteps]struct {
		began time.Time
		worst time.Duration
	}
	newest int
}

func (l *lateness) note(now time.Time, late time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.steps[l.newest].began) >= latenessStep {
		l.newest = (l.newest + 1) % latenessSteps
		l.steps[l.newest].began, l.steps[l.newest].worst = now, 0
	}
	l.steps[l.newest].worst = max(l.steps[l.newest].worst, late)
}

// worst returns the most that was noted in the last minute.
func (l *lateness) worst(now time.Time) (worst time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, step := range l.steps {
		if now.Sub(step.began) < latenessSteps*latenessStep {
			worst = max(worst, step.worst)
		}
	}
	return worst
}
