package cli

import (
	"fmt"
	"regexp"
	"strings"

	"peerstat/api"
)

// showWaits says whom a window waits for and how to end that, and what it has had to do without.
func showWaits(s *screen, w *api.Window) {
	if waiting := w.WaitingFor; waiting != nil {
		names, commands := describeWait(waiting.Nodes)
		line := "Waiting for " + countOf(waiting.Count, "node") + " or more"
		if names != nil {
			line += ": " + strings.Join(names, ", ")
		}
		s.linef("%s", line)
		for _, command := range commands {
			s.linef("If gone for good: %s", command)
		}
	}
	if w.WrittenOff > 0 {
		s.linef("Written off: %s, whose undelivered writes the window lacks", countOf(w.WrittenOff, "node"))
	}
	if w.Amended > 0 {
		s.linef("Amended: %s that no window waits for, such as dated ones", countOf(int(w.Amended), "write"))
	}
}

// describeWait takes nodes in order of region, and returns one command for each region.
func describeWait(nodes []api.Awaited) (names, commands []string) {
	for i, n := range nodes {
		if i == 0 || nodes[i-1].Region != n.Region || nodes[i-1].Name == "" {
			commands = append(commands, "peerstat forget --region "+shellWord(n.Region))
		}
		if n.Name == "" {
			names = append(names, "all of "+n.Region)
			continue
		}
		command := &commands[len(commands)-1]
		if strings.HasPrefix(n.Name, "-") && !strings.Contains(*command, " -- ") {
			*command += " --"
		}
		names, *command = append(names, fmt.Sprintf("%s (%s)", n.Name, n.Region)), *command+" "+shellWord(n.Name)
	}
	return names, commands
}

var plainWord = regexp.MustCompile(`^[\w./:@-]+$`)

func shellWord(s string) string {
	if plainWord.MatchString(s) {
		return s
	}
	return "'" + strings.ReplaceAll(s, "'", `'\''`) + "'"
}
