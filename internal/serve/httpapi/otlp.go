package httpapi

// This file has what the server does for OTLP's exporters alone: their standard ports, and HTTP/2 for gRPC.

import (
	"net"
	"net/http"

	"peerstat/internal/host/listen"
	"peerstat/internal/ingest/otlp"
	"peerstat/internal/serve/limits"
)

const (
	// maxStreams is the most requests that an HTTP/2 connection has at once. The Collector sends ten by default.
	maxStreams = 16
	// streamWindow is how much of a body net/http takes in before the handler reads it.
	streamWindow = 64 << 10
)

// http2Config gives each stream a window of its own, so that one which waits for memory holds up no other.
func http2Config() (*http.Protocols, *http.HTTP2Config) {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &protocols, &http.HTTP2Config{
		MaxConcurrentStreams: maxStreams, MaxReadFrameSize: 16 << 10, WriteByteTimeout: clientTimeout,
		MaxReceiveBufferPerStream: streamWindow, MaxReceiveBufferPerConnection: maxStreams * streamWindow,
	}
}

// tlsProtocols is in the order of preference, so only a client that has nothing else, as gRPC's, gets HTTP/2.
var tlsProtocols = []string{"http/1.1", "h2"}

// WithOTLPPorts replaces each address that has no port by two, with those of OTLP/gRPC and OTLP/HTTP.
func WithOTLPPorts(addresses []string) (full []string) {
	for _, address := range addresses {
		if host, isBare := listen.BareHost(address); isBare && host != "" {
			full = append(full, net.JoinHostPort(host, "4317"), net.JoinHostPort(host, "4318"))
		} else {
			full = append(full, address)
		}
	}
	return full
}

// isMisdirected refuses an export that is not of metrics, and any other request that comes where only exports are served.
func isMisdirected(w http.ResponseWriter, r *http.Request) bool {
	switch isExport := otlp.IsExport(r); {
	case isExport && r.URL.Path == limits.EnvoyPath && !connOf(r).exportsOnly:
		return false
	case isExport && r.URL.Path != otlp.Path && r.URL.Path != otlp.GRPCPath:
		otlp.Refuse(w, r, http.StatusNotFound, "no such route: of OTLP this agent takes only metrics, by gRPC or at "+otlp.Path)
	case !isExport && connOf(r).exportsOnly:
		fail(w, http.StatusNotFound, "this port takes only OTLP metrics, by gRPC or POST "+otlp.Path+": the rest is at the agent's --http address")
	case !isExport && r.ProtoMajor == 2:
		fail(w, http.StatusHTTPVersionNotSupported, "HTTP/2 is served only for gRPC and OTLP: use HTTP/1.1")
	default:
		return false
	}
	return true
}
