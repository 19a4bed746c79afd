package drive

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"peerstat/lab/audit/record"
)

// attend starts the clients of a process, and returns once its watch stream is open.
// No request has a time limit: one to a paused agent is served when it wakes.
func (p *process) attend(ctx context.Context) {
	up := make(chan struct{})
	p.pending.Go(func() { p.watch(ctx, record.Watched, p.headline, sync.OnceFunc(func() { close(up) })) })
	select {
	case <-up:
	case <-ctx.Done():
		return
	}
	p.note(record.Event{Kind: record.Up})
	p.pending.Go(func() { p.feed(ctx) })
	p.pending.Go(func() { p.ask(ctx, record.Event{Kind: record.Newest}, p.headline) })

	p.read(ctx)
	p.meter(ctx)
	if p.Plan.Settled {
		p.readSettled(ctx)
	}

	refills := p.Plan.EpochAt(p.id) > p.origin+int64(p.Plan.Warmup) && p.number%(1+p.Plan.Size()/200) == 0
	byNumber := func(kind record.Kind, epoch int64, query string) (code int) {
		code, _ = p.ask(ctx, record.Event{Kind: kind, Epoch: epoch}, p.headline+query)
		return code
	}
	p.eachEpoch(ctx, 0.15, 0.3, func(int64) { p.ask(ctx, record.Event{Kind: record.Newest}, p.headline) })
	// The judge demands every epoch's final answer, so a slow reply must not make the next epoch's read be skipped.
	unskipped := func(work func(open int64)) func(int64) {
		return func(open int64) { p.pending.Go(func() { work(open) }) }
	}
	p.eachEpoch(ctx, 0.55, 0.15, unskipped(func(open int64) {
		code := byNumber(record.Numbered, open-2, "")
		if p.alwaysTraced(open-2) || code == http.StatusServiceUnavailable && p.mayTraceTrouble(open-2) {
			p.trace(ctx, open-2)
		}
		switch turn := p.turn(open); {
		case p.plain(open) || p.plain(open-1) || open-2 < p.origin: // these cost gossip, which a plain epoch measures
		case p.catchesUp(open):
			p.history(ctx)
			p.ask(ctx, record.Event{Kind: record.Queried, Epoch: open - 2}, figures+p.window(record.HistoryLimit))
		case turn == 0:
			byNumber(record.Breakdown, open-2, "&by=region")
			p.missing(ctx)
		case turn == 1, refills && open == p.Plan.EpochAt(p.id)+2:
			p.history(ctx)
		}
	}))
	p.eachEpoch(ctx, 0.7, 0.1, unskipped(func(open int64) { byNumber(record.Numbered, open-3, "") }))
	p.eachEpoch(ctx, 0.8, 0.1, func(open int64) { p.sample(ctx, open) })
}

// catchesUp reports whether the process woke from a long pause three epochs ago, and so is to be asked for what it missed.
func (p *process) catchesUp(open int64) bool { return open == p.wokeIn.Load()+3 }

func (p *process) plain(epoch int64) bool { return p.Plan.Plain(epoch - p.origin) }

// eachEpoch runs work in every epoch, at the node's own moment of the stretch that starts at from.
func (p *process) eachEpoch(ctx context.Context, from, width float64, work func(open int64)) {
	offset := p.Plan.Span(from + width*p.phase())
	p.pending.Go(func() {
		for {
			open := p.Plan.EpochAt(p.now()-offset) + 1 // not the one open on waking, which may be later
			if !p.sleepUntil(ctx, p.Plan.Opens(open)+offset) {
				return
			}
			work(open)
		}
	})
}

// feed writes at once, then four times an epoch: first naming the epoch, last racing its close.
// A plain epoch has only the first, and a light plan the first and the last.
func (p *process) feed(ctx context.Context) {
	p.write(ctx, 0)
	var exported record.Micros
	for epoch := p.Plan.EpochAt(p.now()); ctx.Err() == nil; epoch++ {
		spread := 0.25 * p.phase()
		for i, at := range []float64{0.05 + spread, 0.35 + spread, 0.65 + spread, 0.998 + 0.004*rand.Float64()} {
			due := p.Plan.Opens(epoch) + p.Plan.Span(at)
			skip := i > 0 && (p.plain(epoch) || p.plain(epoch+1) || due < p.now()) || epoch < p.Plan.EpochAt(p.now()) ||
				p.Plan.Light() && (i == 1 || i == 2)
			switch {
			case skip || !p.sleepUntil(ctx, due):
			case i == 0:
				p.write(ctx, epoch)
			case i == 1:
				p.write(ctx, 0)
				exported = p.export(ctx, exported)
			default:
				p.write(ctx, 0)
			}
		}
	}
}

