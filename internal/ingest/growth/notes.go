package growth

import (
	"fmt"
	"slices"
	"strings"

	"peerstat/internal/agent/local"
)

const maxNotes = 5

// Notes makes one message of the first few things that are wrong. The zero value has none.
type Notes struct {
	notes []string
	more  bool
}

// Add adds a sentence, unless the message has it already.
func (n *Notes) Add(format string, args ...any) {
	if n.more {
		return
	}
	if note := fmt.Sprintf(format, args...); !slices.Contains(n.notes, note) {
		n.more = len(n.notes) == maxNotes
		if !n.more {
			n.notes = append(n.notes, note)
		}
	}
}

func (n *Notes) String() string {
	if n.more {
		return strings.Join(n.notes, ". ") + ". There are more"
	}
	return strings.Join(n.notes, ". ")
}

// Show reports a problem with the message, or withdraws it if the message is empty.
func Show(sink local.Sink, code, message string) {
	if message == "" {
		sink.Resolve(code)
	} else {
		sink.Report(code, message)
	}
}
