// Package kubernetes asks a cluster's API server, from inside a pod, for a node's zone.
// That is one request, so it does not link the cluster's client library into every agent.
package kubernetes

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// ZoneLabel is the well-known label that cloud providers put on nodes.
const ZoneLabel = "topology.kubernetes.io/zone"

const (
	timeout = 30 * time.Second
	// maxNode is above the largest object that an API server stores.
	maxNode = 8 << 20
)

// API is a way to an API server.
type API struct {
	// Address is HOST:PORT.
	Address string
	// Account is the folder with a service account's token and ca.crt.
	Account string
}

// Node is what decides whether an agent starts, and in which region.
type Node struct {
	Metadata struct{ Labels map[string]string }
	Spec     struct{ Taints []struct{ Key string } }
}

// obstacles are the taints under which no agent should start. A DaemonSet cannot tolerate all taints but some.
var obstacles = map[string]string{
	"node.cloudprovider.kubernetes.io/uninitialized": "its cloud has not given it a zone yet",
	"ToBeDeletedByClusterAutoscaler":                 "it is being removed",
	"karpenter.sh/disrupted":                         "it is being removed",
}

// Obstacle says why no agent should start on the node now, or returns "".
func (n Node) Obstacle() string {
	for _, taint := range n.Spec.Taints {
		if why := obstacles[taint.Key]; why != "" {
			return why
		}
	}
	return ""
}

// Node reads a node.
func (a API) Node(ctx context.Context, node string) (Node, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := a.get(ctx, "/api/v1/nodes/"+url.PathEscape(node))
	if err != nil {
		return Node{}, err
	}
	defer reply.Body.Close()
	// A refusal is an object too, with a message.
	var object struct {
		Kind, Message string
		Node
	}
	err = json.NewDecoder(io.LimitReader(reply.Body, maxNode)).Decode(&object)
	switch {
	case reply.StatusCode != http.StatusOK:
		return Node{}, fmt.Errorf("the API server replied %s: %q", reply.Status, object.Message)
	case err != nil:
		return Node{}, fmt.Errorf("reading the API server's reply: %w", err)
	case object.Kind != "Node":
		return Node{}, fmt.Errorf("the API server sent a %q, not a node", object.Kind)
	}
	return object.Node, nil
}

func (a API) get(ctx context.Context, path string) (*http.Response, error) {
	token, err := os.ReadFile(filepath.Join(a.Account, "token"))
	if err != nil {
		return nil, fmt.Errorf("the service account: %w", err)
	}
	pem, err := os.ReadFile(filepath.Join(a.Account, "ca.crt"))
	if err != nil {
		return nil, fmt.Errorf("the service account: %w", err)
	}
	trusted := x509.NewCertPool()
	trusted.AppendCertsFromPEM(pem) // with none, the handshake fails and says why
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+a.Address+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	request.Header.Set("Accept", "application/json")
	// A bare transport follows no redirect and uses no proxy, so only the API server sees the token.
	return (&http.Transport{TLSClientConfig: &tls.Config{RootCAs: trusted}, DisableKeepAlives: true}).RoundTrip(request)
}
