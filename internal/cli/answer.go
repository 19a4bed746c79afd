package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"peerstat/api"
	"peerstat/client"
)

type answerOptions struct {
	query           client.Query
	epoch, after    int64
	quantiles       []string
	by, minCoverage string
	json, watch     bool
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
  peerstat answer --json --min-coverage 95% --wait 15s`,
	}
	flags := cmd.Flags()
	flags.StringSliceVarP(&o.quantiles, "quantiles", "q", []string{"0.5", "0.99"}, "`list` of quantiles, each like 0.99, p99 or 99%")
	flags.StringVar(&o.by, "by", "", "break the answer down by `region`, with each gauge's five highest nodes")
	flags.Int64Var(&o.epoch, "epoch", 0, "show the epoch of this `number`")
	flags.Int64Var(&o.after, "after", 0, "wait for an epoch after this `number`")
	flags.DurationVar(&o.query.Wait, "wait", 0, "wait up to this long for an answer")
	flags.StringVar(&o.minCoverage, "min-coverage", "", "say not converged unless this `share` of the expected nodes reported each metric, like 0.95 or 95%")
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
		a, err := agent.Answer(cmd.Context(), o.query)
		if err != nil {
			return err
		}
		if err := o.print(cmd.OutOrStdout(), a); err != nil {
			return err
		}
		switch a.Status {
		case api.Converged:
			return nil
		case api.Partial:
			return &ExitError{Code: exitPartial}
		default:
			return &ExitError{Code: exitNotConverged}
		}
	})
}

// check completes the query from the flags that need parsing.
func (o *answerOptions) check() (err error) {
	for _, text := range o.quantiles {
		q, err := parseFraction(text)
		if err != nil {
			return fmt.Errorf("-q: %w, such as 0.99, p99 or 99%%", err)
		}
		o.query.Quantiles = append(o.query.Quantiles, q)
	}
	if o.minCoverage != "" {
		if o.query.MinCoverage, err = parseFraction(o.minCoverage); err != nil {
			return fmt.Errorf("--min-coverage: %w, such as 0.95 or 95%%", err)
		}
	}
	o.query.ByRegion = o.by != ""
	switch {
	case o.by != "" && o.by != "region":
		return fmt.Errorf("--by takes only region, not %q", o.by)
	case o.query.Wait < 0:
		return errors.New("--wait cannot be negative")
	case o.watch && (o.query.Epoch != nil || o.query.After != nil || o.query.Wait != 0):
		return errors.New("--watch shows every new answer, so it takes no --epoch, --after or --wait")
	}
	return nil
}

// parseFraction reads 0.99, p99 or 99%.
func parseFraction(text string) (float64, error) {
	number := strings.ToLower(strings.TrimSpace(text))
	if percent := strings.TrimSuffix(strings.TrimPrefix(number, "p"), "%"); percent != number {
		number = percent + "e-2" // Dividing 99.9 by 100 does not give 0.999.
	}
	v, err := strconv.ParseFloat(number, 64)
	if err != nil || !(v >= 0 && v <= 1) {
		return 0, fmt.Errorf("%q is not a share from 0 to 1", text)
	}
	return v, nil
}

func (o *answerOptions) follow(ctx context.Context, w io.Writer, agent *client.Client) error {
	streamed := o.query
	streamed.ByRegion = false
	for a, err := range agent.Watch(ctx, streamed) {
		if err == nil && o.query.ByRegion && a.Status != api.NotConverged {
			a, err = withRegions(ctx, agent, o.query, a)
		}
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

// withRegions fetches the breakdown, which the stream does not carry. If the agent cannot
// gather it, the streamed answer stands and says so.
func withRegions(ctx context.Context, agent *client.Client, q client.Query, streamed api.Answer) (api.Answer, error) {
	q.Epoch = &streamed.Epoch
	a, err := agent.Answer(ctx, q)
	if err == nil && a.Status == api.NotConverged {
		streamed.RegionsError = a.Reason
		return streamed, nil
	}
	return a, err
}

func (o *answerOptions) print(w io.Writer, a api.Answer) error {
	return output(w, a, o.json, func(s *screen, a api.Answer) {
		if showAnswer(s, a, o.query.Metrics); o.watch {
			s.gap()
		}
	})
}
