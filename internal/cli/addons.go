package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"peerstat/internal/agent/local"
	"peerstat/internal/ingest/growth"
	"peerstat/internal/ingest/otlp"
	"peerstat/internal/ingest/relabel"
	"peerstat/internal/ingest/scrape"
	"peerstat/internal/ingest/statsd"
	"peerstat/internal/serve/dashboard"
	"peerstat/internal/serve/prom"
	"peerstat/internal/serve/promquery"
	"peerstat/internal/serve/render"
)

// addons are the parts of an agent that feed it readings or display its answers.
var addons = []addon{statsdAddon, totalsAddon, displaysAddon}

// An addon declares its flags on the agent command and returns how to start it.
type addon func(flags *pflag.FlagSet) starter

// A starter runs once, before HTTP is served, and must not block. An error stops the
// agent from starting. Whatever it leaves running must end when ctx does.
type starter func(ctx context.Context, h host) error

// host is the running agent as an addon sees it.
type host struct {
	Sink local.Sink
	// Receiptless is Sink for input whose sender hears nothing back.
	Receiptless local.Sink
	Source      local.Source
	// View is Source for those who need the figures behind its answers.
	View        *render.View
	Checkpoints checkpointStore
	Epoch       time.Duration
	Log         *slog.Logger
	// Mux takes further routes. GET routes need the read token, and all others the write token.
	Mux *http.ServeMux
	// Feeders is waited for once ctx ends, and only then does the node hand over its readings.
	// What runs in it records what it has buffered, and returns within half a second.
	Feeders *sync.WaitGroup
	// Leavers are called when the node is told to leave, and record what they hold while its last epoch is open.
	Leavers *[]func()
	// DropLabels is --drop-label, which holds for every source.
	DropLabels relabel.Patterns
	// Checking is set for --check. Then ctx has ended already, and another agent may hold the ports.
	Checking bool
	// Bind is the address that gossip has taken.
	Bind netip.AddrPort
}

// checkpointStore passes a feeder's state from one process of the node to the next.
type checkpointStore interface {
	// A stop checkpoint outlasts only a clean and quick restart.
	SaveStopCheckpoint(feeder string, state []byte)
	TakeStopCheckpoint(feeder string) []byte
	StopCheckpointLife() time.Duration
	// An ordinary checkpoint outlasts any.
	KeepCheckpoints(ctx context.Context, feeder string, checkpoints <-chan []byte)
	LastCheckpoint(feeder string) []byte
	otlp.Log
	// LastSaved is a time at which an earlier process ran, or zero.
	LastSaved() time.Time
}

// ruleFlags declares --SOURCE-keep and --SOURCE-drop, and returns how to get the source's rules.
func ruleFlags(flags *pflag.FlagSet, source, title string) func(host) relabel.Rules {
	var rules relabel.Rules
	flags.Var(&rules.Keep, source+"-keep", "take only these `names` from "+title+", with * for any text; repeatable")
	flags.Var(&rules.Drop, source+"-drop", "ignore these `names` from "+title+", with * for any text; repeatable")
	return func(h host) relabel.Rules {
		rules.DropLabels = h.DropLabels
		return rules
	}
}

func statsdAddon(flags *pflag.FlagSet) starter {
	// --statsd takes readings from programs that already speak StatsD: 1,000,000 lines a second on one core, with 4,000 tenants. It is off
	// because it opens a port that asks for no token. Turn it on where such senders run. See journal/statsd-at-a-million-lines.md.
	addresses := flags.StringSlice("statsd", nil, "take StatsD lines at these `addresses`, such as 127.0.0.1:8125 for UDP or unix:///run/peerstat/statsd.sock; senders need no token")
	rules := ruleFlags(flags, "statsd", "StatsD")
	var signs statsd.Signs
	// --statsd-signs gives a reading for a signed gauge that is otherwise refused; how often that happens was not measured. It is off
	// because either meaning would give the other's users a wrong figure. Set it once you know which your senders mean. See
	// journal/statsd-weights-and-signs.md.
	flags.Var(&signs, "statsd-signs", "`meaning` of a gauge's sign: changes, as in StatsD, or values, as in DogStatsD (default: no reading while in doubt)")
	return func(ctx context.Context, h host) error {
		if len(*addresses) == 0 {
			return nil
		}
		keepDraining()
		isGossips := func(address string) bool { return strings.HasSuffix(address, fmt.Sprint(":", h.Bind.Port())) }
		listener, err := besideRunning(h.Checking && !slices.ContainsFunc(*addresses, isGossips), func() (*statsd.Listener, error) {
			cfg := statsd.Config{Addresses: *addresses, Epoch: h.Epoch, Rules: rules(h), Signs: signs}
			return statsd.Listen(cfg, h.Receiptless)
		}, func() { *addresses = anyPorts(withoutSockets(*addresses)) })
		if err != nil {
			return fmt.Errorf("--statsd: %w", err)
		}
		if h.Checking {
			listener.Run(ctx) // It returns at once, and removes its sockets.
			return nil
		}
		h.Log.Info("taking StatsD", "statsd", listener.Addr().String())
		listener.Recall(h.Checkpoints.LastCheckpoint("statsd-gauges"))
		h.Feeders.Go(func() { h.Checkpoints.KeepCheckpoints(ctx, "statsd-gauges", listener.Checkpoints()) })
		h.Feeders.Go(func() { listener.Run(ctx) })
		return nil
	}
}

