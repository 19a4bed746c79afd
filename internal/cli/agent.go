package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"peerstat/api"
	"peerstat/internal/agent"
	"peerstat/internal/figures/summary"
	"peerstat/internal/host/hangup"
	"peerstat/internal/ingest/logfeed"
	"peerstat/internal/ingest/relabel"
	"peerstat/internal/protocol/engine"
	"peerstat/internal/protocol/roster"
	"peerstat/internal/serve/alert"
	"peerstat/internal/serve/httpapi"
	"peerstat/internal/serve/limits"
	"peerstat/internal/serve/render"
)

// drainLimit is how long replies under way get once the node has stopped.
const drainLimit = 100 * time.Millisecond

type agentOptions struct {
	agent      agent.Config
	http       httpapi.ListenConfig
	log        logOptions
	alerts     alert.Flags
	starters   []starter
	dropLabels relabel.Patterns
	labels     pairs
	regionFile string
	check      bool
	profiles   bool
	config     configured
	flags      *pflag.FlagSet
}

// AgentCommand returns the agent command. It calls chooseEngine once the flags are parsed.
func AgentCommand(chooseEngine func() (engine.Factory, error)) *cobra.Command {
	var o agentOptions
	cmd := &cobra.Command{
		Use:   "agent",
		Short: "Run this machine's node",
		Long: `Run this machine's node: take readings over HTTP, gossip with peers over UDP, and
serve each epoch's fleet-wide answer.

A node is its region and name. It sits out the epoch in which it starts.

SIGHUP reloads the key, token and rule files. Of --config it takes the limits, the
logs to follow, the log level, the lists of token and rule files, and where alerts go.
A bad file leaves the old one in force.

At SIGTERM the agent hands its data to peers that stay, and exits, as a rule
within 3 s and always within 30 s. Answers expect it back for five more epochs.

Every flag can also be set in the environment: --key-file as PEERSTAT_KEY_FILE.`,
		Example: `  peerstat keygen key
  peerstat agent --region fra --key-file key --join 10.0.0.1,10.0.0.2`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			defer func() { err = o.config.file.Locate(err, o.config.overruled) }()
			if err := o.prepare(cmd); err != nil {
				return err
			}
			if o.agent.Engine, err = chooseEngine(); err != nil {
				return err
			}
			log, flush, err := o.log.open(cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			defer flush()
			if o.check {
				log = slog.New(slog.DiscardHandler)
			}
			return o.run(cmd.Context(), log)
		},
	}
	o.declare(cmd.Flags())
	return cmd
}

