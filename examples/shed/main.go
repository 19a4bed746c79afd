// Command shed is an example of a controller that runs on every node, beside its agent. It prints the share of
// requests to admit, and lowers it while over 1% of those served take over 300 ms.
//
// Like the peerstat command, it finds the agent by PEERSTAT_HTTP and its token by PEERSTAT_TOKEN_FILE.
//
// It decides by a share and never by a total, so each side of a partition can judge itself. Like TCP it cuts by
// a factor and recovers by a step, which brings nodes that started apart to the same setting.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"peerstat/api"
	"peerstat/client"
)

const (
	metric          = "request_ms"
	limitMs, target = 300, 0.99
	// Fewer requests than this say nothing of the slowest 1%.
	enough = 100

	cut, step, floor = 0.8, 0.05, 0.2
	// After so many reads without figures the controller no longer trusts its last setting.
	patience = 2
)

// readToken returns the first token in a file, which may also have comments. An agent without tokens needs no file.
func readToken(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	for line := range strings.Lines(strings.TrimPrefix(string(text), "\ufeff")) {
		if words := strings.Fields(line); len(words) > 0 && words[0][0] != '#' {
			return words[0], nil
		}
	}
	return "", fmt.Errorf("%s holds no token", path)
}

func main() {
	token, err := readToken(os.Getenv("PEERSTAT_TOKEN_FILE"))
	if err != nil {
		log.Fatal(err)
	}
	agent, err := client.New(client.Config{Address: os.Getenv("PEERSTAT_HTTP"), Token: token})
	if err != nil {
		log.Fatal(err)
	}
	// Coverage is of the counted nodes: a partition passes, but dead feeders, which flatter the share, do not.
	query := client.Query{Metrics: []string{metric}, Le: []float64{limitMs}, MinCoverage: 0.8, OfCounted: true, After: new(int64(0))}
	admit, blind := 1.0, 0
	for {
		// This waits for a newer epoch, so a revised answer is never acted on twice.
		answer, err := agent.Answer(context.Background(), query)
		if err != nil {
			answer = api.Answer{Status: api.NotConverged, Reason: err.Error()}
			time.Sleep(time.Second)
		}
		if answer.Status == api.NotConverged {
			// Hold through a gap, and then fail open: a broken monitor must not turn users away for good.
			blind++
			if blind > patience {
				admit = min(admit+step, 1)
			}
			fmt.Printf("admit %.2f: no figures: %s\n", admit, answer.Reason)
			continue
		}
		query.After, blind = &answer.Epoch, 0
		served, found := answer.Distributions[metric]
		if !found {
			served = answer.Histograms[metric]
		}
		// The upper bound is proved, so the sketch's error alone never sheds a request.
		if served.Count >= enough && served.Shares[0].High < target {
			admit = max(admit*cut, floor)
		} else {
			admit = min(admit+step, 1)
		}
		fmt.Printf("admit %.2f: %s, %d of %d nodes\n", admit, answer.Status, answer.Counted, answer.Expected)
	}
}
