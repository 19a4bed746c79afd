package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"peerstat/api"
	"peerstat/internal/host/seal"
	"peerstat/internal/testtool"
	launcher "peerstat/lab/launch"
)

// These tests run the real program: the test binary starts itself with asProgram set.
const asProgram = "RUN_AS_PEERSTAT"

// patience bounds every wait for something that must happen.
const patience = 20 * time.Second

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
	}
	// The tests mostly sleep, so more run at once than there are cores, unless -parallel says otherwise.
	if err := flag.Set("test.parallel", "16"); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

func eventually(t testing.TB, what string, ok func() bool) {
	t.Helper()
	testtool.Within(t, patience, func() (bool, string) { return ok(), "gave up waiting until " + what })
}

func writeFile(t testing.TB, lines ...string) string {
	t.Helper()
	return testtool.File(t, strings.Join(lines, "\n")+"\n")
}

func listenUDP(t testing.TB) net.PacketConn {
	t.Helper()
	conn, err := net.ListenPacket("udp", testtool.LastingAddress(t)) // an agent may take it over
	testtool.Must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// process is one run of the program.
type process struct {
	*testtool.Process
	t testing.TB
	// Of an agent, once it has started:
	bind, url string
	client    *http.Client
}

// launch starts a command that leads to the program.
func launch(t testing.TB, env []string, command ...string) *process {
	t.Helper()
	cmd := launcher.Command(0, command...)
	cmd.Env = append(append(cmd.Env, asProgram+"=1", "GORACE=atexit_sleep_ms=0 halt_on_error=1"), env...)
	return &process{Process: testtool.Start(t, cmd), t: t}
}

func (p *process) awaitStart() *process {
	p.t.Helper()
	banner := p.Listening(p.t)
	p.bind, p.url = banner.Bind, "http://"+banner.HTTP
	p.client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}, Timeout: patience}
	p.t.Cleanup(p.client.CloseIdleConnections)
	return p
}

// run returns what a command prints about an agent, whatever its exit status.
func (p *process) run(args ...string) string {
	p.t.Helper()
	c := launch(p.t, nil, slices.Concat([]string{os.Args[0]}, args, []string{"--http", p.url})...)
	c.ExitWithin(p.t, patience)
	return c.Text()
}

// do sends a request, with headers given as name and value in turn.
func (p *process) do(method, path, body string, headers ...string) (int, string) {
	p.t.Helper()
	r, err := http.NewRequest(method, p.url+path, strings.NewReader(body))
	testtool.Must(p.t, err)
	for h := range slices.Chunk(headers, 2) {
		r.Header.Set(h[0], h[1])
	}
	r.Host = r.Header.Get("Host")
	reply, err := p.client.Do(r)
	testtool.Must(p.t, err)
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	testtool.Must(p.t, err)
	return reply.StatusCode, string(text)
}

func get[T any](p *process, format string, args ...any) (value T) {
	p.t.Helper()
	_, text := p.do("GET", fmt.Sprintf(format, args...), "")
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&value); err != nil {
		p.t.Fatalf("%v in %s", err, text)
	}
	return value
}

func (p *process) status() api.Status { return get[api.Status](p, "/v1/status") }

func (p *process) has(problem string) bool {
	return slices.ContainsFunc(p.status().Problems, func(found api.Problem) bool { return found.Code == problem })
}

// saysOnce waits for a problem in the status, and requires one line about it in the log.
func (p *process) saysOnce(problem string) {
	p.t.Helper()
	eventually(p.t, "the node reports "+problem, func() bool { return p.has(problem) && strings.Contains(p.Text(), "problem="+problem) })
	if n := strings.Count(p.Text(), "problem="+problem); n != 1 {
		p.t.Errorf("%s is logged %d times", problem, n)
	}
}

// diskFields are what a receipt says of the log. Some tests have a bad disk, or a release that has no log.
var diskFields = regexp.MustCompile(`,"awaited":(true|false),"logged":(true|false,"disk":"[^"]+")`)

// isOver reports whether an epoch has closed, so that a step of inOneEpoch will be repeated.
func isOver(epoch int64) bool { return time.Now().Unix() > epoch }

// write posts readings in a step of inOneEpoch. The agent may refuse them only if the epoch is over.
func (p *process) write(epoch int64, fields string) {
	p.t.Helper()
	code, text := p.do("POST", "/v1/readings", fmt.Sprintf(`{"epoch":%d,%s}`, epoch, fields))
	if code == http.StatusConflict && isOver(epoch) {
		return
	}
	if want := fmt.Sprintf(`{"epoch":%d,"counted":true}`+"\n", epoch); code != 200 || diskFields.ReplaceAllString(p.withoutBoot(fields, text), "") != want {
		p.t.Fatalf("writing to epoch %d: %d %s", epoch, code, text)
	}
}

