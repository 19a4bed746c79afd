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
}

// MemberStates are the values of Member's State.
var MemberStates = []string{"up", "silent", "late", "restarted", "stopped", "left"}

// MembersQuery selects members. An empty field selects all.
type MembersQuery struct {
	Region, State, Version string
	// Limit is the most members on the page, or 0 for the agent's default.
	Limit int
	Page  string
}
