package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/figures/query"
)

type answerOptions struct {
	query                   client.Query
	epoch, after            int64
	quantiles, by, match    []string
	minCoverage, coverageOf string
	sort, tail, window, end string
	step, start, month, tz  string
	json, watch, settled    bool
	// tailFrom and tailRows are for the breakdowns that --tail chooses.
	tailFrom *float64
	tailRows int
	// shown is the query as the agent will read it, which the tables follow.
	shown query.Query
}

func answerCommand() *cobra.Command {
	var o answerOptions
	cmd := &cobra.Command{
		Use:   "answer [METRIC...]",
		Short: "Show the fleet's quantiles and totals",
		Long: `Show the fleet's quantiles and totals for the newest epoch: all metrics, or those named.

Exit status: 0 converged, 3 partial, 4 not converged, 5 agent unreachable,
2 usage error, 1 any other error.`,
		Example: `  peerstat answer
  peerstat answer latency_ms -q p50,p99.9 --by region
  peerstat answer requests --by route,status --match 'status=~"5.."' --top 10
  peerstat answer request_ms --by route --sort p99 --top 10
  peerstat answer request_ms --tail p99 --window 5m
  peerstat answer request_ms --window 5m --le 250
  peerstat answer requests --window 1d --end day
  peerstat answer requests --window 1d --end day --tz Asia/Kolkata
  peerstat answer requests --month this --tz America/New_York --by customer
  peerstat answer requests --window 7d --step 1d
  peerstat answer --json --min-coverage 95% --wait 15s`,
	}
	flags := cmd.Flags()
	flags.StringSliceVarP(&o.quantiles, "quantiles", "q", []string{"0.5", "0.99"}, "`list` of quantiles, each like 0.99, p99 or 99%")
	flags.StringArrayVar(&o.by, "by", nil, "group by these `labels`, such as route,status, or by region; node gives the nodes with the highest readings")
	flags.StringArrayVar(&o.match, "match", nil, "only the series that pass these PromQL `matchers`, such as 'status=~\"5..\"'")
	flags.StringVar(&o.sort, "sort", "", "put the groups with the highest `quantile` first, such as p99, or with tail those with the most of the tail, in place of the heaviest")
	flags.StringVar(&o.tail, "tail", "", "show the regions, nodes and labels' values that have the readings from this `quantile` up, such as p99; with --by, only those groups")
	flags.IntVar(&o.query.Top, "top", 0, "only the first `number` of groups")
	flags.StringVar(&o.window, "window", "", "figures over this `duration`, such as 5m or 7d, up to 35d")
	flags.StringVar(&o.end, "end", "", "end the window on a whole minute: the latest minute, hour, day, week or month, a `time` like 2027-01-08 or 2027-01-08T12:00:00Z, or a time ago like -1d")
	flags.StringVar(&o.start, "start", "", "start the window with the current hour, day, week or month, or at a `time` as --end takes it; alone, it runs up to the latest whole minute")
	flags.StringVar(&o.month, "month", "", "figures over a calendar `month`: this, last, or one like 2027-01")
	flags.StringVar(&o.tz, "tz", "", "the time `zone` of days and months, such as Asia/Kolkata, in place of UTC")
	flags.StringVar(&o.step, "step", "", "show the window as one answer for each `duration` of whole minutes, such as 1m, 1h or 1d; without --window, the last 60")
	flags.BoolVar(&o.settled, "settled", true, "take a window's whole minutes from the settled view; --settled=false adds up its epochs' live answers")
	flags.Float64SliceVar(&o.query.Le, "le", nil, "show the share of readings at or below these `limits`")
	// --own sets this node beside the fleet; it has no measured gain and no journal entry. It is off because it makes replies
	// differ from node to node. Use it to see whether this node is an outlier.
	flags.BoolVar(&o.query.Own, "own", false, "show this node's own readings beside the fleet's")
	flags.Int64Var(&o.epoch, "epoch", 0, "show the epoch of this `number`")
	flags.Int64Var(&o.after, "after", 0, "wait for an epoch after this `number`")
	flags.DurationVar(&o.query.Wait, "wait", 0, "wait up to this long for an answer")
	// --safe has no measured gain and no journal entry. It is off because a person wants each side's figures in a partition. Use it where a program acts on totals.
	flags.BoolVar(&o.query.Safe, "safe", false, "say not converged in place of an answer that is partial or unsettled, or whose coverage is under 90% or --min-coverage")
	flags.StringVar(&o.minCoverage, "min-coverage", "", "say not converged unless this `share` of the expected nodes reported each metric, like 0.95 or 95%")
	flags.StringVar(&o.coverageOf, "coverage-of", "expected", "the `nodes` that --min-coverage is a share of: expected, or counted to pass on each side of a partition too")
	// --watch and --json choose a form of output, so they have no measured gain and no journal entry. They are off because a person at a
	// terminal expects one answer, as text. Use --watch to follow a fleet, and --json in scripts.
	flags.BoolVar(&o.watch, "watch", false, "show each new answer until interrupted")
	flags.BoolVar(&o.json, "json", false, "print JSON, one answer a line")
	// PEERSTAT_EPOCH is the agent's epoch length.
	setEnvName(flags, "epoch", "PEERSTAT_ANSWER_EPOCH")

	return withClient(cmd, func(cmd *cobra.Command, agent *client.Client, metrics []string) error {
		o.query.Metrics = strings.Fields(strings.Join(metrics, " "))
		if flags.Changed("epoch") {
			o.query.Epoch = &o.epoch
		}
		if flags.Changed("after") {
			o.query.After = &o.after
		}
		if err := o.check(); err != nil {
			return usageError(err)
		}
		if o.watch {
			return o.follow(cmd.Context(), cmd.OutOrStdout(), agent)
		}
		if o.query.Step > 0 {
			return o.showSteps(cmd.Context(), cmd.OutOrStdout(), agent)
		}
		a, err := agent.Answer(cmd.Context(), o.query)
		if err != nil {
			return err
		}
		if err := o.print(cmd.OutOrStdout(), a); err != nil {
			return err
		}
		if !o.explainsTail() || a.Status == api.NotConverged {
			return exitWithWorst(a)
		}
		parts, err := o.explainTail(cmd.Context(), cmd.OutOrStdout(), agent, a)
		return cmp.Or(err, exitWithWorst(append(parts, a)...))
	})
}

