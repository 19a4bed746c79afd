package recall

// maxQueued bounds the jobs that wait in a Queue.
const maxQueued = 8192

// Queue runs a few jobs at a time.
type Queue struct {
	AtOnce  int
	waiting []func(done func())
	active  int
}

// Run starts a job now or when there is room, and reports whether it will: too many may be waiting. A job calls done once.
func (q *Queue) Run(job func(done func())) bool {
	if q.active >= q.AtOnce {
		hasRoom := len(q.waiting) < maxQueued
		if hasRoom {
			q.waiting = append(q.waiting, job)
		}
		return hasRoom
	}
	q.active++
	job(func() {
		q.active--
		if len(q.waiting) == 0 {
			q.waiting = nil
			return
		}
		next := q.waiting[0]
		q.waiting = q.waiting[1:]
		q.Run(next)
	})
	return true
}
