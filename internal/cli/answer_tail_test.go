package cli

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestATailsTablesHaveTheirOwnStatus(t *testing.T) {
	const figures = `"epoch_seconds": 10, "expected": 9, "gauges": {"ms": {"count": 3, "tail": {"q": 0.99, "from": 29}}}`
	agent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		switch {
		case r.URL.Path == "/v1/names":
			fmt.Fprint(w, `{"gauges": {"ms": []}}`)
		case r.URL.Query().Has("by"):
			fmt.Fprintf(w, `{"status": "partial", "counted": 3, "missing_regions": [{"name": "fra", "expected": 6}], %s}`, figures)
		default:
			fmt.Fprintf(w, `{"status": "converged", "counted": 9, %s}`, figures)
		}
	}))
	defer agent.Close()
	var out strings.Builder
	cmd := answerCommand()
	cmd.SetOut(&out)
	cmd.SetErr(&out)
	cmd.SetArgs([]string{"ms", "--tail", "p99", "--http", agent.URL})
	err := cmd.ExecuteContext(t.Context())
	_, table, _ := strings.Cut(out.String(), "ms by region")
	if exit, is := errors.AsType[*ExitError](err); !is || exit.Code != exitPartial || !strings.Contains(table, "PARTIAL: only 3 of 9") || !strings.Contains(table, "Missing regions: fra") {
		t.Errorf("the command ends with %v, and prints\n%s", err, &out)
	}
}
