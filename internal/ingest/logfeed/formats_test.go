package logfeed

import (
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/internal/base/clock"
	"peerstat/internal/ingest/follow"
	"peerstat/internal/testtool"
)

func TestARepeatedLineCountsAsOftenAsItCame(t *testing.T) {
	r, err := NewReader(Config{Metrics: []Metric{{CountLines: "lines"}, {Count: "numbers", Field: "n"}, {Sum: "sum", Field: "n"}, {Distribution: "d", Field: "n"}}})
	testtool.Must(t, err)
	for _, message := range []string{"n=7", "message repeated 9 times: [ n=7]"} {
		testtool.Must(t, r.add([]byte("Jan 10 02:00:00 web-1 app[71]: "+message)))
	}
	taken, _ := r.take()
	w := decode(t, taken)[0]
	if got := fmt.Sprint(w.Counters, w.Distributions, w.Weighted); got != "map[lines:10 numbers:10 sum:70] map[d:[7 7]] map[d:[{7 8}]]" {
		t.Error(got)
	}
}

func TestMinusOneIsNoDurationButMayBeAnotherNumber(t *testing.T) {
	for _, c := range []struct {
		Metric
		numbers, want string
		faults        int
	}{
		{Metric{Distribution: "d", Field: "upstream_ms"}, "50 -1", "[50]", 0},
		{Metric{Distribution: "d", Field: "Tr"}, "50 -1", "[50]", 0},
		{Metric{Distribution: "latency", Field: "n", Scale: new(2.0)}, "50 -1", "[100]", 0},
		{Metric{Distribution: "d", Field: "n", Unit: "ms"}, "50 -1", "[50]", 0},
		{Metric{Distribution: "degrees", Field: "sentiment"}, "50 -1", "[50 -1]", 0},
		{Metric{Distribution: "d", Field: "offset_ms"}, "-2 -1", "[-2 -1]", 0},
		{Metric{Distribution: "d", Field: "offset_ms"}, "-1 -2 -1", "[-2 -1]", 1},
	} {
		var lines []string
		for number := range strings.FieldsSeq(c.numbers) {
			lines = append(lines, fmt.Sprintf(`{%q: %s}`, c.Field, number))
		}
		got, faults := gather(t, Config{Metrics: []Metric{c.Metric}}, lines...)
		if !strings.HasSuffix(got[0], ":"+c.want+"]") || len(faults) != c.faults {
			t.Errorf("%s=%s of %s: got %q, %q", c.Distribution, c.Field, c.numbers, got, faults)
		}
	}
}

// readFrom reads a log as a follower does, from a position or else from its end, and returns what it has gathered and its position.
func readFrom(t *testing.T, path, position string) (numbers []float64, skipped int, next string) {
	t.Helper()
	lines, err := NewReader(Config{Path: path, Metrics: []Metric{{Distribution: "d", Field: "n"}}})
	testtool.Must(t, err)
	s := NewStream(lines, nil, func(string) {})
	s.epochs = clock.Epochs{Length: time.Hour}
	var log *follow.Log
	var from *place
	if p, _, ok := parsePosition(position); ok {
		from = &p
		log, err = follow.Resume(t.Context(), path, p.Position)
	} else {
		log, err = follow.Open(t.Context(), path)
	}
	testtool.Must(t, err)
	defer log.Close()
	s.startOn(log, from)
	for chunk := (follow.Chunk{Text: []byte{0}}); len(chunk.Text) > 0; s.take(t.Context(), chunk) {
		chunk, err = log.Next()
		testtool.Must(t, err)
	}
	s.pack(0)
	for _, p := range s.backlog.parcels {
		for _, w := range decode(t, p.writes) {
			numbers = append(numbers, w.Distributions["d"]...)
		}
	}
	return numbers, s.skipped, s.position(0)
}

const stdout, stderr = "2027-01-10T04:19:19Z stdout ", "2027-01-10T04:19:19Z stderr "

func TestALineInPartsCountsOnceWhereverAFollowerRestartsOrTheLogIsRotated(t *testing.T) {
	records := []string{stdout + "F n=7\n", stdout + "P n=1\n", stderr + "P n=4\n", stdout + "P 2\n", stderr + "F 5\n", stdout + "F 3\n"}
	for rotation := range records {
		t.Run(fmt.Sprint(rotation), func(t *testing.T) {
			t.Parallel()
			path := testtool.File(t, "")
			got, _, position := readFrom(t, path, "")
			for i, record := range records {
				if i == rotation {
					testtool.Must(t, os.Rename(path, path+".1"))
					testtool.Must(t, os.WriteFile(path, nil, 0o600))
				}
				addLines(t, path, record)
				numbers, skipped, next := readFrom(t, path, position)
				if got, position = append(got, numbers...), next; skipped > 0 {
					t.Errorf("record %d is skipped", i)
				}
			}
			if !slices.Equal(got, []float64{7, 45, 123}) {
				t.Errorf("got %v", got)
			}
		})
	}
}