func (p *process) write(ctx context.Context, epoch int64) {
	write := p.stamp(record.Event{Kind: record.Write, Token: rand.Uint64N(1 << 60), Epoch: epoch})
	write.Plain = p.plain(p.Plan.EpochAt(write.At))
	body := p.readingsBody(&write)
	p.log.Add(write)
	var receipt struct {
		Epoch   int64
		Counted bool
		Reason  string
	}
	if reply, ok := request(ctx, p, http.MethodPost, "/v1/readings", body, &receipt); ok {
		p.note(record.Event{Kind: record.Receipt, Token: write.Token, Code: reply.StatusCode, Epoch: receipt.Epoch, Counted: receipt.Counted, Text: receipt.Reason})
	}
}

// ask records an answer, and returns it with its HTTP code, which is 0 if there was no reply.
func (p *process) ask(ctx context.Context, e record.Event, query string) (code int, answer json.RawMessage) {
	path := "/v1/answer?" + query
	e.Sent = p.now()
	if e.Epoch != 0 {
		path += fmt.Sprint("&epoch=", e.Epoch)
	}
	if reply, ok := request(ctx, p, http.MethodGet, path, nil, &answer); ok {
		e.Code = reply.StatusCode
		p.log.AddAnswer(p.stamp(e), query, answer)
	}
	return e.Code, answer
}

func (p *process) history(ctx context.Context) {
	var history struct{ Answers []json.RawMessage }
	sent := p.now()
	reply, ok := request(ctx, p, http.MethodGet, fmt.Sprint("/v1/history?", p.headline, "&limit=", record.HistoryLimit), nil, &history)
	if !ok {
		return
	}
	for _, answer := range history.Answers {
		p.log.AddAnswer(p.stamp(record.Event{Kind: record.History, Sent: sent, Code: reply.StatusCode}), p.headline, answer)
	}
	p.note(record.Event{Kind: record.Listed, Sent: sent, Code: reply.StatusCode})
}

func (p *process) missing(ctx context.Context) {
	var list json.RawMessage
	sent := p.now()
	if reply, ok := request(ctx, p, http.MethodGet, "/v1/missing", nil, &list); ok {
		p.note(record.Event{Kind: record.Missing, Sent: sent, Code: reply.StatusCode, Text: string(list)})
	}
}

func (p *process) sample(ctx context.Context, open int64) {
	var usage record.Usage
	if _, ok := request(ctx, p, http.MethodGet, "/v1/status", nil, &usage); !ok {
		return
	}
	if p.proxy != nil {
		port := &p.proxy.ports[p.number]
		usage.ProxyBytes, usage.Largest = port.sent.Load(), port.largest.Load()
		usage.ProxyLate = record.Micros(time.Duration(port.late.Swap(0)).Microseconds())
	}
	if stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.child.Pid)); err == nil {
		fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
		field := func(number int) int64 { // as numbered in proc(5)
			value, _ := strconv.ParseInt(fields[number-3], 10, 64)
			return value
		}
		usage.CPUTicks, usage.ResidentKiB = field(14)+field(15), field(24)*int64(os.Getpagesize())/1024
	}
	p.note(record.Event{Kind: record.Sample, Epoch: open, Usage: &usage})
	if usage.LeftOut != "" && p.mayTraceTrouble(open-1) {
		p.trace(ctx, open-1)
	}
}

func (p *process) watch(ctx context.Context, kind record.Kind, query string, opened func()) {
	for ; ctx.Err() == nil; p.sleepUntil(ctx, p.now()+record.Second/50) {
		reply, err := p.send(ctx, http.MethodGet, "/v1/watch?"+query, nil)
		if err != nil {
			continue
		}
		opened()
		lines := bufio.NewScanner(reply.Body)
		lines.Buffer(nil, 32<<20)
		for lines.Scan() {
			if answer, ok := bytes.CutPrefix(lines.Bytes(), []byte("data: ")); ok {
				p.log.AddAnswer(p.stamp(record.Event{Kind: kind}), query, answer)
			}
		}
		reply.Body.Close()
		p.note(record.Event{Kind: record.Failed, Text: fmt.Sprint("the watch stream ended: ", lines.Err())})
	}
}

func (p *process) send(ctx context.Context, method, path string, body []byte) (*http.Response, error) {
	// The process's end cancels a request, which its successor could take, but not a reply that is still being read.
	unanswered, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancel)()
	if ctx.Err() != nil {
		cancel()
	}
	r, err := http.NewRequestWithContext(unanswered, method, "http://"+p.address(p.number, httpPort)+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	r.Header.Set("Content-Type", "application/json")
	return p.client.Do(r)
}

// request decodes a JSON reply, or records why there was none.
func request[T any](ctx context.Context, p *process, method, path string, body []byte, into *T) (reply *http.Response, ok bool) {
	sent := p.now()
	reply, err := p.send(ctx, method, path, body)
	if err == nil {
		defer reply.Body.Close()
		if body, err = io.ReadAll(reply.Body); err == nil {
			err = json.Unmarshal(body, into)
		}
	}
	if err != nil {
		p.note(record.Event{Kind: record.Failed, Sent: sent, Query: path, Text: err.Error()})
		return nil, false
	}
	return reply, true
}
