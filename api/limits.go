package api

import "time"

// Headers of GET /v1/allow.
const (
	// KeyHeader gives the key in place of the parameter, for a proxy that cannot escape it.
	KeyHeader = "Peerstat-Key"
	// OverHeader comes with status 429, and has an Over.
	OverHeader = "Peerstat-Over"
)

// Over says which part of a limit has denied a request.
type Over string

// The parts of a limit.
const (
	OverRate  Over = "rate"
	OverQuota Over = "quota"
)

// Limits is a node's rate limits and quotas, and the keys that are near or over them on its side of any partition.
type Limits struct {
	// Limits is sorted by name.
	Limits []Limit `json:"limits"`
	// Version is a checksum of this node's limits. Versions has those of all nodes that have any, the most common first.
	Version  string          `json:"version,omitempty"`
	Versions []LimitsVersion `json:"versions"`
	// Epoch is the one whose counts the node goes by. It is absent while the node has none, and limits each key by itself.
	Epoch int64 `json:"epoch,omitzero"`
	// Nodes is how many that epoch's answer counted. Partial is set if enough others were out of reach for the limits to allow for them.
	Nodes   int  `json:"nodes,omitzero"`
	Partial bool `json:"partial,omitzero"`
	// Omitted is how many keys are near or over their limits, and find no room in the fleet's tables.
	Omitted int `json:"omitted,omitzero"`
}

// LimitsVersion is one set of limits, and the nodes that have it.
type LimitsVersion struct {
	Version string `json:"version"`
	Nodes   int    `json:"nodes"`
	// Example names one of them.
	Example string `json:"example"`
}

// Limit is one named limit.
type Limit struct {
	Name string `json:"name"`
	// Rate, for a second, and Quota are those of a key with no override. Either is absent if it is unlimited.
	Rate  *float64 `json:"rate,omitempty"`
	Quota *float64 `json:"quota,omitempty"`
	// Per and Zone give the quotas' period, and Resets is when the present one ends.
	Per       string    `json:"per,omitempty"`
	Zone      string    `json:"tz,omitempty"`
	Resets    time.Time `json:"resets,omitzero"`
	Overrides int       `json:"overrides"`
	// These count this process's decisions.
	Allowed   uint64 `json:"allowed"`
	OverRate  uint64 `json:"over_rate"`
	OverQuota uint64 `json:"over_quota"`
	// Throttled and Spent count the fleet's keys that are so, listed here or not.
	Throttled int `json:"throttled"`
	Spent     int `json:"spent"`
	// Rates and Quotas are the keys that are near or over their limits, furthest over first.
	Rates  []KeyRate  `json:"rates"`
	Quotas []KeyQuota `json:"quotas"`
	// More is how many further keys those two leave out.
	More int `json:"more,omitzero"`
}

// KeyRate is a key's traffic across the fleet in one epoch. Its figures are for a second.
type KeyRate struct {
	Key      string  `json:"key"`
	Rate     float64 `json:"rate"`
	Demand   float64 `json:"demand"`
	Admitted float64 `json:"admitted"`
	// Pass is the share of its requests that the fleet admits now. Under 1 the key is throttled.
	Pass float64 `json:"pass"`
}

// KeyQuota is what a key has used of its quota in the present period.
type KeyQuota struct {
	Key   string  `json:"key"`
	Quota float64 `json:"quota"`
	Used  float64 `json:"used"`
	// Estimated is set if Used includes what the nodes that are out of reach usually admit.
	Estimated bool `json:"estimated,omitzero"`
}
