package endtoend

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"peerstat/client"
	"peerstat/internal/host/seal"
	"peerstat/internal/testtool"
)

func TestACheckReadsTheFile(t *testing.T) {
	t.Parallel()
	for setting, want := range map[string]string{
		"epoch: 2s": "", "epoch: 5ms": "line 4: --epoch", "statsd: 8125": "line 4: --statsd", "log-level: loud": "line 4: --log-level",
		"token-file: /nowhere": "line 4: --token-file", "epok: 2s": `line 4: "epok"`, "follow: [path: log]": `line 4: the log "log"`,
	} {
		file := testtool.File(t, "key-file: "+keyFile+"\nbind: 127.0.0.1:0\nhttp: 127.0.0.1:0\n"+setting)
		p := testtool.Start(t, exec.Command(binary, "agent", "--check", "--config", file))
		if code := p.ExitCode(t); (code == 0) != (want == "") || !strings.Contains(p.Text(), want) {
			t.Errorf("with %s the check exits %d with %q, want %q", setting, code, p.Text(), want)
		}
	}
}

func TestSIGHUPTakesWhatCanChangeAndNamesTheRest(t *testing.T) {
	t.Parallel()
	first, second, given := seal.NewKey(), seal.NewKey(), seal.NewKey()
	withFirst, withSecond := "token-file: "+testtool.File(t, first)+"\n", "token-file: "+testtool.File(t, second)+"\n"
	file := testtool.File(t, withFirst)
	a := startAgent(t, "edge", "fra", "--config", file, "--read-token-file", testtool.File(t, given))
	problems := func(token string) (text string, err error) {
		c, err := client.New(client.Config{Address: a.http, Token: token})
		testtool.Must(t, err)
		defer c.Close()
		status, err := c.Status(t.Context())
		for _, p := range status.Problems {
			if strings.HasPrefix(p.Code, "config_") || strings.HasPrefix(p.Code, "follow_") {
				text += p.Code + ": " + p.Message + "\n"
			}
		}
		return text, err
	}
	for _, step := range []struct{ text, problems, good, bad string }{
		{withSecond + "expect: 3\nlabel: {a: b}", `^config_needs_restart: .*: expect, label\n$`, second, first},
		{withSecond, `^$`, second, first},
		{withFirst + "log-level: loud", `^config_reload_failed: .*line 2: --log-level.*\n$`, second, first},
		{withFirst + "\nepok: 1s", `^config_reload_failed: .*line 3: "epok".*\n$`, second, first},
		{"token-file: /nowhere", `^config_reload_failed: .*line 1: --token-file.*\n$`, second, first},
		{withFirst + "follow: [{path: /nowhere/log, metrics: [count-lines: n]}]", `^follow_unread: .*/nowhere.*\n$`, first, second},
		{withFirst + "log-level: error", `^$`, first, second},
		{withFirst + "log-level: error\nnetwork: quiet", `: network\n$`, first, second},
		{withFirst + "name: other", `^$`, first, second},
	} {
		testtool.Must(t, os.WriteFile(file, []byte(step.text), 0o600))
		a.Signal(t, syscall.SIGHUP)
		testtool.Eventually(t, func() (bool, string) {
			text, err := problems(given)
			return err == nil && regexp.MustCompile(step.problems).MatchString(text), fmt.Sprintf("after %q the problems are %q, %v", step.text, text, err)
		})
		_, good := problems(step.good)
		if _, bad := problems(step.bad); good != nil || bad == nil {
			t.Errorf("after %q the right token gets %v, and the wrong one %v", step.text, good, bad)
		}
	}
	if a.Await(t, `overrule .* settings=(name)\s`); strings.Contains(a.Text(), "restarts: network") {
		t.Error("a warning was logged at the level error")
	}
}

func TestAReloadCannotTakeAwayEveryToken(t *testing.T) {
	t.Parallel()
	file := testtool.File(t, "token-file: "+testtool.File(t, seal.NewKey()))
	a := startAgent(t, "edge", "fra", "--config", file)
	testtool.Must(t, os.Truncate(file, 0))
	a.Signal(t, syscall.SIGHUP)
	a.Await(t, `(config_reload_failed)`)
	if _, err := a.client.Status(t.Context()); err == nil {
		t.Error("the agent serves a client that has no token")
	}
}
