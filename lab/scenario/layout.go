package scenario

import (
	"cmp"
	"fmt"
	"math"
	"strings"
)

// Layout is a way to spread nodes over the world.
type Layout string

// The layouts. A small fleet leaves some of their regions out.
const (
	// Uneven is 40 regions: the largest holds about a fifth of the nodes, and six hold 1 to 3.
	Uneven Layout = "uneven"
	// Equal is 40 regions of one size.
	Equal Layout = "equal"
	// World puts the nodes where Uneven does, under one region name.
	World Layout = "world"
	// Many is 250 regions of one size, scattered around the 40 cities.
	Many Layout = "many"
	// Packed is 40 regions of one size, five in each of eight cities.
	Packed Layout = "packed"
)

type place struct {
	name     string
	lat, lon float64
}

// cities are named by airport code, in order of falling size under Uneven.
var cities = [...]place{
	{"iad", 38.9, -77.0}, {"fra", 50.1, 8.7}, {"sin", 1.3, 103.8}, {"sjc", 37.3, -121.9},
	{"nrt", 35.7, 139.7}, {"lhr", 51.5, -0.1}, {"gru", -23.6, -46.6}, {"bom", 19.1, 72.9},
	{"syd", -33.9, 151.2}, {"ord", 41.9, -87.6}, {"ams", 52.4, 4.9}, {"hkg", 22.3, 114.2},
	{"dfw", 32.8, -96.8}, {"cdg", 48.9, 2.4}, {"icn", 37.6, 127.0}, {"lax", 34.1, -118.2},
	{"jnb", -26.2, 28.0}, {"mad", 40.4, -3.7}, {"yyz", 43.7, -79.4}, {"dxb", 25.2, 55.3},
	{"sea", 47.6, -122.3}, {"arn", 59.3, 18.1}, {"mia", 25.8, -80.2}, {"cgk", -6.2, 106.8},
	{"waw", 52.2, 21.0}, {"mex", 19.4, -99.1}, {"mxp", 45.5, 9.2}, {"scl", -33.4, -70.7},
	{"ist", 41.0, 29.0}, {"mel", -37.8, 145.0}, {"bog", 4.7, -74.1}, {"los", 6.5, 3.4},
	{"eze", -34.6, -58.4}, {"tpe", 25.0, 121.6}, {"akl", -36.8, 174.8}, {"nbo", -1.3, 36.8},
	{"cpt", -33.9, 18.4}, {"per", -32.0, 115.9}, {"lim", -12.0, -77.0}, {"kef", 64.1, -21.9},
}

// tinyRegions are the sizes of the last cities under Uneven, however large the fleet.
var tinyRegions = [...]int{3, 3, 2, 2, 1, 1}

// lay fills in the regions, the nodes and their places. Sites, if not zero, replaces the layout's number of places.
func (s *Scenario) lay(layout Layout, nodes, sites int) error {
	if layout == Packed && sites == 0 {
		s.pack(nodes)
		return nil
	}
	if layout == Many {
		layout, sites = Equal, cmp.Or(sites, 250)
	}
	places := s.scatter(cmp.Or(sites, len(cities)))
	var sizes []int
	switch {
	case layout == Equal:
		sizes = equalSizes(nodes, len(places))
	case layout != Uneven && layout != World:
		return fmt.Errorf("unknown layout %q: use uneven, equal, world or many, or packed with no sites", layout)
	case sites == 0:
		sizes = unevenSizes(nodes)
	default:
		sizes = siteSizes(nodes, sites)
	}
	s.populate(places, sizes, layout == World)
	return nil
}

// populate puts sizes[i] nodes at places[i].
func (s *Scenario) populate(places []place, sizes []int, oneRegion bool) {
	for i, size := range sizes {
		if size == 0 {
			continue
		}
		at := len(s.places)
		s.places = append(s.places, places[i])
		s.Regions = append(s.Regions, places[i].name)
		region := at
		if oneRegion {
			region = 0
		}
		for n := range size {
			s.addNode(places[i].name, n, region, at)
		}
	}
	if oneRegion {
		s.Regions = []string{"world"}
	}
}

func (s *Scenario) addNode(site string, number, region, place int) {
	s.Nodes = append(s.Nodes, Node{
		// The seed is in the name so that each run has ids, and so clusters, of its own.
		Name: fmt.Sprintf("%s-%04x-%d", site, uint16(scramble(s.Seed)), number), Region: region, Place: place,
		Skew: s.roll(forSkew, uint64(len(s.Nodes)), 0).upTo(clockSpread) - clockSpread/2,
	})
}

func equalSizes(nodes, regions int) []int {
	sizes := make([]int, regions)
	for i := range sizes {
		sizes[i] = (nodes + regions - 1 - i) / regions
	}
	return sizes
}

// unevenSizes sets the tiny regions aside, and shares out the rest by a power
// law whose exponent gives the first region a fifth.
func unevenSizes(nodes int) []int {
	tiny := make([]int, len(tinyRegions))
	if nodes >= 100 {
		for i, size := range tinyRegions {
			tiny[i] = size
			nodes -= size
		}
	}
	return append(powerLaw(nodes, len(cities)-len(tiny), 0.9), tiny...)
}

// siteSizes gives each site a node, and shares out the rest by a power law. Of 400,000 nodes in 4,000 sites, the first has about 5,900 and the last 42.
func siteSizes(nodes, sites int) []int {
	sizes := powerLaw(nodes-sites, sites, 0.6)
	for i := range sizes {
		sizes[i]++
	}
	return sizes
}

func powerLaw(nodes, regions int, exponent float64) []int {
	var whole, sofar float64
	for i := range regions {
		whole += math.Pow(float64(i+1), -exponent)
	}
	sizes, given := make([]int, regions), 0
	for i := range sizes {
		sofar += math.Pow(float64(i+1), -exponent)
		sizes[i] = int(math.Round(float64(nodes)*sofar/whole)) - given
		given += sizes[i]
	}
	return sizes
}

// scatter returns n places: the cities, then made-up ones within 5 degrees of them, which are named as iad2 is.
func (s *Scenario) scatter(n int) []place {
	rng := s.stream(forLayout)
	places := append([]place(nil), cities[:]...)
	for i := len(cities); i < n; i++ {
		near := cities[i%len(cities)]
		places = append(places, place{
			name: fmt.Sprintf("%s%d", near.name, i/len(cities)+1),
			lat:  near.lat + 10*rng.Float64() - 5,
			lon:  near.lon + 10*rng.Float64() - 5,
		})
	}
	return places[:n]
}

// nameByArea renames the regions fra and fra17 to fra/1 and fra/17, which tells agents that they are near each other.
func (s *Scenario) nameByArea() {
	for i, name := range s.Regions {
		city := strings.TrimRight(name, "0123456789")
		s.Regions[i] = city + "/" + cmp.Or(name[len(city):], "1")
	}
}

// kilometres returns the great-circle distance, by the haversine formula.
func kilometres(a, b place) float64 {
	const earthRadius, radians = 6371, math.Pi / 180
	lat, lon := math.Sin((a.lat-b.lat)*radians/2), math.Sin((a.lon-b.lon)*radians/2)
	return 2 * earthRadius * math.Asin(math.Sqrt(lat*lat+math.Cos(a.lat*radians)*math.Cos(b.lat*radians)*lon*lon))
}
