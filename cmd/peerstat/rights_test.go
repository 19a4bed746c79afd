package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"peerstat/internal/host/seal"
	"peerstat/internal/testtool"
)

// run runs the program to its end, and returns its exit status and its errors.
func run(t *testing.T, env []string, args ...string) (int, string) {
	t.Helper()
	p := launch(t, env, append([]string{os.Args[0]}, args...)...)
	return p.ExitWithin(t, patience), p.Text()
}

func TestEachTokenDoesOnlyItsJob(t *testing.T) {
	t.Parallel()
	operator, reader, feeder := seal.NewKey(), seal.NewKey(), seal.NewKey()
	n := newNetwork(t, 1, "--token-file", writeFile(t, operator), "--read-token-file", writeFile(t, reader), "--write-token-file", writeFile(t, feeder))
	p := n.nodes[0]
	for token, want := range map[string][3]int{operator: {200, 200, 409}, reader: {200, 403, 403}, feeder: {403, 200, 403}, "": {401, 401, 401}} {
		var got [3]int
		got[0], _ = p.do("GET", "/v1/status", "", "Authorization", "Bearer "+token)
		got[1], _ = p.do("POST", "/v1/readings", "{}", "Authorization", "Bearer "+token)
		got[2], _ = p.do("POST", "/v1/forget", `{"region":"nowhere"}`, "Authorization", "Bearer "+token)
		if got != want {
			t.Errorf("read, write and forget got %v, want %v", got, want)
		}
	}
	for file, cause := range map[string]string{
		writeFile(t, feeder): "operator's token", n.key: "network key", writeFile(t, `"`+operator+`"`): "quotes", writeFile(t, "TOKEN="+operator): "NAME=value",
	} {
		if code, text := run(t, nil, "leave", "--http", p.url, "--token-file", file); code == 0 || !strings.Contains(text, cause) {
			t.Errorf("leave exited with %d and %q, want a failure with %q", code, text, cause)
		}
	}
}

func TestAnAgentRefusesWhatIsNoToken(t *testing.T) {
	t.Parallel()
	n, token := newNetwork(t, 0), seal.NewKey()
	for file, cause := range map[string]string{
		n.key: "network key", writeFile(t, "'"+token+"'"): "quotes", writeFile(t, "export TOKEN="+token): "NAME=value", writeFile(t, "Bearer "+token): "Bearer",
	} {
		if code, text := run(t, nil, n.command("--token-file", file)[1:]...); code == 0 || !strings.Contains(text, cause) || strings.Contains(text, token) {
			t.Errorf("the agent exited with %d and %q, want a failure with %q", code, text, cause)
		}
	}
}

func TestAnotherLocalUserCannotLeaveOrForget(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can act as another user")
	}
	p := newNetwork(t, 1).settle().nodes[0]
	for path, want := range map[string]string{"leave": "own user or root", "forget": "own user or root", "readings": `"counted"`} {
		curl := exec.Command("curl", "-sS", "--noproxy", "*", "-d", "{}", p.url+"/v1/"+path)
		curl.SysProcAttr, curl.Dir = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 12345, Gid: 12345}}, "/"
		if text, err := curl.CombinedOutput(); err != nil || !strings.Contains(string(text), want) {
			t.Errorf("%s: %s (%v), want %q", path, text, err, want)
		}
	}
	if p.status().Stopping {
		t.Error("the agent is stopping")
	}
}

func TestARevokedTokensStreamsEnd(t *testing.T) {
	t.Parallel()
	kept, revoked := seal.NewKey(), seal.NewKey()
	tokens := writeFile(t, kept, revoked)
	p := newNetwork(t, 1, "--read-token-file", tokens).nodes[0]
	stream := func(token string) *bufio.Reader {
		r, err := http.NewRequest("GET", p.url+"/v1/watch", nil)
		testtool.Must(t, err)
		r.SetBasicAuth("", token)
		reply, err := p.client.Do(r)
		testtool.Must(t, err)
		t.Cleanup(func() { reply.Body.Close() })
		return bufio.NewReader(reply.Body)
	}
	good, bad := stream(kept), stream(revoked)
	testtool.Must(t, os.WriteFile(tokens, []byte(kept), 0o600))
	p.Signal(t, syscall.SIGHUP)
	if _, err := io.Copy(io.Discard, bad); os.IsTimeout(err) {
		t.Fatal("the revoked token's stream goes on")
	}
	for later := fmt.Sprintf(`"epoch":%d`, nextEpoch()); ; {
		line, err := good.ReadString('\n')
		if testtool.Must(t, err); strings.Contains(line, later) {
			break
		}
	}
}

