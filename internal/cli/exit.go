package cli

import (
	"fmt"
)

// Exit statuses. Success, and a converged answer, is 0.
const (
	exitFailure      = 1
	exitUsage        = 2
	exitPartial      = 3
	exitNotConverged = 4
	exitUnreachable  = 5
	// exitLost is the agent's status when it could neither hand over nor save its readings.
	exitLost = 6
)

// ExitError ends the program with Code. Err, if not nil, is printed first.
type ExitError struct {
	Code int
	Err  error
}

func (e *ExitError) Error() string {
	if e.Err == nil {
		return fmt.Sprintf("exit status %d", e.Code)
	}
	return e.Err.Error()
}

func (e *ExitError) Unwrap() error { return e.Err }

func usageError(err error) error { return &ExitError{Code: exitUsage, Err: err} }

func usageErrorf(format string, args ...any) error { return usageError(fmt.Errorf(format, args...)) }
