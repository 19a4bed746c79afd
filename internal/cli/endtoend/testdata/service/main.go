// Command service is instrumented with client_golang and the OpenTelemetry SDK. It is a module of its
// own, so that Peerstat's needs neither. Each line on standard input, "STATUS SECONDS N", serves N requests.
// The SDK takes its settings from the usual OTEL_ variables.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlpmetric/otlpmetricgrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlpmetric/otlpmetrichttp"
	"go.opentelemetry.io/otel/metric"
	sdk "go.opentelemetry.io/otel/sdk/metric"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

// exporter follows OTEL_EXPORTER_OTLP_PROTOCOL, which Go's SDK leaves to the program.
func exporter(ctx context.Context) sdk.Exporter {
	if os.Getenv("OTEL_EXPORTER_OTLP_PROTOCOL") == "grpc" {
		return must(otlpmetricgrpc.New(ctx))
	}
	return must(otlpmetrichttp.New(ctx))
}

func main() {
	rate := flag.Float64("rate", 0, "serve this many quick requests a second too")
	gauge := flag.Int64("gauge", 0, "the reading of otel.gauge")
	flag.Parse()
	ctx, bounds, labels := context.Background(), []float64{0.05, 0.3, 1}, []string{"status"}
	requests := promauto.NewCounterVec(prometheus.CounterOpts{Name: "requests_total"}, labels)
	histograms := []*prometheus.HistogramVec{
		promauto.NewHistogramVec(prometheus.HistogramOpts{Name: "classic_seconds", Buckets: bounds}, labels),
		promauto.NewHistogramVec(prometheus.HistogramOpts{Name: "default_seconds"}, labels),
		// So few buckets make it coarsen its schema on the way.
		promauto.NewHistogramVec(prometheus.HistogramOpts{Name: "native_seconds", NativeHistogramBucketFactor: 1.01, NativeHistogramMaxBucketNumber: 3}, labels),
		promauto.NewHistogramVec(prometheus.HistogramOpts{Name: "both_seconds", Buckets: bounds, NativeHistogramBucketFactor: 1.1}, labels),
	}

	provider := sdk.NewMeterProvider(
		sdk.WithReader(sdk.NewPeriodicReader(exporter(ctx))),
		sdk.WithView(sdk.NewView(sdk.Instrument{Name: "otel.exponential"},
			sdk.Stream{Aggregation: sdk.AggregationBase2ExponentialHistogram{MaxSize: 160, MaxScale: 20}})))
	meter := provider.Meter("service")
	counter := must(meter.Int64Counter("otel.requests"))
	explicit := must(meter.Float64Histogram("otel.explicit", metric.WithExplicitBucketBoundaries(bounds...)))
	exponential := must(meter.Float64Histogram("otel.exponential"))
	must(meter.Int64UpDownCounter("otel.workers")).Add(ctx, 4)

	var served atomic.Int64
	must(meter.Int64ObservableGauge("otel.gauge", metric.WithInt64Callback(func(_ context.Context, o metric.Int64Observer) error {
		o.Observe(*gauge)
		return nil
	})))
	// Like a count of the kernel's, this total is older than the process.
	must(meter.Int64ObservableCounter("otel.observed", metric.WithInt64Callback(func(_ context.Context, o metric.Int64Observer) error {
		o.Observe(5e9 + served.Load())
		return nil
	})))

	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { log.Fatal(http.Serve(listener, promhttp.Handler())) }()
	fmt.Printf("listening on http://%s/metrics\n", listener.Addr())
	serve := func(status string, seconds float64, n int64) {
		with := metric.WithAttributes(attribute.String("status", status))
		for range n {
			requests.WithLabelValues(status).Inc()
			for _, h := range histograms {
				h.WithLabelValues(status).Observe(seconds)
			}
			counter.Add(ctx, 1, with)
			explicit.Record(ctx, seconds, with)
			exponential.Record(ctx, seconds, with)
		}
		served.Add(n)
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		var status string
		var seconds float64
		var n int64
		for {
			if _, err := fmt.Scan(&status, &seconds, &n); err != nil {
				return
			}
			serve(status, seconds, n)
		}
	}()
	for began, tick := time.Now(), time.Tick(10*time.Millisecond); ; {
		select {
		case <-tick:
			serve("200", 0.01, max(int64(*rate*time.Since(began).Seconds())-served.Load(), 0))
		case <-ended:
			must(0, provider.Shutdown(ctx))
			fmt.Println("served", served.Load())
			return
		}
	}
}
