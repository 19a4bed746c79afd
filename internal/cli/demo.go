package cli

import (
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"peerstat/internal/cli/demo"
)

func demoCommand() *cobra.Command {
	var c demo.Settings
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run a made-up fleet of real agents on this machine, and check its answers",
		Long: `Run Lanternmesh, a made-up fleet of edge caches, as real agent processes on this
machine, with loss and the delays between real cities. Each epoch's answer is
printed beside the truth: the quantiles of latency_ms over nodes, the total of
requests, and the wait from the close until 99% of the nodes hold it.

While it runs, type "cut REGION", "heal", "regions" or "quit".

The exit status is 0 if every answer was right, 3 if one broke a promise, and 1
if the demo could not run.`,
		Example: `  peerstat demo
  peerstat demo --cut sin --epochs 8
  peerstat demo --nodes 1000 --loss 0.1 --epoch 10s`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("seed") {
				c.Seed = rand.Uint64N(1_000_000)
			}
			return demo.Exec(cmd.Context(), c)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&c.Nodes, "nodes", 50, "how many agent processes to run")
	flags.Float64Var(&c.Loss, "loss", 0.05, "the share of datagrams that are lost: 0.1 is 10%")
	flags.DurationVar(&c.Epoch, "epoch", 3*time.Second, "the length of an epoch, from 1s to 1h")
	flags.Int64Var(&c.Epochs, "epochs", 0, "stop after checking this many epochs beyond the warm-up (default: run until quit or Ctrl-C)")
	flags.StringVar(&c.Cut, "cut", "", "cut this `region` off for a while, such as sin")
	flags.Int64Var(&c.CutAfter, "cut-after", 2, "how many epochs beyond the warm-up to show before --cut")
	flags.Int64Var(&c.CutFor, "cut-for", 3, "how many epochs --cut lasts")
	flags.Uint64Var(&c.Seed, "seed", 0, "chooses the names, readings and losses (default: random)")
	return cmd
}
