package cli

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"peerstat/internal/host/kubernetes"
	"peerstat/internal/host/secret"
)

const defaultRegion = "default"

func zoneCommand() *cobra.Command {
	api := kubernetes.API{Account: "/var/run/secrets/kubernetes.io/serviceaccount"}
	var label string
	cmd := &cobra.Command{
		Use:   "kubernetes-zone NODE FILE",
		Short: "Write a Kubernetes node's zone to a file, for --region-file",
		Long: `Write a Kubernetes node's zone to FILE, for the agent's --region-file. It runs in an init
container, with a service account that may get nodes, so that the agent itself needs no
access to the cluster. A node that has no zone is in the region "default".

It waits while the node's cloud has not initialized it, or an autoscaler is removing it.`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			host, port := os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT")
			if host == "" || port == "" {
				return usageErrorf("this runs only in a pod, where KUBERNETES_SERVICE_HOST and KUBERNETES_SERVICE_PORT are set")
			}
			api.Address = net.JoinHostPort(host, port)
			node, err := awaitNode(cmd, api, args[0])
			if err != nil {
				return fmt.Errorf("finding the zone of node %q: %w", args[0], err)
			}
			labels := node.Metadata.Labels
			region := cmp.Or(labels[label], defaultRegion)
			fmt.Fprintf(cmd.OutOrStdout(), "node %q has %s=%q, so its region is %q\n", args[0], label, labels[label], region)
			return os.WriteFile(args[1], []byte(region+"\n"), 0o644)
		},
	}
	cmd.Flags().StringVar(&label, "zone-label", kubernetes.ZoneLabel, "the node's `label` that names its region")
	return cmd
}

// awaitNode returns a node once an agent may start on it.
func awaitNode(cmd *cobra.Command, api kubernetes.API, name string) (kubernetes.Node, error) {
	const poll = 2 * time.Second
	for said := ""; ; {
		node, err := api.Node(cmd.Context(), name)
		why := node.Obstacle()
		if why == "" {
			return node, err
		}
		if why != said {
			said = why
			fmt.Fprintf(cmd.OutOrStdout(), "node %q gets no agent for now: %s\n", name, why)
		}
		select {
		case <-time.After(poll):
		case <-cmd.Context().Done():
			return node, cmd.Context().Err()
		}
	}
}

// readRegion returns the one name in a --region-file.
func readRegion(path string) (string, error) {
	lines, err := secret.ReadFile(path)
	if err != nil {
		return "", err
	}
	if len(lines) != 1 {
		return "", errors.New(path + " must hold one line, the region's name")
	}
	return lines[0].Text, nil
}
