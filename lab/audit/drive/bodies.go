package drive

import (
	"encoding/json"

	"peerstat/lab/audit/record"
)

// readings is one write of POST /v1/readings.
type readings struct {
	Epoch         int64                          `json:"epoch,omitzero"`
	Labels        record.Labels                  `json:"labels,omitzero"`
	Gauges        map[string]float64             `json:"gauges,omitempty"`
	Counters      map[string]uint64              `json:"counters,omitempty"`
	Distributions map[string][]float64           `json:"distributions,omitempty"`
	Incomplete    map[record.MetricKind][]string `json:"incomplete,omitempty"`
}

func everything(string) bool { return true }

// readingsBody is an array of one write for each point.
func (d *driver) readingsBody(write *record.Event) []byte {
	var writes []readings
	for _, p := range d.Plan.Points(write, everything) {
		r := readings{Epoch: write.Epoch, Labels: p.Labels}
		switch p.Kind {
		case record.Gauge:
			r.Gauges = map[string]float64{p.Name: p.Values[0]}
		case record.Counter:
			r.Counters = map[string]uint64{p.Name: p.Amount}
		default:
			r.Distributions = map[string][]float64{p.Name: p.Values}
		}
		if p.Doubted {
			r.Incomplete = map[record.MetricKind][]string{p.Kind: {p.Name}}
		}
		writes = append(writes, r)
	}
	body, _ := json.Marshal(writes) // its numbers are finite
	return body
}
