// Package layers holds the source to the layout that docs/internals/packages.md describes.
package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const (
	internal = "../../internal"
	module   = "github.com/fanoutdb/fanout/internal/"
	engine   = "github.com/prometheus/prometheus/promql"
)

// folders lists those of internal/. Imports run down this list, never up.
var folders = []string{"lab", "cli", "api", "rules", "query", "ingest", "store", "replica", "cluster", "promql", "storage", "base"}

// barred lists the downward imports that would mix two roles.
var barred = map[string][]string{
	"query":   {"ingest", "store", "replica"}, // a query node knows a store only by the messages in cluster/
	"ingest":  {"store", "replica"},
	"replica": {"promql", "storage"}, // Raft does not know its state machine
}

// A source is one file of a package under internal/, other than a test.
type source struct {
	pkg     string // such as query/cache
	name    string
	syntax  *ast.File
	imports []string
}

func (s source) folder() string { return strings.Split(s.pkg, "/")[0] }

// servesTests reports whether the package exists only for tests, and so may bring both roles together.
func (s source) servesTests() bool { return strings.HasSuffix(s.pkg, "test") && s.pkg != "ingest" }

// isGenerated reports whether `make proto` wrote the file. Its package counts as part of the one above it.
func (s source) isGenerated() bool { return strings.HasSuffix(s.name, ".pb.go") }

func sources(t *testing.T) (all []source) {
	err := fs.WalkDir(os.DirFS(internal), ".", func(name string, d fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case d.Name() == "node_modules" || d.Name() == "testdata":
			return fs.SkipDir
		case path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go"):
			return nil
		}
		syntax, err := parser.ParseFile(token.NewFileSet(), filepath.Join(internal, name), nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		s := source{pkg: path.Dir(name), name: name, syntax: syntax}
		for _, spec := range syntax.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value)
			s.imports = append(s.imports, imported)
		}
		all = append(all, s)
		return nil
	})
	if err != nil || len(all) == 0 {
		t.Fatalf("found %d source files: %v", len(all), err)
	}
	return all
}

func TestImportsRunDownward(t *testing.T) {
	for _, s := range sources(t) {
		if !slices.Contains(folders, s.folder()) {
			t.Errorf("%s is in none of the folders %v", s.name, folders)
		}
		for _, imported := range s.imports {
			pkg, ours := strings.CutPrefix(imported, module)
			folder := strings.Split(pkg, "/")[0]
			switch {
			case !ours || s.servesTests():
			case slices.Index(folders, folder) < slices.Index(folders, s.folder()):
				t.Errorf("%s imports %s, which is above it", s.name, pkg)
			case slices.Contains(barred[s.folder()], folder):
				t.Errorf("%s imports %s, which belongs to another role", s.name, pkg)
			}
		}
	}
}

func TestPromQLDoesNoIO(t *testing.T) {
	for _, s := range sources(t) {
		for _, imported := range s.imports {
			if s.folder() == "promql" && slices.Contains([]string{"os", "net", "net/http", "syscall"}, imported) {
				t.Errorf("%s imports %s", s.name, imported)
			}
		}
	}
}

// Other packages may use the values and the pure functions of Prometheus's promql package.
// The lab and the tests run its engine as their judge.
func TestOnlyUpstreamTouchesTheEngine(t *testing.T) {
	internals := []string{"NewEngine", "Engine", "EngineOpts", "FunctionCalls", "FunctionCall", "EvalNodeHelper", "PreprocessExpr"}
	for _, s := range sources(t) {
		if s.pkg == "promql/upstream" || s.folder() == "lab" || s.servesTests() || !slices.Contains(s.imports, engine) {
			continue
		}
		for node := range ast.Preorder(s.syntax) {
			if e, ok := node.(*ast.SelectorExpr); ok && slices.Contains(internals, e.Sel.Name) {
				if x, ok := e.X.(*ast.Ident); ok && x.Name == "promql" {
					t.Errorf("%s uses promql.%s", s.name, e.Sel.Name)
				}
			}
		}
	}
}

func TestEveryPackageIsOnTheMap(t *testing.T) {
	page, err := os.ReadFile("../../docs/internals/packages.md")
	if err != nil {
		t.Fatal(err)
	}
	seen := map[string]bool{}
	for _, s := range sources(t) {
		if !seen[s.pkg] && !s.servesTests() && !s.isGenerated() && !strings.Contains(string(page), "(../../internal/"+s.pkg+")") {
			t.Errorf("docs/internals/packages.md has no link to internal/%s", s.pkg)
		}
		seen[s.pkg] = true
	}
}