// declare adds the agent's flags, and gives the options their defaults.
func (o *agentOptions) declare(f *pflag.FlagSet) {
	o.flags, f.SortFlags = f, false
	f.StringVar(&o.config.path, "config", "", "YAML `file` of settings, with these flags' names as its keys; flags and variables overrule it")
	f.StringVar(&o.agent.Name, "name", "", "this node's `name`, unique in its region (default: the host name)")
	f.StringVar(&o.agent.Region, "region", defaultRegion, "`name` of the site or zone whose nodes are near this one")
	f.StringVar(&o.regionFile, "region-file", "", "`file` that holds the region's name, in place of --region")
	f.StringVar(&o.agent.KeyFile, "key-file", "", "`file` of network keys from \"peerstat keygen\" (required)")
	f.StringSliceVar(&o.agent.Join, "join", nil, "a few peers' `addresses`, as HOST[:PORT],...; they may be down, or this node")
	f.StringVar(&o.agent.Bind, "bind", fmt.Sprintf(":%d", agent.DefaultPort), "UDP `address` for gossip")
	f.StringVar(&o.agent.Advertise, "advertise", "", "`address` at which peers reach this node (default: one of this machine's at which they are seen to)")
	f.StringVar(&o.agent.DataDir, "data-dir", "", "`directory` that remembers the fleet across restarts; \"\" for none (default: one under ~/.local/state/peerstat)")
	f.BoolVar(&o.agent.Ephemeral, "ephemeral", false, "the data directory is deleted after a stop, as a pod's emptyDir is, so a stop must find a peer for its data, and windows do not wait for this node to come back")
	f.StringSliceVar(&o.agent.NeverFold, "never-fold", nil, "`metrics` that refuse new series once they are full, in place of merging them, the same on every node")
	o.agent.MaxHistory = agent.DefaultMaxHistory
	f.Var((*diskSize)(&o.agent.MaxHistory), "max-history", "most `size` on disk for this node's share of the 35 days of history; past it old minutes go first, and then old hours")
	f.DurationVar(&o.agent.Epoch, "epoch", 10*time.Second, "length of an epoch, 1s to 1h, the same on every node")
	f.StringVar(&o.agent.Network, "network", "default", "`name` that keeps apart networks which share a key")
	// --expect keeps a part that has lost all memory of the fleet from saying converged; no other gain was measured. It is off because a
	// fixed number goes wrong whenever the fleet changes size. Set it during a change of datagram format, or if all seeds share a region.
	// See journal/a-part-is-not-the-whole.md and journal/bugs/restored-disks-inside-a-cut.md.
	f.IntVar(&o.agent.Expect, "expect", 0, "`number` of nodes in the network (default: learnt from peers)")
	f.DurationVar(&o.agent.ForgetAfter, "forget-after", roster.DefaultForgetAfter, "how long a silent node stays expected, at least three epochs; the same on every node")
	f.StringSliceVar(&o.http.Addresses, "http", []string{api.DefaultAddress}, "TCP `addresses` for HTTP; any but loopback needs a token")
	// Tokens let other machines use HTTP, and a certificate hides their traffic; there is no gain to measure. Both are off because they
	// need secrets that only the operator can make, and loopback needs neither. Turn them on to serve any other address. See
	// journal/confirmed-writes.md, which gives the reason for a second port.
	f.StringArrayVar(&o.http.TokenFiles, "token-file", nil, "`file` of operators' tokens, which may do anything over HTTP, one a line; repeatable")
	f.StringArrayVar(&o.http.ReadTokenFiles, "read-token-file", nil, "`file` of tokens that may only read; repeatable")
	f.StringArrayVar(&o.http.WriteTokenFiles, "write-token-file", nil, "`file` of feeders' tokens, which may only write readings; repeatable")
	f.StringVar(&o.http.CertFile, "tls-cert", "", "PEM certificate `file`, to serve HTTPS; a renewed one loads by itself")
	f.StringVar(&o.http.KeyFile, "tls-key", "", "PEM private key `file` of --tls-cert")
	f.StringSliceVar(&o.http.SecureAddresses, "https", nil, "TCP `addresses` for HTTPS with --tls-cert, which leaves --http plain")
	// --otlp lets an SDK that has no settings reach the agent. It is off because a Collector on the same machine needs these ports, and fails
	// if the agent starts first. Turn it on where there is none. See journal/grpc-and-unix-sockets.md.
	f.StringSliceVar(&o.http.OTLPAddresses, "otlp", nil, "further TCP `addresses` for OTLP alone; a bare host, such as localhost, gets the standard ports 4317 and 4318")
	f.Var(&o.dropLabels, "drop-label", "remove these `labels` from readings, as LABEL or METRIC:LABEL with * for any text; repeatable")
	f.Var(&o.labels, "label", "add a label to all of this node's readings, as `NAME=VALUE`; repeatable")
	for _, addon := range addons {
		o.starters = append(o.starters, addon(f))
	}
	// Rules raise alerts where no Prometheus is in reach, as inside a cut. They are off because only the operator knows the limits and
	// the receivers. Turn them on wherever a cut-off site should page. See journal/alerts-by-lot.md.
	f.StringArrayVar(&o.alerts.Rules, "rules", nil, "`file` of Prometheus rules, which a few nodes on each side of a partition evaluate; repeatable")
	f.StringArrayVar(&o.alerts.Alertmanagers, "alertmanager", nil, "send the rules' alerts to the Alertmanager at this `URL`; repeatable")
	f.StringArrayVar(&o.alerts.Webhooks, "alert-webhook", nil, "post the rules' alerts to this `URL`, as an Alertmanager would; repeatable")
	o.log.declare(f)
	// --profiles shows where an agent's CPU and memory go; neither its gain nor its cost was measured. It is off because profiles show the
	// process's insides, and take CPU while they run. Turn it on to trace a slow or large agent. See journal/bugs/profiles-and-secrets.md.
	f.BoolVar(&o.profiles, "profiles", false, "serve Go's profiles to operators, at /debug/pprof/")
	// --check finds bad settings before a restart would; there is no gain to measure, and no journal entry. It is off because the agent
	// then exits and does not run. Use it before a deploy.
	f.BoolVar(&o.check, "check", false, "only check that the agent could start with these settings and files; safe beside a running agent")
}

// prepare checks and completes what the flags have left.
func (o *agentOptions) prepare(cmd *cobra.Command) (err error) {
	if err := checkEnvNames(cmd.Root()); err != nil {
		return usageErrorf("%w", err)
	}
	if err := o.config.load(cmd.Flags()); err != nil {
		return usageError(err)
	}
	if o.agent.Labels, err = summary.NewLabels(o.labels); err != nil {
		return usageErrorf("--label: %w", err)
	}
	if o.regionFile != "" {
		if cmd.Flags().Changed("region") {
			return usageErrorf("give --region or --region-file, not both")
		}
		if o.agent.Region, err = readRegion(o.regionFile); err != nil {
			return usageErrorf("--region-file: %w", err)
		}
	}
	if !cmd.Flags().Changed("data-dir") {
		o.agent.StateHome = stateHome()
	}
	o.http.NetworkKeyFile, o.http.OTLPAddresses = o.agent.KeyFile, httpapi.WithOTLPPorts(o.http.OTLPAddresses)
	return nil
}

// stateHome returns the user's folder for Peerstat's state, as the XDG specification has it.
func stateHome() string {
	home := os.Getenv("XDG_STATE_HOME")
	if !filepath.IsAbs(home) {
		// A service that has no home is as a rule root's.
		home = "/var/lib"
		if user, err := os.UserHomeDir(); err == nil {
			home = filepath.Join(user, ".local", "state")
		}
	}
	return filepath.Join(home, "peerstat")
}