func TestALineWhoseFirstPartHasGoneIsSkipped(t *testing.T) {
	path := testtool.File(t, stdout+"P n=1 a=\n")
	_, _, position := readFrom(t, path, "")
	addLines(t, path, strings.Repeat(stderr+"F busy\n", lookBack/len(stderr)))
	_, _, position = readFrom(t, path, position)
	addLines(t, path, stdout+"F b n=2\n"+stdout+"F n=3\n")
	if got, skipped, _ := readFrom(t, path, position); !slices.Equal(got, []float64{3}) || skipped != 1 {
		t.Errorf("got %v, and %d skipped", got, skipped)
	}
}

// The clients count what they get back, so the log's figures are checked against what was served.
func TestTheLogsOfRealServersAgreeWithTheirClients(t *testing.T) {
	for _, program := range []string{"nginx", "haproxy"} {
		t.Run(program, func(t *testing.T) {
			dir, address := t.TempDir(), testtool.LastingAddress(t)
			config, args := `daemon off; master_process off; pid DIR/pid; events {}
				http { client_body_temp_path DIR; proxy_temp_path DIR; fastcgi_temp_path DIR; uwsgi_temp_path DIR; scgi_temp_path DIR;
					access_log DIR/log combined; server { listen ADDRESS; location = /f { return 200 "12345"; } location / { return 404; } } }`, "exec $0 -e DIR/errors -c DIR/config"
			if program == "haproxy" {
				config, args = `global
					log stdout format short local0
				frontend web
					mode http
					log global
					option httplog
					bind ADDRESS
					capture cookie s len 63
					capture request header User-Agent len 2000
					http-request return status 200 content-type text/plain string 12345 if { path /f }
					http-request return status 404
				`, "exec $0 -db -f DIR/config >DIR/log"
			}
			fill := strings.NewReplacer("DIR", dir, "ADDRESS", address).Replace
			testtool.Must(t, os.WriteFile(filepath.Join(dir, "config"), []byte(strings.TrimRight(fill(config), "\t")), 0o600))
			server := testtool.Start(t, exec.Command("sh", "-c", fill(args), testtool.Need(t, program)))

			get := func(target, header string) string {
				return "GET " + target + " HTTP/1.1\r\nHost: a\r\nConnection: close\r\n" + header + "\r\n"
			}
			as := func(user string) string {
				return "Authorization: Basic " + base64.StdEncoding.EncodeToString([]byte(user+":secret")) + "\r\n"
			}
			statuses, sent := map[string]uint64{}, uint64(0)
			requests := []string{
				get("/f?a=1", "User-Agent: a (b; c) \"d\" {e} [f] status=1\r\n"), get("/f", as("Jo Example")), get("/f", as(`a [b] "c" 200 7`)),
				get("/my file", ""), get(`/a"b`, ""), get("/"+strings.Repeat("x", 1100), ""), "\x16\x03\x01 junk\r\n\r\n",
				get("/f", as("- bytes=900000")), get("/f", "Cookie: s=a status=1 \"b {c\r\n"), get("/f", "User-Agent: x status=1 "+strings.Repeat("u", 1100)+" {\r\n"),
			}
			for _, request := range requests {
				var conn net.Conn
				testtool.Eventually(t, func() (_ bool, _ string) {
					conn, _ = net.Dial("tcp", address)
					return conn != nil, server.Text()
				})
				_, _ = io.WriteString(conn, request)
				reply, _ := io.ReadAll(conn)
				testtool.Must(t, conn.Close())
				_, body, _ := strings.Cut(string(reply), "\r\n\r\n")
				statuses[strings.Fields(string(reply))[1]]++
				sent += uint64(len(body))
			}
			var log []byte
			testtool.Eventually(t, func() (bool, string) {
				log, _ = os.ReadFile(filepath.Join(dir, "log"))
				return strings.Count(string(log), "\n") == len(requests), string(log)
			})

			r, err := NewReader(Config{Metrics: []Metric{{CountLines: "requests", LabelFields: map[string]string{"status": "status"}}, {Sum: "sent", Field: "bytes"}}})
			testtool.Must(t, err)
			for line, err := range new(lineSplitter).lines(log) {
				testtool.Must(t, err)
				testtool.Must(t, r.add(line))
			}
			taken, _ := r.take()
			logged, bytes := map[string]uint64{}, uint64(0)
			for _, w := range decode(t, taken) {
				if bytes += w.Counters["sent"]; w.Labels["status"] != "" {
					logged[w.Labels["status"]] += w.Counters["requests"]
				}
			}
			// HAProxy's bytes include headers, as it holds them inside.
			if fmt.Sprint(logged) != fmt.Sprint(statuses) || program == "nginx" && bytes != sent || bytes == 0 {
				t.Errorf("the log gives %v and %d bytes, and the clients got %v and %d\n%s", logged, bytes, statuses, sent, log)
			}
		})
	}
}
