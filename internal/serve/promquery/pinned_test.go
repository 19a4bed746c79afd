package promquery

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

// The two subqueries begin at the same step if their ranges are equal.
func TestAnAtThatTheEngineWouldMisplaceIsRefused(t *testing.T) {
	s := newScript(t, steady)
	nested := func(inner string) string {
		return fmt.Sprintf(`max_over_time(max_over_time(sum(rate(%s[1m] @ end()))[%s:1m] @ end())[5m:1m])`, counter, inner)
	}
	s.want(now, nested("4m"), "3")
	if r := s.get("query", "query", nested("5m"), "time", stamp(now)); r.Code != http.StatusBadRequest || !strings.Contains(r.Error, "@ inside a subquery") {
		t.Errorf("the reply is %d: %s%s", r.Code, r.Error, r.Data)
	}
}
