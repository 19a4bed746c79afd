package logfeed

// This file tests access logs whose clients send odd requests, and whose servers write other messages too.

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/ingest/follow"
	"peerstat/internal/testtool"
)

const (
	stamp     = " [10/Jan/2027:19:11:43 +0000] "
	proxied   = "192.0.2.1:55846 [10/Jan/2027:19:11:45.125] web b/s1 0/0/0/0/7 "
	proxyTail = " - ---- 1/1/0/0/0 0/0 "
)

// requestsIn returns a log's lines by status, with their bytes, and what would flag it.
func requestsIn(t *testing.T, status, bytes string, lines ...string) string {
	t.Helper()
	r, err := NewReader(Config{LabelFields: map[string]string{"status": status}, Metrics: []Metric{{CountLines: "n"}, {Sum: "bytes", Field: bytes}}})
	testtool.Must(t, err)
	var got []string
	for _, line := range lines {
		if err := r.add([]byte(line)); err != nil || r.misspelt() != nil {
			got = append(got, "flagged")
		}
	}
	taken, _ := r.take()
	for _, w := range decode(t, taken) {
		got = append(got, fmt.Sprintf("%s:%dx%d", w.Labels["status"], w.Counters["n"], w.Counters["bytes"]))
	}
	slices.Sort(got)
	return strings.Join(got, " ")
}

// But for those with an identity or a dash for a status, the lines are as nginx 1.22 and HAProxy 2.6 wrote them.
func TestAnOddRequestCountsByNameAndByNumber(t *testing.T) {
	const common, haproxy = "192.0.2.1 - -" + stamp + `"GET / HTTP/1.1" 204 0 "-" "-"`, proxied + "204 0 -" + proxyTail + `"GET / HTTP/1.1"`
	for line, want := range map[string]string{
		"192.0.2.1 - -" + stamp + `"-" 000 0 "-" "-"`:                             "000:1x0",
		"192.0.2.1 - -" + stamp + `"a.b" 408 9 "-" "-"`:                           "408:1x9",
		"192.0.2.1 - -" + stamp + `"GET /f HTTP/1.1" - 9 "-" "curl/8"`:            ":1x9",
		"192.0.2.1 ann -" + stamp + `"GET /f HTTP/1.1" 200 9`:                     "200:1x9",
		"192.0.2.1 ann x - y" + stamp + `"GET /f HTTP/1.1" 200 9`:                 "200:1x9",
		"pc.example ann bob" + stamp + `"GET /f HTTP/1.1" 200 9`:                  "200:1x9",
		"192.0.2.1 - - bytes=900000" + stamp + `"GET /f HTTP/1.1" 200 9 "-" "-"`:  "200:1x9",
		"192.0.2.1 - a" + stamp + "b" + stamp + `"GET /f HTTP/1.1" 401 9 "-" "-"`: "401:1x9",
		"192.0.2.1 - -" + stamp + `"GET bytes=7 HTTP/1.1" 400 9 "bytes=8" "x {"`:  "400:1x9",

		"<6>" + proxied + "200 9 -" + proxyTail + `"GET /f HTTP/1.1"`:                            "200:1x9",
		proxied + "200 9 s=a bytes=1 status=1" + proxyTail + `{|} "GET /f HTTP/1.1"`:             "200:1x9",
		proxied + `200 9 s= "a {b` + proxyTail + `"GET /f HTTP/1.1"`:                             "200:1x9",
		proxied + "200 9 -" + proxyTail + `{the line is cut bytes=1 in a captured header`:        "200:1x9",
		proxied + "200 9 s= -" + stamp + `"GET / HTTP/1.1" 1 1` + proxyTail + `"GET / HTTP/1.1"`: "200:1x9",
	} {
		plain, status, bytes := common, "9", "10"
		if strings.Contains(line, proxied) {
			plain, status, bytes = haproxy, "6", "7"
		}
		if got := requestsIn(t, "status", "bytes", line); got != want {
			t.Errorf("as a log's first line, %s gives %s, want %s", line, got, want)
		}
		both := []string{"204:1x0", want}
		slices.Sort(both)
		byName := strings.Join(both, " ")
		byNumber := byName
		if strings.Contains(line, "ann x - y") || strings.Contains(line, "- - bytes=") { // It may as well have further columns.
			byNumber = "204:1x0 flagged"
		}
		if named, numbered := requestsIn(t, "status", "bytes", plain, line), requestsIn(t, status, bytes, plain, line); named != byName || numbered != byNumber {
			t.Errorf("after a plain line, %s gives %s and %s, want %s and %s", line, named, numbered, byName, byNumber)
		}
	}
}

