package config

// This file reads the rate limits and quotas under limits.

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"peerstat/internal/base/calendar"
	"peerstat/internal/protocol/limit"
)

// maxLimits keeps the status and the page of metrics short.
const maxLimits = 100

func (f *File) addLimit(s setting) error {
	rule := limit.Rule{Plan: limit.Plan{Rate: limit.Unlimited, Quota: limit.Unlimited}, Overrides: map[string]limit.Plan{}}
	var overrides *setting
	keys := f.planKeys(&rule.Plan)
	keys["name"] = f.text(&rule.Name)
	keys["per"] = parsed(f, &rule.Per, calendar.ParseUnit)
	keys["tz"] = parsed(f, &rule.Zone, calendar.Zone)
	keys["record"] = parsed(f, &rule.Record, parseBool)
	keys["overrides"] = func(s setting) error {
		overrides = &s
		return nil
	}
	err := f.keysOf("a limit", s, keys)
	hasRate, hasQuota := rule.Rate != limit.Unlimited, rule.Quota != limit.Unlimited
	if err == nil && overrides != nil && !isNull(overrides.value) {
		err = f.eachKey(*overrides, func(key setting) error {
			if err := limit.CheckKey(key.name); err != nil {
				return f.errorf(key.line, "overrides: %w", err)
			}
			plan := rule.Plan
			err := f.keysOf("an override", key, f.planKeys(&plan))
			rule.Overrides[key.name] = plan
			hasRate, hasQuota = hasRate || plan.Rate != limit.Unlimited, hasQuota || plan.Quota != limit.Unlimited
			return err
		})
	}
	isGiven := func(key string) bool {
		return slices.ContainsFunc(entries(s.value), func(e setting) bool { return e.name == key })
	}
	switch nameErr := limit.CheckName(rule.Name); {
	case err != nil:
		return err
	case nameErr != nil:
		return f.errorf(s.line, "%w", nameErr)
	case slices.ContainsFunc(f.Limits, func(other limit.Rule) bool { return other.Name == rule.Name }):
		return f.errorf(s.line, "there is already a limit named %s", rule.Name)
	case len(f.Limits) == maxLimits:
		return f.errorf(s.line, "there may be %d limits: give keys their own plans with overrides", maxLimits)
	case !hasRate && !hasQuota && !isGiven("rate") && !isGiven("quota"):
		return f.errorf(s.line, "the limit %s needs a rate, such as 50/s, or a quota", rule.Name)
	case rule.Per == "" && (hasQuota || rule.Zone != nil):
		return f.errorf(s.line, "the limit %s needs its quota's period: add per: hour, day, week or month", rule.Name)
	case rule.Per != "" && !hasQuota && !isGiven("quota"):
		return f.errorf(s.line, "the limit %s has per, which is the period of a quota, and no quota", rule.Name)
	}
	rule.Zone = cmp.Or(rule.Zone, time.UTC)
	f.Limits = append(f.Limits, rule)
	return nil
}

func (f *File) planKeys(plan *limit.Plan) map[string]reader {
	return map[string]reader{"rate": parsed(f, &plan.Rate, parseRate), "quota": parsed(f, &plan.Quota, parseQuota)}
}

func parsed[T any](f *File, to *T, parse func(string) (T, error)) reader {
	return f.scalar(func(text string) (err error) {
		*to, err = parse(text)
		return err
	})
}

func parseBool(text string) (bool, error) {
	b, err := strconv.ParseBool(text)
	if err != nil {
		err = errors.New("want true or false")
	}
	return b, err
}

func parseRate(text string) (float64, error) {
	if text == "unlimited" {
		return limit.Unlimited, nil
	}
	number, unit, _ := strings.Cut(text, "/")
	count, err := strconv.ParseFloat(number, 64)
	rate := count / map[string]float64{"s": 1, "m": 60}[unit]
	switch {
	case text == "0":
		return 0, nil
	case err != nil || unit != "s" && unit != "m":
		return 0, errors.New("want a count for a second or a minute, such as 50/s or 600/m, or unlimited; for longer periods use a quota")
	case rate != 0 && !(rate >= 1.0/60 && rate <= limit.MaxRate):
		return 0, errors.New("want 0, or from 1/m to 1e9/s")
	}
	return rate, nil
}

func parseQuota(text string) (float64, error) {
	if text == "unlimited" {
		return limit.Unlimited, nil
	}
	quota, err := strconv.ParseFloat(text, 64)
	if err != nil || quota != math.Trunc(quota) || quota < 0 || quota > limit.MaxAmount {
		return 0, errors.New("want a whole number from 0 to 1e15, or unlimited; its period goes in per")
	}
	return quota, nil
}
