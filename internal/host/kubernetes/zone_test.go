package kubernetes

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"peerstat/internal/testtool"
)

// The tests in deploy/kubernetes ask a real API server. These are the replies that it rarely gives.
func TestNodeLabels(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch node := strings.TrimPrefix(r.URL.Path, "/api/v1/nodes/"); {
		case r.Header.Get("Authorization") != "Bearer secret":
			w.WriteHeader(http.StatusUnauthorized)
		case node == "zoned":
			fmt.Fprintf(w, `{"kind":"Node","metadata":{"labels":{%q:"eu-1a"}}}`, ZoneLabel)
		case node == "":
			fmt.Fprint(w, `{"kind":"NodeList"}`)
		case node == "cut":
			fmt.Fprint(w, `{"kind":"Node","meta`)
		default:
			http.Error(w, `{"kind":"Status","message":"nodes is forbidden"}`, http.StatusForbidden)
		}
	}))
	defer server.Close()
	api := API{Address: server.Listener.Addr().String(), Account: t.TempDir()}
	testtool.Must(t, os.WriteFile(filepath.Join(api.Account, "token"), []byte("secret\n"), 0o600))
	trust := func(certificates []byte) {
		testtool.Must(t, os.WriteFile(filepath.Join(api.Account, "ca.crt"), certificates, 0o600))
	}
	refused := func(node, cause string) {
		t.Helper()
		if _, err := api.Node(t.Context(), node); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("node %q: want an error with %q, got %v", node, cause, err)
		}
	}
	refused("zoned", "ca.crt")
	trust(nil)
	refused("zoned", "certificate")
	trust(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	refused("", "not a node")
	refused("cut", "unexpected EOF")
	refused("other", "nodes is forbidden")
	if node, err := api.Node(t.Context(), "zoned"); err != nil || node.Metadata.Labels[ZoneLabel] != "eu-1a" {
		t.Errorf("got %v, %v", node, err)
	}
}
