package main

import (
	"net/http"
	"os"
	"syscall"
	"testing"

	"peerstat/internal/host/seal"
	"peerstat/internal/testtool"
)

func TestABadFileKeepsNoOtherFilesTokenInForce(t *testing.T) {
	t.Parallel()
	for _, bad := range []string{"certificate", "read token"} {
		t.Run(bad, func(t *testing.T) {
			t.Parallel()
			certificate, key := newCertificate(t, 1)
			revoked, kept, reader := seal.NewKey(), seal.NewKey(), seal.NewKey()
			files := map[string]string{"certificate": writeFile(t, string(certificate)), "token": writeFile(t, revoked, kept), "read token": writeFile(t, reader)}
			p := newNetwork(t, 1, "--https", "127.0.0.1:0", "--tls-cert", files["certificate"], "--tls-key", writeFile(t, string(key)),
				"--token-file", files["token"], "--read-token-file", files["read token"]).nodes[0]
			admits := func(token string) bool {
				code, _ := p.do("GET", "/v1/status", "", "Authorization", "Bearer "+token)
				return code == http.StatusOK
			}
			if !admits(revoked) {
				t.Fatal("the token was never in force")
			}
			testtool.Must(t, os.WriteFile(files[bad], []byte("half"), 0o600))
			testtool.Must(t, os.WriteFile(files["token"], []byte(kept), 0o600))
			p.Signal(t, syscall.SIGHUP)
			eventually(t, "the token is refused", func() bool { return !admits(revoked) })
			if !admits(kept) || !admits(reader) {
				t.Error("another token is refused too")
			}
		})
	}
}
