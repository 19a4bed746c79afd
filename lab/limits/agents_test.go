package limits_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
	"peerstat/lab/fleet"
	"peerstat/lab/fleet/fleettest"
	"peerstat/lab/scenario"
)

func clientOf(t *testing.T, address string) *client.Client {
	t.Helper()
	c, err := client.New(client.Config{Address: address, Timeout: testtool.Patience})
	testtool.Must(t, err)
	t.Cleanup(c.Close)
	return c
}

// decide returns an agent's first decision. It has none for a quota while it starts.
func decide(t *testing.T, c *client.Client, limit, key string, cost uint64) (d client.Decision) {
	t.Helper()
	testtool.Eventually(t, func() (bool, string) {
		var err error
		d, err = c.AllowN(t.Context(), limit, key, cost)
		if refused, ok := errors.AsType[*client.RefusedError](err); err != nil && (!ok || refused.StatusCode != http.StatusServiceUnavailable) {
			t.Fatal(err)
		}
		return err == nil, fmt.Sprint(err)
	})
	return d
}

func startAgents(t *testing.T, nodes int, config string) *fleet.Fleet {
	return fleettest.Start(t, fleettest.Scenario(t, scenario.Options{Nodes: nodes, Epoch: time.Second}), "--config", config)
}

func TestAQuotaIsExactOnOneAgentAndOutlastsItsRestarts(t *testing.T) {
	t.Parallel()
	f := startAgents(t, 1, testtool.File(t, `limits: [{name: daily, quota: 10, per: day, tz: `+testtool.MiddayZone()+`}]`))
	expect := func(key string, cost uint64, allowed bool) {
		t.Helper()
		if d := decide(t, clientOf(t, f.URL(0)), "daily", key, cost); d.Allowed != allowed || !allowed && d.Over != api.OverQuota {
			t.Fatalf("a cost of %d for %s gives %+v", cost, key, d)
		}
	}
	expect("acme", 7, true)
	expect("acme", 4, false)
	expect("other", 10, true)
	f.Stop(0)
	testtool.Eventually(t, func() (bool, string) { return f.PID(0) == 0, "the agent has not stopped" })
	testtool.Must(t, f.Revive(0, scenario.SameDisk))
	expect("other", 1, false)
	expect("acme", 4, false)
	expect("acme", 3, true)
	expect("acme", 1, false)
}

func TestAnAgentWithAnEmptyDiskLearnsOfASpentQuota(t *testing.T) {
	t.Parallel()
	f := startAgents(t, 3, testtool.File(t, `limits: [{name: daily, quota: 10, per: day, tz: `+testtool.MiddayZone()+`}]`))
	knows := func(node int) {
		t.Helper()
		testtool.Eventually(t, func() (bool, string) {
			all, err := clientOf(t, f.URL(node)).Limits(t.Context())
			return err == nil && all.Limits[0].Spent == 1, fmt.Sprint(all, err)
		})
		if d := decide(t, clientOf(t, f.URL(node)), "daily", "acme", 1); d.Allowed {
			t.Fatalf("#%d admits a key whose quota it shows as spent", node)
		}
	}
	decide(t, clientOf(t, f.URL(0)), "daily", "acme", 10)
	knows(1)
	f.Kill(0)
	testtool.Must(t, f.Revive(0, scenario.EmptyDisk))
	knows(0)
}

func TestSIGHUPReloadsLimitsAndNodesSayWhenTheirsDiffer(t *testing.T) {
	t.Parallel()
	config := testtool.File(t, "")
	f := startAgents(t, 2, config)
	agents := []*client.Client{clientOf(t, f.URL(0)), clientOf(t, f.URL(1))}
	reload := func(text string, nodes ...int) {
		testtool.Must(t, os.WriteFile(config, []byte(text), 0o600))
		for _, node := range nodes {
			testtool.Must(t, syscall.Kill(f.PID(node), syscall.SIGHUP))
		}
	}
	awaitProblem := func(node int, code string, want bool) {
		t.Helper()
		testtool.Eventually(t, func() (bool, string) {
			s, err := agents[node].Status(t.Context())
			has := slices.ContainsFunc(s.Problems, func(p api.Problem) bool { return p.Code == code })
			return err == nil && s.Limits != nil && has == want, fmt.Sprintf("#%d has %v (%v)", node, s.Problems, err)
		})
	}
	_, err := agents[0].Allow(t.Context(), "api", "acme")
	if refused, ok := errors.AsType[*client.RefusedError](err); !ok || refused.StatusCode != http.StatusNotFound || !strings.Contains(err.Error(), "has none") {
		t.Fatalf("an agent with no limits gives %v", err)
	}

	reload("limits: [{name: api, rate: 0}]", 0, 1)
	awaitProblem(0, "limits_differ", false)
	awaitProblem(1, "limits_differ", false)
	reload("limits: [{name: api, rate: 0, overrides: {acme: {rate: 5/s}}}]", 0)
	awaitProblem(0, "limits_differ", true)
	awaitProblem(1, "limits_differ", true)
	if !decide(t, agents[0], "api", "acme", 1).Allowed || decide(t, agents[1], "api", "acme", 1).Allowed {
		t.Error("the agents do not go by their own limits")
	}
	testtool.Must(t, syscall.Kill(f.PID(1), syscall.SIGHUP))
	awaitProblem(0, "limits_differ", false)
	awaitProblem(1, "limits_differ", false)

	reload("limits: [{name: api, rate: fast}]", 0)
	awaitProblem(0, "config_reload_failed", true)
	if decide(t, agents[0], "api", "other", 1).Allowed {
		t.Error("a bad file has lifted the limits")
	}
}

func TestEveryAgentShowsWhoIsThrottled(t *testing.T) {
	t.Parallel()
	f := startAgents(t, 2, testtool.File(t, `limits: [{name: api, rate: 1/s, record: true}, {name: quiet, rate: 1/s}]`))
	feeder, reader := clientOf(t, f.URL(0)), clientOf(t, f.URL(1))
	shows := func(pattern string, read func() ([]byte, error)) {
		t.Helper()
		testtool.Eventually(t, func() (bool, string) {
			decide(t, feeder, "api", "acme", 100)
			decide(t, feeder, "quiet", "acme", 1)
			text, err := read()
			return regexp.MustCompile(pattern).Match(text), fmt.Sprintf("no %s in %s (%v)", pattern, text, err)
		})
	}
	command := func(args ...string) func() ([]byte, error) {
		line := fleettest.Command(t, append(args, "--http", f.URL(1))...)
		return func() ([]byte, error) { return exec.Command(line[0], line[1:]...).CombinedOutput() }
	}
	shows(`api +acme +1/s .* throttled`, command("limits"))
	shows(`Limit api has 1 key throttled`, command("status"))
	shows(`peerstat_limit_pass_ratio\{limit="api",key="acme"\} \d`, func() ([]byte, error) {
		reply, err := http.Get(f.URL(1) + "/metrics")
		if err != nil {
			return nil, err
		}
		defer reply.Body.Close()
		return io.ReadAll(reply.Body)
	})
	shows(`key:acme limit:api result:over_rate`, func() ([]byte, error) {
		a, err := reader.Answer(t.Context(), client.Query{Metrics: []string{"limit_decisions"}, By: []string{"limit", "key", "result"}})
		text := fmt.Sprint(a.Counters)
		if strings.Contains(text, "quiet") {
			t.Fatalf("a limit that does not ask for it is recorded: %s", text)
		}
		return []byte(text), err
	})
}
