package total

import (
	"bytes"
	"runtime"
	"sync"
	"weak"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/figures/summary"
)

// Pool gives the nodes of one process, as in the simulator, a single copy of each total and of what they derive from it.
// It keeps nothing that no node holds, and is safe for concurrent use. A nil Pool shares nothing.
type Pool struct {
	byDigest sync.Map // of weak.Pointer[Total]
}

// pooled is what a total in a Pool has besides.
type pooled struct {
	pool    *Pool
	derived sync.Map
}

// DecodeFleet is the function of that name, but returns the pool's copy.
func (p *Pool) DecodeFleet(b []byte) (*Total, error) {
	if t := p.find(b); t != nil {
		return t, nil
	}
	t, err := DecodeFleet(b)
	if err != nil {
		return nil, err
	}
	return p.add(t), nil
}

func (p *Pool) find(encoded []byte) *Total {
	if p == nil {
		return nil
	}
	if held, found := p.byDigest.Load(xxhash.Sum64(encoded)); found {
		if t := held.(weak.Pointer[Total]).Value(); t != nil && bytes.Equal(t.encoded, encoded) {
			return t
		}
	}
	return nil
}

// add takes a total that nobody else holds yet, and returns the pool's copy.
func (p *Pool) add(t *Total) *Total {
	if p == nil {
		return t
	}
	if held := p.find(t.encoded); held != nil {
		return held
	}
	t.pooled = &pooled{pool: p}
	held := weak.Make(t)
	p.byDigest.Store(t.Digest, held)
	runtime.AddCleanup(t, func(digest uint64) { p.byDigest.CompareAndDelete(digest, held) }, t.Digest)
	return t
}

// Derived returns what derive does, which must follow from the total as it was made, from T and from the key.
// The nodes that share the total get the same result, so none may change it.
func Derived[T any](t *Total, key uint64, derive func() T) T {
	if t.pooled == nil {
		return derive()
	}
	type typedKey struct{ key uint64 } // Each T has its own.
	result, found := t.pooled.derived.Load(typedKey{key})
	if !found {
		result, _ = t.pooled.derived.LoadOrStore(typedKey{key}, derive())
	}
	return result.(T)
}

// Step is an encoded revision, its shares, and the total that it makes. The caller must not change it.
type Step struct {
	Revision []byte
	Regions  []Region
	Total    *Total
}

// Apply is ReadRevision and then Revise, of the total as it was made.
func (t *Total) Apply(revision []byte) (Step, error) {
	type outcome struct {
		Step
		err error
	}
	t = t.AsMade()
	o := Derived(t, xxhash.Sum64(revision), func() outcome {
		more, err := t.ReadRevision(revision, summary.Decode)
		if err != nil {
			return outcome{err: err}
		}
		next, err := t.Revise(more)
		if err == nil && t.pooled != nil {
			next = t.pooled.pool.add(next)
		}
		return outcome{Step{bytes.Clone(revision), more.Regions, next}, err}
	})
	return o.Step, o.err
}
