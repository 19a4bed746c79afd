package httpapi

import (
	"crypto/tls"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// rereadAfter is how long handshakes use a certificate before one reads its files again.
const rereadAfter = time.Second

// certificate is the last good one. Handshakes renew it, so an idle agent does no work for it.
type certificate struct {
	current atomic.Pointer[tls.Certificate]
	// reading is held by the handshake that reads the files, and guards read.
	reading sync.Mutex
	read    time.Time
}

func (s *Server) loadCertificate() error {
	pair, err := tls.LoadX509KeyPair(s.cfg.CertFile, s.cfg.KeyFile)
	if err != nil {
		return fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	s.certificate.current.Store(&pair)
	s.agent.Resolve("tls_reload_failed")
	return nil
}

// renewCertificate leaves the old certificate in force if the files are bad, or only half renewed.
func (s *Server) renewCertificate() {
	if err := s.loadCertificate(); err != nil {
		s.agent.Report("tls_reload_failed", fmt.Sprintf("the old certificate stays in force: %v", err))
	}
}

// currentCertificate never fails.
func (s *Server) currentCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c := &s.certificate
	if c.reading.TryLock() {
		defer c.reading.Unlock()
		if time.Since(c.read) >= rereadAfter {
			s.renewCertificate()
			c.read = time.Now()
		}
	}
	return c.current.Load(), nil
}
