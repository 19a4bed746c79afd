package demo

import (
	"encoding/json"
	"net"
	"net/http"
	"time"
)

// rules raise an alert that only a node inside a cut can send. It gives the side's last p99, since an epoch in which the machine stalls may have no readings.
// The expression has no range, or the alert would outlast the heal by that long.
const rules = `
groups:
  - name: demo
    rules:
      - alert: CutOff
        expr: |
          peerstat_answer_region_counted_nodes > 0
          and on () peerstat_answer_counted_nodes + peerstat_answer_restarting_nodes <= peerstat_answer_expected_nodes / 2
        annotations:
          summary: >-
            {{ $labels.region }} cannot reach the fleet.
            {{ with query "last_over_time(peerstat_partial_quantile{metric='latency_ms', q='0.99'}[1m])" }}Its p99 is {{ . | first | value | printf "%.1f" }} ms.{{ end }}
`

// listenForAlerts serves the agents' webhook on loopback, until it is closed.
func (d *demo) listenForAlerts() (url string, _ *http.Server, _ error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", nil, err
	}
	server := &http.Server{Handler: http.HandlerFunc(d.showAlerts), ReadTimeout: 10 * time.Second}
	go server.Serve(listener) //nolint:errcheck // It ends when it is closed.
	return "http://" + listener.Addr().String(), server, nil
}

func (d *demo) showAlerts(w http.ResponseWriter, r *http.Request) {
	var message struct {
		Alerts []struct {
			Status              string
			Labels, Annotations map[string]string
		}
	}
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<20)).Decode(&message); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	for _, a := range message.Alerts {
		if a.Status == "firing" {
			d.sayf("\nAn agent has posted the alert %q to the demo's webhook: %q", a.Labels["alertname"], a.Annotations["summary"])
		} else {
			d.sayf("\nThe alert %q is resolved for %q.", a.Labels["alertname"], a.Labels["region"])
		}
	}
}
