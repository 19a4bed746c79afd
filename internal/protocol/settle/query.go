package settle

import "errors"

// ErrUnreached is the result of a read that no keeper answered in time.
var ErrUnreached = errors.New("no node that keeps the fleet's history has answered")

// Query asks a shelf's keepers for a stretch of time. The result has a row for each step that has any figures, oldest
// first, whose Start is the step's. A history shelf gives the best of its rows. Any other gives each source apart.
type Query struct {
	Shelf Shelf
	// From and To are in seconds since 1970. The rows that lie wholly between them are read, so an end that cuts
	// a minute takes that minute's Live rows, and one that cuts an hour whose minutes have expired takes none of it.
	From, To int64
	// Step is the seconds that each row of the result adds up, counted from From. Zero gives one row.
	Step int64
	// Metrics are names. None selects all.
	Metrics []string
}
