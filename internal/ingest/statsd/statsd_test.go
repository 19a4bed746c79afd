package statsd

import (
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/agent/local/localtest"
	"peerstat/internal/base/clock"
	"peerstat/internal/figures/summary"
	"peerstat/internal/ingest/relabel"
	"peerstat/internal/testtool"
)

// newListener returns a listener that is not running yet.
func newListener(t testing.TB, epoch time.Duration, changes ...func(*Config)) (*Listener, *localtest.Sink) {
	t.Helper()
	sink := localtest.NewSink()
	cfg := Config{Addresses: []string{"127.0.0.1:0"}, Epoch: epoch}
	for _, change := range changes {
		change(&cfg)
	}
	l, err := Listen(cfg, sink)
	if err != nil {
		t.Fatal(err)
	}
	l.recorder = newRecorder(cfg, sink, 1)
	t.Cleanup(func() { _ = l.sockets[0].Close() })
	return l, sink
}

func (l *Listener) feed(text string) { l.datagram(text, time.Unix(1000, 0), time.Unix(1000, 0)) }

func (l *Listener) datagram(text string, arrived, now time.Time) {
	l.datagramFrom("127.0.0.1:40000", text, arrived, now)
}

func (l *Listener) datagramFrom(from, text string, arrived, now time.Time) {
	l.recorder.datagram([]byte(text), sender{from: netip.MustParseAddrPort(from)}, arrived, now)
	l.recorder.flush(nil)
	l.recorder.writing.Wait()
}

// describe gives the figures that have readings, and then the metrics that are incomplete.
func describe(s *summary.Summary) string {
	var parts []string
	read := &summary.Summary{Metrics: slices.DeleteFunc(slices.Clone(s.Metrics), func(m summary.Metric) bool { return m.Nodes == 0 })}
	if len(read.Metrics) > 0 {
		parts = append(parts, localtest.Describe(read))
	}
	for _, m := range s.Metrics {
		if m.Incomplete > 0 && m.Kind != summary.Gauge {
			parts = append(parts, "incomplete "+m.Name)
		}
	}
	return strings.Join(parts, "; ")
}