// exitWithWorst gives the command the status of the worst of the answers that it has shown.
func exitWithWorst(shown ...api.Answer) error {
	has := func(status api.AnswerStatus) bool {
		return slices.ContainsFunc(shown, func(a api.Answer) bool { return a.Status == status })
	}
	switch {
	case has(api.NotConverged):
		return &ExitError{Code: exitNotConverged}
	case has(api.Partial):
		return &ExitError{Code: exitPartial}
	}
	return nil
}

// check completes the query from the flags that need parsing.
func (o *answerOptions) check() error {
	if err := o.parseFractions(); err != nil {
		return err
	}
	if err := o.parseSelection(); err != nil {
		return err
	}
	return o.conflict()
}

// parseFractions reads the flags that take a quantile or a share.
func (o *answerOptions) parseFractions() (err error) {
	for _, text := range o.quantiles {
		q, err := query.Fraction(text)
		if err != nil {
			return fmt.Errorf("-q: %w, such as 0.99, p99 or 99%%", err)
		}
		o.query.Quantiles = append(o.query.Quantiles, q)
	}
	if o.minCoverage != "" {
		if o.query.MinCoverage, err = query.Fraction(o.minCoverage); err != nil {
			return fmt.Errorf("--min-coverage: %w, such as 0.95 or 95%%", err)
		}
		o.query.MinCoverage = cmp.Or(o.query.MinCoverage, client.AnyCoverage)
	}
	if o.tail != "" {
		from, err := query.Fraction(o.tail)
		if err != nil {
			return fmt.Errorf("--tail: %w, such as p99 or 0.99", err)
		}
		if o.explainsTail() {
			o.tailFrom, o.tailRows, o.query.Top = &from, cmp.Or(o.query.Top, tailRows), min(o.query.Top, 0)
		} else {
			o.query.Tail = &from
		}
	}
	if o.query.SortByTail = o.sort == "tail"; o.sort != "" && !o.query.SortByTail {
		sort, err := query.Fraction(o.sort)
		if err != nil {
			return fmt.Errorf("--sort: %w, such as p99 or 0.99, nor the word tail", err)
		}
		o.query.Sort = &sort
	}
	return nil
}

