package sim

import (
	"strconv"

	"peerstat/internal/figures/summary"
	"peerstat/lab/check"
	"peerstat/lab/scenario"
)

// sets returns those of one write. Members are spelt with the seed, so that each schedule has hashes of its own.
func (m *machine) sets(key int64) map[string][]string {
	s := m.shard.world.s
	if s.Clients == 0 {
		return nil
	}
	prefix, members := strconv.FormatUint(s.Seed, 10)+".", make([]string, s.Clients)
	for i, client := range s.ClientsOf(m.index, key) {
		members[i] = prefix + strconv.Itoa(client)
	}
	return map[string][]string{scenario.ClientSet: members}
}

func distinctOf(m *summary.Metric) check.Distinct {
	if m.Kind != summary.Set {
		return check.Distinct{}
	}
	e := m.Distinct()
	return check.Distinct{Written: int(m.Count()), Value: int(e.Value), Low: int(e.Low), High: int(e.High)}
}
