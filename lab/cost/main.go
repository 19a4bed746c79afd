// Command cost measures what a calm epoch costs a real agent, on Linux.
//
//	go run ./lab/cost OLD_PROGRAM NEW_PROGRAM...
//
// Each program gets a fleet of its own, and the fleets run side by side, so that a busy host slows all alike.
// With -cores 1,2 each is packed on one core, as on the dense day, and its wait shows what the close costs.
// Every agent takes one write in each epoch of 10 s, and serves one watcher.
package main

import (
	"bufio"
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"peerstat/lab/launch"
)

const (
	epoch   = 10 * time.Second
	regions = 5
	// The write comes this long after a close, and the first second is measured from just before one.
	writeAfter, justBefore = 4 * time.Second, 100 * time.Millisecond
)

var (
	agents = flag.Int("agents", 60, "agents in each fleet")
	warmUp = flag.Int("warm-up", 8, "epochs before the first that is measured; a start leaves work for over a minute")
	epochs = flag.Int("epochs", 6, "epochs to measure; some work comes once in six")
	cores  = flag.String("cores", "", "a comma-separated `list` of cores, which the fleets get one each, in turn")
)

func main() {
	if flag.Parse(); flag.NArg() == 0 || *agents < 1 || *epochs < 1 {
		log.Fatal("usage: cost [-agents N] [-warm-up N] [-epochs N] [-cores LIST] PROGRAM...")
	}
	if err := run(flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func run(programs []string) error {
	dir, err := os.MkdirTemp("", "cost")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	key := filepath.Join(dir, "key")
	if output, err := launch.Command(0, programs[0], "keygen", key).CombinedOutput(); err != nil {
		return fmt.Errorf("%s keygen: %w: %s", programs[0], err, output)
	}
	fleets := make([]*fleet, len(programs))
	for i, program := range programs {
		fleets[i] = &fleet{program: program}
		if list := strings.Split(*cores, ","); *cores != "" {
			fleets[i].pin = []string{"taskset", "-c", list[i%len(list)]}
		}
		defer fleets[i].kill()
	}
	for nth := range *agents {
		for i, f := range fleets {
			network := fmt.Sprint("fleet", i)
			err := f.start(launch.Agent{
				Name: fmt.Sprint("n", nth), Region: fmt.Sprint("r", nth%regions), Network: network,
				KeyFile: key, DataDir: filepath.Join(dir, fmt.Sprint(network, "-", nth)),
			})
			if err != nil {
				return fmt.Errorf("%s: %w", f.program, err)
			}
		}
	}
	if err := measure(fleets); err != nil {
		return err
	}
	return report(fleets)
}

// measure drives the fleets, and adds up what they use after the warm-up.
func measure(fleets []*fleet) error {
	opens := time.Now().Add(epoch + time.Second).Truncate(epoch)
	for nth := -*warmUp; ; nth, opens = nth+1, opens.Add(epoch) {
		time.Sleep(time.Until(opens.Add(-time.Second)))
		for _, f := range fleets {
			if nth == 0 || nth == *epochs { // The second reading leaves the difference.
				f.used, f.woken = f.cpu()-f.used, f.wakeUps()-f.woken
			}
		}
		if nth == *epochs {
			return nil
		}
		if nth >= 0 {
			measureClose(fleets, opens)
		}
		time.Sleep(time.Until(opens.Add(writeAfter)))
		for _, f := range fleets {
			if nth >= 0 {
				f.waits = append(f.waits, time.Unix(0, f.lastEvent.Load()).Sub(opens))
			}
			if err := f.write(); err != nil {
				return fmt.Errorf("%s: %w", f.program, err)
			}
		}
	}
}

// measureClose passes over a close for which it is late itself.
func measureClose(fleets []*fleet, at time.Time) {
	time.Sleep(time.Until(at.Add(-justBefore)))
	var before []time.Duration
	for _, f := range fleets {
		before = append(before, f.cpu())
	}
	if time.Now().After(at) {
		return
	}
	time.Sleep(time.Until(at.Add(time.Second)))
	for i, f := range fleets {
		f.usedAtCloses, f.closes = f.usedAtCloses+f.cpu()-before[i], f.closes+1
	}
}

func report(fleets []*fleet) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "For each agent and epoch\tCPU, ms\tIn the first second\tWake-ups\tPrivate MB\tSlowest wait, ms: median; worst epoch")
	n := float64(*agents * *epochs)
	for _, f := range fleets {
		slices.Sort(f.waits)
		fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%.0f\t%.1f\t%d; %d\n", f.program, 1000*f.used.Seconds()/n,
			1000*f.usedAtCloses.Seconds()/float64(*agents*f.closes), float64(f.woken)/n, f.privateBytes()/1e6/float64(*agents),
			f.waits[len(f.waits)/2].Milliseconds(), slices.Max(f.waits).Milliseconds())
	}
	return table.Flush()
}

type fleet struct {
	program     string
	processes   []*launch.Process
	seeds, urls []string
	// pin is the command that keeps the agents on their core, if any.
	pin []string
	// lastEvent is when any watcher last got an answer, in Unix nanoseconds.
	lastEvent atomic.Int64
	// These are of the measured epochs.
	used, usedAtCloses time.Duration
	closes             int
	woken              int64
	waits              []time.Duration
}

// start adds an agent and its watcher.
func (f *fleet) start(agent launch.Agent) error {
	agent.Join = f.seeds
	p, err := launch.Start(launch.Command(0, slices.Concat(f.pin, []string{f.program, "agent"}, agent.Flags())...), io.Discard)
	if err != nil {
		return err
	}
	f.processes = append(f.processes, p)
	banner, err := p.Listening(context.Background())
	if err != nil {
		return err
	}
	if f.urls = append(f.urls, "http://"+banner.HTTP); len(f.seeds) < 3 {
		f.seeds = append(f.seeds, banner.Bind)
	}
	stream, err := http.Get("http://" + banner.HTTP + "/v1/watch?q=0.5,0.99")
	if err != nil {
		return err
	}
	go func() {
		defer stream.Body.Close()
		for lines := bufio.NewScanner(stream.Body); lines.Scan(); { // It ends with the agent.
			if bytes.HasPrefix(lines.Bytes(), []byte("data:")) {
				f.lastEvent.Store(time.Now().UnixNano())
			}
		}
	}()
	return nil
}

var feeder = &http.Client{Timeout: epoch, Transport: &http.Transport{}} // which keeps a connection to every agent

func (f *fleet) write() error {
	for i, url := range f.urls {
		body := fmt.Sprintf(`{"gauges":{"latency_ms":%d},"counters":{"requests":%d}}`, 1+i*i%997, 1+i)
		reply, err := feeder.Post(url+"/v1/readings", "application/json", strings.NewReader(body))
		if err != nil {
			return err
		}
		receipt, err := io.ReadAll(reply.Body)
		if reply.Body.Close(); err != nil || reply.StatusCode != http.StatusOK {
			return fmt.Errorf("a write got %s: %s", reply.Status, receipt)
		}
	}
	return nil
}

func (f *fleet) kill() {
	for _, p := range f.processes {
		p.Kill()
	}
}
