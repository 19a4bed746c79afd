package api

import "time"

// Status is a node's account of itself.
type Status struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	// Boot is drawn anew by each process.
	Boot    uint32 `json:"boot"`
	Network string `json:"network"`
	Version string `json:"version"`
	// Bind and Advertise are the UDP addresses in use. A node that peers cannot reach unasked, as behind a NAT,
	// advertises none, and has a Host instead: the peer that passes on what others send it first.
	Bind          string  `json:"bind"`
	Advertise     string  `json:"advertise"`
	Host          string  `json:"host,omitempty"`
	UptimeSeconds float64 `json:"uptime_seconds"`
	// Epoch is the epoch that this node's clock shows as open.
	Epoch        int64   `json:"epoch"`
	EpochSeconds float64 `json:"epoch_seconds"`
	// Ready turns true once an answer has counted this process.
	Ready bool `json:"ready"`
	// Joined is true while peers have confirmed the node's clock, or it is a network by itself.
	Joined bool `json:"joined"`
	// Counted is whether the node takes part in the open epoch.
	Counted bool `json:"counted"`
	// LeftOut says why the latest answer does not count this node, if it is known not to.
	LeftOut string `json:"left_out,omitempty"`
	// Stopping is true after SIGTERM or a leave.
	Stopping bool `json:"stopping"`
	// Contacts are the peers in the node's tables that it believes to be up, and ContactsDown the rest.
	Contacts     int `json:"contacts"`
	ContactsDown int `json:"contacts_down"`
	// Rows is the node's share of the settled view. RowsUntaken are those of its own that no other node is known to have yet.
	Rows        int `json:"rows"`
	RowsUntaken int `json:"rows_untaken"`
	// HistoryReachSeconds is about how far back the node has room for its share, at the last hour's pace. It is absent if it keeps none of that hour.
	HistoryReachSeconds float64 `json:"history_reach_seconds,omitzero"`
	// Loss is the share of round trips that fail.
	Loss float64 `json:"loss"`
	// ClockOffsetSeconds is how far this node's clock is ahead of its peers'.
	ClockOffsetSeconds float64 `json:"clock_offset_seconds"`
	// Seeds are the addresses that the --join names resolve to.
	Seeds []string `json:"seeds"`
	// Keys identifies the loaded keys without revealing them. The first seals.
	Keys []string `json:"keys"`
	// Problems lists what is wrong now, sorted by code.
	Problems []Problem `json:"problems"`
	// Alerts is absent unless some node in reach has rules.
	Alerts *Alerts `json:"alerts,omitzero"`
	// Limits is absent unless the node has some. It names only the first few keys of each.
	Limits *Limits `json:"limits,omitzero"`
	// Drops counts what was discarded since the start, by reason.
	Drops   map[string]uint64 `json:"drops"`
	Traffic Traffic           `json:"traffic"`
	// Latest is the newest answer without its metrics, or the reason why there is none.
	Latest Answer `json:"latest"`
}

// Problem is something that an operator should mend.
type Problem struct {
	// Code is stable, for programs.
	Code string `json:"code"`
	// Message says what is wrong and how to mend it.
	Message string `json:"message"`
}

// Traffic counts gossip since the start. Bytes are UDP payloads; what was received counts only if a key opened it.
type Traffic struct {
	SentDatagrams     uint64 `json:"sent_datagrams"`
	SentBytes         uint64 `json:"sent_bytes"`
	ReceivedDatagrams uint64 `json:"received_datagrams"`
	ReceivedBytes     uint64 `json:"received_bytes"`
	// ReceivedRowBytes is the part of ReceivedBytes that the node got as a replica of the settled view.
	ReceivedRowBytes uint64 `json:"received_row_bytes"`
	// SentBytesByKind splits SentBytes by kind of message. The kinds may change between releases.
	SentBytesByKind map[string]uint64 `json:"sent_bytes_by_kind,omitempty"`
	// LatenessSeconds is the longest that the agent's own timers were overdue in the last minute.
	LatenessSeconds float64 `json:"lateness_seconds"`
}

// Missing lists nodes that were counted once and are not now: those that are expected, and those that have lately stopped or left.
type Missing struct {
	Nodes []Absentee `json:"nodes"`
	// Truncated is true when there may be more.
	Truncated bool `json:"truncated"`
	// MissingRegions have no node counted, so their nodes may be absent from Nodes.
	MissingRegions []Region `json:"missing_regions,omitempty"`
}

// Absentee is one missing node.
type Absentee struct {
	// Name is empty if no node that knows it could be reached. The list is then truncated.
	Name     string    `json:"name"`
	Region   string    `json:"region"`
	LastSeen time.Time `json:"last_seen"`
	// State is "silent", "late", "restarted", "stopped" or "left".
	State string `json:"state"`
	// Reason says in words what is known of why the node is not counted.
	Reason string `json:"reason,omitempty"`
}
