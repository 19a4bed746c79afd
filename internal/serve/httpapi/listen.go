package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"peerstat/internal/agent"
	"peerstat/internal/agent/local"
	"peerstat/internal/ingest/relabel"
	"peerstat/internal/serve/render"
)

// ListenConfig says where to serve and whom. Its errors name the flags that the fields stand for.
type ListenConfig struct {
	// Address is HOST:PORT. It may be written as a URL, as clients take it.
	Address string
	// TokenFile holds operators' tokens, which admit everything. Those in ReadTokenFile only read, and
	// those in WriteTokenFile only write readings. With none, Address must be a loopback address.
	TokenFile, ReadTokenFile, WriteTokenFile string
	// NetworkKeyFile holds the keys of gossip, which may not be tokens too.
	NetworkKeyFile string
	// DropLabels are removed from what is written, in epochs of length Epoch.
	DropLabels relabel.Patterns
	Epoch      time.Duration
	// CertFile and KeyFile turn TLS on: at SecureAddress if that is given, and otherwise at Address.
	CertFile, KeyFile string
	SecureAddress     string
}

// Listen opens the port on which Serve will serve a's answers, as view renders them.
func Listen(cfg ListenConfig, a *agent.Agent, view *render.View, log *slog.Logger) (*Server, error) {
	s := newServer(cfg, a, view)
	if (cfg.CertFile == "") != (cfg.KeyFile == "") {
		return nil, errors.New("--tls-cert and --tls-key go together: give both")
	}
	address, https := strings.CutPrefix(strings.TrimSuffix(cfg.Address, "/"), "https://")
	if https && cfg.CertFile == "" {
		return nil, errors.New("--http: https needs --tls-cert and --tls-key")
	}
	switch {
	case cfg.SecureAddress != "" && cfg.CertFile == "":
		return nil, errors.New("--https needs --tls-cert and --tls-key")
	case cfg.SecureAddress != "" && https:
		return nil, errors.New("--http is plain beside --https: take https:// out of it")
	}
	if err := s.loadCredentials(); err != nil {
		return nil, err
	}
	s.conns = &conns{evicted: func() { a.Drop("http_idle_closed", 1) }}
	if err := s.open("--http", strings.TrimPrefix(address, "http://"), cfg.CertFile != "" && cfg.SecureAddress == ""); err != nil {
		return nil, err
	}
	s.listener = s.conns.ports[0]
	if cfg.SecureAddress != "" {
		if err := s.open("--https", strings.TrimPrefix(strings.TrimSuffix(cfg.SecureAddress, "/"), "https://"), true); err != nil {
			return nil, errors.Join(err, s.listener.Close())
		}
		log.Info("serving HTTPS", "https", s.conns.ports[1].Addr().String())
	}
	s.http = &http.Server{
		Handler: s, BaseContext: s.baseContext, ConnContext: withConn, MaxHeaderBytes: maxHeader, IdleTimeout: idleTimeout,
		ReadHeaderTimeout: headTimeout, ReadTimeout: clientTimeout, WriteTimeout: 2 * clientTimeout,
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
	return s, nil
}

// baseContext gives every route, also those that are added to Mux, the means to be charged for what it holds.
func (s *Server) baseContext(net.Listener) context.Context {
	return local.WithQueryReader(s.view.Memory.Over(context.Background()), s.readQuery)
}

// open adds a port.
func (s *Server) open(flag, address string, secure bool) error {
	addr, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return fmt.Errorf("%s: %w: write HOST:PORT", flag, err)
	}
	if !addr.IP.IsLoopback() && len(s.credentials.Load().tokens) == 0 {
		return fmt.Errorf("%s %s can be reached from other machines, so it needs a token: "+
			"make one with `peerstat keygen token` and pass --token-file token, or use 127.0.0.1:%d", flag, address, addr.Port)
	}
	raw, err := net.ListenTCP("tcp", addr)
	if err != nil {
		return fmt.Errorf("%s: %w", flag, err)
	}
	var l net.Listener = port{raw, s.conns}
	if secure {
		l = tls.NewListener(l, &tls.Config{
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &s.credentials.Load().certificate, nil },
		})
	}
	s.conns.ports = append(s.conns.ports, l)
	return nil
}

// Addr returns the address that the server listens on for Address.
func (s *Server) Addr() string { return s.listener.Addr().String() }

// Serve serves until Close, and then returns http.ErrServerClosed.
func (s *Server) Serve() error {
	ended := make(chan error, len(s.conns.ports))
	for _, l := range s.conns.ports {
		go func() { ended <- s.http.Serve(l) }()
	}
	return <-ended
}

// Close gives the replies that are under way at most drain to finish.
func (s *Server) Close(drain time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), drain)
	defer cancel()
	if s.http.Shutdown(ctx) != nil {
		s.http.Close()
	}
	for _, l := range s.conns.ports {
		l.Close()
	}
}
