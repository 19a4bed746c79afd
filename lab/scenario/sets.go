package scenario

// ClientSet is the set that nodes write if the scenario has Clients.
const ClientSet = "clients"

// WithSets returns the same schedules with a set in every write. Its size ranges from a few members, which sketches
// list, to so many that each node's needs registers.
func WithSets(draw func(seed uint64) *Scenario) func(uint64) *Scenario {
	return func(seed uint64) *Scenario {
		s := draw(seed)
		s.Clients, s.Thorough = oneOf(s.stream(forClients), 2, 40, 300, 1500), true
		if s.Settlement != nil {
			s.Clients = 1 + s.Clients/10
			s.Settlement.SeriesShardBytes *= 32 // Tiny series shards would otherwise number 64, which takes minutes to simulate.
		}
		return s
	}
}

// ClientPool is how many clients there are. Nodes and epochs share many of theirs.
func (s *Scenario) ClientPool() int { return 4 * s.Clients * len(s.Nodes) }

// ClientsOf returns the members of one of a node's writes. The key is its epoch, or in a test of settlement its time.
func (s *Scenario) ClientsOf(node int, key int64) []int {
	d, clients := s.roll(forClients, uint64(node)+1, uint64(key)), make([]int, s.Clients)
	for i := range clients {
		clients[i] = int(d.unit() * d.unit() * float64(s.ClientPool()))
	}
	return clients
}
