package wal

// Ticket tells what becomes of an entry.
type Ticket struct {
	// Written ends when the entry would outlast the process, and Synced when it would outlast a power cut too.
	// Synced means nothing if Written has failed.
	Written, Synced *Outcome
}

// Outcome is the end of some work on disk, which many entries share.
type Outcome struct {
	done chan struct{}
	err  error
}

func newOutcome() *Outcome { return &Outcome{done: make(chan struct{})} }

// Needless is the ticket of a write that has nothing to log.
var Needless = Ended(nil)

// Ended returns the ticket of an entry that is not logged.
func Ended(err error) Ticket {
	o := newOutcome()
	o.end(err)
	return Ticket{o, o}
}

func (o *Outcome) end(err error) {
	if o != nil {
		o.err = err
		close(o.done)
	}
}

// Done is closed when the work has ended.
func (o *Outcome) Done() <-chan struct{} { return o.done }

// Err returns nil if the work has succeeded, and ErrSlow if it has yet to end.
func (o *Outcome) Err() error {
	if !o.ended() {
		return ErrSlow
	}
	return o.err
}

func (o *Outcome) ended() bool {
	select {
	case <-o.done:
		return true
	default:
		return false
	}
}

// Barrier returns a ticket that is synced once all the entries so far are, recovered ones too.
func (l *Log) Barrier() Ticket {
	if l.dir == nil {
		return noDisk
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return Ticket{Needless.Written, l.nextSync(l.Unsynced)}
}

// nextSync asks for a Sync by one of the tokens.
func (l *Log) nextSync(token chan struct{}) *Outcome {
	if l.next.Synced == nil {
		l.next.Synced, l.askedBy = newOutcome(), nil
	}
	if l.askedBy != l.Unsynced {
		l.askedBy = token
		signal(token)
	}
	return l.next.Synced
}

// Failed reports whether the entry is known to have missed the disk.
func (t Ticket) Failed() bool { return t.Written.failed() || t.Synced.failed() }

func (o *Outcome) failed() bool { return o != nil && o.ended() && o.err != nil }
