// Package disktest is a disk in memory, which can fail and lose power.
package disktest

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"peerstat/internal/base/disk"
)

// Disk holds folders. The zero value is an empty one. It is safe for concurrent use.
type Disk struct {
	mu               sync.Mutex
	files            map[string]file
	fault, readFault error
}

// file is a name's state. Its bytes are never overwritten, so copies of a disk can share them.
type file struct {
	data []byte
	// synced is what a power cut leaves at least. It is nil if the file may vanish.
	synced []byte
	// removed is set if only a power cut can bring synced back.
	removed bool
}

// maxRemoved is how many removals a disk leaves open to a power cut before it commits them, as a file system does every few seconds.
const maxRemoved = 16

// Dir returns a folder.
func (d *Disk) Dir(name string) disk.Dir { return folder{d, name + "/"} }

// Fail makes every Append, Sync and Replace fail from now on, as on a full disk. An Append leaves half of its bytes. Nil mends the disk.
func (d *Disk) Fail(err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fault = err
}

// FailReads makes every Read of a file fail from now on. Nil mends the disk.
func (d *Disk) FailReads(err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.readFault = err
}

// Clone returns a copy, as a snapshot of a running machine would.
func (d *Disk) Clone() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	files := maps.Clone(d.files)
	for name, f := range files {
		f.data = slices.Clip(f.data)
		files[name] = f
	}
	return &Disk{files: files}
}

// Restore puts a copy's files in place of the disk's own.
func (d *Disk) Restore(from *Disk) {
	files := from.Clone().files
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files = files
}

// PowerCut drops what was not synced. By the seed, a file keeps none or some of its unsynced tail, and a recent removal is undone or not.
func (d *Disk) PowerCut(seed uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	random := rand.New(rand.NewPCG(seed, 0))
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		f, lucky := d.files[name], random.IntN(2) == 0
		kept := f.synced
		switch {
		case f.removed && lucky:
			kept = nil
		case !f.removed && lucky && len(f.data) > len(f.synced):
			kept = f.data[:len(f.synced)+random.IntN(len(f.data)-len(f.synced)+1)]
		}
		if kept = slices.Clip(kept); kept == nil {
			delete(d.files, name)
		} else {
			d.files[name] = file{data: kept, synced: kept}
		}
	}
}

type folder struct {
	disk   *Disk
	prefix string
}

// change edits a file under the disk's lock. One that is not there comes as removed.
func (f folder) change(name string, edit func(*file) error) error {
	d := f.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	state, found := d.files[f.prefix+name]
	state.removed = state.removed || !found
	err := edit(&state)
	if d.files == nil {
		d.files = map[string]file{}
	}
	if d.files[f.prefix+name] = state; state.removed && state.synced == nil {
		delete(d.files, f.prefix+name)
	}
	return err
}

func (f folder) List() (names []string, _ error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	for path, state := range f.disk.files {
		if name, inside := strings.CutPrefix(path, f.prefix); inside && !state.removed {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, nil
}

func (f folder) Read(name string) (data []byte, err error) {
	err = f.change(name, func(state *file) error {
		if state.removed {
			return fs.ErrNotExist
		}
		data = slices.Clone(state.data)
		return f.disk.readFault
	})
	return data, err
}

func (f folder) Append(name string, data []byte) error {
	return f.change(name, func(state *file) error {
		if state.removed {
			*state = file{data: []byte{}}
		}
		if f.disk.fault != nil {
			data = data[:len(data)/2]
		}
		state.data = append(state.data, data...)
		return f.disk.fault
	})
}

func (f folder) Sync(name string) error {
	return f.change(name, func(state *file) error {
		if state.removed {
			return fs.ErrNotExist
		}
		if f.disk.fault == nil {
			state.synced = state.data
		}
		return f.disk.fault
	})
}

func (f folder) Replace(name string, data []byte) error {
	return f.change(name, func(state *file) error {
		if f.disk.fault == nil {
			own := append([]byte{}, data...)
			*state = file{data: own, synced: own}
		}
		return f.disk.fault
	})
}

func (f folder) Overwrite(name string, data []byte) error {
	return f.change(name, func(state *file) error {
		if f.disk.fault != nil && (state.removed || len(state.data) != len(data)) {
			return f.disk.fault
		}
		own := append([]byte{}, data...)
		*state = file{data: own, synced: own}
		return nil
	})
}

func (f folder) Remove(name string) error {
	return f.change(name, func(state *file) error {
		state.data, state.removed = nil, true
		removed := 0
		for _, other := range f.disk.files {
			if other.removed {
				removed++
			}
		}
		if removed >= maxRemoved {
			maps.DeleteFunc(f.disk.files, func(_ string, other file) bool { return other.removed })
		}
		return nil
	})
}