// parseSelection reads the flags that choose series and times, by the same rules as the agent.
func (o *answerOptions) parseSelection() (err error) {
	values := url.Values{"by": o.by, "match": o.match, "metric": o.query.Metrics, "settled": {strconv.FormatBool(o.settled)}}
	if none, err := query.ParseDuration(o.window); o.window != "" && (err != nil || none != 0) {
		values.Set("window", o.window)
	}
	times := map[string]string{"start": o.start, "end": o.end, "month": o.month, "tz": o.tz, "step": o.step}
	for name, text := range times {
		if text != "" {
			values.Set(name, text)
		}
	}
	if o.shown, err = query.Parse(values.Encode(), slices.Sorted(maps.Keys(times))...); err != nil {
		return fmt.Errorf("--%w", err)
	}
	o.query.Window, o.query.End, o.query.Step, o.query.Live = o.shown.Window, client.End(o.end), o.shown.Step, o.shown.Live
	o.query.Start, o.query.Month, o.query.Zone = client.Start(o.start), client.Month(o.month), o.tz
	o.query.By, o.query.ByRegion, o.query.Match = o.shown.By, o.shown.ByRegion, o.shown.Matchers()
	o.query.OfCounted = o.coverageOf == "counted"
	return nil
}

// conflict returns an error if the flags, once parsed, make no sense together.
func (o *answerOptions) conflict() error {
	switch {
	case !o.query.OfCounted && o.coverageOf != "expected":
		return fmt.Errorf("--coverage-of takes expected or counted, not %q", o.coverageOf)
	case o.sort != "" && len(o.by) == 0:
		return errors.New("--sort orders groups: name their labels too, as in --by route")
	case o.watch && o.explainsTail():
		return errors.New("--watch follows one breakdown of the tail: name it too, as in --by node")
	case o.query.Wait < 0:
		return errors.New("--wait cannot be negative")
	case o.watch && (o.query.Epoch != nil || o.query.After != nil || o.query.Wait != 0 || o.end != ""):
		return errors.New("--watch shows every new answer, so it takes no --epoch, --after, --end or --wait")
	case o.shown.IsCalendar() && (o.watch || o.query.Epoch != nil || o.query.After != nil || o.query.Own):
		return errors.New("--start, --month and --tz show the past, so they take no --watch, --epoch, --after or --own")
	case o.step != "" && (o.watch || o.query.Epoch != nil || o.query.Wait != 0 || o.query.Own || o.query.Safe || o.minCoverage != "" || o.query.OfCounted):
		return errors.New("--step shows the past, so it takes no --watch, --epoch, --wait, --own, --safe, --min-coverage or --coverage-of")
	case o.step != "" && o.explainsTail():
		return errors.New("--step shows one breakdown of the tail: name it too, as in --by node")
	}
	return nil
}

// showSteps prints a window for each step that has figures. Its exit status is that of the worst.
func (o *answerOptions) showSteps(ctx context.Context, w io.Writer, agent *client.Client) error {
	steps, failure := agent.History(ctx, o.query)
	for _, a := range steps {
		if err := o.print(w, a); err != nil {
			return err
		}
	}
	if failure == nil && len(steps) == 0 {
		return &ExitError{Code: exitNotConverged, Err: errors.New("no step of that time has figures")}
	}
	return cmp.Or(failure, exitWithWorst(steps...))
}

func (o *answerOptions) follow(ctx context.Context, w io.Writer, agent *client.Client) error {
	for a, err := range agent.Watch(ctx, o.query) {
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		if err := o.print(w, a); err != nil {
			return err
		}
	}
	return nil
}

func (o *answerOptions) print(w io.Writer, a api.Answer) error {
	return output(w, a, o.json, func(s *screen, a api.Answer) {
		length := time.Duration(math.Round(a.EpochSeconds * float64(time.Second)))
		opening := func(epoch int64, every time.Duration) string {
			return time.Unix(0, 0).Add((time.Duration(epoch) * length).Truncate(every)).In(cmp.Or(o.shown.Zone, time.UTC)).Format(time.RFC3339)
		}
		if o.shown.IsCalendar() && a.Window != nil {
			s.linef("From %s to %s", opening(a.Window.FirstEpoch, time.Minute), opening(a.Epoch+1, time.Minute))
		} else if o.query.Step > 0 {
			s.linef("From %s", opening(a.Epoch, o.query.Step))
		}
		showAnswer(s, a, o.shown)
		if o.watch || o.query.Step > 0 {
			s.gap()
		}
	})
}
