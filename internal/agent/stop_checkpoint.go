package agent

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"peerstat/internal/base/wire"
	"peerstat/internal/host/store"
)

// A stop checkpoint is what a feeder leaves at a clean stop for the node's next process, such as the running totals that it has counted up to.
// It would count them twice if it reached any later process. So it is deleted when it is read, it is good only
// for a restart that is too quick for another process to have run between, and a copy from a backup is ignored.

const (
	// A stop checkpoint is good for stopCheckpointEpochs, and at least for quickRestart.
	stopCheckpointEpochs = 2
	quickRestart         = 3 * time.Second
	// checkpointWait is how long a stop waits for the disk.
	checkpointWait = 300 * time.Millisecond
	// stampName is an empty file whose change time is the stop checkpoint's date. No copy can have that time.
	stampName = "stamp"
)

// StopCheckpointLife is for how long after a stop its checkpoints may be taken.
func (a *Agent) StopCheckpointLife() time.Duration {
	return max(stopCheckpointEpochs*a.cfg.Epoch, quickRestart)
}

// SaveStopCheckpoint saves a feeder's state for the next process, if the node has a folder.
func (a *Agent) SaveStopCheckpoint(feeder string, state []byte) {
	if a.saver.dir == "" || len(state) == 0 {
		return
	}
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		dir := filepath.Join(a.saver.dir, feeder)
		stampPath := filepath.Join(dir, stampName)
		var folder, stamp unix.Stat_t
		err := errors.Join(os.MkdirAll(dir, 0o700), unix.Stat(dir, &folder), os.WriteFile(stampPath, nil, 0o600), unix.Stat(stampPath, &stamp))
		if err == nil {
			head := binary.AppendVarint(binary.AppendUvarint(nil, folder.Ino), stamp.Ctim.Nano())
			err = store.Leave(dir, a.owner(), append(head, state...))
		}
		if err != nil {
			a.log.Warn("the next process will start its running totals afresh", "feeder", feeder, "error", err)
		}
	}()
	awaitClose(saved, checkpointWait)
}

// TakeStopCheckpoint returns what the last process saved for a feeder at its stop, or nil.
func (a *Agent) TakeStopCheckpoint(feeder string) []byte {
	if a.saver.dir == "" {
		return nil
	}
	dir := filepath.Join(a.saver.dir, feeder)
	var folder, file, stamp unix.Stat_t
	statErr := errors.Join(unix.Stat(dir, &folder), unix.Stat(filepath.Join(dir, store.FileName), &file))
	hasStamp := unix.Stat(filepath.Join(dir, stampName), &stamp) == nil
	state, loadErr := store.Load(dir, a.owner(), func([]byte) error { return nil })
	removeErr := os.Remove(filepath.Join(dir, store.FileName))
	// The folder may have others' files too, and then stays.
	_, _ = unix.Unlink(filepath.Join(dir, stampName)), unix.Rmdir(dir)
	if errors.Join(statErr, loadErr, removeErr) != nil {
		return nil
	}
	r := wire.NewReader(state)
	inode, saved := r.Uvarint(), time.Unix(0, r.Varint())
	isUnchanged := stamp.Ctim.Nano() == saved.UnixNano()
	if !hasStamp { // The last release made none.
		isUnchanged = time.Unix(file.Ctim.Unix()).Sub(saved) < checkpointWait
	}
	// The last release leaves alone the stop checkpoints that it does not know.
	isPassedOver := hasStamp && store.IsOfEarlierRelease(a.saver.dir, a.owner())
	isOriginal, age := inode == folder.Ino && isUnchanged, time.Since(saved)
	if !isOriginal || isPassedOver || age < 0 || age > a.StopCheckpointLife() {
		a.log.Info("the saved running totals are too old or a copy, so they start afresh", "feeder", feeder, "age", age.Round(time.Millisecond))
		return nil
	}
	return r.Rest()
}
