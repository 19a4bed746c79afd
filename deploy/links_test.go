package deploy

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestThePackagedDocsLinkOnlyToWhatIsPackaged(t *testing.T) {
	words := regexp.MustCompile(`git ls-files -z (.*) \|`).FindStringSubmatch(read(t, "build"))[1]
	list := `cd .. && shopt -s nullglob && for pattern in ` + words + `; do for found in $pattern; do find "$found"; done; done`
	packaged := strings.Fields(run(t, "bash", "-c", list))
	link, links := regexp.MustCompile(`\]\(([^)#:]+)[)#]`), 0
	for _, page := range packaged {
		if strings.HasPrefix(page, "journal/") || strings.HasPrefix(page, "docs/contributing/") {
			t.Errorf("the packages have %s, which is for contributors", page)
		}
		if path.Ext(page) != ".md" {
			continue
		}
		for _, found := range link.FindAllStringSubmatch(run(t, "sed", "-E", "-f", "unlink.sed", "../"+page), -1) {
			target := path.Join(path.Dir(page), found[1])
			links++
			if !slices.ContainsFunc(packaged, func(file string) bool { return file == target || strings.HasPrefix(file, target+"/") }) {
				t.Errorf("%s links to %s, which the packages lack", page, target)
			}
		}
	}
	if links == 0 {
		t.Error("no link was found")
	}
}
