package deploy

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"peerstat/internal/testtool"
)

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	testtool.Must(t, err)
	return string(text)
}

func TestTheRunbookHasThreeCommandsAndTheCausesOfEachAlert(t *testing.T) {
	sections := map[string]string{}
	_, page, _ := strings.Cut(read(t, "../docs/runbook.md"), "\n## Alerts\n")
	for _, section := range strings.Split(page, "\n### ")[1:] {
		name, body, _ := strings.Cut(section, "\n")
		sections[name] = body
	}
	complete := regexp.MustCompile("(?s)\\w.*```sh\n([^\n]+\n){3}```\n\n- ")
	rules := read(t, "prometheus/alerts.yml") + read(t, "prometheus/slo.yml")
	alerts := regexp.MustCompile(`- alert: (\w+)`)
	for _, alert := range alerts.FindAllStringSubmatch(read(t, "prometheus/agent-rules.yml"), -1) {
		if sections[alert[1]] == "" {
			t.Errorf("the runbook lacks %s", alert[1])
		}
	}
	for _, alert := range alerts.FindAllStringSubmatch(rules, -1) {
		if !complete.MatchString(sections[alert[1]]) {
			t.Errorf("the runbook lacks the meaning, three commands or the causes of %s", alert[1])
		}
		delete(sections, alert[1])
	}
	for name := range sections {
		t.Errorf("the runbook has %s, which is no alert", name)
	}
}
