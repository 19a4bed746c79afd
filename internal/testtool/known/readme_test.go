package known

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"peerstat/internal/testtool"
)

func TestTheReadmeListsExactlyTheIssuesThatHaveTests(t *testing.T) {
	root := os.DirFS("../../..")
	readme, err := fs.ReadFile(root, "README.md")
	testtool.Must(t, err)
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	listed, tested := map[string]bool{}, map[string]bool{}
	for _, entry := range regexp.MustCompile(`(?m)^- \*\*(.+?)\.\*\*`).FindAllStringSubmatch(section, -1) {
		listed[entry[1]] = true
	}
	call := regexp.MustCompile(`known\.(?:Bug|Race)\(t, "(.+?)",`)
	testtool.Must(t, fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && (path == "bin" || path == ".git") {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, path)
		for _, found := range call.FindAllSubmatch(source, -1) {
			tested[string(found[1])] = true
		}
		return err
	}))
	if !maps.Equal(listed, tested) {
		t.Errorf("the README lists\n%s\n\nand tests show\n%s", lines(listed), lines(tested))
	}
}

func lines(titles map[string]bool) string {
	return strings.Join(slices.Sorted(maps.Keys(titles)), "\n")
}
