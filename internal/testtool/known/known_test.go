package known

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestOnlyAFailureWithTheSymptomIsExpected(t *testing.T) {
	for name, c := range map[string]struct {
		body      func(*testing.T)
		complaint string
	}{
		"it shows (as known)": {func(t *testing.T) { t.Fatal("counted 30 for 15") }, ""},
		"it panics":           {func(*testing.T) { panic("counted 30 for 15") }, ""},
		"it passes":           {func(t *testing.T) { t.Log("counted 30 for 15") }, "did not show"},
		"it fails otherwise":  {func(t *testing.T) { t.Fatal("no such file") }, "failed without printing"},
		"it does worse too": {func(t *testing.T) {
			t.Error("counted 30 for 15")
			Errorf(t, "lost the file")
		}, "in another way too"},
	} {
		t.Run(name, func(t *testing.T) {
			var complaint string
			run(t, "Double counts", `counted \d+ for 15`, c.body, func(format string, args ...any) { complaint = fmt.Sprintf(format, args...) })
			if os.Getenv(direct) != "" {
				return
			}
			if (complaint == "") != (c.complaint == "") || !strings.Contains(complaint, c.complaint) {
				t.Errorf("the complaint is %q, want %q", complaint, c.complaint)
			}
		})
	}
}
