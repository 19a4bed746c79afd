// Command rowstores measures one library as the store of settlement's rows. A build tag chooses it: see compare.sh.
package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime/debug"
	"time"
)

// store is what each library is wrapped as. A write returns once it is synced.
type store interface {
	write(keys, values [][]byte) error
	get(key []byte) ([]byte, error)
	keys(each func(key []byte)) error
	Close() error
}

// A keeper of 39 processes takes six versions of each one's row a minute, for an hour. It also has 40 rows of 500 KB.
const processes, minutes, versions, large = 39, 60, 6, 40

func key(n int) []byte { return binary.BigEndian.AppendUint64(make([]byte, 12), uint64(n)) }

func value(n, version int) []byte {
	size := 120 + 20*version
	if n >= processes*minutes {
		size = 500_000
	}
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(n), byte(n >> 8), byte(version)}).Read(b)
	return b
}

func fill(s store) error {
	for step := range minutes * versions {
		var keys, values [][]byte
		for i := range processes {
			n := step/versions*processes + i
			keys, values = append(keys, key(n)), append(values, value(n, step%versions))
		}
		if n := processes*minutes + step; step < large {
			keys, values = append(keys, key(n)), append(values, value(n, versions-1))
		}
		if err := s.write(keys, values); err != nil {
			return err
		}
	}
	return nil
}

func check(s store) {
	var right, lost, wrong int
	for n := range processes*minutes + large {
		switch got, err := s.get(key(n)); {
		case err != nil || got == nil:
			lost++
		case bytes.Equal(got, value(n, versions-1)):
			right++
		default:
			wrong++
		}
	}
	fmt.Printf("right=%d lost=%d wrong=%d\n", right, lost, wrong)
}

func report(file, pattern string) {
	text, _ := os.ReadFile(file)
	fmt.Printf("%s\n", bytes.Join(regexp.MustCompile(pattern).FindAll(text, -1), []byte(" ")))
}

func main() {
	s, err := open(os.Args[2])
	if err != nil {
		log.Fatal("open: ", err)
	}
	switch os.Args[1] {
	case "fill":
		err = fill(s)
		report("/proc/self/io", `(?m)^wchar.*`)
	case "idle":
		err = s.keys(func([]byte) {})
		time.Sleep(time.Second)
		debug.FreeOSMemory()
		report("/proc/self/status", `(VmRSS|RssAnon).*`)
	case "check":
		check(s)
	}
	if err != nil {
		log.Fatal("returned: ", err)
	}
	s.Close()
}
