package deploy

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"peerstat/internal/testtool"
)

var (
	fenced      = regexp.MustCompile("(?s)```.*?```")
	heading     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
	// A page links relative to itself. Code, messages and settings name a page of the manual from the root.
	linked = regexp.MustCompile(`\]\(([^)#:\s]*)(?:#([^)\s]+))?\)`)
	named  = regexp.MustCompile(`\b(docs/[\w/-]+\.md)(?:#([\w-]+))?`)
)

func TestEveryLinkAndAnchorResolves(t *testing.T) {
	root, links := os.DirFS(".."), 0
	anchors := map[string][]string{}
	testtool.Must(t, fs.WalkDir(root, ".", func(file string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{".git", "bin", "dist"}, file) {
			return fs.SkipDir
		}
		// The journal's patches and programs are of their own day.
		if err != nil || !entry.Type().IsRegular() || strings.HasPrefix(file, "journal/") && path.Ext(file) != ".md" {
			return err
		}
		text, pattern, folder := read(t, "../"+file), named, "."
		if path.Ext(file) == ".md" {
			text, pattern, folder = fenced.ReplaceAllString(text, ""), linked, path.Dir(file)
		}
		for _, found := range pattern.FindAllStringSubmatch(text, -1) {
			links++
			target, anchor := path.Join(folder, found[1]), found[2]
			if found[1] == "" {
				target = file
			}
			if _, err := fs.Stat(root, target); err != nil {
				t.Errorf("%s links to %s, which does not exist", file, target)
				continue
			}
			if anchor == "" {
				continue
			}
			if anchors[target] == nil {
				anchors[target] = anchorsOf(read(t, "../"+target))
			}
			if !slices.Contains(anchors[target], anchor) {
				t.Errorf("%s links to %s#%s, which is no heading", file, target, anchor)
			}
		}
		return nil
	}))
	if links == 0 {
		t.Error("no link was found")
	}
}

// anchorsOf names a page's headings as GitHub does.
func anchorsOf(page string) (anchors []string) {
	for _, found := range heading.FindAllStringSubmatch(fenced.ReplaceAllString(page, ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(found[1]), ""), " ", "-"))
	}
	return anchors
}
