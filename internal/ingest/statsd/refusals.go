package statsd

import (
	"errors"
	"fmt"
	"time"

	"peerstat/internal/agent/local"
	"peerstat/internal/figures/summary"
)

// A refusal is why a line was not recorded. Its reason is the key in the status's drops.
// One with no advice was asked for, and is no loss.
type refusal struct{ reason, advice string }

var (
	malformed       = &refusal{"statsd_malformed", "a line must be NAME:VALUE|TYPE, then optionally |@RATE and |#TAGS"}
	tagOrValue      = &refusal{"statsd_ambiguous_colon", "a colon may be part of a tag in the name, or of the value; put the tags after |#, or send one value a line"}
	portOrValue     = &refusal{"statsd_ambiguous_colon", "the number between the colons may end the name or be a value; use _ in a name, or send one value a line"}
	unsupported     = &refusal{"statsd_unsupported_type", "only the types g, c, ms, h, d and s are taken"}
	badValue        = &refusal{"statsd_bad_value", "a value must be a finite number, and a counter's below 2^63"}
	badRate         = &refusal{"statsd_bad_rate", "a sample rate must be from 0.000001 to 1"}
	sampledSet      = &refusal{"statsd_sampled_set", "a sample does not tell how many different members a set has; send them all"}
	negativeCounter = &refusal{"statsd_negative_counter", "counters only go up; send a gauge instead"}
	noBase          = &refusal{"statsd_gauge_delta_without_base", "a signed gauge value is a change, and this gauge has not been set since the agent started or last lost a line; send it unsigned first, or pass --statsd-signs values"}
	ambiguousGauge  = &refusal{"statsd_ambiguous_gauge", "some clients mean a decrease by this and others a negative value; pass --statsd-signs changes or --statsd-signs values"}
	mergedGauge     = &refusal{"statsd_merged_gauge", "--drop-label has made two series of this gauge one, and gauges do not add up; drop the label from other metrics only, as METRIC:LABEL"}
	sharedGauge     = &refusal{"statsd_shared_gauge", "several senders set this gauge, and each would replace the others' value; give each a tag of its own, such as #pod:NAME"}
	repeatedTag     = &refusal{"statsd_repeated_tag", "a tag has two values, and a label has one; rename either, or pass --drop-label"}
	timestamped     = &refusal{"statsd_timestamped", "its timestamp is not in the open epoch"}
	late            = &refusal{"statsd_late", "the agent was held up until the epoch in which this arrived had closed"}
	overflow        = &refusal{"statsd_overflow_datagrams", "they came faster than the agent reads; put more lines in each, sample, or raise net.core.rmem_max"}
	socketFull      = &refusal{"statsd_socket_full", "the Unix socket may have had no room, and most senders then drop them, or one had over 64 KiB; put more lines in each, or raise net.unix.max_dgram_qlen and net.core.wmem_default"}
	anonymousGauge  = &refusal{"statsd_anonymous_gauge", "the agent cannot see which process set this gauge, and so whether several do; run it in the host's PID namespace, set DD_ENTITY_ID for the sender, or use UDP"}
	unwanted        = &refusal{reason: "statsd_unwanted"}
	// Datadog's libraries report on themselves by default, in dozens of counters that nobody asked for.
	telemetry = &refusal{reason: "statsd_client_telemetry"}
)

// refusalOf explains the node's refusal.
func refusalOf(err error) *refusal {
	reason := "statsd_not_taken"
	switch {
	case errors.Is(err, summary.ErrName):
		reason = "statsd_bad_name"
	case errors.Is(err, summary.ErrLabel):
		reason = "statsd_bad_tag"
	case errors.Is(err, summary.ErrLimit):
		reason = "statsd_too_many_metrics"
	case errors.Is(err, summary.ErrFull):
		reason = "statsd_metric_full"
	}
	return &refusal{reason, err.Error()}
}

const (
	// problemLife is how long a refusal is explained in the status.
	problemLife = time.Minute
	problemCode = "statsd_refused"
)

// refusals keeps the status's account of what was not recorded.
type refusals struct {
	sink      local.Sink
	counts    map[string]uint64 // not yet in the status
	explained time.Time         // zero if no problem is shown
}

// add counts refusals, and explains at most one in each problemLife.
func (r *refusals) add(why *refusal, n uint64, line []byte) {
	r.counts[why.reason] += n
	if !r.explained.IsZero() || why.advice == "" {
		return
	}
	what := "StatsD datagrams were lost"
	if line != nil {
		what = fmt.Sprintf("%.80q was refused from StatsD", string(line))
	}
	r.explained = time.Now()
	r.sink.Report(problemCode, what+": "+why.advice)
}

func (r *refusals) flush() {
	for reason, n := range r.counts {
		r.sink.Drop(reason, n)
	}
	clear(r.counts)
	if !r.explained.IsZero() && time.Since(r.explained) >= problemLife {
		r.explained = time.Time{}
		r.sink.Resolve(problemCode)
	}
}
