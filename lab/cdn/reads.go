package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"peerstat/api"
	"peerstat/lab/launch"
)

// round is one pass through all the reads. Each goes to the next agent, so that none finds the last one's result.
type round struct {
	*fleet
	next, failed int
}

func (r *round) url() string {
	r.next++
	return r.agents[r.next%len(r.agents)].url
}

// time prints how long a read takes, and what its check says.
func (r *round) time(name string, read func() (check func() (string, error))) {
	began := time.Now()
	check := read()
	took := time.Since(began)
	verdict, err := check()
	if err != nil {
		verdict = "FAILED: " + err.Error()
		r.failed++
	}
	fmt.Printf("%7.3f s  %-52s %s\n", took.Seconds(), name, verdict)
}

func (r *round) run(dashboard []string) {
	for _, window := range []string{"window=10m&end=-1m", "window=10m", "window=1h", "window=1d", "window=30d"} {
		for _, read := range [][2]string{{"requests", ""}, {"latency_ms", ""}, {"requests", "status"}, {"latency_ms", "region"}, {"requests", "customer"}, {"latency_ms", "route"}} {
			r.readWindow(read[0], read[1], window)
		}
	}
	calendars := []string{"month=this&tz=Asia/Kolkata"}
	if *days > 1 {
		calendars = append(calendars, "window=1d&end=day&tz=Asia/Kathmandu")
	}
	for _, window := range calendars {
		for _, label := range []string{"", "status", "region", "customer"} {
			r.readWindow("requests", label, window)
		}
	}
	r.readWithCommand()
	r.readIncrease()
	r.readCustomers()
	for _, span := range []time.Duration{time.Hour, 30 * 24 * time.Hour} {
		r.readDashboard(dashboard, span)
	}
}

// checker returns the check of an answer's text.
func (r *round) checker(text []byte, err error, label string) func() (string, error) {
	return func() (string, error) {
		var a api.Answer
		if err != nil {
			return "", err
		}
		if err := json.Unmarshal(text, &a); err != nil {
			return "", err
		}
		return r.ledger.check(a, label)
	}
}

func (r *round) readWindow(metric, label, window string) {
	ask := "metric=" + metric + "&" + window
	if label != "" {
		ask += "&by=" + label
	}
	if label == "customer" && *customers > 20_000 || label == "route" && *routes > 10_000 { // All would not fit one answer.
		ask += "&top=10000"
	}
	r.time(ask, func() func() (string, error) {
		text, err := fetch(client.Get(r.url() + "/v1/answer?" + ask))
		return r.checker(text, err, label)
	})
}

func (r *round) readWithCommand() {
	r.time("peerstat answer latency_ms --window 1h", func() func() (string, error) {
		text, err := launch.Command(0, r.program, "answer", "latency_ms", "--window", "1h", "--json", "--http", r.url()).Output()
		if len(text) > 0 { // A window from before the fleet began is partial, which has an exit status of its own.
			err = nil
		}
		return r.checker(text, err, "")
	})
}

// promReply is as much of a reply to PromQL as the checks need.
type promReply struct {
	Data struct {
		Result []struct{ Value [2]any }
	}
}

func askPromQL(url string, form url.Values) (reply promReply, err error) {
	text, err := fetch(client.PostForm(url, form))
	if err == nil {
		err = json.Unmarshal(text, &reply)
	}
	return reply, err
}

func (r *round) readIncrease() {
	end := time.Now().Add(-time.Minute).Truncate(time.Minute)
	form := url.Values{"query": {`sum(increase(peerstat_fleet_total{metric="requests"}[1h]))`}, "time": {fmt.Sprint(end.Unix())}}
	r.time("PromQL: an hour's increase", func() func() (string, error) {
		reply, err := askPromQL(r.url()+"/api/v1/query", form)
		return func() (string, error) {
			if err != nil || len(reply.Data.Result) != 1 {
				return "", errors.Join(errors.New("no sample"), err)
			}
			last := end.UnixNano()/int64(epoch) - 1
			want := r.ledger.over(last+1-int64(time.Hour/epoch), last, "").All
			if got, _ := strconv.ParseFloat(fmt.Sprint(reply.Data.Result[0].Value[1]), 64); math.Round(got) != float64(want) {
				return "", fmt.Errorf("%v of %d requests", got, want)
			}
			return "exact", nil
		}
	})
}

// dashboardQueries returns those of a Grafana dashboard, with all its variables filled in but the interval.
func dashboardQueries(path string) (queries []string, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	err = json.Unmarshal(text, &dashboard)
	variables := strings.NewReplacer("$metric", "latency_ms", "$counter", "requests", "$error_label", "status", "$error_values", "5..")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, variables.Replace(target.Expr))
		}
	}
	return queries, err
}

// readDashboard asks one agent as Grafana does: six queries at a time, each for up to 720 points.
func (r *round) readDashboard(queries []string, span time.Duration) {
	const scrapeInterval = 15 * time.Second
	step, agent := max(span/720, scrapeInterval), r.url()
	end, interval := time.Now().Truncate(step), fmt.Sprintf("%.0fs", max(step+scrapeInterval, 4*scrapeInterval).Seconds())
	r.time(fmt.Sprintf("Grafana: %d queries over %v", len(queries), span), func() func() (string, error) {
		var all errgroup.Group
		all.SetLimit(6)
		failures, times := make([]error, len(queries)), make([]time.Duration, len(queries))
		for i, query := range queries {
			all.Go(func() error {
				began := time.Now()
				_, failures[i] = askPromQL(agent+"/api/v1/query_range", url.Values{
					"query": {strings.ReplaceAll(query, "$__rate_interval", interval)},
					"start": {fmt.Sprint(end.Add(-span).Unix())}, "end": {fmt.Sprint(end.Unix())}, "step": {fmt.Sprint(step.Seconds())},
				})
				times[i] = time.Since(began).Round(10 * time.Millisecond)
				return failures[i]
			})
		}
		err := all.Wait()
		return func() (string, error) {
			if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); err != nil {
				return "", fmt.Errorf("%d queries, the first with %w", len(failures), err)
			}
			return fmt.Sprint(times), nil
		}
	})
}
