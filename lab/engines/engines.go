// Package engines names every aggregation engine, the shipped one and the
// experiments, for the benchmark and the lab's agent.
package engines

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/rollcall"
	"peerstat/lab/engines/everylevel"
	"peerstat/lab/engines/flow"
	"peerstat/lab/engines/pushsum"
)

// Default names the engine of the shipped agent.
const Default = "default"

var registry = map[string]engine.Factory{
	Default:        rollcall.New,
	"whole-rolls":  rollcall.Shape{Parents: rollcall.Default.Parents, Cell: rollcall.Default.Cell, Stride: rollcall.Default.Stride, WholeRolls: true}.New,
	"always-aside": rollcall.Shape{Parents: rollcall.Default.Parents, Cell: rollcall.Default.Cell, Stride: rollcall.Default.Stride, AlwaysAside: true}.New,
	"always-sums":  rollcall.Shape{Parents: rollcall.Default.Parents, Cell: rollcall.Default.Cell, Stride: rollcall.Default.Stride, AlwaysSums: true}.New,
	"everylevel":   everylevel.New,
	"flow":         flow.New,
	"flow-bisect":  flow.NewBisecting,
	"flow-steady":  flow.NewSteady,
	"pushsum":      pushsum.New,
}

// Names lists the engines, separated by commas.
func Names() string {
	return strings.Join(slices.Sorted(maps.Keys(registry)), ", ") + ", rollcall:PARENTS,CELL,STRIDE"
}

// Find returns the named engine.
func Find(name string) (engine.Factory, error) {
	var s rollcall.Shape
	if n, _ := fmt.Sscanf(name, "rollcall:%d,%d,%d", &s.Parents, &s.Cell, &s.Stride); n == 3 &&
		min(s.Parents, s.Cell, s.Stride) > 0 && s.Stride <= 8 {
		return s.New, nil
	}
	factory, known := registry[name]
	if !known {
		return nil, fmt.Errorf("unknown engine %q: use one of %s", name, Names())
	}
	return factory, nil
}
