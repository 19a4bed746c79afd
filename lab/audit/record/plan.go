package record

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

// Action is something done to a group of nodes.
type Action string

// The actions of a plan's steps and of a file of faults.
const (
	Kill     Action = "kill"     // SIGKILL or power loss, then a restart
	Term     Action = "term"     // SIGTERM, then a restart
	Leave    Action = "leave"    // POST /v1/leave, for good
	Pause    Action = "pause"    // frozen, then woken
	Busy     Action = "busy"     // starved of CPU, then left in peace
	Cut      Action = "cut"      // no datagram passes between the group and the rest
	Mute     Action = "mute"     // the group hears the rest, but is not heard
	Deafen   Action = "deafen"   // the group is heard, but does not hear the rest
	Loss     Action = "loss"     // what the group sends is lost at a higher rate
	Slow     Action = "slow"     // the group's links are up to 600 ms slower each way
	Clock    Action = "clock"    // the clock of whole machines is wrong, then set right
	Snapshot Action = "snapshot" // the disks are copied, for a later restart with an old one
	Rekey    Action = "rekey"    // the next of a key rotation's three steps
)

// Nodes is a group: its first number, its last, and a stride, which may be left out.
type Nodes [3]int

// Has reports whether the node is in the group.
func (g Nodes) Has(node int) bool {
	return g[0] <= node && node <= g[1] && (node-g[0])%max(g[2], 1) == 0
}

// Plan is a fleet and what happens to it. Every machine of a run has the same one.
type Plan struct {
	EpochSeconds int     `json:"epoch_seconds"`
	Epochs       int     `json:"epochs"`
	Warmup       int     `json:"warmup"`           // epochs after the cold start that need not count everyone; 2 if left out
	Labelled     bool    `json:"labelled"`         // marked epochs also have labelled series
	LabelledRoll bool    `json:"labelled_roll"`    // for large fleets: the roll is a labelled counter, and the tokens are also summed in batches
	PlainFrom    int     `json:"plain_from"`       // first epoch with one gauge and one counter
	PlainUntil   int     `json:"plain_until"`      // first marked epoch after those; 0 for none
	Regions      []int   `json:"regions"`          // sizes; nodes are numbered region by region
	DelayMillis  float64 `json:"longest_delay_ms"` // one way; 0 for no proxy
	Loss         float64 `json:"loss"`             // at the proxy
	Meters       []int   `json:"meters,omitzero"`  // the nodes that also get a running total by OTLP, every other epoch
	Settled      bool    `json:"settled,omitzero"` // the settled view is read too; the plan should then end with over two calm minutes
	Steps        []Step  `json:"steps"`
}

// Size is the number of nodes.
func (p *Plan) Size() (n int) {
	for _, size := range p.Regions {
		n += size
	}
	return n
}

// Region is the number of the node's region.
func (p *Plan) Region(node int) int {
	region := 0
	for ; node >= p.Regions[region]; region++ {
		node -= p.Regions[region]
	}
	return region
}

// First is the first node of a region.
func (p *Plan) First(region int) (node int) {
	for _, size := range p.Regions[:region] {
		node += size
	}
	return node
}

// Reader reports whether the node reads every series for its region. It is the first with an odd number.
func (p *Plan) Reader(node int) bool { return node == p.First(p.Region(node))|1 }

// RegionName is the name of the node's region.
func (p *Plan) RegionName(node int) string { return fmt.Sprintf("r%02d", p.Region(node)) }

// NodeName is the node's name.
func NodeName(node int) string { return fmt.Sprintf("n%04d", node) }

// Plain reports whether an epoch, counted from the origin, has one gauge and one counter.
func (p *Plan) Plain(number int64) bool {
	return number >= int64(p.PlainFrom) && (p.PlainUntil == 0 || number < int64(p.PlainUntil))
}

// Light reports whether marked epochs have only the gauge, the checksums and the roll.
func (p *Plan) Light() bool { return p.LabelledRoll && !p.Labelled }

// Span converts a number of epochs to a length of time.
func (p *Plan) Span(epochs float64) Micros { return Micros(epochs*float64(p.EpochSeconds)*1e6 + 0.5) }

// Opens is the moment at which an epoch's window opens, and the one before closes.
func (p *Plan) Opens(epoch int64) Micros { return Micros(epoch) * p.Span(1) }

// Deadline is the moment at which an epoch's answer becomes final.
func (p *Plan) Deadline(epoch int64) Micros { return p.Opens(epoch+1) + p.Span(1.5) }

// EpochAt is the epoch that is open at t.
func (p *Plan) EpochAt(t Micros) int64 { return int64(t / p.Span(1)) }

// LoadPlan reads and validates a plan.
func LoadPlan(path string) (*Plan, error) {
	p := Plan{Warmup: 2}
	if err := loadJSON(path, &p); err != nil {
		return nil, err
	}
	most := 159 * SlotsPerRoll // the headline carries 160 counters
	if p.LabelledRoll {
		most = 5000 * SlotsPerRoll
	}
	if p.EpochSeconds < 1 || p.Warmup < 2 || p.Epochs <= p.Warmup || p.Size() < 1 || p.Size() > most {
		return nil, fmt.Errorf("%s: want epoch_seconds from 1, a warmup from 2, more epochs than that, and 1 to %d nodes", path, most)
	}
	allowed := []Action{Kill, Term, Leave, Pause, Busy, Snapshot, Rekey}
	if p.DelayMillis > 0 {
		allowed = append(allowed, Cut, Mute, Deafen, Loss, Slow)
	} else {
		allowed = append(allowed, Clock)
	}
	for _, s := range p.Steps {
		if !slices.Contains(allowed, s.Do) || !slices.Contains([]string{"", "same", "old", "empty"}, s.Disk) {
			return nil, fmt.Errorf("%s: step at %v: want one of %v, and a disk that is same, old or empty", path, s.At, allowed)
		}
		if roles := []Role{Roots, Candidates, Carriers, Cell, Branch, Gateways}; s.Role != "" && !slices.Contains(roles, s.Role) {
			return nil, fmt.Errorf("%s: step at %v: want a role of %v", path, s.At, roles)
		}
	}
	return &p, nil
}

// Fault is a stretch of trouble. Its times are Unix seconds, and enclose the trouble.
type Fault struct {
	Do    Action  `json:"do"`
	Nodes Nodes   `json:"nodes"`
	From  float64 `json:"from"`
	To    float64 `json:"to"`
	Rate  float64 `json:"rate,omitzero"`
	Ahead float64 `json:"ahead,omitzero"` // given only if the clock was so wrong from From to To
}

// LoadFaults reads a list of faults that something other than the audit caused.
func LoadFaults(path string) ([]Fault, error) {
	var faults []Fault
	err := loadJSON(path, &faults)
	allowed := []Action{Kill, Pause, Busy, Cut, Mute, Deafen, Loss, Slow, Clock}
	for _, f := range faults {
		if !slices.Contains(allowed, f.Do) || f.To < f.From {
			err = errors.Join(err, fmt.Errorf("%s: %+v: want one of %v, and from before to", path, f, allowed))
		}
	}
	return faults, err
}

func loadJSON[T any](path string, into *T) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Micros is a Unix time, or a length of time, in microseconds.
type Micros int64

// Second is one second.
const Second Micros = 1e6

// Seconds converts to seconds.
func (m Micros) Seconds() float64 { return float64(m) / 1e6 }

// Duration converts a length of time.
func (m Micros) Duration() time.Duration { return time.Duration(m) * time.Microsecond }
