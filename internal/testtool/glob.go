package testtool

import (
	"path/filepath"
	"testing"
)

// Only returns the path of the one entry in a folder that matches a pattern.
func Only(t testing.TB, dir, pattern string) string {
	t.Helper()
	found, err := filepath.Glob(filepath.Join(dir, pattern))
	if len(found) != 1 {
		t.Fatalf("%s has %q for %s (%v)", dir, found, pattern, err)
	}
	return found[0]
}