// totalsAddon joins the two sources that keep running totals, which share a flag.
func totalsAddon(flags *pflag.FlagSet) starter {
	var scales growth.Scales
	// --counter-scale keeps a counter that grows by fractions from reading 0, 0, 1 for 0.4 an epoch; no other gain was measured. It is off
	// because it changes the counter's unit. Set it for counters of seconds. See journal/running-totals.md.
	flags.Var(&scales, "counter-scale", "count a scraped or OTLP counter in a finer unit: `NAME=FACTOR`, like cpu_seconds=1000; repeatable")
	scraping, receiving := scrapeAddon(flags, &scales), otlpAddon(flags, &scales)
	return func(ctx context.Context, h host) error { return errors.Join(scraping(ctx, h), receiving(ctx, h)) }
}

func scrapeAddon(flags *pflag.FlagSet, scales *growth.Scales) starter {
	var cfg scrape.Config
	// Scraping takes readings from programs that already serve Prometheus pages; there is no gain to measure. It is off because only the
	// operator knows the pages and the series. Turn it on where such programs run. See journal/running-totals.md.
	flags.StringArrayVar(&cfg.URLs, "scrape", nil, "read this Prometheus endpoint's `URL` each epoch; repeatable")
	flags.StringArrayVar(&cfg.Files, "scrape-file", nil, "also read the endpoints that this Prometheus file_sd `file` lists, as it changes; repeatable")
	flags.StringArrayVar(&cfg.TokenFiles, "scrape-token-file", nil,
		"send the bearer token in this `file` to the targets, or as HOST:PORT=FILE to one; it is read at each scrape; repeatable")
	flags.StringArrayVar(&cfg.Gauges, "scrape-gauge", nil, "record scraped series as a gauge: a `selection` like load=node_load1; repeatable")
	flags.StringArrayVar(&cfg.Counters, "scrape-counter", nil,
		"record the growth of scraped series as a counter: a `selection` like 'errors=http_requests_total{code=~\"5..\"}'; repeatable")
	flags.StringArrayVar(&cfg.Histograms, "scrape-histogram", nil,
		"record a classic or native histogram: a `selection` like latency=http_request_duration_seconds; repeatable")
	return func(ctx context.Context, h host) error {
		if len(cfg.URLs)+len(cfg.Files)+len(cfg.TokenFiles)+len(cfg.Gauges)+len(cfg.Counters)+len(cfg.Histograms) == 0 {
			return nil
		}
		cfg.Epoch, cfg.Scales, cfg.Rules = h.Epoch, *scales, relabel.Rules{DropLabels: h.DropLabels}
		scraper, err := scrape.New(cfg, h.Sink)
		if err != nil {
			return err
		}
		h.Feeders.Go(func() { scraper.Run(ctx) })
		return nil
	}
}

func otlpAddon(flags *pflag.FlagSet, scales *growth.Scales) starter {
	resource := flags.StringSlice("otlp-resource", []string{"service.name"}, "the OTLP resource `attributes` that become labels")
	rules := ruleFlags(flags, "otlp", "OTLP")
	return func(ctx context.Context, h host) error {
		cfg := otlp.Config{Rules: rules(h), Scales: *scales, Epoch: h.Epoch}
		for _, name := range *resource {
			cfg.Resource = append(cfg.Resource, strings.TrimSpace(name))
		}
		receiver := otlp.New(cfg, h.Sink)
		h.Mux.Handle(otlp.Path, receiver)
		h.Mux.Handle(otlp.GRPCPath, receiver)
		*h.Leavers = append(*h.Leavers, receiver.Leave)
		receiver.Resume(h.Checkpoints.TakeStopCheckpoint("otlp"))
		receiver.Recall(h.Checkpoints.LastCheckpoint("otlp-senders"))
		receiver.Recover(h.Checkpoints)
		h.Feeders.Go(func() { h.Checkpoints.KeepCheckpoints(ctx, "otlp-senders", receiver.Checkpoints()) })
		h.Feeders.Go(func() {
			receiver.Run(ctx)
			h.Checkpoints.SaveStopCheckpoint("otlp", receiver.State())
		})
		return nil
	}
}

// displaysAddon serves Prometheus's pages and query API, and the dashboard. They have no flags.
func displaysAddon(*pflag.FlagSet) starter {
	return func(ctx context.Context, h host) error {
		totals := prom.Register(ctx, h.Mux, h.Source, h.Epoch)
		checkpoints := totals.Checkpoints()
		h.Feeders.Go(func() { h.Checkpoints.KeepCheckpoints(ctx, "prometheus-scrapers", checkpoints) })
		totals.Recall(h.Checkpoints.LastCheckpoint("prometheus-scrapers"))
		totals.Withhold(h.Checkpoints.StopCheckpointLife())
		totals.Resume(h.Checkpoints.TakeStopCheckpoint("prometheus-totals"), h.Checkpoints.LastSaved())
		h.Feeders.Go(func() {
			<-ctx.Done()
			h.Checkpoints.SaveStopCheckpoint("prometheus-totals", totals.State())
		})
		promquery.Register(h.Mux, h.View)
		dashboard.Register(h.Mux)
		return nil
	}
}
