package agent

import (
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"time"

	"peerstat/api"
	"peerstat/internal/protocol/node"
)

// quietPeriod is how long a problem that comes and goes stays out of the log after an entry.
const quietPeriod = 10 * time.Minute

// notices holds the problems and drops that arise outside the protocol.
// Its keys are constants in the program, which bounds it.
type notices struct {
	log *slog.Logger

	mu       sync.Mutex
	problems map[string]string
	logged   map[string]time.Time
	drops    map[string]uint64
}

func newNotices(log *slog.Logger) *notices {
	return &notices{log: log, problems: map[string]string{}, logged: map[string]time.Time{}, drops: map[string]uint64{}}
}

// Drop counts n discarded things in the status.
func (ns *notices) Drop(reason string, n uint64) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	ns.drops[reason] += n
}

// Report shows a problem in the status, and logs it if it is new.
func (ns *notices) Report(code, message string) {
	ns.mu.Lock()
	_, known := ns.problems[code]
	ns.problems[code] = message
	fresh := !known && time.Since(ns.logged[code]) > quietPeriod
	if fresh {
		ns.logged[code] = time.Now()
	}
	ns.mu.Unlock()
	if fresh {
		ns.log.Warn(message, "problem", code)
	}
}

// Resolve withdraws a problem.
func (ns *notices) Resolve(code string) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	delete(ns.problems, code)
}

// set reports a problem if it is present and withdraws it if not.
func (ns *notices) set(present bool, code, format string, args ...any) {
	if present {
		ns.Report(code, fmt.Sprintf(format, args...))
	} else {
		ns.Resolve(code)
	}
}

func (ns *notices) snapshot() ([]api.Problem, map[string]uint64) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	problems := []api.Problem{}
	for code, message := range ns.problems {
		problems = append(problems, api.Problem{Code: code, Message: message})
	}
	return problems, maps.Clone(ns.drops)
}

// ownProblems returns the problems that the node does not know of itself. The node calls it, so it must not drive the node.
func (a *Agent) ownProblems() (all []node.Problem) {
	a.diagnoseStarvation()
	problems, _ := a.snapshot()
	for _, p := range problems {
		all = append(all, node.Problem(p))
	}
	return all
}

// starvedAbove is more than a healthy agent's timers are ever late, and enough to make its answers late.
const starvedAbove = 500 * time.Millisecond

// diagnoseStarvation reports, or withdraws, that the process does not get to run when it asks to.
func (a *Agent) diagnoseStarvation() {
	late := a.socket.lateness.worst(time.Now())
	a.set(late > starvedAbove, "starved", "this agent's timers ran up to %v late in the last minute, so its host is short of CPU "+
		"or the process was paused. Answers may be late or lack this node. Give it more CPU or a higher priority", late.Round(10*time.Millisecond))
}
