// Package faults holds scripted simulator tests of the shipped engine: one file
// for each theme, and one test for each fault that fleets really have. A test
// asserts the right result for its fault, and then has the checker go through
// every answer of the run.
//
// The tests are seeded. To run them on other fleets, or on the same fleets with other losses:
//
//	go test ./lab/faults -seed 2
//	go test ./lab/faults -luck 2
package faults
