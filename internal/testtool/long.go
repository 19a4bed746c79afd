package testtool

import (
	"flag"
	"os"
	"testing"
)

// Long skips the test unless PEERSTAT_TEST_LONG=1, or -run has selected it. Call it first in a test that takes over
// two seconds of CPU, or waits for over twenty, unless it is the quick tier's only test of a promise.
//
// The long tests find faults that need a large fleet, many epochs or many seeds. They are off because they take
// hours of CPU. Turn them on before a change to the protocol lands, as .ci/run does. See journal/quick-tests.md.
func Long(t testing.TB) {
	t.Helper()
	if os.Getenv("PEERSTAT_TEST_LONG") != "1" && flag.Lookup("test.run").Value.String() == "" {
		t.Skip("a long test; set PEERSTAT_TEST_LONG=1 to run it")
	}
}
