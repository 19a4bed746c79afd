package cli

import (
	"regexp"
	"testing"
	"time"

	"peerstat/api"
)

func TestANodeThatMayNotHaveAnsweredIsNotShownAsFreeOfProblems(t *testing.T) {
	members := []api.Member{{Name: "a", State: "up"}, {Name: "b", State: "silent"}}
	for unheard, want := range map[int]string{1: `(?m)^a .* -$`, 2: `(?m)^a .* \?$`} {
		s := newScreen()
		showMembers(s, api.Members{Members: members, Health: &api.Health{Unheard: unheard}}, time.Now())
		if text := s.text.String(); !regexp.MustCompile(want).MatchString(text) {
			t.Errorf("with one silent node and %d unheard, the list is\n%s", unheard, text)
		}
	}
}
