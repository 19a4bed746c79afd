package api

import "time"

// Alerts is what the senders of alerts last said, on the node's side of any partition.
type Alerts struct {
	// Firing is sorted by name, and then by age.
	Firing []Alert `json:"firing"`
	// Omitted is how many more are firing. They are sent, but found no room in the list.
	Omitted int `json:"omitted,omitzero"`
	// Errors say which rules could not be evaluated, and which receivers could not be told.
	Errors []string `json:"errors,omitempty"`
}

// Alert is one firing alert. Its name is the label alertname.
type Alert struct {
	Labels map[string]string `json:"labels"`
	// Annotations are left out when many alerts are firing.
	Annotations map[string]string `json:"annotations,omitempty"`
	FiredAt     time.Time         `json:"fired_at"`
}
