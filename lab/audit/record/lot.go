package record

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Role names nodes by the work that the public lot gives them in an epoch.
type Role string

// The roles. Those of a region or a cell are in the region of the step's first node.
const (
	Roots      Role = "roots"      // the root, its deputy and the next in line
	Candidates Role = "candidates" // those and the ones that would stand in for them, up to 20
	Carriers   Role = "carriers"   // the region's two parents and the next in line
	Cell       Role = "cell"       // the same three of that node's cell
	Branch     Role = "branch"     // the same three of the cluster above that cell, which in a small region is all of it
	Gateways   Role = "gateways"   // the same three of the root's region, to which that node's region sends
)

const (
	parents            = 2
	carriersPerCluster = parents + 1
	bestCandidates     = 20
	cellSize           = 20 // a larger cluster is halved
	stride             = 3  // how many bits wider each cluster above a cell is
	regionsPerGateway  = 7
	headlineBias       = 3  // the power of a region's size by which its odds go
	term               = 64 // epochs for which a draw lasts
)

// Lot is the audit's own copy of the draw for one lane of one epoch.
type Lot struct {
	Plan  *Plan
	Epoch int64
	Lane  int // 0 for the headline; series shard i of n is n + i
}

// Holding returns the nodes that have a role, best first.
func (l Lot) Holding(role Role, near int) []int {
	var ranked []int
	switch role {
	case Carriers:
		ranked = l.nearest(near, 0, l.point(near))
	case Cell:
		ranked = l.cluster(near, l.cellDepth(near))
	case Branch:
		ranked = l.cluster(near, max(l.cellDepth(near)-stride, 0))
	case Gateways:
		root := l.candidates()[0]
		ranked = l.nearest(root, 0, l.gatewayPoint(near, root))
	case Roots:
		ranked = l.candidates()
	case Candidates:
		ranked = l.candidates()
		return ranked[:min(len(ranked), bestCandidates)]
	}
	return ranked[:min(len(ranked), carriersPerCluster)]
}

func (l Lot) cellDepth(node int) (depth int) {
	for size := l.Plan.Regions[l.Plan.Region(node)]; size > cellSize; size /= 2 {
		depth++
	}
	return depth
}

// cluster ranks those that share depth bits with a node. It leaves out two of the best for each wider cluster that they carry, since no node carries two levels.
func (l Lot) cluster(node, depth int) []int {
	ranked, distance := l.nearest(node, depth, l.point(node)), l.nodeHash(node)^l.point(node)
	for wider := depth; wider > 0 && len(ranked) > 2*parents; ranked = ranked[parents:] {
		wider = max(wider-stride, 0)
		if bits.LeadingZeros64(distance<<wider) < depth-wider {
			break
		}
	}
	return ranked
}

// gatewayPoint is the point in the root's region to which a node's region sends. Regions are dealt into groups in the order of their hashes.
func (l Lot) gatewayPoint(node, root int) uint64 {
	groups := len(l.Plan.Regions) / regionsPerGateway
	if groups < 2 || l.Lane != 0 {
		return l.point(root)
	}
	place := 0
	for region := range l.Plan.Regions {
		if l.regionHash(l.Plan.First(region)) < l.regionHash(node) {
			place++
		}
	}
	return ^l.point(root) ^ bits.Reverse64(uint64(place%groups))
}

func (l Lot) candidates() []int {
	var regions [][]int
	for region := range l.Plan.Regions {
		first := l.Plan.First(region)
		regions = append(regions, l.nearest(first, 0, l.point(first)))
	}
	variate := func(nodes []int) float64 {
		uniform := (float64(mix(uint64(l.Epoch/term), l.regionHash(nodes[0]), uint64(l.Lane))>>11) + 0.5) / (1 << 53)
		scale := bits.Len(uint(len(nodes)))
		if l.Lane == 0 {
			scale *= headlineBias
		}
		return math.Ldexp(-math.Log(uniform), -scale)
	}
	slices.SortFunc(regions, func(a, b []int) int { return cmp.Compare(variate(a), variate(b)) })
	return slices.Concat(regions...)
}

// point is the hash that the best node of a node's region is nearest to.
func (l Lot) point(node int) uint64 {
	hash := l.regionHash(node)
	return mix((uint64(l.Epoch)+hash%term)/term, hash, 0)
}

// nearest orders the cluster that shares depth bits with a node by distance from a point.
func (l Lot) nearest(node, depth int, point uint64) (nodes []int) {
	region, distance := l.Plan.Region(node), map[int]uint64{}
	for i := range l.Plan.Regions[region] {
		other := l.Plan.First(region) + i
		if bits.LeadingZeros64(l.nodeHash(other)^l.nodeHash(node)) >= depth {
			nodes, distance[other] = append(nodes, other), l.nodeHash(other)^point
		}
	}
	slices.SortFunc(nodes, func(a, b int) int { return cmp.Compare(distance[a], distance[b]) })
	return nodes
}

func (l Lot) nodeHash(node int) uint64 {
	return xxhash.Sum64String(l.Plan.RegionName(node) + "\x00" + NodeName(node))
}

func (l Lot) regionHash(node int) uint64 {
	return xxhash.Sum64String(l.Plan.RegionName(node)) & math.MaxUint32
}

func mix(numbers ...uint64) uint64 {
	var text []byte
	for _, n := range numbers {
		text = binary.BigEndian.AppendUint64(text, n)
	}
	return xxhash.Sum64(text)
}