func TestNoTextOfAClientChangesAnotherField(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	pieces := []string{" ", " ", " ", "-", " - ", `"`, "{", "}", "[", "]", `\`, "\t", "=", ",", "a", "7", "/", "\x1b[", "#033[", "rt=9", "bytes=9", "status=9", "absent=9", "server=9", stamp, proxyTail, `"GET /9 HTTP/1.1"`}
	text := func(escape *strings.Replacer) (text string) {
		for range 1 + rng.IntN(6) {
			text += pieces[rng.IntN(len(pieces))]
		}
		return escape.Replace(text)
	}
	raw, nginx := strings.NewReplacer(), strings.NewReplacer(`"`, `\x22`, `\`, `\x5C`, "\t", `\x09`, "\x1b", `\x1B`)
	apache := strings.NewReplacer(`"`, `\"`, `\`, `\\`, "\t", `\t`, "\x1b", `\x1b`)
	haproxy := strings.NewReplacer(`"`, "#22", "#", "#23", "{", "#7B", "}", "#7D", "\t", "#09", "\x1b", "#1B")
	combined := func(escape *strings.Replacer) func(bool) string {
		return func(isPlain bool) string {
			user, request := "-", "GET / HTTP/1.1"
			if !isPlain {
				user, request = text(escape), []string{request, text(escape)}[rng.IntN(2)]
			}
			return "192.0.2.1 - " + user + stamp + `"` + request + `" 400 5 "` + text(escape) + `" "` + text(escape) + `" rt=3`
		}
	}
	const common = "client:192.0.2.1 status:400 bytes:5 rt:3 absent: 9:400 10:5 13:3"
	for _, c := range []struct {
		line func(isPlain bool) string
		want string
	}{
		{combined(nginx), common},
		{combined(apache), common},
		{func(isPlain bool) string {
			request := map[bool]string{true: "GET / HTTP/1.1", false: text(nginx)}[isPlain]
			return "192.0.2.1" + stamp + `"` + request + `" uri="` + text(nginx) + `" status=400 bytes=5 3`
		}, "status:400 bytes:5 absent: -1:3 9:5"},
		{func(isPlain bool) string {
			return proxied + "200 5 s=" + map[bool]string{true: "a", false: text(raw)}[isPlain] + proxyTail + "{" + text(haproxy) + `} "GET /f HTTP/1.1" rt=3`
		}, "client:192.0.2.1 server:s1 status:200 bytes:5 termination:---- path:/f rt:3 absent: 10:---- 15:/f"},
	} {
		for _, header := range []string{"", "Jan 10 04:19:19 web-1 app[71]: "} {
			// A user's name or a cookie may look like further columns. A field that those would move or add must then be a fault.
			for _, mayFail := range []bool{false, true} {
				fields, want := map[string]string{}, map[string]string{}
				for pair := range strings.FieldsSeq(c.want) {
					field, value, _ := strings.Cut(pair, ":")
					if isNumber := field[0] >= '0' && field[0] <= '9'; (header == "" || !isNumber) && mayFail == (isNumber || field == "absent") {
						fields["f"+field], want["f"+field] = field, value
					}
				}
				fields["status"], want["status"] = "status", map[bool]string{true: "400", false: "200"}[strings.Contains(c.want, "status:400")]
				r, err := NewReader(Config{LabelFields: fields, Metrics: []Metric{{CountLines: "n"}}})
				testtool.Must(t, err)
				for i := range 5000 {
					line := header + c.line(i%3 < 2)
					err := r.add([]byte(line))
					taken, _ := r.take()
					if err != nil && mayFail && mayHaveColumns.MatchString(line) && len(taken) == 0 {
						continue
					}
					if err != nil || fmt.Sprint(decode(t, taken)[0].Labels) != fmt.Sprint(want) {
						t.Fatalf("%q gives %s, %v; want %v", line, taken, err, want)
					}
				}
			}
		}
	}
}

// mayHaveColumns matches a user's name that begins with a dash and a blank or has a key, and a cookie with a blank.
var mayHaveColumns = regexp.MustCompile(`1 - (- |[^"]*absent=|.*\\".*absent=).*\] "| s=.*\s.*- ---- `)

func TestAServersOtherMessagesNeitherCountNorFlag(t *testing.T) {
	for _, c := range []struct {
		request, status, bytes string
		messages               []string
	}{
		{proxied + "200 9 -" + proxyTail + `"GET / HTTP/1.1"`, "6", "7", []string{
			"Proxy web started.", "[NOTICE]   (7) : haproxy version is 2.6.12", "backend b has no server available!",
			`<1>Server b/s2 is DOWN, reason: Layer4 connection problem, info: "Connection refused", check duration: 0ms. 1 active and 0 backup servers left.`,
			"192.0.2.1:55846 [10/Jan/2027:19:11:45.125] web/1: SSL handshake failure",
		}},
		{"192.0.2.1 - -" + stamp + `"GET / HTTP/1.1" 200 9`, "9", "10", []string{
			"2027/01/10 19:11:43 [notice] 1#1: start worker processes",
			`2027/01/10 19:11:43 [error] 7#7: *1 open() "/www/a" bytes=7 "b" failed (2: No such file or directory), client: 192.0.2.1`,
			`2027/01/10 19:11:43 [error] 7#7: *1 open() "/www/a" - -` + stamp + `"GET / HTTP/1.1" 200 7 "" failed`,
			"[Sun Jan 10 19:11:43.123456 2027] [core:error] [pid 7] AH00126: Invalid URI in request GET /.. bytes=7",
		}},
	} {
		lines := slices.Concat(c.messages[:1], []string{c.request}, c.messages)
		for _, got := range []string{requestsIn(t, "status", "bytes", lines...), requestsIn(t, c.status, c.bytes, lines...)} {
			if got != "200:1x9" {
				t.Errorf("got %s from %q", got, lines)
			}
		}
	}
}

func TestARequestsLineThatCannotBeReadIsFlagged(t *testing.T) {
	const plain = "192.0.2.1 - -" + stamp + `"GET / HTTP/1.1" 200 9`
	for _, line := range []string{
		"192.0.2.1 - -" + stamp + `"GET / HTTP/1.1" 20 9`, "192.0.2.1 - -" + stamp + `"GET / HTTP/1.1"`,
		"192.0.2.1 - -" + stamp + `"GET / HTTP/1.1" 200`, "192.0.2.1" + stamp + `"GET / HTTP/1.1" 200 9`,
	} {
		if got := requestsIn(t, "status", "bytes", plain, line); !strings.HasSuffix(got, "flagged") {
			t.Errorf("%s gives %s", line, got)
		}
	}
}

// Until a line has had no user, such a name looks like a format with further columns.
func TestAFirstLineThatWasMisreadByNumberIsFlagged(t *testing.T) {
	const request = stamp + `"GET / HTTP/1.1" 200 9`
	if got := requestsIn(t, "9", "10", "192.0.2.1 - - x"+request, "192.0.2.1 - -"+request); !strings.HasSuffix(got, "flagged") {
		t.Errorf("a user's name gives %s", got)
	}
	if got := requestsIn(t, "10", "11", "192.0.2.1 - - x"+request, "192.0.2.1 - - y"+request); got != "200:2x18" {
		t.Errorf("a further column gives %s", got)
	}
}

func TestRepeatsCountThoughATagHasNoColon(t *testing.T) {
	for _, tag := range []string{"shop[77]", "shop"} {
		header := "2027-01-10T04:19:19.000100+00:00 web1 " + tag + " "
		got := requestsIn(t, "status", "bytes", header+"status=503 bytes=1", header+"message repeated 9 times: [status=503 bytes=1]",
			header+"status=200 bytes=1", header+"last message repeated 2 times")
		if got != "200:3x3 503:10x10" {
			t.Errorf("with the tag %s: %s", tag, got)
		}
	}
}

// followed returns a stream that has been opened at the end of a log, and a function that has it read what has been added.
func followed(t *testing.T, path string, metric Metric) (_ *Stream, read func()) {
	lines, err := NewReader(Config{Path: path, Metrics: []Metric{metric}})
	testtool.Must(t, err)
	s := NewStream(lines, nil, func(string) {})
	s.epochs = clock.Epochs{Length: time.Hour}
	log, err := follow.Open(t.Context(), path)
	testtool.Must(t, err)
	t.Cleanup(func() { _ = log.Close() })
	s.startOn(log, nil)
	return s, func() {
		for quiet := 0; quiet < 2; quiet++ {
			chunk, err := log.Next()
			testtool.Must(t, err)
			if s.take(t.Context(), chunk); len(chunk.Text) > 0 {
				quiet = 0
			}
		}
	}
}

func TestAFollowerKnowsTheFormatFromTheLinesBeforeItsFirst(t *testing.T) {
	path := testtool.File(t, "192.0.2.1 - -"+stamp+`"GET / HTTP/1.1" 200 9`+"\n")
	s, read := followed(t, path, Metric{Sum: "bytes", Field: "10"})
	s.startOn(s.log, &place{})           // It goes on from an earlier command.
	huge := strings.Repeat(`\xFF`, 8000) // as much as nginx takes in each of three fields
	addLines(t, path, "192.0.2.1 - - x"+stamp+`"GET / HTTP/1.1" 404 7`+"\n192.0.2.1 - x"+stamp+`"GET /`+huge+` HTTP/1.1" 404 5 "`+huge+`" "`+huge+`"`+"\n")
	read()
	if taken, _ := s.lines.take(); s.skipped != 1 || decode(t, taken)[0].Counters["bytes"] != 5 {
		t.Errorf("got %s, and %d skipped", taken, s.skipped)
	}
}

func TestACompressedLogIsFlaggedAndGivesNoLines(t *testing.T) {
	var text string
	for i := range 2000 {
		text += fmt.Sprintf("192.0.2.%d - -%s\"GET /%d HTTP/1.1\" 200 5\n", i%250, stamp, i*i)
	}
	var member bytes.Buffer
	zipper := gzip.NewWriter(&member)
	_, _ = zipper.Write([]byte(text))
	testtool.Must(t, zipper.Close())
	for _, before := range []string{"", "plain\n", member.String()} {
		path := testtool.File(t, before)
		s, read := followed(t, path, Metric{CountLines: "n"})
		addLines(t, path, member.String()+member.String())
		if read(); s.lines.gathered > 0 || !s.untold || s.missed == "" {
			t.Errorf("%d lines count, flagged: %v, and it ends with %q", s.lines.gathered, s.untold, s.missed)
		}
		testtool.Must(t, os.Rename(path, path+".1"))
		testtool.Must(t, os.WriteFile(path, []byte(text), 0o600))
		// The first is left out, since it may be the end of the rotation's last.
		if read(); s.lines.gathered < 1999 || s.lines.gathered > 2000 {
			t.Errorf("%d of 2000 plain lines count after a rotation", s.lines.gathered)
		}
	}
}
