package prom

import (
	"encoding/binary"
	"math"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/base/wire"
	"peerstat/internal/figures/query"
)

// stateFormat begins a stop checkpoint. One of another format is ignored, and its epochs count as omitted.
const stateFormat = 3

// Totals is the running totals of an agent's pages. A process passes them on to the next, which carries on from them.
// So no counter falls at a restart, and an epoch that no scraper has seen yet is in the next scrape, whoever makes it.
type Totals struct {
	totals *totals
	// health is the scrapers of /metrics, whose counters start again with each process.
	health *scrapers
}

// State ends the adding of epochs, so that no page shows more than it holds. It is nil if nobody has asked for the totals.
func (k Totals) State() []byte {
	ts := k.totals
	k.health.mu.Lock()
	defer k.health.mu.Unlock()
	ts.scrapers.mu.Lock()
	defer ts.scrapers.mu.Unlock()
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.scrapers.checkpoints != nil {
		close(ts.scrapers.checkpoints)
		ts.scrapers.checkpoints = nil
	}
	if len(ts.followed) == 0 {
		return nil
	}
	b := binary.AppendVarint([]byte{stateFormat}, int64(ts.epoch))
	ts.scrapers.frozen = true
	received := ts.scrapers.received
	b = ts.headline.freeze(b, received)
	b = wire.AppendInt(b, len(ts.followed))
	for _, f := range ts.followed {
		b = f.freeze(appendTime(wire.AppendBytes(b, f.params), f.scraped), received)
	}
	b = k.health.append(ts.scrapers.append(ts.course.append(b)))
	b = binary.AppendVarint(b, int64(max(time.Until(ts.withheldUntil), 0)))
	return k.health.appendBeats(ts.scrapers.appendBeats(b))
}

// Withhold keeps the totals from Prometheus for as long as an earlier process's State stays good. It comes before Resume, which ends it if it has that State.
// One may lie in another folder. If Prometheus saw the totals start again, and a later process went on from there, it would count them all twice.
func (k Totals) Withhold(life time.Duration) { k.totals.withheldUntil = time.Now().Add(life) }

// Checkpoints delivers what should be kept for Recall. It is called before any page is served, and State closes it.
func (k Totals) Checkpoints() <-chan []byte { return k.totals.scrapers.checkpoints }

// Recall takes an earlier process's checkpoint of who was scraping it. It comes before Resume, whose list is better.
func (k Totals) Recall(checkpoint []byte) { k.totals.scrapers.recall(checkpoint) }

// Resume takes an earlier process's State, which may be nil, and a time at which that ran, which may be zero.
// It is called before any page is served.
func (k Totals) Resume(state []byte, ran time.Time) {
	ts, r := k.totals, wire.NewReader(state)
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.course.mu.Lock()
	defer ts.course.mu.Unlock()
	ts.course.predecessor = ran
	if r.Byte() != stateFormat || r.Varint() != int64(ts.epoch) {
		return
	}
	headline, jobs := readSums(r), map[string]savedJob{}
	for range r.Int(maxTallies) {
		params := string(r.Bytes(r.Len()))
		jobs[params] = savedJob{readTime(r), readSums(r)}
	}
	first, owed, fixed := r.Varint(), r.Varint(), r.Bool()
	scrapers, health := ts.scrapers.read(r), k.health.read(r)
	var withheld time.Duration
	if r.Len() > 0 {
		withheld = time.Duration(r.Varint())
	}
	readBeats(r, scrapers)
	readBeats(r, health)
	if r.Err() != nil || !fixed {
		return
	}
	ts.withheldUntil = time.Now().Add(min(withheld, time.Until(ts.withheldUntil)))
	ts.course.first, ts.course.owed, ts.course.fixed = first, owed, true
	ts.headline.restore(headline)
	for params, job := range jobs {
		if q, err := query.Parse(params); err == nil {
			f := ts.newFollowed(q, params)
			f.restore(job.savedSums)
			f.scraped, ts.followed[f.key] = job.scraped, f
		}
	}
	ts.scrapers.started = time.Time{} // The totals have not started again.
	ts.scrapers.known, k.health.known = scrapers, health
}

