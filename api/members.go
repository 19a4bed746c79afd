package api

import "time"

// Members is a page of the nodes that an answer expects, and of those that have lately stopped or left.
type Members struct {
	// Epoch is that of the answer.
	Epoch int64 `json:"epoch"`
	// Members are sorted by region and name. A later page may have more of the last region.
	Members []Member `json:"members"`
	// Truncated is true when nodes that belong on the page could not be found, or have no name.
	Truncated bool `json:"truncated"`
	// Next is MembersQuery's Page for the next page, or empty if this is the last. A page that has one may be short, or empty.
	Next string `json:"next,omitempty"`
	// Health is absent unless the query asks for Health or Problems.
	Health *Health `json:"health,omitzero"`
}

// Health is what the running nodes have said of themselves, at most 10 s ago. It covers the query's region or else the fleet, and not only the page.
type Health struct {
	// Heard is how many nodes have answered.
	Heard int `json:"heard"`
	// Unheard is how many expected nodes have not. Their releases and problems are unknown.
	Unheard int `json:"unheard"`
	// OtherFormat is true while some agents have another datagram format. They cannot be asked.
	OtherFormat bool `json:"other_format,omitempty"`
	// Versions counts the heard nodes by release, the most common first. It has at most 64.
	Versions []VersionCount `json:"versions"`
	// WithProblems is how many nodes of the query's version have any. That includes an unheard node whose clock a peer finds wrong.
	// Problems counts them by code, the most common first.
	WithProblems int            `json:"with_problems"`
	Problems     []ProblemCount `json:"problems"`
}

// VersionCount is how many nodes run a release.
type VersionCount struct {
	Version string `json:"version"`
	Nodes   int    `json:"nodes"`
}

// ProblemCount is how many nodes have a problem.
type ProblemCount struct {
	Code  string `json:"code"`
	Nodes int    `json:"nodes"`
}

// Member is one node.
type Member struct {
	// Name and Version are empty if no node that knows them could be reached.
	Name    string `json:"name"`
	Region  string `json:"region"`
	Version string `json:"version"`
	// ID is a hash of its region and a hash of its name.
	ID string `json:"id"`
	// State is "up" if the answer counts the node, or else one of Absentee's.
	State string `json:"state"`
	// Reason says in words what is known of why the node is not counted.
	Reason string `json:"reason,omitempty"`
	// LastCounted is the close of the last epoch that is known to have counted it.
	LastCounted time.Time `json:"last_counted,omitzero"`
	// Problems are those of the node's own Status, if the query asks for them. Their messages are empty unless it asks for Problems.
	Problems []Problem `json:"problems,omitempty"`
}

// MemberStates are the values of Member's State.
var MemberStates = []string{"up", "silent", "late", "restarted", "stopped", "left"}

// MembersQuery selects members. An empty field selects all.
type MembersQuery struct {
	Region, State, Version string
	// Health has every node asked for its release and problems. Problems does too, and selects the nodes that have any.
	Health, Problems bool
	// Limit is the most members on the page, or 0 for the agent's default.
	Limit int
	Page  string
}
