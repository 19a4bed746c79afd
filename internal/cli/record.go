package cli

import (
	"context"
	"fmt"
	"math"
	"math/big"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/logfeed"
	"peerstat/internal/ingest/logline"
)

func recordCommand() *cobra.Command {
	var lines lineOptions
	cmd := &cobra.Command{
		Use:   "record {GAUGE=NUMBER | COUNTER+=WHOLE | SET@=MEMBER}... | {--stdin | --follow FILE} DISTRIBUTION",
		Short: "Write readings to the open epoch",
		Long: `Write readings to this node's open epoch. It fails if they will reach no answer.

GAUGE=NUMBER sets a gauge, whose quantiles are over nodes. COUNTER+=WHOLE adds to a counter.
SET@=MEMBER adds to a set, whose different members are counted.
With --stdin or --follow, each line gives one observation of a distribution, whose quantiles
are over all the fleet's observations. A --follow that is run again goes on where the last one ended.

A FIELD is a key in a line of logfmt or JSON (rt, http.status), a word's number (7, or -1 for
the last), a part of a word between slashes (10/5), or a name in an access log:
  nginx, Apache  client user method path protocol status bytes referer agent
  HAProxy        client frontend backend server method path protocol status bytes termination
                 receive_ms queue_ms connect_ms response_ms total_ms
Lines may come through syslog or a container runtime. In --sum and --distribution a FIELD may
end in a factor (rt*1000). A metric's name may end in labels of its own: 'requests[status,route=path]'.`,
		Example: `  peerstat record latency_ms=41.7 requests+=1290 users@=alice --label route=/cart
  printf '41.7\n38.2\n' | peerstat record --stdin request_ms
  peerstat record --follow access.log --count-lines 'requests[status]' --sum 'sent[route=path]=bytes'
  peerstat record --follow haproxy.log request_ms --field total_ms --label-field backend,status`,
	}
	flags := cmd.Flags()
	// --stdin and --follow record many lines from one process; the gain was not measured. They are off because the command would then wait
	// for lines, and not exit. Use them for a pipe or a log. See journal/following-a-log.md.
	stdin := flags.Bool("stdin", false, "read a number from each line of standard input")
	log := flags.String("follow", "", "read a number from each line that is added to this log `file`, across rotations")
	labelArgs := flags.StringArray("label", nil, "give all readings this label, as `NAME=VALUE`; repeatable")
	setEnvName(flags, "label", "PEERSTAT_RECORD_LABEL")
	lineFlags := lines.flags()
	flags.AddFlagSet(lineFlags)

	return withClient(cmd, func(cmd *cobra.Command, agent *client.Client, args []string) error {
		labels, err := parseRecordLabels(*labelArgs)
		switch {
		case err != nil:
			return refuseReadings(cmd.Context(), agent, args, err)
		case *stdin && *log != "":
			return usageErrorf("give --stdin or --follow, not both")
		case *stdin || *log != "":
			reader, err := lines.reader(*log, args, labels)
			if err != nil {
				return usageError(err)
			}
			warn := func(text string) { cmd.PrintErrln("peerstat:", plain(text)) }
			return logfeed.NewStream(reader, agent.SkippingNewSeries(), warn).Run(cmd.Context(), cmd.InOrStdin())
		}
		lineFlags.VisitAll(func(f *pflag.Flag) {
			if f.Changed {
				err = usageErrorf("--%s needs --stdin or --follow", f.Name)
			}
		})
		if err != nil {
			return err
		}
		readings, err := parseReadings(args)
		if err != nil {
			return refuseReadings(cmd.Context(), agent, args, err)
		}
		readings.Labels = labels
		return logfeed.Counted(agent.Record(cmd.Context(), readings))
	})
}

func parseRecordLabels(args []string) (map[string]string, error) {
	labels := map[string]string{}
	for _, arg := range args {
		name, value, found := strings.Cut(arg, "=")
		name = strings.TrimSpace(name)
		if _, twice := labels[name]; !found || twice {
			return nil, fmt.Errorf("--label %.80q: write NAME=VALUE, once for each name", arg)
		}
		labels[name] = value
	}
	_, err := summary.NewLabels(labels)
	return labels, err
}

