package past

import (
	"fmt"
	"slices"

	"peerstat/internal/figures/summary"
	"peerstat/internal/protocol/settle"
)

// ErrCut refuses a window that would need more of a part of an hour than is kept.
var ErrCut = settle.ErrCut

var errStoredWhole = fmt.Errorf("%w, and that hour was stored without its quarters, as by an earlier release: give a later time, or whole hours of UTC", ErrCut)

// keepCounters leaves the parts of a window that cuts an hour with no other kind of metric. It fails if that drops all of a name that was asked for.
func keepCounters(asked []string, fleets []*summary.Window, regions map[uint32][]*summary.Window) error {
	kinds := map[string]summary.Kind{}
	isCounter := func(k summary.Key) bool {
		if kinds[k.Name] != summary.Counter {
			kinds[k.Name] = k.Kind
		}
		return k.Kind == summary.Counter
	}
	keep := func(parts []*summary.Window) {
		for i, w := range parts {
			parts[i] = w.Select(isCounter)
		}
	}
	keep(fleets)
	for _, parts := range regions {
		keep(parts)
	}
	if at := slices.IndexFunc(asked, func(name string) bool { kind, has := kinds[name]; return has && kind != summary.Counter }); at >= 0 {
		return fmt.Errorf("%w. Only counters are kept by the quarter-hour, and %s is a %v: give whole hours of UTC", ErrCut, asked[at], kinds[asked[at]])
	}
	return nil
}