func TestLines(t *testing.T) {
	type drops = map[string]uint64
	for _, c := range []struct {
		name, datagram, want string
		drops                drops
	}{
		{"last gauge wins", "a:1|g\na:2.5|g|@0.1", "gauge a=2.5", nil},
		{"in whatever order its tags are", "a:5|g|#x:1,y:2\na:900|g|#y:2,x:1\na:0|g|#x:1,y:2", "gauge a=0", nil},
		{"counters add across tags", "a:1|c|#x:1\na:2|c|#x:2\na,x=3:3|c\na;x=4:4|c\na#x=5:5|c", "counter a=15", nil},
		{"a port in a tag is no amount", "a,peer=db:5432:1|c\na;peer=db:5432:1|c\na:1|c|#peer:db:5432\nms,peer=db:5432:7|ms", "counter a=3; distribution ms=1 values, sum 7", nil},
		{"a tag's number or a value", "t,env=prod:1|ms\nt,env=prod:32:41:7|ms\nt;env=prod:32:1500:7|ms\nt#env=prod:0.5:7|ms", "distribution t=1 values, sum 1; incomplete t", drops{"statsd_ambiguous_colon": 3}},
		{"no client packs a counter or a gauge", "a,peer=10.0.0.2:53:1|c\na,image=redis:7:1|c\na;image=nginx:1.25:1|c\ng,peer=mail:587:4|g", "gauge g=4; counter a=3", nil},
		{"a tag's address or a member's", "u,peer=db:ann|s\nu,peer=2001:db8::1:41|s\nu,peer=2001:db8:0:0:0:0:0:1:41|s", "set u=1 of 1; incomplete u", drops{"statsd_ambiguous_colon": 2}},
		{"colons that are surely a tag's", "a,ip=2001:db8::1:5|c\na,peer=[::1]:443:1|c\na,peer=db:3,env=prod:1|c\na,url=http://db:1|c\nt.[peer=db:3]ms:32:41:7|ms", "counter a=8; distribution t.ms=3 values, sum 80", nil},
		{"a tag's colon or a member's", "u,peer=db:ann|s\nu,peer=db:5432,route=a:ann|s\nu;peer=db:5432:ann|s", "set u=1 of 1; incomplete u", drops{"statsd_ambiguous_colon": 2}},
		{"colons that are surely a member's", "u,env=prod:2001:db8::1|s\nu[peer=db:5432]:id:7|s\nu[peer=db:6379]:id:7|s\nu:a,b=c:d|s|#env:prod", "set u=3 of 4", drops{}},
		{"a member's address after a tag that may begin one", "u,status=200:2001:db8:85a3:8d3:1319:8a2e:370:1|s\nu,az=b:2001:db8:85a3:8d3:1319:8a2e:370:1|s\nu,shard=1:fd00::5:1|s", "set u=2 of 3", drops{}},
		{"a tag's port before a member's address", "u,host=a:::1|s\nu,host=a:443:2001:db8::1|s\nu,host=a:587:fe80::1|s\nu,host=a:3306:fd00::1|s\nu,host=b:2379:2001:db8::1|s", "set u=1 of 1; incomplete u", drops{"statsd_ambiguous_colon": 4}},
		{"an address that could begin with a port", "u,env=prod:2001:db8::1|s\nu,env=prod:2804:29b8::1|s\nu,env=test:2600:3c00::1|s", "set u=3 of 3", drops{}},
		{"a port beside a line with none", "u,host=a:2001:db8::1|s\nu,host=a:2053:2001:db8::1|s\nu,host=a:2404:2001:db8::1|s", "set u=1 of 1; incomplete u", drops{"statsd_ambiguous_colon": 2}},
		{"a first member whose second group begins no address in use", "u,page=a:2607:fea8:1:2::1|s\nu,page=b:2804:29b8::1|s\nu,page=c:2607:fcd0::1|s\nu,page=d:fe80::1%eth0|s", "set u=4 of 4", drops{}},
		{"a refused port stops no other", "t,url=http://a:631:7|ms\nt,url=http://b:8080:1|ms\nt,peer=mail:587:7|ms\nt,peer=mail:443:2|ms\nt,peer=[2001:db8::9]:22:7|ms\nt,peer=[2001:db8::1]:443:3|ms", "distribution t=3 values, sum 6; incomplete t", drops{"statsd_ambiguous_colon": 3}},
		{"nor is one in a name", "hits.db:5432:1|c\nup.db:5432:1|g\ndb:query:7|ms\ndb:query:1:2|d", "gauge up.db:5432=1; counter hits.db:5432=1; distribution db:query=3 values, sum 10", nil},
		{"a port or a value", "a:1|c\na:5432:1|c|#x:1\nt:1|ms\nt:5432:7|ms", "counter a=1; distribution t=1 values, sum 1; incomplete a; incomplete t", drops{"statsd_ambiguous_colon": 2}},
		{"a port after a name that is not known", "db:5432:7|h\ndb:6379:7|d|#x:1\nb:5432:7:9|h\nb:5432:7|h|#x:1", "distribution b=5 values, sum 10887; incomplete db", drops{"statsd_ambiguous_colon": 2}},
		{"packed timings", "t:10:20|ms\nt:5432.000000:7.000000|ms|#x:1\nt:5432:7|d", "distribution t=6 values, sum 10908", nil},
		{"packed counters", "a:1:2:3|c\nb:1:2|c|#x:1\nc:1:2:3|c|@0.5\nd:0.5:1.5|c\ne:9007199254740992:0:1|c", "counter a=6; counter b=3; counter c=12; counter d=2; counter e=9007199254740993", nil},
		{"packed gauges", "a:1:2:3|g\nb:5:-2|g|#x:1\nc:1.5:2|g", "gauge a=3; gauge b=-2; gauge c=2", nil},
		{"a packed line counts whole or not at all", "a:1|c\na:1:-2:3|c\na:1:2:x|c\na:9223372036854775807:0:1|c", "counter a=1; incomplete a", drops{"statsd_negative_counter": 1, "statsd_bad_value": 2}},
		{"a status or a value", "a:1|c\na:200:1|c\ng:3:7|g", "counter a=1; incomplete a", drops{"statsd_ambiguous_colon": 2}},
		{"two values of a name that is packed", "a:1:2:3|c\na:200:1|c\na:5432:1|c|#x:1", "counter a=5640", nil},
		{"a port that may be another counter's value", "a:1500:1200|c\na:1|c", "counter a=1; counter a:1500=1200; incomplete a", nil},
		{"a gauge of two pods", "a:1|g|#dd.internal.entity_id:1\na:2|g|#dd.internal.entity_id:2\nb:1|g|#dd.internal.card:low\nb:2|g", "gauge b=2", drops{"statsd_shared_gauge": 1}},
		{"marks in names", "Users#index.requests:100|c\nUsers#index.errors:3|c\na,b:1|c\na[0]:1|c", "counter Users#index.errors=3; counter Users#index.requests=100; counter a,b=1; counter a[0]=1", nil},
		{"SignalFx", "api.[route=a,code=200]hits:1|c\napi.[route=a,code=200]errors:5|c", "counter api.errors=5; counter api.hits=1", nil},
		{"spaces", "checkout api.hits:3|c", "counter checkout_api.hits=3", nil},
		{"timers add across tags and types", "a:1|ms|#x:1\na:2|h\na:3:4|d|#x:2|c:abc|e:it-false|card:low", "distribution a=4 values, sum 10", nil},
		{"rates weigh", "a:1|c|@0.1\nb:5|ms|#x|@0.25", "counter a=10; distribution b=4 values, sum 20", nil},
		{"fractions add up", "a:0.5|c\na:0.25|c\na:0.25|c", "counter a=1", nil},
		{"large counter is exact", "a:9007199254740993|c", "counter a=9007199254740993", nil},
		{"as typed on Windows", "\ufeffa:1|c\r\n\r\n a: 2 |c \r\n", "counter a=3", nil},
		{"as sent from C", "a:1|c\x00", "counter a=1", nil},
		{"changes", "a:333|g\na:+4|g\na:-10|g", "gauge a=327", nil},
		{"negative by way of zero", "a:5|g\na:0|g\na:-3|g", "gauge a=-3", nil},
		{"minus alone has two meanings", "a:5|g\na:-300|g", "", drops{"statsd_ambiguous_gauge": 1}},
		{"a later plus settles it", "a:333|g\na:-10|g\na:+4|g", "gauge a=327", drops{"statsd_ambiguous_gauge": 1}},
		{"change with no base", "a:+1|g\na:-1|g", "", drops{"statsd_gauge_delta_without_base": 2}},
		{"a change after a refused one", "a:1|g\na:+x|g\na:+1|g", "", drops{"statsd_gauge_delta_without_base": 1, "statsd_bad_value": 1}},
		{"tagged gauges", "queue.depth:42|g|#env:prod\nb:3|g|#x:1,y:2\nb,y=2,x=1:+1|g", "gauge b=4; gauge queue.depth=42", nil},
		{"bad neighbours", "a:1|c\nnonsense\n:1|c\na:2|c", "counter a=3", drops{"statsd_malformed": 1, "statsd_bad_name": 1}},
		{"lines cut short", "a:1|c\na:1\nb:1|c\nb:1|c:2|c\nc:1|c\nc:1|c|0.5", "counter a=1; counter b=1; counter c=1; incomplete a; incomplete b; incomplete c", drops{"statsd_malformed": 3}},
		{"bad values", "a:NaN|g\na:|g\nt:1|ms\nt:1,5|ms\nt:1:x|d\nc:1|c\nc:1e19|c\nc:-1|c", "counter c=1; distribution t=1 values, sum 1; incomplete c; incomplete t", drops{"statsd_bad_value": 5, "statsd_negative_counter": 1}},
		{"bad rates", "a:1|c\na:1|c|@0\na:1|c|@2\na:1|c|@x", "counter a=1; incomplete a", drops{"statsd_bad_rate": 3}},
		{"a tag with two values", "a:1|c\na:3|c|#team:red,team:blue\nb,team=red:3|c|#team:blue", "counter a=1; incomplete a; incomplete b", drops{"statsd_repeated_tag": 2}},
		{"a tag with one value twice", "a:3|c|#team:red,region:eu,team:red,region:eu", "counter a=3", nil},
		{"sets", "a:x|s\na:x|s|@1\na:2001:db8::1|s\na:2001:db8::2|s\na:1:2|s", "set a=4 of 5", drops{}},
		{"a sampled set", "a:x|s\na:y|s|@0.5", "set a=1 of 1; incomplete a", drops{"statsd_sampled_set": 1}},
		{"other types", "a:x|m\n_e{1,1}:a|b\n_sc|a|0", "", drops{"statsd_unsupported_type": 3}},
		{"timestamps", "a:1|c|T1000\na:1|c|T999", "counter a=1; incomplete a", drops{"statsd_timestamped": 1}},
		{"the library's own", "datadog.dogstatsd.client.metrics:1|c", "", drops{"statsd_client_telemetry": 1}},
		{"overflow", "a:9223372036854775807|c\na:1|c", "counter a=9223372036854775807; incomplete a", drops{"statsd_not_taken": 1}},
	} {
		t.Run(c.name, func(t *testing.T) {
			for _, datagrams := range [][]string{{c.datagram}, strings.Split(c.datagram, "\n")} {
				l, sink := newListener(t, time.Second)
				for _, text := range datagrams {
					l.feed(text)
				}
				if got := describe(sink.Peek()); got != c.want || !maps.Equal(sink.Drops(), c.drops) {
					t.Errorf("in %d datagrams got %q with drops %v, want %q with %v", len(datagrams), got, sink.Drops(), c.want, c.drops)
				}
			}
		})
	}
}

