package endtoend

import (
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	datadog "github.com/DataDog/datadog-go/v5/statsd"

	"peerstat/internal/testtool"
)

// sendByDatadog sends one datagram with Datadog's library.
func sendByDatadog(t *testing.T, address string, write func(*datadog.Client) error) {
	c, err := datadog.New(address, datadog.WithoutTelemetry(), datadog.WithoutOriginDetection(), datadog.WithWorkersCount(1), datadog.WithWriteTimeout(time.Minute))
	testtool.Must(t, err)
	testtool.Must(t, errors.Join(write(c), c.Close()))
}

func TestDatadogsLibraryReachesAUnixSocketAfterACrash(t *testing.T) {
	t.Parallel()
	path := testtool.SocketPath(t)
	address := "unix://" + path
	startAgent(t, "edge", "fra", "--statsd", address).Kill()
	a := countedAgent(t, "--statsd", address, "--epoch", "3s")
	for _, checked := range []string{path, path + "2"} {
		a.expect(t, "agent --check --bind 127.0.0.1:0 --key-file "+keyFile+" --statsd "+checked, nil, 0)
	}
	if _, err := os.Stat(path + "2"); err == nil {
		t.Error("a check has left a socket")
	}
	time.Sleep(time.Until(time.Now().Truncate(3 * time.Second).Add(3 * time.Second))) // The line has a whole epoch in which to be read.
	sendByDatadog(t, address, func(c *datadog.Client) error {
		return errors.Join(c.Count("n", 3, []string{"route:a"}, 1), c.Count("n", 4, nil, 1))
	})
	a.awaitTotal(t, "n", 7)
}

func TestProcessesThatShareAGaugeOverAUnixSocketAreFlagged(t *testing.T) {
	const variable = "PEERSTAT_TEST_RIVAL"
	set := func(c *datadog.Client) error { return c.Gauge("depth", 1, nil, 1) }
	if address := os.Getenv(variable); address != "" {
		sendByDatadog(t, address, set)
		return
	}
	t.Parallel()
	address := "unix://" + testtool.SocketPath(t)
	a := countedAgent(t, "--statsd", address)
	testtool.Eventually(t, func() (bool, string) {
		rival := exec.Command(os.Args[0], "-program", binary, "-test.run", t.Name())
		rival.Env = append(os.Environ(), variable+"="+address)
		sendByDatadog(t, address, set)
		testtool.Must(t, rival.Run())
		status, err := a.client.Status(t.Context())
		testtool.Must(t, err)
		return status.Drops["statsd_shared_gauge"] > 0, "the two are taken for one sender"
	})
}
