package httpapi

import (
	"time"

	"peerstat/internal/figures/summary"
)

// The node keeps a promise, so its size is bounded.
const (
	maxFeederName   = 128
	maxPromisedKeys = 64
)

// silentEpochs is for how long a feeder that has broken its promise is missed: as long as a stopped node is expected back.
const silentEpochs = 6

func (p *parser) promise() (*summary.Promise, error) {
	if p.null() {
		return nil, nil
	}
	var feeder string
	var seconds float64
	var keys []summary.Key
	err := p.object(func(name []byte) (err error) {
		switch string(name) {
		case "feeder":
			feeder, err = p.text()
		case "seconds":
			seconds, err = p.float()
		case "otherwise":
			keys, err = p.keys()
		default:
			err = p.errorf("unknown field: the fields are feeder, seconds and otherwise")
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if feeder == "" || len(feeder) > maxFeederName || len(keys) > maxPromisedKeys {
		return nil, p.errorf("a promise needs a feeder of 1 to %d bytes, and may name %d metrics", maxFeederName, maxPromisedKeys)
	}
	// The prefix keeps a client from replacing the promise of a feeder inside the agent.
	promise := &summary.Promise{
		Feeder: "http " + feeder, Within: time.Duration(min(max(seconds, -86400), 86400) * float64(time.Second)), Further: silentEpochs - 1,
	}
	for _, key := range keys {
		if err := summary.CheckName(key.Kind, key.Name); err != nil {
			return nil, err
		}
		promise.Otherwise = append(promise.Otherwise, &summary.Batch{Missing: []summary.Key{key}})
	}
	return promise, nil
}