func TestGaugeBaseOutlivesTheEpochButTheReadingDoesNot(t *testing.T) {
	l, sink := newListener(t, time.Second)
	l.feed("a:10|g\nb:10|g")
	sink.CloseEpoch()
	l.feed("a:+1|g")
	if got := describe(sink.Peek()); got != "gauge a=11" {
		t.Error(got)
	}
}

func TestTagsInEveryDialect(t *testing.T) {
	const both = `api.hits{peer="db:5432",route="/a"}`
	for text, want := range map[string]string{
		"api.hits:1|c|#route:/a,peer:db:5432":     both,
		"api.hits,route=/a,peer=db:5432:1|c":      both,
		"api.hits;route=/a;peer=db:5432:1|c":      both,
		"api.hits#route=/a,peer=db:5432:1|c":      both,
		"api.[route=/a,peer=db:5432]hits:1|c":     both,
		"api.hits,route=/a:1|c|# peer: db:5432 ,": both,
		"api.hits:1|c|#dd.internal.entity_id:1f,route:/a,dd.internal.card:low,peer:db:5432|c:ci-1|e:it-false|card:low": both,
		"Users#index#env=prod:1|c": `Users#index{env="prod"}`,
		"a;q=x,y:1|c":              `a{exported_q="x,y"}`,
		"a:1|c|#canary,env=prod,url:/?a=b,the os:\xff": `a{canary="true",env="prod",the_os="�~95634172a60b7544",url="/?a=b"}`,
	} {
		l, _ := parse([]byte(text))
		s := newRecorder(Config{}, nil, 1).spellings.find(&l)
		if got := s.Name + s.labels.String(); got != want || s.refused != nil {
			t.Errorf("%q gives %s, %v", text, got, s.refused)
		}
	}
}

