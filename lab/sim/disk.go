package sim

import (
	"fmt"
	"maps"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/disk/disktest"
	"peerstat/internal/base/ident"
	"peerstat/internal/protocol/node"
	"peerstat/internal/protocol/own"
	"peerstat/internal/protocol/settle"
	"peerstat/internal/protocol/wal"
	"peerstat/lab/scenario"
)

// oldFiles is the age of the scenario after which an OldDisk gets no newer files.
const oldFiles = 20 * time.Second

// files is a machine's data directory, beside its saved state.
type files struct {
	// volume is nil if the machine keeps no disk, and old is an early copy.
	volume, old *disktest.Disk
	// rows and oldRows are the same for settlement's rows.
	rows, oldRows *rowFiles
	// epoch is the length that its processes use, if that is not the scenario's. Each length has its own log and rows.
	epoch     time.Duration
	rowsAside map[time.Duration]*rowFiles
	// isCopy is set if the running process was started on a copy.
	isCopy bool
	// powerCuts tells the runs of the machine's kernel apart.
	powerCuts uint64
	log       *wal.Log
	syncAt    time.Duration
}

// mount gives a machine the files that a start finds.
func (w *World) mount(e scenario.Event) {
	m, from := &w.machines[e.Node], &w.machines[e.DiskOf]
	if m.node != nil || e.Disk == scenario.SameDisk && m == from {
		m.isCopy = m.isCopy && m.node != nil
		return
	}
	if e.Disk == scenario.EmptyDisk {
		w.noteErased(m)
	}
	source, rows := from.volume, from.rows
	if e.Disk == scenario.OldDisk {
		source, rows = from.old, from.oldRows
	}
	if m.volume, m.rows, m.isCopy = nil, nil, false; e.Disk != scenario.EmptyDisk && source != nil {
		m.volume, m.rows, m.isCopy = source.Clone(), rows.onDisk(), !w.options.BlockCopies
	}
}

// ChangeRegion gives an idle machine's later processes another region's name, and so no saved state. The checker does not follow that.
func (w *World) ChangeRegion(machine int, name string) {
	m := &w.machines[machine]
	m.region, m.disk = name, nil
}

// ChangeEpoch gives an idle machine's later processes another epoch length. Zero is the scenario's.
func (w *World) ChangeEpoch(machine int, length time.Duration) {
	m := &w.machines[machine]
	if m.rowsAside == nil {
		m.rowsAside = map[time.Duration]*rowFiles{}
	}
	m.rowsAside[m.epoch] = m.rows
	m.epoch, m.rows = length, m.rowsAside[length]
}

// openBook recovers the write log for a process that starts.
func (m *machine) openBook(cfg node.Config) *own.Book {
	if !m.keepsDisk {
		return nil
	}
	if m.volume == nil {
		m.volume = new(disktest.Disk)
	}
	folder := "log"
	if m.epoch != 0 {
		folder += "." + m.epoch.String()
	}
	log := wal.New(m.volume.Dir(folder))
	m.log, m.syncAt = log, clock.Never
	book, err := own.Open(own.Config{
		Log: log, Region: cfg.Region, Name: cfg.Name, Seat: cfg.Seat, Epochs: clock.Epochs{Length: cfg.Epoch},
		IsCopy: m.isCopy, AwaitSync: func(wal.Ticket) { log.Sync() },
	})
	if err != nil {
		m.fail(fmt.Errorf("the write log cannot be recovered: %w", err))
	}
	return book
}

// tendLog does what the agent's goroutines would have done by now. A write reaches the disk at once, and is synced wal.SyncEvery later.
func (m *machine) tendLog() {
	if m.log == nil {
		return
	}
	select {
	case <-m.log.Unflushed:
		m.log.Flush()
	default:
	}
	if m.shard.now >= m.syncAt {
		m.syncAt = clock.Never
		m.log.Sync()
	}
	select {
	case <-m.log.Unsynced:
		m.syncAt = min(m.syncAt, m.shard.now+wal.SyncEvery)
	default:
	}
	select {
	case <-m.log.Untidy:
		m.syncAt = min(m.syncAt, m.shard.now+wal.TidyAfter(m.shard.world.s.Calendar().Length))
	default:
	}
}

// closeLog ends the process's use of its files. As in the agent, a clean stop syncs them.
func (m *machine) closeLog() {
	if m.log != nil && !m.paused {
		if m.tendLog(); !m.life.Killed {
			m.log.Sync()
		}
	}
	m.log = nil
}

func (m *machine) cutPower() {
	if m.powerCuts++; m.volume != nil {
		m.volume.PowerCut(ident.Mix(m.shard.world.s.Seed, uint64(m.index), uint64(m.shard.now)))
	}
}

// noteOldFiles follows each save of the state.
func (m *machine) noteOldFiles() {
	if m.old == nil || m.shard.now <= oldFiles {
		m.old, m.oldRows = m.volume.Clone(), m.rows.onDisk()
	}
}

// Disk returns a machine's files, which a test may make fail. It is nil if the machine keeps none.
func (w *World) Disk(machine int) *disktest.Disk { return w.machines[machine].volume }

// CutPower ends the machine's process at once, and drops what its disk had not synced.
func (w *World) CutPower(machine int) {
	w.Do(scenario.Event{Action: scenario.Kill, Node: machine, PowerCut: true})
}

// Rows returns the weight of each row that a machine holds.
func (w *World) Rows(machine int) map[settle.Key]uint64 {
	return maps.Collect(w.machines[machine].rows.All())
}
