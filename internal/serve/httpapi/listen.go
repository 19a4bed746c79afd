package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"peerstat/internal/agent"
	"peerstat/internal/agent/local"
	"peerstat/internal/host/listen"
	"peerstat/internal/ingest/relabel"
	"peerstat/internal/serve/render"
)

// ListenConfig says where to serve and whom. Its errors name the flags that the fields stand for.
type ListenConfig struct {
	// Addresses are each HOST:PORT, or a URL, as clients take it. A name stands for all its addresses.
	Addresses []string
	// OTLPAddresses are served as Addresses are, but take only OTLP.
	OTLPAddresses []string
	// TokenFiles hold operators' tokens, which admit everything. Those in ReadTokenFiles only read, and
	// those in WriteTokenFiles only write readings. With none, every address must be a loopback address.
	TokenFiles, ReadTokenFiles, WriteTokenFiles []string
	// NetworkKeyFile holds the keys of gossip, which may not be tokens too.
	NetworkKeyFile string
	// DropLabels are removed from what is written, in epochs of length Epoch.
	DropLabels relabel.Patterns
	Epoch      time.Duration
	// CertFile and KeyFile turn TLS on: at SecureAddresses if there are any, and otherwise at Addresses.
	CertFile, KeyFile string
	SecureAddresses   []string
	// MakeRoom, if not nil, returns once the garbage that is over the memory limit has been collected.
	MakeRoom func()
}

// Listen opens the ports on which Serve will serve a's answers, as view renders them.
func Listen(cfg ListenConfig, a *agent.Agent, view *render.View, log *slog.Logger) (*Server, error) {
	s := newServer(cfg, a, view)
	if (cfg.CertFile == "") != (cfg.KeyFile == "") {
		return nil, errors.New("--tls-cert and --tls-key go together: give both")
	}
	https := slices.ContainsFunc(cfg.Addresses, func(address string) bool { return strings.HasPrefix(address, "https://") })
	switch secure := len(cfg.SecureAddresses) > 0; {
	case len(cfg.Addresses) == 0:
		return nil, errors.New("--http needs an address: write HOST:PORT")
	case https && cfg.CertFile == "":
		return nil, errors.New("--http: https needs --tls-cert and --tls-key")
	case secure && cfg.CertFile == "":
		return nil, errors.New("--https needs --tls-cert and --tls-key")
	case secure && https:
		return nil, errors.New("--http is plain beside --https: take https:// out of it")
	}
	if err := s.loadTokens(); err != nil {
		return nil, err
	}
	if cfg.CertFile != "" {
		if err := s.loadCertificate(); err != nil {
			return nil, err
		}
	}
	s.conns = &conns{evicted: func() {
		a.Drop("http_idle_closed", 1)
		if cfg.MakeRoom != nil { // The closed connection's buffers are no longer charged, but are still in memory.
			cfg.MakeRoom()
		}
	}}
	if err := s.openAll(log); err != nil {
		listen.Close(s.conns.ports)
		return nil, err
	}
	s.returns = returns{addr: s.conns.ports[0].Addr(), conns: make(chan *conn), closed: make(chan struct{})}
	s.conns.ports = append(s.conns.ports, &s.returns)
	s.http = &http.Server{
		Handler: s, BaseContext: s.baseContext, ConnContext: withConn, MaxHeaderBytes: maxHeader, IdleTimeout: idleTimeout,
		ReadHeaderTimeout: headTimeout, ReadTimeout: clientTimeout, WriteTimeout: 2 * clientTimeout,
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
	s.http.Protocols, s.http.HTTP2 = http2Config()
	return s, nil
}

// openAll opens every flag's ports, and then logs all but the first.
func (s *Server) openAll(log *slog.Logger) error {
	allSecure := s.cfg.CertFile != "" && len(s.cfg.SecureAddresses) == 0
	if err := s.open("--http", s.cfg.Addresses, allSecure, port{}); err != nil {
		return err
	}
	plain := len(s.conns.ports)
	if err := s.open("--https", s.cfg.SecureAddresses, true, port{}); err != nil {
		return err
	}
	general := len(s.conns.ports)
	if err := s.open("--otlp", s.cfg.OTLPAddresses, allSecure, port{exportsOnly: true}); err != nil {
		return err
	}
	for _, l := range s.conns.ports[1:plain] {
		log.Info("serving a further address", "address", l.Addr().String())
	}
	for _, l := range s.conns.ports[plain:general] {
		log.Info("serving HTTPS", "https", l.Addr().String())
	}
	for _, l := range s.conns.ports[general:] {
		log.Info("taking OTLP", "otlp", l.Addr().String())
	}
	return nil
}

// baseContext gives every route, also those that are added to Mux, the means to be charged for what it holds.
func (s *Server) baseContext(net.Listener) context.Context {
	return local.WithQueryReader(s.view.Memory.Over(context.Background()), s.readQuery)
}

// open adds a flag's ports, each a copy of p.
func (s *Server) open(flag string, addresses []string, secure bool, p port) error {
	var bare []string
	for _, address := range addresses {
		bare = append(bare, strings.TrimPrefix(strings.TrimPrefix(strings.TrimSuffix(address, "/"), "http://"), "https://"))
	}
	opened, err := listen.All(bare, s.bind)
	if err != nil {
		return fmt.Errorf("%s: %w", flag, err)
	}
	for _, raw := range opened {
		p.Listener, p.owner = raw, s.conns
		var l net.Listener = p
		if secure {
			l = tls.NewListener(l, &tls.Config{GetCertificate: s.currentCertificate, NextProtos: tlsProtocols})
		}
		s.conns.ports = append(s.conns.ports, l)
	}
	return nil
}

func (s *Server) bind(address string) (net.Listener, net.Addr, error) {
	addr, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: write HOST:PORT", err)
	}
	if !addr.IP.IsLoopback() && len(s.credentials.Load().tokens) == 0 {
		return nil, nil, fmt.Errorf("%s can be reached from other machines, so it needs a token: "+
			"make one with `peerstat keygen token` and pass --token-file token, or use 127.0.0.1:%d", address, addr.Port)
	}
	l, err := net.ListenTCP("tcp", addr)
	if err != nil {
		return nil, nil, err
	}
	return l, l.Addr(), nil
}

// Addr returns the first address that the server listens on for Addresses.
func (s *Server) Addr() string { return s.conns.ports[0].Addr().String() }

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
