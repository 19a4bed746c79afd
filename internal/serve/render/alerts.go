package render

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"peerstat/api"
	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/serve/alert/state"
)

// noteEpochs is how many epochs a note on alerts is shown for. A side whose senders are all new has none for about three.
const noteEpochs = 6

// alerts reads the senders' notes, and returns nil if no node in reach has rules.
func (v *View) alerts(open int64) *api.Alerts {
	var recent []summary.Lots
	var calendar clock.Epochs
	for epoch := open - noteEpochs; epoch <= open; epoch++ {
		if a := v.agent.Answer(epoch); a.Total != nil && a.Total.Lots != "" {
			recent, calendar.Length = append(recent, a.Total.Lots), a.Length
		}
	}
	if recent == nil {
		return nil
	}
	out, firing := &api.Alerts{Firing: []api.Alert{}}, map[state.Key]*state.Alert{}
	states := state.Newest(recent)
	for lot, s := range states {
		out.Omitted, out.Errors = max(out.Omitted, s.Omitted), append(out.Errors, s.Errors...)
		for key, a := range s.Open {
			if a.Firing() && (a.Lot == lot || states[a.Lot] == nil) { // Other rules keep it once its own have no senders.
				firing[key] = a
			}
		}
	}
	slices.Sort(out.Errors)
	out.Errors = slices.Compact(out.Errors)
	for _, key := range slices.SortedFunc(maps.Keys(firing), func(k, l state.Key) int {
		a, b := firing[k], firing[l]
		return cmp.Or(cmp.Compare(a.Labels["alertname"], b.Labels["alertname"]), cmp.Compare(a.Fired, b.Fired), cmp.Compare(k.Labels, l.Labels))
	}) {
		a := firing[key]
		out.Firing = append(out.Firing, api.Alert{Labels: a.Labels, Annotations: a.Annotations, FiredAt: time.Unix(0, int64(calendar.Close(a.Fired))).UTC()})
	}
	return out
}
