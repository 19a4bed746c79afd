// Command logs compares write-ahead logs as an agent would use one: each small entry must reach the kernel before
// its receipt, while the log is synced twice a second. See journal/the-write-log.md.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/hashicorp/raft"
	raftwal "github.com/hashicorp/raft-wal"
	tidwall "github.com/tidwall/wal"

	"peerstat/internal/base/disk"
	"peerstat/internal/host/store"
	"peerstat/internal/protocol/wal"
)

// A design opens a log in a folder. Its append returns once the entry would outlast the process.
type design func(dir string) (appendEntry func(number uint64, entry []byte) error, sync func() error)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

var designs = []struct {
	name string
	open design
}{
	{"a bare write, in the caller", func(dir string) (func(uint64, []byte) error, func() error) {
		file := must(os.Create(filepath.Join(dir, "log")))
		return func(_ uint64, entry []byte) error {
			_, err := file.Write(disk.AppendFrame(nil, entry))
			return err
		}, file.Sync
	}},
	{"peerstat, flushed by the caller", func(dir string) (func(uint64, []byte) error, func() error) {
		l := wal.New(store.NewDir(dir))
		return func(number uint64, entry []byte) error {
			ticket := l.Append("s", number, entry)
			l.Flush()
			return ticket.Written.Err()
		}, func() error { l.Sync(); return l.Fault() }
	}},
	{"peerstat, flushed beside the caller", func(dir string) (func(uint64, []byte) error, func() error) {
		l := wal.New(store.NewDir(dir))
		go func() {
			for range l.Unflushed {
				l.Flush()
			}
		}()
		return func(number uint64, entry []byte) error {
			written := l.Append("s", number, entry).Written
			<-written.Done()
			return written.Err()
		}, func() error { l.Sync(); return l.Fault() }
	}},
	{"tidwall/wal, NoSync", func(dir string) (func(uint64, []byte) error, func() error) {
		l := must(tidwall.Open(dir, &tidwall.Options{NoSync: true}))
		return l.Write, l.Sync
	}},
	{"hashicorp/raft-wal", func(dir string) (func(uint64, []byte) error, func() error) {
		l := must(raftwal.Open(dir))
		return func(number uint64, entry []byte) error { return l.StoreLog(&raft.Log{Index: number, Data: entry}) }, func() error { return nil }
	}},
}

func main() {
	span := flag.Duration("for", 3*time.Second, "how long each design runs")
	flag.Parse()
	for _, d := range designs {
		dir := must(os.MkdirTemp("", "logs"))
		took := measure(d.open, dir, *span)
		fmt.Printf("%-36s %8d entries  p50 %-9v p99 %-9v worst %v\n", d.name, len(took), took[len(took)/2], took[len(took)*99/100], took[len(took)-1])
		os.RemoveAll(dir)
	}
}

// measure returns how long each append of 80 bytes took, sorted. They come 50 µs apart.
func measure(open design, dir string, span time.Duration) (took []time.Duration) {
	appendEntry, sync := open(dir)
	end, synced := time.Now().Add(span), make(chan struct{})
	go func() {
		defer close(synced)
		for time.Sleep(wal.SyncEvery); time.Now().Before(end); time.Sleep(wal.SyncEvery) {
			must(0, sync())
		}
	}()
	for entry := make([]byte, 80); len(took) == 0 || time.Now().Before(end); {
		start := time.Now()
		must(0, appendEntry(uint64(len(took)+1), entry))
		took = append(took, time.Since(start))
		for time.Since(start) < 50*time.Microsecond {
			continue
		}
	}
	<-synced
	slices.Sort(took)
	return took
}
