// Package record holds what the audit's two halves share: the plan of a run, the readings that
// clients write, and the files in which everything sent and received is kept.
//
// A record is a folder tree of files with one JSON event a line, one file for each start of the
// driver on each machine. Lines are written unbuffered, so a killed driver loses none.
package record

import (
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

// Kind says what an event is.
type Kind string

// The kinds of event, with the fields that each uses besides At, Node and Process.
const (
	Run       Kind = "run"       // Plan, and the origin as Epoch
	Trouble   Kind = "trouble"   // Fault
	Start     Kind = "start"     // noted before the process exists; Text is "old" or "empty" for another disk
	Up        Kind = "up"        // it serves, and its watch stream is open
	Signal    Kind = "signal"    // Text is Kill, Term, or Leave once that has been accepted
	Exit      Kind = "exit"      // Code
	Write     Kind = "write"     // noted before it is sent: Token, Plain, and Epoch if it names one
	Export    Kind = "export"    // the same for a histogram by OTLP: Token
	Receipt   Kind = "receipt"   // Token, Code, Epoch, Counted, and as Text why not; for OTLP, Rejected and RetryAfter
	Metered   Kind = "metered"   // a running total by OTLP, as Token: once before it is sent, and again with Sent and its reply
	Missing   Kind = "missing"   // the reply of /v1/missing as Text: Sent, Code
	Body      Kind = "body"      // Hash, Query, and as Text an answer without final, age and wait
	Watched   Kind = "watched"   // an answer: Hash, Final
	Newest    Kind = "newest"    // an answer: Hash, Final, Sent, Code
	Numbered  Kind = "numbered"  // the same, asked for by Epoch
	Breakdown Kind = "breakdown" // the same, by region
	History   Kind = "history"   // the same, one of a history
	Listed    Kind = "listed"    // follows a history's answers: Sent, Code
	Followed  Kind = "followed"  // an answer on a reader's stream of every series
	Queried   Kind = "queried"   // an answer to a reader's query, asked for by Epoch
	Itemized  Kind = "itemized"  // one Epoch of a window whose labelled metrics cover other nodes, as the same process gives it
	Settled   Kind = "settled"   // the reply to a read of the settled view as Text: its path as Query, Sent, Code
	Failed    Kind = "failed"    // a request or stream that ended badly: Sent, Text
	Sample    Kind = "sample"    // Epoch, Usage
	Trace     Kind = "trace"     // the reply of /v1/trace as Text, for whoever looks into a violation: Epoch
)

// Event is one line of a record.
type Event struct {
	Kind       Kind    `json:"kind"`
	At         Micros  `json:"at"`
	Node       int     `json:"node,omitzero"`
	Process    Micros  `json:"process,omitzero"` // when it was started
	Sent       Micros  `json:"sent,omitzero"`
	Age        float64 `json:"age,omitzero"` // an answer's age_seconds
	Token      uint64  `json:"token,omitzero"`
	Epoch      int64   `json:"epoch,omitzero"`
	Code       int     `json:"code,omitzero"`
	Plain      bool    `json:"plain,omitzero"`
	Counted    bool    `json:"counted,omitzero"`
	Rejected   bool    `json:"rejected,omitzero"` // by a partial success
	RetryAfter bool    `json:"retry_after,omitzero"`
	Final      bool    `json:"final,omitzero"`
	Hash       string  `json:"hash,omitzero"`
	Text       string  `json:"text,omitzero"`
	Query      string  `json:"query,omitzero"` // the parameters that shape an answer
	Plan       *Plan   `json:"plan,omitzero"`
	Fault      *Fault  `json:"fault,omitzero"`
	Usage      *Usage  `json:"usage,omitzero"`
}

// HistoryLimit is how many answers a history is asked for.
const HistoryLimit = 6

// HeaderBytes is the size of a datagram's IPv4 and UDP headers.
const HeaderBytes = 28

// Usage is what a process has used since it started.
type Usage struct {
	Keys    []string `json:"keys"`
	LeftOut string   `json:"left_out,omitzero"` // why its latest answer lacks it
	Traffic struct {
		Datagrams int64 `json:"sent_datagrams"`
		Bytes     int64 `json:"sent_bytes"`
	} `json:"traffic"` // by the agent's own account, without headers
	ProxyBytes  int64  `json:"proxy_bytes,omitzero"` // with IP and UDP headers
	Largest     int64  `json:"largest,omitzero"`     // datagram seen by the proxy
	ProxyLate   Micros `json:"proxy_late,omitzero"`  // at worst, since the last sample
	ResidentKiB int64  `json:"resident_kib"`
	CPUTicks    int64  `json:"cpu_ticks"` // of 10 ms
}

// Writer appends events to a file. It is safe for concurrent use.
type Writer struct {
	mu     sync.Mutex
	file   *os.File
	bodies map[string]bool // a few an epoch
	err    error
}

// Create starts a new file in the folder.
func Create(dir string) (*Writer, error) {
	file, err := os.CreateTemp(dir, "*.jsonl")
	return &Writer{file: file, bodies: map[string]bool{}}, err
}

// Add appends an event. Close reports any failure.
func (w *Writer) Add(e Event) {
	line, err := json.Marshal(e)
	w.mu.Lock()
	defer w.mu.Unlock()
	if e.Kind == Body {
		if w.bodies[e.Hash] {
			return
		}
		w.bodies[e.Hash] = true
	}
	if err == nil {
		_, err = w.file.Write(append(line, '\n'))
	}
	if w.err == nil {
		w.err = err
	}
}

// AddAnswer appends the sighting of an answer, and the answer if the file does not hold it yet.
func (w *Writer) AddAnswer(e Event, query string, answer []byte) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(answer, &fields); err != nil {
		e.Kind, e.Text = Failed, fmt.Sprintf("%v in %.200q", err, answer)
		w.Add(e)
		return
	}
	e.Final = string(fields["final"]) == "true"
	_ = json.Unmarshal(fields["age_seconds"], &e.Age) // some replies have none
	for _, name := range []string{"final", "age_seconds", "wait_seconds"} {
		delete(fields, name)
	}
	text, _ := json.Marshal(fields) // it was just parsed
	sum := sha256.Sum256(append([]byte(query), text...))
	e.Hash = hex.EncodeToString(sum[:6])
	w.Add(Event{Kind: Body, At: e.At, Hash: e.Hash, Query: query, Text: string(text)})
	w.Add(e)
}

// Close ends the file.
func (w *Writer) Close() error { return errors.Join(w.err, w.file.Close()) }

// Load reads every .jsonl and .jsonl.gz file under the folders.
func Load(dirs ...string) ([]Event, error) {
	var paths []string
	for _, dir := range dirs {
		err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(strings.TrimSuffix(path, ".gz"), ".jsonl") {
				paths = append(paths, path)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	files, errs := make([][]Event, len(paths)), make([]error, len(paths))
	var reading sync.WaitGroup
	for i, path := range paths {
		reading.Go(func() {
			files[i], errs[i] = readFile(path)
			if errs[i] != nil {
				errs[i] = fmt.Errorf("%s: %w", path, errs[i])
			}
		})
	}
	reading.Wait()
	return slices.Concat(files...), errors.Join(errs...)
}

func readFile(path string) (events []Event, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var source io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		if source, err = gzip.NewReader(file); err != nil {
			return nil, err
		}
	}
	for decoder := json.NewDecoder(source); decoder.More(); {
		var e Event
		if err := decoder.Decode(&e); err != nil {
			return nil, err
		}
		events = append(events, e)
	}
	return events, nil
}
