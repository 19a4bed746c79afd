package otlp

// This file lets the server refuse an exporter in OTLP's own form, also where the receiver is never reached.

import (
	"mime"
	"net/http"
	"path"
	"slices"
	"strings"
)

// IsExport reports whether a request is an exporter's, though it may have another signal or a wrong path.
// That is a gRPC call, a POST to a path that ends in a signal's name, or one in an encoding of OTLP's to a path outside /v1/.
func IsExport(r *http.Request) bool {
	switch {
	case r.Method != http.MethodPost:
		return false
	case isGRPC(r), slices.Contains([]string{"metrics", "traces", "logs", "profiles"}, path.Base(r.URL.Path)):
		return true
	}
	return !strings.HasPrefix(r.URL.Path, "/v1/") && formatOf(r) == formatOf(r).orJSON()
}

// Refuse replies with a Status in the request's encoding.
func Refuse(w http.ResponseWriter, r *http.Request, status int, message string) {
	transportOf(r).fail(w, &refusal{status, message}, 0)
}

// formatOf returns a request's media type, which may be neither of OTLP's.
func formatOf(r *http.Request) format {
	media, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	return format(media)
}

func (f format) orJSON() format {
	if f == protobufFormat {
		return f
	}
	return jsonFormat
}
