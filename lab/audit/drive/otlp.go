package drive

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sort"

	"peerstat/lab/audit/record"
)

// A meter reports every meterEvery epochs, and stops meterRest epochs before the end so that all its growth is in an answer.
const meterEvery, meterRest = 2, 5

// exportSpan is the share of an epoch that an export covers.
const exportSpan = 0.1

// export sends one delta histogram. One in four is sent again once it has been taken, as by a sender that lost the reply.
// It returns its date, which is well after the last one's: spans that adjoin would promise the agent a report at each tenth of an epoch.
func (p *process) export(ctx context.Context, last record.Micros) (at record.Micros) {
	if !p.sleepUntil(ctx, last+p.Plan.Span(3*exportSpan)) {
		return last
	}
	export := p.stamp(record.Event{Kind: record.Export, Token: rand.Uint64N(1 << 60)})
	// Senders with one id and one time stamp are one process to the fleet, which then flags their metric.
	sender, metric := "exporter-"+record.NodeName(p.number), p.histogram(&export)
	p.log.Add(export)
	receipt := record.Event{Kind: record.Receipt, Token: export.Token}
	if !p.sendMetric(ctx, sender, metric, &receipt) {
		return export.At
	}
	p.note(receipt)
	if receipt.Code == http.StatusOK && export.Token%4 == 0 {
		p.sendMetric(ctx, sender, metric, &record.Event{})
	}
	return export.At
}

func (p *process) histogram(export *record.Event) string {
	point, bounds := p.Plan.Points(export, everything)[0], record.Bounds(export.Node)
	counts, sum := make([]int, len(bounds)+1), 0.0
	for _, v := range point.Values {
		counts[sort.SearchFloat64s(bounds, v)]++
		sum += v
	}
	boundsText, _ := json.Marshal(bounds)
	countsText, _ := json.Marshal(counts)
	return fmt.Sprintf(`{"name": %q, "histogram": {"aggregationTemporality": 1, "dataPoints": [{
		"startTimeUnixNano": "%d000", "timeUnixNano": "%d000", "count": "%d", "sum": %v, "explicitBounds": %s, "bucketCounts": %s}]}}`,
		point.Name, export.At-p.Plan.Span(exportSpan), export.At, len(point.Values), sum, boundsText, countsText)
}

// meter is a sender that outlives the node's processes. Its total starts to grow with its first report.
func (p *process) meter(ctx context.Context) {
	if !slices.Contains(p.Plan.Meters, p.number) {
		return
	}
	const from, width = 0.3, 0.3
	first, last := p.origin+int64(p.Plan.Warmup), p.origin+int64(p.Plan.Epochs)-meterRest
	began := p.Plan.Opens(first) + p.Plan.Span(from+width*p.phase())
	p.eachEpoch(ctx, from, width, func(open int64) {
		if open < first || open > last || (open-first)%meterEvery != 0 {
			return
		}
		report := record.Event{Kind: record.Metered, Sent: p.now()}
		report.Token = uint64((report.Sent - began) * record.MeterRate / record.Second)
		p.note(report)
		metric := fmt.Sprintf(`{"name": %q, "sum": {"aggregationTemporality": 2, "isMonotonic": true, "dataPoints": [{
			"startTimeUnixNano": "%d000", "timeUnixNano": "%d000", "asInt": "%d"}]}}`,
			record.MeterName(p.number), began-p.Plan.Span(meterEvery), report.Sent, report.Token)
		if p.sendMetric(ctx, "meter", metric, &report) {
			p.note(report)
		}
	})
}

// sendMetric posts one metric by OTLP, and puts the reply into an event.
func (p *process) sendMetric(ctx context.Context, sender, metric string, into *record.Event) (replied bool) {
	body := fmt.Appendf(nil, `{"resourceMetrics": [{"resource": {"attributes": [{"key": "service.instance.id", "value": {"stringValue": %q}}]},
		"scopeMetrics": [{"metrics": [%s]}]}]}`, sender, metric)
	var outcome struct {
		PartialSuccess struct{ RejectedDataPoints json.Number }
		Message        string
	}
	reply, ok := request(ctx, p, http.MethodPost, "/v1/metrics", body, &outcome)
	if ok {
		rejected, _ := outcome.PartialSuccess.RejectedDataPoints.Int64() // absent for none
		into.Code, into.Rejected, into.RetryAfter = reply.StatusCode, rejected > 0, reply.Header.Get("Retry-After") != ""
		into.Text = outcome.Message
	}
	return ok
}