func TestALongTagCostsNoReading(t *testing.T) {
	l, sink := newListener(t, time.Second)
	l.feed("a:1|c|#url:" + strings.Repeat("é", 500))
	if got := describe(sink.Peek()); got != "counter a=1" {
		t.Error(got)
	}
}

func TestTheOperatorsChoices(t *testing.T) {
	for want, c := range map[string]struct {
		change func(*Config)
		lines  string
	}{
		"gauge a=-300": {func(c *Config) { c.Signs = SignsValue }, "a:5|g\na:-300|g"},
		"gauge a=70":   {func(c *Config) { c.Signs = SignsChange }, "a:100|g\na:-30|g"},
		"counter api.a=1": {
			func(c *Config) {
				c.Rules = relabel.Rules{Keep: relabel.Patterns{"api.*"}, Drop: relabel.Patterns{"*.b"}}
			},
			"api.a,x=1:1|c\napi.b:1|c\nc:1|c\nc:x|c",
		},
		"gauge one=2; counter n=2": {
			func(c *Config) { c.Rules.DropLabels = relabel.Patterns{"pod"} },
			"one:1|g|#pod:a\none:2|g|#pod:a\ntwo:1|g|#pod:a\ntwo:2|g|#pod:b\ntwo:3|g|#pod:b\nn:1|c|#pod:a\nn:1|c|#pod:b",
		},
	} {
		l, sink := newListener(t, time.Second, c.change)
		l.feed(c.lines)
		if describe(sink.Peek()) != want {
			t.Errorf("got %q, want %q", describe(sink.Peek()), want)
		}
	}
}

