package sim

import "peerstat/internal/base/clock"

// job is work that a process runs beside its node.
type job struct {
	run  func()
	done func(now clock.Time)
}

// offload is node.Config's Offload. The job runs only when its time is up, so that it sees any change that the node makes to what they share.
func (m *machine) offload(run func(), done func(now clock.Time)) {
	m.jobsBegun++
	m.jobs[m.jobsBegun] = job{run, done}
	m.shard.queue.push(event{at: m.shard.now + m.shard.world.s.JobTime(m.index, m.jobsBegun), from: jobEnd, to: int32(m.index), serial: m.jobsBegun})
}

// endJob finishes a job, unless it is an earlier process's.
func (m *machine) endJob(serial uint64) {
	j, running := m.jobs[serial]
	if !running {
		return
	}
	delete(m.jobs, serial)
	j.run()
	j.done(m.clock())
	m.rearm(m.shard.now)
}
