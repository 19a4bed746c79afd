package endtoend

import (
	"os/exec"
	"strings"
	"testing"

	"peerstat/internal/testtool"
)

func TestACheckRefusesWhateverTheStartWould(t *testing.T) {
	t.Parallel()
	run := func(flags string) (code int, output string) {
		p := testtool.Start(t, exec.Command(binary, testtool.Override(strings.Fields("agent --key-file "+keyFile+" --bind 127.0.0.1:0 --http 127.0.0.1:0 "+flags))...))
		return p.ExitCode(t), p.Text()
	}
	free := testtool.LastingAddress(t)
	for _, flags := range []string{
		"--scrape http://127.0.0.1:1 --scrape-counter rate(n[1m])", "--scrape-gauge n", "--scrape localhost:1 --scrape-gauge n",
		"--statsd 8125", "--statsd 127.0.0.1:99999", "--epoch 5ms", "--expect -1", "--region=", "--join 7479", "--bind 7479", "--bind 127.0.0.1:x",
		"--advertise 0.0.0.0", "--http 127.0.0.1", "--http 0.0.0.0:7480", "--http https://127.0.0.1:7480", "--tls-key " + keyFile, "--log-level loud",
		"--https 127.0.0.1:7443", "--bind " + free + " --statsd " + free, "--bind " + free + "/", "--statsd " + free + "/",
		"--otlp 4317", "--otlp 0.0.0.0", "--http " + free + " --otlp " + free,
		"--rules " + testtool.File(t, "groups: [{rules: []}]"), "--alertmanager http://" + free, "--rules " + testtool.File(t, "") + " --alert-webhook " + free,
	} {
		startCode, start := run(flags)
		checkCode, check := run(flags + " --check")
		if startCode == 0 || checkCode != startCode || check != start {
			t.Errorf("with %s the start exits %d with %q, and the check %d with %q", flags, startCode, start, checkCode, check)
		}
	}

	same := "--data-dir " + t.TempDir() + " --scrape http://127.0.0.1:1 --scrape-counter n"
	a := startAgent(t, "edge", "fra", strings.Fields(same+" --statsd 127.0.0.1:0")...)
	if code, output := run(same + " --check --bind " + a.bind + " --http http://" + a.http + "/ --statsd " + a.Await(t, ` statsd=(\S+)\s`)); code != 0 || output != "" {
		t.Errorf("beside a running agent the check exits %d with %q", code, output)
	}
}
