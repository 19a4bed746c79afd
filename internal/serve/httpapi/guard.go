package httpapi

import (
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"strings"

	"peerstat/internal/ingest/otlp"
	"peerstat/internal/serve/limits"
	"peerstat/internal/serve/promquery"
)

// needs returns the right that a request takes. A route that is added later and changes
// anything is an operator's unless it is named here.
func needs(r *http.Request) rights {
	switch {
	case strings.HasPrefix(r.URL.Path, profilesPath):
		return operating
	case r.URL.Path == "/v1/exit" || r.URL.Path == limits.Path:
		return writing
	case isRead(r):
		return reading
	case r.URL.Path == "/v1/readings" || otlp.IsExport(r):
		return writing
	}
	return operating
}

// isRead also holds for Prometheus's queries, which its clients post. A decision is no read, since it spends a limit.
func isRead(r *http.Request) bool {
	return r.URL.Path != limits.Path && (r.Method == http.MethodGet || r.Method == http.MethodHead || promquery.Serves(r.URL.Path))
}

func isProbe(r *http.Request) bool {
	return needs(r) == reading && (r.URL.Path == "/healthz" || r.URL.Path == "/readyz")
}

// admit reports whether r may be served, and replies to it if not.
func (s *Server) admit(w http.ResponseWriter, r *http.Request, token digest) bool {
	if fromOtherSite(r) {
		s.deny(w, r, http.StatusForbidden, "http_cross_origin", "requests from other web pages are not served")
		return false
	}
	known := s.credentials.Load()
	if len(known.tokens) == 0 {
		return s.admitLocal(w, r)
	}
	switch has := known.tokens[token]; {
	case has&needs(r) != 0 || isProbe(r):
		return true
	case has == 0:
		// Basic makes a browser ask for the token and then send it with the page's own requests.
		w.Header()["Www-Authenticate"] = []string{`Basic realm="Peerstat: any user name, and a token as the password"`, "Bearer"}
		if r.Header.Get("X-Requested-With") != "" && r.Header.Get("Authorization") != "" {
			// The page says that its token is refused. A prompt would hold the request, and come back at each retry.
			w.Header().Set("Www-Authenticate", "Bearer")
		}
		cause := "missing or wrong token"
		if known.keys[token] {
			cause = "this is the network key, which is no token and must stay secret"
		}
		s.deny(w, r, http.StatusUnauthorized, "http_bad_token",
			cause+`: send "Authorization: Bearer TOKEN" with a line of the agent's --token-file, --read-token-file or --write-token-file`)
	case needs(r) == operating:
		s.deny(w, r, http.StatusForbidden, "http_not_operator", "this takes an operator's token, from the agent's --token-file")
	case has == reading:
		s.deny(w, r, http.StatusForbidden, "http_read_only_token", "this token only reads: writing takes one from the agent's --write-token-file or --token-file")
	default:
		s.deny(w, r, http.StatusForbidden, "http_write_only_token", "this token only writes: reading takes one from the agent's --read-token-file or --token-file")
	}
	return false
}

// deny refuses a request in the form that its client reads.
func (s *Server) deny(w http.ResponseWriter, r *http.Request, status int, reason, message string) {
	if !otlp.IsExport(r) {
		s.refuse(w, status, reason, message)
		return
	}
	s.agent.Drop(reason, 1)
	otlp.Refuse(w, r, status, message)
}

// admitLocal is admit for an agent that has no tokens.
func (s *Server) admitLocal(w http.ResponseWriter, r *http.Request) bool {
	// A page whose own name has been pointed at 127.0.0.1 is same-origin to the
	// browser. Only the Host header gives it away.
	if !loopbackHost(r.Host) {
		s.deny(w, r, http.StatusForbidden, "http_foreign_host",
			"without a token only localhost and loopback addresses are served: use one in the URL, or start the agent with --token-file")
		return false
	}
	if needs(r) != operating {
		return true
	}
	if !s.queue(w, r, s.lookups, 1) {
		return false
	}
	user, err := clientUser(connOf(r))
	s.lookups.Release(1)
	switch {
	case err != nil:
		s.deny(w, r, http.StatusForbidden, "http_not_operator",
			"the agent cannot tell which user is asking ("+err.Error()+"): start it with --token-file, and give that token")
	case user != 0 && user != os.Geteuid():
		s.deny(w, r, http.StatusForbidden, "http_not_operator",
			"only the agent's own user or root may do this: use sudo, or start the agent with --token-file and give that token")
	default:
		return true
	}
	return false
}

func tokenOf(r *http.Request) string {
	if _, password, ok := r.BasicAuth(); ok {
		return password
	}
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

// fromOtherSite reports whether a browser sent r for a page that this agent did not serve.
// Unlike http.CrossOriginProtection it covers GET, which can hold a connection or start
// a fetch across the fleet. A link to the dashboard may be followed from anywhere.
func fromOtherSite(r *http.Request) bool {
	switch r.Header.Get("Sec-Fetch-Site") {
	case "same-origin", "none":
		return false
	case "":
		origin := r.Header.Get("Origin")
		if origin == "" {
			return false
		}
		u, err := url.Parse(origin)
		return err != nil || u.Host != r.Host
	default:
		return r.Method != http.MethodGet || r.URL.Path != "/" || r.Header.Get("Sec-Fetch-Dest") != "document"
	}
}

// loopbackHost reports whether a Host header names this machine in a way that no DNS server controls.
func loopbackHost(hostport string) bool {
	host := (&url.URL{Host: hostport}).Hostname()
	if addr, err := netip.ParseAddr(host); err == nil {
		return addr.IsLoopback()
	}
	// HTTP/1.0 probes send no Host, and browsers always do.
	return host == "" || strings.EqualFold(strings.TrimSuffix(host, "."), "localhost")
}
