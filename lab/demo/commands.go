package demo

import (
	"bufio"
	"fmt"
	"slices"
	"strings"

	"peerstat/lab/scenario"
)

func (d *demo) help() string {
	example := d.plan.Regions[min(2, len(d.plan.Regions)-1)]
	return fmt.Sprintf("Type `cut %s` to cut a region off, `heal` to bring it back, `regions` to list them, or `quit`.", example)
}

// obey carries out typed commands until the input or the fleet ends.
func (d *demo) obey() {
	lines := bufio.NewScanner(d.Commands)
	for lines.Scan() && d.fleet.Err() == nil {
		words := strings.Fields(strings.ToLower(strings.Trim(lines.Text(), "\ufeff` \t")))
		switch {
		case len(words) == 0:
		case words[0] == "cut" && len(words) == 2:
			d.cutOff(words[1])
		case words[0] == "heal" && len(words) <= 2:
			d.heal()
		case words[0] == "regions":
			d.listRegions()
		case words[0] == "quit" || words[0] == "exit" || words[0] == "q":
			d.quit()
		case words[0] == "help" || words[0] == "?":
			d.sayf("%s", d.help())
		default:
			d.sayf("%.40q is not a command. %s", lines.Text(), d.help())
		}
	}
}

// findRegion returns the index of a region that can be cut off.
func findRegion(s *scenario.Scenario, name string) (int, error) {
	region := slices.Index(s.Regions, strings.ToLower(strings.TrimSpace(name)))
	switch {
	case region < 0:
		return 0, fmt.Errorf("there is no region %.40q: the regions are %s", name, strings.Join(s.Regions, ", "))
	case len(s.Regions) == 1:
		return 0, fmt.Errorf("%s is the only region: a cut needs more nodes", s.Regions[0])
	}
	return region, nil
}

// swapCut cuts off a region unless one already is, or heals if next is -1. It returns the one that was cut off before.
func (d *demo) swapCut(next int) (was int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	was = d.cut
	switch {
	case next < 0:
		d.fleet.Heal()
	case was < 0:
		d.fleet.Cut(scenario.Regions(next))
	default:
		return was
	}
	d.cut = next
	return was
}

func (d *demo) cutOff(name string) {
	region, err := findRegion(d.plan, name)
	if err != nil {
		d.sayf("Nothing was cut: %v.", err)
		return
	}
	if was := d.swapCut(region); was >= 0 {
		d.sayf("%s is already cut off: type `heal` first.", d.plan.Regions[was])
		return
	}
	inside := slices.IndexFunc(d.plan.Nodes, func(n scenario.Node) bool { return n.Region == region })
	outside := slices.IndexFunc(d.plan.Nodes, func(n scenario.Node) bool { return n.Region != region })
	d.sayf("\n%[1]s is cut off from the rest. Each side now answers for itself:\n  dashboard in %[1]s   %s/\n  dashboard outside  %s/",
		d.plan.Regions[region], d.fleet.URL(inside), d.fleet.URL(outside))
}

func (d *demo) heal() {
	if was := d.swapCut(-1); was >= 0 {
		d.sayf("\n%s is connected again.", d.plan.Regions[was])
	} else {
		d.sayf("No region is cut off.")
	}
}

func (d *demo) listRegions() {
	sizes, first := make([]int, len(d.plan.Regions)), make([]int, len(d.plan.Regions))
	for node, n := range slices.Backward(d.plan.Nodes) {
		sizes[n.Region]++
		first[n.Region] = node
	}
	lines := []string{"region  nodes  dashboard"}
	for region, name := range d.plan.Regions {
		lines = append(lines, fmt.Sprintf("%-6s  %5d  %s/", name, sizes[region], d.fleet.URL(first[region])))
	}
	d.sayf("%s", strings.Join(lines, "\n"))
}
