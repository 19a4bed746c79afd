package api

// Catalog lists the metrics that can be asked for. Each name has the sorted names of its labels.
type Catalog struct {
	Gauges        map[string][]string `json:"gauges"`
	Counters      map[string][]string `json:"counters"`
	Distributions map[string][]string `json:"distributions"`
	Histograms    map[string][]string `json:"histograms"`
	Sets          map[string][]string `json:"sets"`
	// Truncated is true when there may be more names than are listed.
	Truncated bool `json:"truncated"`
}
