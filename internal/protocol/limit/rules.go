package limit

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"peerstat/internal/base/calendar"
)

// Unlimited is a rate or a quota that denies nothing.
const Unlimited = math.MaxFloat64

// Plan is what one key may use. A zero denies everything.
type Plan struct {
	// Rate is for a second, and Quota for a calendar period.
	Rate, Quota float64
}

// Rule is one named limit, which holds for each key by itself.
type Rule struct {
	Name string
	Plan
	// Per and Zone give the quota's period. They are needed if any key has a quota.
	Per  calendar.Unit
	Zone *time.Location
	// Overrides replace the plan for some keys.
	Overrides map[string]Plan
	// Record asks for the decisions to be written as a counter.
	Record bool
}

func (r *Rule) planOf(key string) Plan {
	if plan, ok := r.Overrides[key]; ok {
		return plan
	}
	return r.Plan
}

// CheckName says what is wrong with a limit's name.
func CheckName(name string) error {
	isOdd := func(r rune) bool {
		return r > unicode.MaxASCII || !unicode.IsLetter(r) && !unicode.IsDigit(r) && !strings.ContainsRune("_-.", r)
	}
	if name == "" || len(name) > MaxName || strings.ContainsFunc(name, isOdd) {
		return fmt.Errorf("a limit's name must be 1 to %d letters, digits, dots, dashes or underscores", MaxName)
	}
	return nil
}

// CheckKey says what is wrong with a key. It never repeats the key, which may be a secret.
func CheckKey(key string) error {
	switch {
	case key == "":
		return errors.New("the key is empty")
	case len(key) > MaxKey:
		return fmt.Errorf("the key has %d bytes, and may have %d: shorten it, or send its hash", len(key), MaxKey)
	case !utf8.ValidString(key):
		return errors.New("the key is not valid UTF-8")
	}
	return nil
}

// versionOf returns a checksum of all that affects decisions. It is zero only for no rules.
func versionOf(rules []Rule) uint32 {
	if len(rules) == 0 {
		return 0
	}
	sum := xxhash.New()
	for _, r := range slices.SortedFunc(slices.Values(rules), func(a, b Rule) int { return cmp.Compare(a.Name, b.Name) }) {
		fmt.Fprintf(sum, "%q %v %q %q\n", r.Name, r.Plan, r.Per, r.Zone)
		for _, key := range slices.Sorted(maps.Keys(r.Overrides)) {
			fmt.Fprintf(sum, "%q %v\n", key, r.Overrides[key])
		}
	}
	return max(uint32(sum.Sum64()), 1)
}

// Subject is what is counted: the rate of one key of a limit, or one period of its quota.
type Subject struct {
	Limit, Key string
	// Ends is the Unix time at which the quota's period ends. It is zero for a rate, and blocked for a key whose plan has a zero.
	Ends int64
}

// blocked is the Ends of a subject that is counted only to be shown. An earlier release takes it for a period that has ended.
const blocked = 1

func (s Subject) isQuota() bool { return s.Ends > blocked }

func (s Subject) compare(o Subject) int {
	if c := cmp.Or(strings.Compare(s.Limit, o.Limit), cmp.Compare(s.Ends, o.Ends)); c != 0 {
		return c
	}
	return strings.Compare(s.Key, o.Key)
}

func (s Subject) hash() uint64 {
	return xxhash.Sum64String(s.Key) ^ 3*xxhash.Sum64String(s.Limit) ^ uint64(s.Ends)*0x9e3779b97f4a7c15
}

// detached returns a copy that keeps no request in memory.
func (s Subject) detached() Subject {
	s.Key = strings.Clone(s.Key)
	return s
}
