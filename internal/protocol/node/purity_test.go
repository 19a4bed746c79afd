package node_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"os/exec"
	"path"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

var (
	// Package net/netip only holds addresses, and math/rand/v2 is judged by its uses.
	bannedImport = regexp.MustCompile(`^(net|net/http.*|os|os/.*|syscall|golang.org/x/(sys|net)/.*|log|log/slog|context|math/rand|crypto/rand|hash/maphash)$`)
	bannedUse    = regexp.MustCompile(`^(time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)|sync\.WaitGroup|fmt\.Print.*|rand\..*)$`)
	seededUse    = regexp.MustCompile(`^rand\.(Rand|New|NewPCG)$`)
)

// impurities lists what in a file would make the simulator's runs differ from the agent's, or from each other.
func impurities(t *testing.T, name string, source any) (found []string) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, name, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	note := func(at ast.Node, what string) { found = append(found, files.Position(at.Pos()).String()+": "+what) }
	packages := map[string]string{}
	for _, spec := range file.Imports {
		imported, _ := strconv.Unquote(spec.Path.Value)
		if bannedImport.MatchString(imported) {
			note(spec, "imports "+imported)
		}
		known := path.Base(strings.TrimSuffix(imported, "/v2"))
		if spec.Name != nil {
			packages[spec.Name.Name] = known
		} else {
			packages[known] = known
		}
	}
	ast.Inspect(file, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.GoStmt:
			note(n, "starts a goroutine")
		case *ast.SelectorExpr:
			if from, ok := n.X.(*ast.Ident); ok {
				if use := packages[from.Name] + "." + n.Sel.Name; bannedUse.MatchString(use) && !seededUse.MatchString(use) {
					note(n, "uses "+use)
				}
			}
		}
		return true
	})
	return found
}

func TestTheProtocolTouchesNoClockSocketOrGoroutine(t *testing.T) {
	const list = `{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	out, err := exec.Command("go", "list", "-deps", "-f", list, "peerstat/internal/protocol/node", "peerstat/internal/protocol/rollcall").Output()
	if err != nil || !strings.Contains(string(out), "/link/") {
		t.Fatalf("go list: %v\n%s", err, out)
	}
	for name := range strings.Lines(string(out)) {
		if name = strings.TrimSpace(name); name != "" {
			for _, found := range impurities(t, name, nil) {
				t.Error(found)
			}
		}
	}
}

func TestImpuritiesAreFound(t *testing.T) {
	const source = `package p
		import ("net"; "math/rand/v2"; clock "time")
		func f(r *rand.Rand) { go net.Dial("", ""); clock.Now(); rand.IntN(r.IntN(2)) }`
	if found := impurities(t, "p.go", source); len(found) != 4 {
		t.Errorf("found %q", found)
	}
}
