// Package check tests every answer of a run against Peerstat's promises, and
// measures the wait and the bytes.
//
// A runner, the simulator or a fleet of processes, fills in a Record of what
// was written and answered. The checker shares no arithmetic with the product:
// it works out which processes an answer counts, and takes the truth from their
// sorted readings. All times count from the scenario's origin by a true clock,
// and epochs are the scenario's: the real number minus Record.Base.
package check

import (
	"math/big"
	"time"

	"peerstat/lab/scenario"
)

// Quantiles returns the quantiles that a runner asks of every answer.
func Quantiles() []float64 { return []float64{0, 0.01, 0.1, 0.25, 0.5, 0.75, 0.9, 0.99, 0.999, 1} }

// Record is everything that happened in one run.
type Record struct {
	Scenario *scenario.Scenario
	// Base is the real number of the scenario's epoch 0.
	Base int64
	// End is when the run stopped. Epochs whose deadline is later are checked for safety only.
	End time.Duration
	// Processes holds one entry for each process that started.
	Processes []*Process
	// Merges maps the fingerprint of a merged summary to those of its parts.
	// It is a hint that the checker verifies, and nil where merges cannot be seen.
	Merges map[uint64][]uint64
	// Outlines holds, by epoch, whom each total of a series shard counted. It is nil where they cannot be seen.
	Outlines map[int64][]Cover
	// Contacts holds, by epoch and machine, the machines that it had as contacts when the epoch
	// opened. Where it is nil, every working link counts, which demands no less of the nodes.
	Contacts [][][]int32
	// Traffic is indexed by epoch: what was sent while that epoch's window was open.
	Traffic []Traffic
	// Notes are the runner's remarks on the run, such as how late the relay was.
	Notes []string
}

// Process is one life of a machine.
type Process struct {
	// Node indexes Scenario.Nodes.
	Node int
	Boot uint32
	// Started is no later than the process's first look at its clock, and Serving no earlier.
	Started, Serving time.Duration
	// Ended is when it was killed or exited; clock.Never if it outlived the run.
	Ended time.Duration
	// Quitting is when it was told to stop or to leave; zero if it never was.
	Quitting time.Duration
	// Killed says that it did not exit by itself.
	Killed bool
	// Pauses are the times for which it was frozen.
	Pauses []scenario.Span
	Writes []Write
	// Load is how many writes to scenario.LoadCounter it confirmed, by epoch.
	Load map[int64]uint64
	// Reads are all that it gave of labelled metrics, in order of time.
	Reads   []Read
	Reviews []*Review
	// Label, Tallies and Audits are for a scenario that tests settlement. Its writes have that label.
	Label   string
	Tallies []Tally
	Audits  []*Audit
	// Erased are the rows that were on no other disk, alone or in a sum of their region, when its own was emptied. Only the simulator sees them.
	Erased []Row
	// Taken are the rows of single minutes that it has stored and its crash has not undone, in a scenario in which nodes age out. Only the simulator sees them.
	Taken []Row
	// Heard has, by epoch, the machines whose processes it has heard directly while those had had no converged answer. Only the simulator sees that.
	Heard map[int64][]int32
	// Answers are all that it gave, in order of time, replacements too.
	Answers []Answer
}

// Confirm notes that the process has confirmed one more write to scenario.LoadCounter.
func (p *Process) Confirm(epoch int64) {
	if p.Load == nil {
		p.Load = map[int64]uint64{}
	}
	p.Load[epoch]++
}

// Write is one accepted write of Scenario.Readings(Node, For).
type Write struct {
	For int64
	// Epoch and Counted are the node's receipt.
	Epoch   int64
	Counted bool
}

// Status is an answer's status, spelled as the HTTP interface does.
type Status string

// The statuses.
const (
	Converged    Status = "converged"
	Partial      Status = "partial"
	NotConverged Status = "not converged"
)

// Answer is one answer as one process gave it.
type Answer struct {
	At       time.Duration
	Epoch    int64
	Status   Status
	Expected int
	Final    bool
	// UnreachedSeeds says that the answer lists some, and so is partial whatever it counts.
	UnreachedSeeds bool
	// LacksNewcomers says that it is partial because the fleet has heard from many new nodes that it does not count.
	LacksNewcomers bool
	// Figures is nil when the status is NotConverged. Answers with equal figures
	// should share the pointer: each pointer is checked once.
	Figures *Figures
}

// Figures is the part of an answer that nodes agree on.
type Figures struct {
	Counted     int
	Fingerprint uint64
	// Regions is how many nodes are counted in each region; nil if the answer does not say.
	Regions map[string]int
	// Abridged is set if Regions leaves some out.
	Abridged      bool
	Gauges        map[string]Gauge
	Counters      map[string]Counter
	Distributions map[string]Gauge
	Clients       Distinct
}

// Gauge is an answer's figures for one gauge or distribution.
type Gauge struct {
	Count               int
	Incomplete          int // nodes
	Sum, Mean, Min, Max float64
	Quantiles           []Quantile
}

// Quantile is one reported quantile. Low and High are said to bracket the true one.
type Quantile struct{ Q, Value, RankError, Low, High float64 }

// Counter is an answer's figures for one counter.
type Counter struct {
	Count int
	Sum   *big.Int
}

// Headers is what IPv4 and UDP add to each datagram.
const Headers = 28

// Settle counts a datagram of settlement's.
func (t *Traffic) Settle(node int, bytes int64) {
	for len(t.Settling) <= node {
		t.Settling = append(t.Settling, 0)
	}
	t.Settling[node] += bytes
}

// Envelope is the kind under which sealing and Headers are counted.
const Envelope = "(seal, UDP, IP)"

// Ack is the kind of a datagram that has only acknowledgements.
const Ack = "ack"

// Traffic is the bytes sent during one epoch, lost ones too, with sealing and Headers.
type Traffic struct {
	// Sent is indexed like Scenario.Nodes.
	Sent []int64
	// CrossRegion is the part of all Sent that went to another region.
	CrossRegion int64
	Datagrams   int64
	// Overflowed is how many datagrams found a link's queue full.
	Overflowed int64
	// Kinds splits all Sent by kind of message, and Busiest the highest of them.
	Kinds, Busiest map[string]int64
	// Leading splits Datagrams by the first message in each that is no acknowledgement. Only the simulator counts it.
	Leading map[string]int64
	// Settling is like Sent for the datagrams that have only settlement's messages, which no other field counts.
	// It ends at the last node that sent any.
	Settling []int64
}