// savedSums is what a tally has added up.
type savedSums struct {
	added  clock.EpochSet
	extent extent
	series map[seriesKey]series
}

type savedJob struct {
	scraped time.Time
	savedSums
}

// freeze appends the tally's sums, and keeps them as they are.
func (t *tally) freeze(b []byte, received moment) []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.frozen = true
	b = appendFloat(wire.AppendInt(t.added.Append(b), t.extent.epochs), t.extent.coverage)
	b = wire.AppendInt(b, t.extent.renumbered)
	b = wire.AppendInt(b, len(t.series))
	for _, s := range t.series {
		b = wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(append(b, byte(s.measure)), s.name), s.kind), string(s.labels))
		b = appendFloats(appendFloats(wire.AppendBool(binary.AppendVarint(b, s.last), s.listed), s.values), s.before)
		b = binary.AppendVarint(b, int64(s.forNextProcess(received)))
	}
	return b
}

func readSums(r *wire.Reader) savedSums {
	sums := savedSums{added: clock.ReadEpochSet(r), series: map[seriesKey]series{}}
	sums.extent = extent{epochs: r.Int(math.MaxInt32), coverage: readFloat(r), renumbered: r.Int(math.MaxInt32)}
	text := func() string { return string(r.Bytes(r.Len())) }
	for range r.Int(r.Len()) {
		s := series{seriesKey: seriesKey{measure(r.Byte()), text(), text(), labels(text())}, last: r.Varint(), listed: r.Bool()}
		s.values, s.before, s.at, s.needed = readFloats(r), readFloats(r), moment(r.Varint()), lastProcess
		sums.series[s.seriesKey] = s
	}
	return sums
}

func (t *tally) restore(sums savedSums) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.added, t.extent, t.series = sums.added, sums.extent, sums.series
	for _, s := range t.series {
		t.charge(s.size())
	}
}

func (c *course) append(b []byte) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return wire.AppendBool(binary.AppendVarint(binary.AppendVarint(b, c.first), c.owed), c.fixed)
}

// forNextProcess returns when the debut began, as the next process counts.
func (d debut) forNextProcess(received moment) moment {
	if d.at != never && d.at <= received {
		return longAgo
	}
	return min(d.at, lastProcess)
}

// append needs the mutex.
func (ss *scrapers) append(b []byte) []byte {
	b = wire.AppendInt(b, len(ss.known))
	for _, one := range ss.known {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, one.page), one.host)
		b = appendTime(b, ss.began.Add(time.Duration(one.sent)))
	}
	return b
}

// read returns an earlier process's scrapers, whose connections have ended with it.
func (ss *scrapers) read(r *wire.Reader) []scraper {
	known := make([]scraper, r.Int(maxScrapers))
	for i := range known {
		known[i] = scraper{page: r.Uint64(), host: r.Uint64(), closed: closedConnection(), sent: moment(readTime(r).Sub(ss.began))}
	}
	return known
}

func appendTime(b []byte, t time.Time) []byte {
	return wire.AppendInt(binary.AppendVarint(b, t.Unix()), t.Nanosecond())
}

// readTime gives no time in the future, as a step of the clock between the processes would.
func readTime(r *wire.Reader) time.Time {
	t, now := time.Unix(r.Varint(), int64(r.Int(int(time.Second)))), time.Now()
	if t.After(now) {
		return now
	}
	return t
}

func appendFloats(b []byte, values []float64) []byte {
	b = wire.AppendInt(b, len(values))
	for _, v := range values {
		b = appendFloat(b, v)
	}
	return b
}

func readFloats(r *wire.Reader) (values []float64) {
	for range r.Int(r.Len()) {
		values = append(values, readFloat(r))
	}
	return values
}

func appendFloat(b []byte, v float64) []byte {
	return binary.BigEndian.AppendUint64(b, math.Float64bits(v))
}
func readFloat(r *wire.Reader) float64 { return math.Float64frombits(r.Uint64()) }