func TestInventedNamesAreBoundedAndSpoilNoOtherMetric(t *testing.T) {
	l, sink := newListener(t, time.Second)
	const datagrams, each = 400, 100
	for i := range datagrams {
		var text strings.Builder
		for j := range each {
			fmt.Fprintf(&text, "kept:1|c\ninvented.%d.%d:1|c\n", i, j)
		}
		l.feed(text.String())
	}
	s, taken := sink.Peek(), uint64(0)
	for _, m := range s.Metrics {
		if m.Nodes > 0 {
			taken += m.Total().Uint64()
		}
	}
	kept, refused := s.Metric(summary.Counter, "kept"), sink.Drops()["statsd_too_many_metrics"]
	if kept.Total().Int64() != datagrams*each || kept.Incomplete != 0 || taken+refused != 2*datagrams*each {
		t.Errorf("kept %v (incomplete on %d); %d lines taken and %d refused", kept.Total(), kept.Incomplete, taken, refused)
	}
	if n := l.recorder.spellings.known.Len(); n > maxSpelt/seriesBytes {
		t.Errorf("%d spellings are held", n)
	}
	if problem := sink.Problems()[problemCode]; !strings.Contains(problem, "at most") {
		t.Errorf("the status says %q", problem)
	}
}

func TestALossMarksWhatTheEpochTakesBeforeAndAfter(t *testing.T) {
	l, sink := newListener(t, time.Second)
	l.feed("before:1|c\nstale:1|g|#a:b\nfresh:1|g")
	l.recorder.lose(overflow, 1)
	l.feed("after:1|c\nfresh:2|g")
	s := sink.CloseEpoch()
	if got := describe(s); got != "gauge fresh=2; gauge stale=1; counter after=1; counter before=1; incomplete after; incomplete before" || s.Incomplete != 1 {
		t.Error(got, s.Incomplete)
	}
	for _, m := range s.Metrics { // A lost line may have been any gauge's only one of some series.
		if m.Whole() != 0 {
			t.Errorf("%s passes for whole", m.Key)
		}
	}
	l.feed("after:1|c")
	if describe(sink.Peek()) != "counter after=1" {
		t.Error("in the next epoch:", describe(sink.Peek()))
	}
}

// Values alternate, so that a plain carry at a rate of 0.4 would give all the 3s to one and the 2s to the other.
func TestFractionalWeightsHaveNoBias(t *testing.T) {
	const pairs = 30_000
	for _, rate := range []float64{0.3, 0.4, 0.6, 0.9, 0.07} {
		l, sink := newListener(t, time.Second)
		for range pairs {
			l.feed(fmt.Sprintf("t:0|ms|@%v\nt:1|ms|@%[1]v\nc:2|c|@%[1]v", rate))
		}
		s, want := sink.Peek(), 2*pairs/rate
		timer, total := s.Metric(summary.Distribution, "t"), s.Metric(summary.Counter, "c").Total().Int64()
		t.Logf("rate %v: weight %d, counter %d, true %.2f; mean %.4f", rate, timer.Count(), total, want, timer.Mean())
		if math.Abs(float64(timer.Count())-want) >= 1 || math.Abs(float64(total)-want) >= 1 || math.Abs(timer.Mean()-0.5) > 0.005 {
			t.Errorf("rate %v is biased", rate)
		}
	}
}

func TestALineHeldUpPastItsEpochIsRefused(t *testing.T) {
	closes := time.Unix(0, int64(clock.Epochs{Length: 10 * time.Second}.Close(100)))
	l, sink := newListener(t, 10*time.Second)
	l.datagram("same_epoch:1|c", closes.Add(-9*time.Second), closes.Add(-time.Second))
	l.datagram("brief:1|c", closes.Add(-time.Millisecond), closes.Add(time.Millisecond))
	l.datagram("held:1|c", closes.Add(-grace-time.Millisecond), closes.Add(time.Second))
	l.datagram("held:1|c", closes.Add(-time.Millisecond), closes.Add(11*time.Second))
	if got := describe(sink.Peek()); got != "counter brief=1; counter same_epoch=1" || sink.Drops()["statsd_late"] != 2 {
		t.Error(got, sink.Drops())
	}
}

// The listener's last promise has lasted across the close, so nothing would flag the loss of this line.
func TestALineFromJustBeforeACloseIsKeptThroughAPause(t *testing.T) {
	closes := time.Unix(0, int64(clock.Epochs{Length: 10 * time.Second}.Close(100)))
	l, sink := newListener(t, 10*time.Second)
	l.datagram("a:1|c", closes.Add(-grace/2), closes.Add(time.Second))
	if got := describe(sink.Peek()); got != "counter a=1" {
		t.Error(got, sink.Drops())
	}
}

// promised passes on the promises that would flag a loss.
type promised struct {
	*localtest.Sink
	made chan struct{}
}

