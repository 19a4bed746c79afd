package summary

import (
	"errors"
	"fmt"
)

// The causes for which a batch is refused. Test for them with errors.Is.
var (
	ErrName     = errors.New("bad name")
	ErrLabel    = errors.New("bad label")
	ErrValue    = errors.New("bad value")
	ErrOverflow = errors.New("overflow")
	ErrLimit    = errors.New("too many metrics")
	ErrFull     = errors.New("no room for new series")
)

// RefusedError says which metric made a batch unacceptable, and why.
type RefusedError struct {
	Key
	Cause  error // ErrName, ErrValue, ErrOverflow, ErrLimit or ErrFull
	Detail string
	// Series is how many have no room, with ErrFull.
	Series int
	// MayPass is set, with ErrFull, if other nodes may have had those series, so that a later try may be taken.
	MayPass bool
}

func (e *RefusedError) Error() string { return fmt.Sprintf("%s: %v: %s", e.Key, e.Cause, e.Detail) }

func (e *RefusedError) Unwrap() error { return e.Cause }

func refuse(key Key, cause error, format string, args ...any) error {
	return &RefusedError{Key: key, Cause: cause, Detail: fmt.Sprintf(format, args...)}
}
