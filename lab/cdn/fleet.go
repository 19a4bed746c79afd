package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"peerstat/lab/launch"
)

const epoch = 10 * time.Second

type agent struct {
	*launch.Process
	region, url string
	traffic     *traffic
}

type fleet struct {
	program string
	agents  []*agent
	ledger  *ledger
}

// start runs the agents on the data that a folder has.
func (f *fleet) start(dir string) error {
	key := filepath.Join(dir, "key")
	if _, err := os.Stat(key); err != nil {
		if output, err := launch.Command(0, f.program, "keygen", key).CombinedOutput(); err != nil {
			return fmt.Errorf("%s keygen: %w: %s", f.program, err, output)
		}
	}
	var seeds []string
	f.agents = nil
	for nth := range *agents {
		name, region := fmt.Sprint("n", nth), fmt.Sprint("r", nth%*regions)
		flags := launch.Agent{Name: name, Region: region, KeyFile: key, DataDir: filepath.Join(dir, name), Join: seeds}.Flags()
		log, err := os.Create(filepath.Join(dir, name+".log"))
		if err != nil {
			return err
		}
		p, err := launch.Start(launch.Command(0, append([]string{f.program, "agent", "--profiles", "--max-history", fmt.Sprint(1+*days/4, "GiB")}, flags...)...), log)
		if err != nil {
			return err
		}
		context.AfterFunc(p.Alive, func() { _ = log.Close() }) // It is only for a person to read.
		a := &agent{Process: p, region: region, traffic: newTraffic(uint64(time.Now().Unix()), nth, *customers, *routes)}
		f.agents = append(f.agents, a)
		banner, err := p.Listening(context.Background())
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if a.url = "http://" + banner.HTTP; len(seeds) < 3 {
			seeds = append(seeds, banner.Bind)
		}
	}
	return nil
}

// stop lets the agents save what they have, so that another run can go on with it.
func (f *fleet) stop() {
	for _, a := range f.agents {
		_ = a.Process.Process.Signal(syscall.SIGTERM) // fails only if it has ended
	}
	for _, a := range f.agents {
		<-a.Alive.Done()
	}
}

var client = &http.Client{Timeout: time.Minute, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// fetch returns the body of a reply, which is an error unless the status is 200.
func fetch(reply *http.Response, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if err == nil && reply.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %.300s", reply.Status, bytes.TrimSpace(body))
	}
	return body, err
}

// write gives an agent n new requests, and enters them in the ledger. They are dated if a time is given.
func (f *fleet) write(a *agent, n int, at time.Time) error {
	requests, fields := a.traffic.next(n), ""
	if !at.IsZero() {
		fields = fmt.Sprintf(`"at":%q,`, at.Format(time.RFC3339))
	}
	body, err := fetch(client.Post(a.url+"/v1/readings", "application/json", bytes.NewReader(encode(requests, fields))))
	if err != nil {
		return fmt.Errorf("a write failed: %w", err)
	}
	var receipt struct{ Epoch int64 }
	if err := json.Unmarshal(body, &receipt); err != nil {
		return err
	}
	if !at.IsZero() {
		receipt.Epoch = at.UnixNano() / int64(epoch)
	}
	f.ledger.record(receipt.Epoch, a.region, requests)
	return nil
}

// feed writes to an agent once a second, until the context ends.
func (f *fleet) feed(ctx context.Context, a *agent) error {
	for tick := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
		}
		if err := f.write(a, *rate, time.Time{}); err != nil {
			return err
		}
	}
}

// backfill gives each past hour half a minute's traffic of one agent, in every region. That fills its rows with series.
func (f *fleet) backfill(hours int) error {
	now := time.Now().Truncate(time.Hour)
	for hour := range hours {
		for _, a := range f.agents[:min(*regions, *agents)] {
			if err := f.write(a, 30**rate, now.Add(-time.Duration(hour)*time.Hour-time.Hour/2)); err != nil {
				return err
			}
		}
		time.Sleep(2 * time.Second)
	}
	return nil
}

// cpuMeter has what each agent has used in each epoch. Epochs with reads are left out.
type cpuMeter struct {
	mu       sync.Mutex
	pausedTo time.Time
	epochs   []cpuEpoch
}

type cpuEpoch struct {
	end  time.Time
	used []time.Duration
}

// pauseUntil leaves out the epochs that open before a time.
func (m *cpuMeter) pauseUntil(t time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.pausedTo = t
}

func (m *cpuMeter) run(ctx context.Context, agents []*agent) {
	before := make([]time.Duration, len(agents))
	for ctx.Err() == nil {
		e := cpuEpoch{end: time.Now().Add(epoch).Truncate(epoch)}
		time.Sleep(time.Until(e.end))
		for i, a := range agents {
			used := a.CPU()
			e.used, before[i] = append(e.used, used-before[i]), used
		}
		m.mu.Lock()
		if e.end.Add(-epoch).After(m.pausedTo) {
			m.epochs = append(m.epochs, e)
		}
		m.mu.Unlock()
	}
}

// report prints the fleet's mean for each agent and epoch, minute by minute, and then the busiest epoch.
func (m *cpuMeter) report(out io.Writer) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var all, busiest, busiestAgent time.Duration
	var minute, busiestAt time.Time
	for _, e := range m.epochs {
		var mean time.Duration
		for _, used := range e.used {
			mean += used / time.Duration(len(e.used))
		}
		if opened := e.end.Add(-epoch).Truncate(time.Minute); opened != minute {
			minute = opened
			fmt.Fprintf(out, "\n%s", minute.UTC().Format("15:04"))
		}
		fmt.Fprintf(out, "  %5.2f (%5.2f)", mean.Seconds(), slices.Max(e.used).Seconds())
		if all, busiestAgent = all+mean, max(busiestAgent, slices.Max(e.used)); mean > busiest {
			busiest, busiestAt = mean, e.end
		}
	}
	if len(m.epochs) > 0 {
		mean := all / time.Duration(len(m.epochs))
		fmt.Fprintf(out, "\nCPU for each agent and epoch: mean %.2f s, and %.1f times that up to %s. One agent's most (in brackets above): %.2f s\n",
			mean.Seconds(), float64(busiest)/float64(mean), busiestAt.UTC().Format(time.TimeOnly), busiestAgent.Seconds())
	}
}