// withoutBoot returns a receipt without what only that of a write with a promise has.
func (p *process) withoutBoot(write, receipt string) string {
	p.t.Helper()
	if !strings.Contains(write, `"promise"`) {
		return receipt
	}
	before, after, found := strings.Cut(receipt, fmt.Sprint(`,"boot":`, p.Listening(p.t).Boot))
	if !found {
		p.t.Errorf("the receipt %s does not name the process", receipt)
	}
	return before + regexp.MustCompile(`^,"left_out":\d+`).ReplaceAllString(after, "")
}

func awaitDeadline(epoch int64) {
	time.Sleep(time.Until(time.Unix(epoch+1, 0).Add(1500 * time.Millisecond)))
}

// final returns an epoch's answer after its deadline.
func (p *process) final(epoch int64, query string) (a api.Answer) {
	p.t.Helper()
	awaitDeadline(epoch)
	eventually(p.t, "the answer is final", func() bool {
		a = get[api.Answer](p, "/v1/answer?epoch=%d%s", epoch, query)
		return a.Final
	})
	return a
}

// network is agents with one key and epochs of one second, so that an epoch's number is its Unix time.
type network struct {
	t     testing.TB
	key   string
	nodes []*process
	named int
}

func newNetwork(t testing.TB, size int, flags ...string) *network {
	t.Helper()
	n := &network{t: t, key: writeFile(t, seal.NewKey())}
	for range size {
		n.add(flags...)
	}
	return n
}

// command returns that of a new node, which joins the first. Later flags override earlier ones.
func (n *network) command(flags ...string) []string {
	n.named++
	agent := launcher.Agent{Name: fmt.Sprint("n", n.named), Region: []string{"fra", "gru"}[n.named%2], Epoch: time.Second, KeyFile: n.key}
	if len(n.nodes) > 0 && !slices.Contains(flags, "--join") {
		agent.Join = []string{n.nodes[0].bind}
	}
	return testtool.Override(slices.Concat([]string{os.Args[0], "agent"}, agent.Flags(), flags))
}

// start runs a node without making it one of those that check requires.
func (n *network) start(flags ...string) *process {
	n.t.Helper()
	return launch(n.t, nil, n.command(flags...)...).awaitStart()
}

func (n *network) add(flags ...string) *process {
	n.t.Helper()
	p := n.start(flags...)
	n.nodes = append(n.nodes, p)
	return p
}

// settle waits until every node has an answer that counts them all.
func (n *network) settle() *network {
	n.t.Helper()
	for _, p := range n.nodes {
		eventually(n.t, "every node is counted", func() bool { return get[api.Answer](p, "/v1/answer").Counted == len(n.nodes) })
	}
	return n
}

// nextEpoch sleeps until an epoch has just opened. It may be over by the next request, so write with record or inOneEpoch.
func nextEpoch() int64 { return testtool.NextEpoch(time.Second, 20*time.Millisecond) }

// inOneEpoch runs step early in an epoch, and again if it ends after that. It returns the epoch.
func inOneEpoch(t testing.TB, step func(epoch int64)) int64 {
	t.Helper()
	return testtool.InEpochs(t, time.Second, 1, func(_ int, epoch int64) { step(epoch) })
}

// feed writes to every node in one epoch, and makes any other steps in it too.
// The counter's sum spells out who is counted, how often, and in which epoch.
func (n *network) feed(more ...func(epoch int64)) int64 {
	n.t.Helper()
	return inOneEpoch(n.t, func(epoch int64) {
		for i, p := range n.nodes {
			p.write(epoch, fmt.Sprintf(`"gauges":{"g":%d},"counters":{"c":%d}`, i+1, epoch<<(2*i)))
		}
		for _, step := range more {
			step(epoch)
		}
	})
}

// unstalled repeats a step until the test's process has run from two epochs before the step's epoch until its deadline, and returns that epoch.
// It is for networks whose datagrams pass through the test, and to which a stall is an outage.
func unstalled(step func() int64) (epoch int64) {
	for range 8 {
		for end := time.Now().Add(patience); testtool.Stalled(time.Now().Add(-2*time.Second)) > 0 && time.Now().Before(end); {
			time.Sleep(100 * time.Millisecond)
		}
		epoch = step()
		if awaitDeadline(epoch); testtool.Stalled(time.Unix(epoch-2, 0)) == 0 {
			break
		}
	}
	return epoch
}

// check requires every node to end each fed epoch with the whole, right answer.
func (n *network) check(epochs ...int64) {
	n.t.Helper()
	size := len(n.nodes)
	for _, epoch := range epochs {
		var sum int64
		for i := range size {
			sum += epoch << (2 * i)
		}
		fingerprint := n.nodes[0].final(epoch, "").Fingerprint
		for i, p := range n.nodes {
			a := p.final(epoch, "")
			g, c := a.Gauges["g"], a.Counters["c"]
			if a.Counted != size || a.Fingerprint != fingerprint || c.Sum.String() != fmt.Sprint(sum) || g.Count != uint64(size) || g.Max != float64(size) {
				n.t.Errorf("node %d, epoch %d: want %d nodes and a sum of %d, got %+v", i, epoch, size, sum, a)
			}
		}
	}
}