func (p promised) Record(epoch *int64, batches ...*summary.Batch) (api.Receipt, error) {
	if slices.ContainsFunc(batches, func(b *summary.Batch) bool { return b.Promise != nil && len(b.Promise.Otherwise) > 0 }) {
		select {
		case p.made <- struct{}{}:
		default:
		}
	}
	return p.Sink.Record(epoch, batches...)
}

func TestAListenerThatHasHeardNothingPromisesAllTheSame(t *testing.T) {
	sink := promised{localtest.NewSink(), make(chan struct{}, 1)}
	l, err := Listen(Config{Addresses: []string{"127.0.0.1:0"}, Epoch: time.Second}, sink)
	testtool.Must(t, err)
	go l.Run(t.Context())
	for i := range 3 {
		select {
		case <-sink.made:
		case <-time.After(20 * time.Second):
			t.Fatalf("it made %d promises", i)
		}
	}
}

func TestALateLineStillMovesItsGauge(t *testing.T) {
	closes := time.Unix(0, int64(clock.Epochs{Length: 10 * time.Second}.Close(100)))
	l, sink := newListener(t, 10*time.Second)
	l.feed("changed:100|g\nset:100|g\nquiet:100|g")
	sink.CloseEpoch()
	l.datagram("changed:+50|g\nset:7|g\nquiet:+1|g", closes.Add(-time.Second), closes.Add(time.Second))
	l.feed("changed:+1|g\nset:+1|g")
	if got := describe(sink.Peek()); got != "gauge changed=151; gauge set=8" || sink.Drops()["statsd_late"] != 3 {
		t.Error(got, sink.Drops())
	}
}

// Every line is either recorded or counted as refused.
func FuzzLine(f *testing.F) {
	for _, seed := range []string{"a:1|c|@0.5|#x", "a:1:+2|g", "a,b=c:1e308:2|ms|@0.000001", "a: |g", "a.[b=c]d:1|h|#e:f|T1000", "a;b=c:-1|g"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		text = "x" + strings.ReplaceAll(text, "\n", "")
		sink := localtest.NewSink()
		l := &Listener{recorder: newRecorder(Config{Epoch: time.Second}, sink, 1)}
		l.feed(text)
		accounted := uint64(0)
		for _, m := range sink.Peek().Metrics {
			accounted += uint64(m.Nodes)
		}
		for _, n := range sink.Drops() {
			accounted += n
		}
		if accounted != 1 {
			t.Errorf("%s, and the drops are %v", describe(sink.Peek()), sink.Drops())
		}
	})
}

// BenchmarkDelivery times the recorder alone, on deliveries of 10,000 lines.
func BenchmarkDelivery(b *testing.B) {
	for _, values := range []int{1, 5000, 1_000_000} {
		b.Run(fmt.Sprint(values, " values"), func(b *testing.B) {
			const lines = 10_000
			deliveries := make([][]byte, 100)
			for i := range len(deliveries) * lines {
				format := [...]string{"request_ms:%d.7|ms|#route:/r%d,env:prod\n", "requests:%d|c|#tenant:t%d,env:prod\n"}[i%2]
				deliveries[i/lines] = fmt.Appendf(deliveries[i/lines], format, i%97, i/2%[...]int{min(values, 200), values}[i%2])
			}
			l, _ := newListener(b, time.Second)
			for i := 0; b.Loop(); i++ {
				l.datagram(string(deliveries[i%len(deliveries)]), time.Time{}, time.Time{})
			}
			b.ReportMetric(float64(b.N*lines)/b.Elapsed().Seconds(), "lines/s")
		})
	}
}

func TestManySampledSeriesStayWithinOneOrAreFlagged(t *testing.T) {
	feed := func(series, rounds int) summary.Metric {
		l, sink := newListener(t, time.Second)
		var text strings.Builder
		for i := range series {
			fmt.Fprintf(&text, "hits:1|c|@0.4|#part:%d\n", i)
		}
		for range rounds {
			l.feed(text.String())
		}
		return sink.CloseEpoch().Metrics[0]
	}
	m := feed(30_000, 12)
	if len(m.Series) != 30_000 || m.Incomplete > 0 {
		t.Fatalf("it has %d series, and incomplete is %d", len(m.Series), m.Incomplete)
	}
	for _, s := range m.Series {
		if math.Abs(s.Sum()-30) > 1 {
			t.Fatalf("%s has %v, want 30", s.Labels, s.Sum())
		}
	}
	if feed(maxDebts+1, 1).Incomplete == 0 {
		t.Error("fractions were forgotten with no flag")
	}
}
