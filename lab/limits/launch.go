package limits

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"peerstat/examples/proxies"
	"peerstat/lab/fleet"
	"peerstat/lab/launch"
	"peerstat/lab/scenario"
)

// senders is how many requests may be under way at once.
const senders = 32

// Launch runs a trial on real agents, which the command starts. Each is behind a proxy of its own, nginx and HAProxy in turn.
func Launch(ctx context.Context, t Trial, command []string) (_ Result, err error) {
	tr := newTraffic(t)
	s, err := t.scenario(tr.layout)
	if err != nil {
		return Result{}, err
	}
	dir, err := os.MkdirTemp("", "peerstat-limits-")
	if err != nil {
		return Result{}, err
	}
	defer os.RemoveAll(dir)
	config := filepath.Join(dir, "agent.yaml")
	if err := os.WriteFile(config, []byte(tr.config(time.Now())), 0o600); err != nil {
		return Result{}, err
	}
	f, err := fleet.Start(ctx, s, fleet.Options{Command: append(command, "--config", config)})
	if err != nil {
		return Result{}, err
	}
	backend := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }))
	e := &edge{Fleet: f, dir: dir, backend: backend.Listener.Addr().String(), proxies: make([]atomic.Pointer[Proxy], t.Nodes)}
	defer func() {
		for i := range e.proxies {
			e.stopProxy(i)
		}
		backend.Close()
		err = errors.Join(err, f.Close())
	}()
	for i := range t.Nodes {
		if err := e.startProxy(i); err != nil {
			return Result{}, err
		}
	}
	var playErr error
	var playing sync.WaitGroup
	playing.Go(func() { playErr = e.play(s.Events) })
	err = e.load(tr)
	playing.Wait()
	result := tr.result()
	result.Notes = []string{fmt.Sprintf("%s, seed %d: %d requests, of which %d left over a second late, and %d found no proxy",
		t.Fault, t.Seed, e.sent.Load(), e.late.Load(), e.failed.Load())}
	return result, errors.Join(err, playErr)
}

// edge is a fleet and its proxies.
type edge struct {
	*fleet.Fleet
	dir, backend string
	// proxies has nil for a machine that is down.
	proxies            []atomic.Pointer[Proxy]
	sent, late, failed atomic.Int64
}

func (e *edge) startProxy(machine int) error {
	dir, err := os.MkdirTemp(e.dir, "proxy-")
	if err != nil {
		return err
	}
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	free.Close()
	addresses := proxies.Addresses{Listen: free.Addr().String(), Agent: strings.TrimPrefix(e.URL(machine), "http://"), Backend: e.backend}
	p, err := StartProxy(proxies.Programs[machine%len(proxies.Programs)], dir, addresses)
	e.proxies[machine].Store(p)
	return err
}

func (e *edge) stopProxy(machine int) {
	if p := e.proxies[machine].Swap(nil); p != nil {
		p.Kill()
	}
}

// play restarts each machine's proxy with its agent, which comes back on another port.
func (e *edge) play(events []scenario.Event) error {
	for _, event := range events {
		if err := e.SleepUntil(event.At); err != nil {
			return err
		}
		e.stopProxy(event.Node)
		if err := e.Apply(event); err != nil {
			return err
		}
		if event.Action == scenario.Start {
			if err := e.startProxy(event.Node); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *edge) load(tr *traffic) (err error) {
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: senders}, Timeout: epoch}
	defer client.CloseIdleConnections()
	requests := make(chan request, 1<<14)
	var sending sync.WaitGroup
	for range senders {
		sending.Go(func() {
			for r := range requests {
				e.send(client, r, tr)
			}
		})
	}
	for since := time.Duration(0); since < time.Duration(tr.seconds())*time.Second && err == nil; since += tick {
		err = e.SleepUntil(tr.onset() + since)
		tr.draw(since, func(r request) { requests <- r })
	}
	close(requests)
	sending.Wait()
	return err
}

// send makes a request. As behind a load balancer, the next machine takes it if one is down.
// A request that the busy host has held up counts in the second in which it is really sent.
func (e *edge) send(client *http.Client, r request, tr *traffic) {
	e.sent.Add(1)
	if second := int((e.Now() - tr.onset()) / time.Second); second > r.second {
		if second > r.second+1 {
			e.late.Add(1)
		}
		if r.second = second; second >= tr.seconds() {
			return
		}
	}
	for try := range e.proxies {
		if p := e.proxies[(r.machine+try)%len(e.proxies)].Load(); p != nil {
			if reply, err := p.Get(client, r.key); err == nil {
				r.note(reply.StatusCode == http.StatusNoContent)
				return
			}
		}
	}
	e.failed.Add(1)
}

// Proxy is a running nginx or HAProxy, with the configuration that the manual gives.
type Proxy struct {
	*launch.Process
	url string
}

// StartProxy runs a program in an empty folder, and returns once it listens. The changes are those of proxies.Install.
func StartProxy(program, dir string, at proxies.Addresses, changes ...string) (*Proxy, error) {
	line, err := proxies.Install(program, dir, at, changes...)
	if err != nil {
		return nil, err
	}
	log := &launch.Log{Limit: 4096}
	process, err := launch.Start(launch.Command(0, line...), log)
	if err != nil {
		return nil, err
	}
	for ; process.Alive.Err() == nil && time.Since(process.Started) < time.Minute; time.Sleep(10 * time.Millisecond) {
		if conn, err := net.Dial("tcp", at.Listen); err == nil {
			return &Proxy{process, "http://" + at.Listen + "/"}, conn.Close()
		}
	}
	process.Kill()
	return nil, fmt.Errorf("%s did not start: %s", program, log)
}

// Get makes a customer's request, and reads the body.
func (p *Proxy) Get(client *http.Client, key string) (*http.Response, error) {
	request, err := http.NewRequest(http.MethodGet, p.url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("X-Api-Key", key)
	reply, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	_, err = io.Copy(io.Discard, reply.Body)
	return reply, err
}
