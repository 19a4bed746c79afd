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

var root = os.DirFS("../../..")

// An entry is a row of trigger, effect and remedy, whose effect opens with the title in bold. Other pages have the title in bold anywhere.
const entry, bold = `(?m)^\| [^|]+ \| \*\*(.+?)\.\*\*[^|]* \| [^|]+ \|$`, `\*\*(.+?)\.\*\*`

// titles returns those that a page has from one heading to another, or to its end.
func titles(t *testing.T, page, from, to, pattern string) map[string]bool {
	text, err := fs.ReadFile(root, page)
	testtool.Must(t, err)
	_, section, _ := strings.Cut(string(text), from+"\n")
	section, _, _ = strings.Cut(section, "\n"+to+"\n")
	found := map[string]bool{}
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(section, -1) {
		found[match[1]] = true
	}
	return found
}

func TestTheReadmeHasEachIssueThatGivesAWrongAnswerOrLosesData(t *testing.T) {
	worst := titles(t, "docs/known-issues.md", "# Known issues", "## Late or short answers", entry)
	if listed := titles(t, "README.md", "## Known issues", "## Documentation", bold); !maps.Equal(listed, worst) {
		t.Errorf("the README lists\n%s\n\nand docs/known-issues.md\n%s", lines(listed), lines(worst))
	}
}

func TestTheManualListsExactlyTheIssuesThatHaveTests(t *testing.T) {
	if listed, tested := titles(t, "docs/known-issues.md", "# Known issues", "# ", entry), testedBy(t, "Bug"); !maps.Equal(listed, tested) {
		t.Errorf("docs/known-issues.md lists\n%s\n\nand tests show\n%s", lines(listed), lines(tested))
	}
}

func TestTheManualStatesEachLimitThatHasATest(t *testing.T) {
	listed := titles(t, "docs/limits.md", "# Limits", "# ", bold)
	for title := range testedBy(t, "Limit") {
		if !listed[title] {
			t.Errorf("docs/limits.md lacks %q", title)
		}
	}
}

// testedBy returns the titles that tests pass to a function of this package.
func testedBy(t *testing.T, function string) map[string]bool {
	tested, call := map[string]bool{}, regexp.MustCompile(`known\.`+function+`\(t, "(.+?)",`)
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
	return tested
}

func lines(titles map[string]bool) string {
	return strings.Join(slices.Sorted(maps.Keys(titles)), "\n")
}
