package main

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"peerstat/api"
	"peerstat/internal/host/seal"
	"peerstat/internal/testtool"
)

// loopbacks returns this machine's, one of each family that it has.
func loopbacks() []string {
	six, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		return []string{"127.0.0.1"}
	}
	six.Close()
	return []string{"127.0.0.1", "::1"}
}

func portOf(address string) string { return address[strings.LastIndex(address, ":")+1:] }

func TestAnAgentListensOnEveryAddressThatItIsGiven(t *testing.T) {
	t.Parallel()
	spare := listenUDP(t)
	second := "127.0.0.2:" + portOf(spare.LocalAddr().String()) // The port is held on 127.0.0.1, so no other test has it.
	p := newNetwork(t, 1, "--http", "localhost:0", "--statsd", "localhost:0", "--statsd", second).settle().nodes[0]
	targets := []string{second}
	for _, host := range loopbacks() {
		targets = append(targets, net.JoinHostPort(host, portOf(p.Await(t, ` statsd=(\S+)\s`))))
		reply, err := http.Get("http://" + net.JoinHostPort(host, portOf(p.url)) + "/healthz")
		testtool.Must(t, err)
		reply.Body.Close()
	}
	for _, target := range targets {
		conn, err := net.Dial("udp", target)
		testtool.Must(t, err)
		defer conn.Close()
		_, err = conn.Write([]byte("hits:1:2:3|c"))
		testtool.Must(t, err)
	}
	eventually(t, "the lines to every address are counted", func() bool {
		var sum int64
		for _, a := range get[api.History](p, "/v1/history").Answers {
			if hits := a.Counters["hits"].Sum; hits != nil {
				sum += hits.Int64()
			}
		}
		return sum == int64(6*len(targets))
	})
}

func TestEveryTokenFileCounts(t *testing.T) {
	t.Parallel()
	first, second := seal.NewKey(), seal.NewKey()
	p := newNetwork(t, 1, "--read-token-file", writeFile(t, first), "--read-token-file", writeFile(t, second)).nodes[0]
	for _, token := range []string{first, second} {
		if status, body := p.do("GET", "/v1/status", "", "Authorization", "Bearer "+token); status != http.StatusOK {
			t.Error(status, body)
		}
	}
}

func TestASecondValueNeverSilentlyReplacesTheFirst(t *testing.T) {
	t.Parallel()
	for args, cause := range map[string]string{
		"agent --check --bind 127.0.0.1:0 --bind 127.0.0.2:0":     "one value",
		"agent --check --key-file a --key-file b":                 "one value",
		"agent --check --label a=1 --label a=2":                   "once for each key",
		"agent --check --label a=1,a=2":                           "once for each key",
		"agent --check --counter-scale a=10 --counter-scale a=20": "another factor",
		"record --http 127.0.0.1:0 --follow a --follow b":         "one value",
		"forget --http 127.0.0.1:0 --region a --region b":         "one value",
		"answer --http 127.0.0.1:0 --window 1m --window 5m":       "one value",
		"status --http 127.0.0.1:0 --http 127.0.0.2:0":            "one value",
	} {
		if code, text := run(t, nil, strings.Fields(args)...); code != 2 || !strings.Contains(text, cause) {
			t.Errorf("%s: exited with %d and %q, want 2 and %q", args, code, text, cause)
		}
	}
}

// newCertificate returns the PEM of a certificate with a serial number, and of its key.
func newCertificate(t *testing.T, serial int64) (certificate, key []byte) {
	public, private, err := ed25519.GenerateKey(nil)
	testtool.Must(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(serial)}
	certificate, err = x509.CreateCertificate(nil, template, template, public, private)
	testtool.Must(t, err)
	key, err = x509.MarshalPKCS8PrivateKey(private)
	testtool.Must(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
}

func TestARenewedCertificateLoadsByItself(t *testing.T) {
	t.Parallel()
	certificate, key := newCertificate(t, 1)
	certFile, keyFile := writeFile(t, string(certificate)), writeFile(t, string(key))
	p := newNetwork(t, 1, "--https", "127.0.0.1:0", "--tls-cert", certFile, "--tls-key", keyFile).nodes[0]
	served := func() int64 {
		conn, err := tls.Dial("tcp", p.Await(t, ` https=(\S+)\s`), &tls.Config{InsecureSkipVerify: true})
		testtool.Must(t, err)
		defer conn.Close()
		return conn.ConnectionState().PeerCertificates[0].SerialNumber.Int64()
	}
	certificate, key = newCertificate(t, 2)
	testtool.Must(t, os.WriteFile(certFile, certificate, 0o600))
	eventually(t, "half a renewal is reported, and changes nothing", func() bool { return served() == 1 && p.has("tls_reload_failed") })
	testtool.Must(t, os.WriteFile(keyFile, key, 0o600))
	eventually(t, "the new certificate is served", func() bool { return served() == 2 && !p.has("tls_reload_failed") })
}
