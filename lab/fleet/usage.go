package fleet

import (
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"peerstat/lab/relay"
)

// Usage is what a stretch of a run cost, and whether the machine kept up.
type Usage struct {
	Relay relay.Health
	// Unmeasured says why the figures below are zero. They come from Linux's /proc.
	Unmeasured error

	// RelayDrops and AgentDrops count datagrams that found a socket's buffer full, since the start.
	RelayDrops, AgentDrops int64
	// Busy is the share of all the host's cores in use, by anyone, over the whole stretch.
	Busy float64
	// BusyAfterClose has that share for the second after each close, or half an epoch if that is less.
	BusyAfterClose Spread
	// Launcher is how many cores the launcher and its relay used.
	Launcher float64

	// The rest is per agent, over those that ran throughout.

	// CPU is a share of one core. RSS and PSS are bytes; PSS divides shared pages among their users.
	CPU, RSS, PSS, Threads Spread
}

// Spread sums up several measurements.
type Spread struct{ Mean, Max float64 }

func spreadOf(values []float64) Spread {
	if len(values) == 0 {
		return Spread{}
	}
	var sum float64
	for _, v := range values {
		sum += v
	}
	return Spread{Mean: sum / float64(len(values)), Max: slices.Max(values)}
}

// Lines describes the usage for a report.
func (u Usage) Lines() []string {
	const mb = 1e6
	lines := []string{u.Relay.String()}
	if u.Unmeasured != nil {
		return append(lines, fmt.Sprintf("host and agents not measured: %v", u.Unmeasured))
	}
	return append(lines,
		fmt.Sprintf("kernel drops: %d at the relay, %d at agents", u.RelayDrops, u.AgentDrops),
		fmt.Sprintf("host: %d cores, %.1f%% busy; just after a close %.1f%%, at worst %.1f%%; launcher and relay used %.2f cores",
			runtime.NumCPU(), 100*u.Busy, 100*u.BusyAfterClose.Mean, 100*u.BusyAfterClose.Max, u.Launcher),
		fmt.Sprintf("per agent, mean / max: RSS %.1f / %.1f MB, PSS %.1f / %.1f MB, CPU %.3f / %.3f%% of a core, %.1f / %.0f threads",
			u.RSS.Mean/mb, u.RSS.Max/mb, u.PSS.Mean/mb, u.PSS.Max/mb, 100*u.CPU.Mean, 100*u.CPU.Max, u.Threads.Mean, u.Threads.Max))
}

// Measure watches the epochs from first to last, and returns half an epoch after the last one's close.
// It starts and ends in the middle of a window, so that its own work is far from any close.
func (f *Fleet) Measure(first, last int64) (Usage, error) {
	calendar, half := f.plan.Calendar(), f.plan.Epoch/2
	if err := f.SleepUntil(calendar.Open(first) + half); err != nil {
		return Usage{}, err
	}
	var m meter
	f.relay.ResetLateness()
	begun, hostBefore, selfBefore := time.Now(), m.host(), m.self()
	before := make(map[*process]float64)
	for p := range f.eachRunning {
		before[p] = m.stat(p).CPUTime()
	}

	var afterClose []float64
	for epoch := first; epoch <= last; epoch++ {
		if err := f.SleepUntil(calendar.Close(epoch)); err != nil {
			return Usage{}, err
		}
		atClose := m.host()
		if err := f.SleepUntil(calendar.Close(epoch) + min(time.Second, half)); err != nil {
			return Usage{}, err
		}
		afterClose = append(afterClose, busyShare(atClose, m.host()))
	}
	if err := f.SleepUntil(calendar.Close(last) + half); err != nil {
		return Usage{}, err
	}

	elapsed := time.Since(begun).Seconds()
	u := Usage{
		Relay: f.relay.Health(), Busy: busyShare(hostBefore, m.host()),
		BusyAfterClose: spreadOf(afterClose), Launcher: (m.self() - selfBefore) / elapsed,
	}
	var cpu, rss, pss, threads []float64
	for p := range f.eachRunning {
		used, ranThroughout := before[p]
		if stat := m.stat(p); ranThroughout && stat.NumThreads > 0 {
			cpu, threads = append(cpu, (stat.CPUTime()-used)/elapsed), append(threads, float64(stat.NumThreads))
		}
	}
	for p := range f.eachRunning { // apart from the above, since it is slow
		if _, ranThroughout := before[p]; ranThroughout {
			if memory := m.memory(p); memory.Rss > 0 {
				rss, pss = append(rss, float64(memory.Rss)), append(pss, float64(memory.Pss))
			}
		}
	}
	u.CPU, u.RSS, u.PSS, u.Threads = spreadOf(cpu), spreadOf(rss), spreadOf(pss), spreadOf(threads)
	var err error
	u.RelayDrops, u.AgentDrops, err = f.relay.KernelDrops()
	m.note(err)
	u.Unmeasured = m.err
	return u, nil
}

// Relay returns the fleet's relay, to ask how well it is keeping up.
func (f *Fleet) Relay() *relay.Relay { return f.relay }

func (f *Fleet) eachRunning(yield func(*process) bool) {
	for i := range f.machines {
		if p := f.machines[i].running(); p != nil && !yield(p) {
			return
		}
	}
}

// meter reads /proc. It keeps the first error about the host, and returns zeros for a process that has gone.
type meter struct{ err error }

func (m *meter) note(err error) {
	if m.err == nil {
		m.err = err
	}
}

func (m *meter) host() procfs.CPUStat {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		m.note(err)
		return procfs.CPUStat{}
	}
	stat, err := fs.Stat()
	m.note(err)
	return stat.CPUTotal
}

// self returns the CPU seconds that this process has used.
func (m *meter) self() float64 {
	proc, err := procfs.Self()
	if err != nil {
		m.note(err)
		return 0
	}
	stat, err := proc.Stat()
	m.note(err)
	return stat.CPUTime()
}

func (m *meter) stat(p *process) (stat procfs.ProcStat) {
	if proc, err := procfs.NewProc(p.Cmd.Process.Pid); err == nil {
		stat, _ = proc.Stat()
	}
	return stat
}

func (m *meter) memory(p *process) (memory procfs.ProcSMapsRollup) {
	if proc, err := procfs.NewProc(p.Cmd.Process.Pid); err == nil {
		memory, _ = proc.ProcSMapsRollup()
	}
	return memory
}

// busyShare returns the share of the cores' time between two readings that was not idle.
func busyShare(from, to procfs.CPUStat) float64 {
	idle := func(c procfs.CPUStat) float64 { return c.Idle + c.Iowait }
	busy := func(c procfs.CPUStat) float64 { return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal }
	used := busy(to) - busy(from)
	if used <= 0 {
		return 0
	}
	return used / (used + idle(to) - idle(from))
}