func TestKeygenMakesPrivateFilesAndAnOpenOneIsAProblem(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	shell := launch(t, nil, "sh", "-ec", `umask 022; "$0" keygen "$1/named"; "$0" keygen > "$1/redirected"; ! "$0" keygen "$1/named"`, os.Args[0], dir)
	if shell.ExitWithin(t, patience) != 0 {
		t.Fatal("keygen failed, or replaced a key")
	}
	for _, name := range []string{"named", "redirected"} {
		if info, err := os.Stat(filepath.Join(dir, name)); err != nil || info.Mode() != 0o600 {
			t.Errorf("%s: %v, %v", name, info, err)
		}
	}
	key := filepath.Join(dir, "named")
	testtool.Must(t, os.Chmod(key, 0o644))
	p := newNetwork(t, 1, "--key-file", key).nodes[0]
	p.saysOnce("secret_file_open")
	testtool.Must(t, os.Chmod(key, 0o640))
	p.Signal(t, syscall.SIGHUP)
	eventually(t, "the problem is gone", func() bool { return !p.has("secret_file_open") })
}

func TestTheTokenGoesToNoProxy(t *testing.T) {
	t.Parallel()
	var asked atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { asked.Store(true) }))
	defer proxy.Close()
	token := writeFile(t, seal.NewKey())
	p := newNetwork(t, 1, "--token-file", token).nodes[0]
	// Go exempts localhost from proxies, but only in lower case.
	address := strings.Replace(p.url, "127.0.0.1", "LOCALHOST", 1)
	if code, text := run(t, []string{"HTTP_PROXY=" + proxy.URL, "NO_PROXY=", "no_proxy="}, "status", "--http", address, "--token-file", token); code != 0 || asked.Load() {
		t.Errorf("exit status %d (%s); the proxy was asked: %v", code, text, asked.Load())
	}
}

func TestFeedersGetThroughACrowdOfConnections(t *testing.T) {
	t.Parallel()
	p := newNetwork(t, 1).settle().nodes[0]
	dial := func(request string) net.Conn {
		conn, err := net.Dial("tcp", strings.TrimPrefix(p.url, "http://"))
		testtool.Must(t, err)
		t.Cleanup(func() { conn.Close() })
		_, _ = io.WriteString(conn, request) // it may have been closed for room
		return conn
	}
	const write = "POST /v1/readings HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n{}"
	regular := dial("")
	replies := bufio.NewReader(regular)
	testtool.Must(t, exchange(regular, replies, []byte(write)))
	const size, waiters = 2100, 1024
	var crowd [size]net.Conn
	for _, request := range []string{
		"", "GET /v1/status HTTP/1.1\r\nHost: localhost\r\n\r\n", "GET /?" + strings.Repeat("x", 8000),
		"GET /v1/answer?epoch=999999999999&wait=1h HTTP/1.1\r\nHost: localhost\r\n\r\n",
	} {
		for i := range crowd {
			crowd[i] = dial(request)
		}
		fresh := dial("")
		testtool.Must(t, exchange(fresh, bufio.NewReader(fresh), []byte(write)))
		testtool.Must(t, exchange(regular, replies, []byte(write)))
	}
	// A reader may get 429 while the agent is turning the last crowd away, but not from those that it lets wait.
	var turnedAway atomic.Int64
	for _, conn := range crowd {
		go func() {
			_, _ = conn.Read(make([]byte, 1)) // a refusal, or the end
			turnedAway.Add(1)
		}()
	}
	eventually(t, "only those that may wait are left", func() bool { return turnedAway.Load() >= size-waiters })
	if drops := p.status().Drops; drops["http_idle_closed"] == 0 {
		t.Errorf("the drops are %v", drops)
	}
}
