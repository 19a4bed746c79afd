package otlp

import (
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestAGRPCSenderIsToldWhenToTryAgain(t *testing.T) {
	w := httptest.NewRecorder()
	grpcTransport{}.fail(w, &refusal{http.StatusServiceUnavailable, "busy"}, 7*time.Second-retrySlack)
	const sevenSeconds = "\x0a\x02\x08\x07"
	for name, want := range map[string]string{
		"grpc-status-details-bin":  "\x08\x0e\x12\x04busy\x1a\x30\x0a\x28type.googleapis.com/google.rpc.RetryInfo\x12\x04" + sevenSeconds,
		"google.rpc.retryinfo-bin": sevenSeconds,
	} {
		if got, err := base64.RawStdEncoding.DecodeString(w.Header().Get(name)); err != nil || string(got) != want || w.Header().Get("grpc-status") != "14" {
			t.Errorf("%s is %q, %v, in %v", name, got, err, w.Header())
		}
	}
}