// run starts the agent and runs it. A check is the same start with no saved state, and on other ports
// if its own are in use, so it refuses whatever the start would. It ends before anything is sent or served.
func (o *agentOptions) run(ctx context.Context, log *slog.Logger) (err error) {
	hangups := hangup.Signals()
	signal.Ignore(syscall.SIGPIPE) // the node outlives whatever reads its log
	tuneRuntime(o.agent.Epoch)
	if !o.profiles {
		runtime.MemProfileRate = 0 // the samples take memory, and nobody could read them
	}
	cfg := o.agent
	cfg.Log, cfg.Resolver, cfg.Version, cfg.MakeRoom = log, net.DefaultResolver, version, makeRoom
	if cfg.ForgetAfter <= 0 {
		return usageErrorf("--forget-after must be above zero")
	}
	if cfg.Name == "" {
		if cfg.Name, err = os.Hostname(); err != nil {
			return fmt.Errorf("pass --name, because the host name is unknown: %w", err)
		}
	}
	if o.check {
		cfg.DataDir, cfg.StateHome = "", ""
	}
	var leavers []func()
	cfg.BeforeLeave = func() {
		for _, leave := range leavers {
			leave()
		}
	}
	node, err := besideRunning(o.check, func() (*agent.Agent, error) { return agent.New(ctx, cfg) }, func() { cfg.Bind = anyPort(cfg.Bind, true) })
	if err != nil {
		return err
	}
	defer node.Close()
	view := render.NewView(node)
	o.http.DropLabels, o.http.Epoch, o.http.MakeRoom = o.dropLabels, cfg.Epoch, makeRoom
	server, err := o.listen(node, view, log)
	if err != nil {
		return err
	}
	defer server.Close(drainLimit)
	server.ServeProfiles(o.profiles)

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	bind, advertise := node.Addresses()
	var feeders sync.WaitGroup
	h := host{
		Sink: node, Receiptless: node.WithoutReceipts(), Source: view, View: view, Checkpoints: node, Epoch: cfg.Epoch, Log: log, Mux: server.Mux,
		Feeders: &feeders, Leavers: &leavers, DropLabels: o.dropLabels, Checking: o.check, Bind: bind,
	}
	if o.check {
		cancel()
	}
	for _, start := range o.starters {
		if err := start(ctx, h); err != nil {
			return err
		}
	}
	rules, err := alert.Load(o.alerts)
	if err != nil {
		return err
	}
	if rules.Warn(log); o.check {
		return nil
	}
	node.UseLimits(o.config.file.Limits)
	decider := limits.Register(ctx, server.Mux, node, node.WithoutReceipts())
	server.Decide = decider.AppendReply
	feeders.Go(decider.Wait)
	alerts := alert.New(alert.Host{Node: node, Epoch: cfg.Epoch, Engine: alert.Live(view)})
	alerts.Use(rules)
	go alerts.Run(ctx)
	logs := logfeed.NewGroup(ctx, server.Local(), node, log)
	if err := logs.Set(o.config.file.Follow); err != nil {
		return err
	}
	feeders.Go(logs.Wait)
	o.config.logSkipped(log)
	log.Info("agent started", "name", cfg.Name, "region", cfg.Region, "boot", node.Boot(),
		"bind", bind, "advertise", advertise, "http", server.Addr())
	failed := make(chan error, 1)
	go func() {
		if err := server.Serve(); !errors.Is(err, http.ErrServerClosed) {
			failed <- fmt.Errorf("serving HTTP: %w", err)
			cancel()
		}
	}()
	go func() {
		for {
			select {
			case <-hangups:
				reloader{o, node, server, logs, alerts, log}.reload()
			case <-ctx.Done():
				return
			}
		}
	}()
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		node.Signalled()
		defer time.AfterFunc(feedersEndIn, stop).Stop()
		feeders.Wait()
		stop()
	})
	node.Run(running)
	if err := node.Lost(); err != nil {
		return &ExitError{Code: exitLost, Err: err}
	}
	select {
	case err = <-failed:
	default:
		log.Info("agent stopped")
	}
	return err
}

// feedersEndIn is how long feeders may take over their last writes. It is part of the stop's limit.
const feedersEndIn = 10 * time.Second

func (o *agentOptions) listen(node *agent.Agent, view *render.View, log *slog.Logger) (*httpapi.Server, error) {
	isOTLPToo := func(address string) bool { return slices.Contains(o.http.OTLPAddresses, address) }
	isTwice := func(address string) bool {
		return slices.Contains(o.http.SecureAddresses, address) || isOTLPToo(address)
	}
	return besideRunning(o.check && !slices.ContainsFunc(o.http.Addresses, isTwice) && !slices.ContainsFunc(o.http.SecureAddresses, isOTLPToo),
		func() (*httpapi.Server, error) { return httpapi.Listen(o.http, node, view, log) },
		func() {
			o.http.Addresses, o.http.SecureAddresses = anyPorts(o.http.Addresses), anyPorts(o.http.SecureAddresses)
			o.http.OTLPAddresses = anyPorts(o.http.OTLPAddresses)
		})
}