// refuseLimit is how long a refused command waits for the agent to take note.
const refuseLimit = 2 * time.Second

// refuseReadings returns the error of a command that is refused for its content, and has the agent flag the metrics that it names.
func refuseReadings(ctx context.Context, agent *client.Client, args []string, cause error) error {
	var lost api.Names
	for _, arg := range args {
		switch key, _, _ := splitReading(arg); {
		case summary.CheckName(key.Kind, key.Name) != nil:
		case key.Kind == summary.Counter:
			lost.Counters = append(lost.Counters, key.Name)
		case key.Kind == summary.Set:
			lost.Sets = append(lost.Sets, key.Name)
		default:
			lost.Gauges = append(lost.Gauges, key.Name)
		}
	}
	if len(lost.Counters)+len(lost.Gauges)+len(lost.Sets) > 0 {
		ctx, cancel := context.WithTimeout(ctx, refuseLimit)
		defer cancel()
		_, _ = agent.Record(ctx, api.Readings{Incomplete: &lost}) // The command fails either way.
	}
	return usageError(cause)
}

const readingForms = "write GAUGE=NUMBER, COUNTER+=WHOLE or SET@=MEMBER with no spaces, as in: peerstat record latency_ms=41.7 requests+=1290"

// splitReading returns an argument's metric, and the text of its value. It gives the metric with an error too, if there is one.
func splitReading(arg string) (key summary.Key, value string, err error) {
	left, value, found := strings.Cut(arg, "=")
	name, isCounter := strings.CutSuffix(strings.TrimSpace(left), "+")
	key = summary.Key{Kind: summary.Gauge, Name: strings.TrimSpace(name)}
	if isCounter {
		key.Kind = summary.Counter
	} else if name, isSet := strings.CutSuffix(name, "@"); isSet {
		key = summary.Key{Kind: summary.Set, Name: strings.TrimSpace(name)}
	}
	switch {
	case !found || key.Name == "":
		return summary.Key{}, "", fmt.Errorf("%.80q is not a reading; %s", arg, readingForms)
	case strings.HasSuffix(key.Name, "-"):
		return summary.Key{Kind: summary.Counter, Name: strings.TrimRight(key.Name, "- ")}, "", fmt.Errorf("%.80q: a counter cannot go down; set a gauge instead", arg)
	}
	return key, value, summary.CheckName(key.Kind, key.Name)
}

func parseReadings(args []string) (api.Readings, error) {
	r := api.Readings{Gauges: map[string]float64{}, Counters: map[string]uint64{}, Sets: map[string][]string{}}
	if len(args) == 0 {
		return r, fmt.Errorf("nothing to record; %s", readingForms)
	}
	for _, arg := range args {
		key, value, err := splitReading(arg)
		if err != nil {
			return r, err
		}
		name := key.Name
		if key.Kind == summary.Set {
			r.Sets[name] = append(r.Sets[name], value)
			continue
		}
		value = strings.TrimSpace(value)
		v, err := logline.ParseNumber(value)
		if err != nil {
			return r, fmt.Errorf("%s: %w", name, err)
		}
		if key.Kind == summary.Gauge {
			r.Gauges[name] = v
			continue
		}
		// A float64 is exact only to 2^53.
		exact, ok := new(big.Rat).SetString(value)
		if !ok || !exact.IsInt() || exact.Sign() < 0 || !exact.Num().IsInt64() {
			return r, fmt.Errorf("%s: a counter takes a whole number from 0 to 2^63-1, not %.80q", name, value)
		}
		r.Counters[name] += exact.Num().Uint64()
		if r.Counters[name] > math.MaxInt64 {
			return r, fmt.Errorf("%s adds up to more than 2^63-1", name)
		}
	}
	return r, nil
}
