package main

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"peerstat/internal/host/seal"
	"peerstat/internal/testtool"
)

func TestAWatchSaysThatItsTokenIsRevoked(t *testing.T) {
	t.Parallel()
	token := seal.NewKey()
	tokens := writeFile(t, token)
	p := newNetwork(t, 1, "--read-token-file", tokens).nodes[0]
	watch := launch(t, nil, os.Args[0], "answer", "--watch", "--json", "--http", p.url, "--token-file", writeFile(t, token))
	eventually(t, "the watch shows an answer", func() bool { return strings.Contains(watch.Text(), `"epoch"`) })
	testtool.Must(t, os.WriteFile(tokens, []byte(seal.NewKey()), 0o600))
	p.Signal(t, syscall.SIGHUP)
	if code := watch.ExitWithin(t, patience); code != 1 || !strings.Contains(watch.Text(), "wrong token") {
		t.Errorf("it ends with %d and %s", code, watch.Text())
	}
}
