package purity

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode"

	"golang.org/x/tools/go/packages"
)

var machines = []string{"../../internal/core/..."}

// fusing are the builds in which the compiler may round x*y+z once.
var fusing = map[string][]string{"arm64": {"GOARCH=arm64"}, "amd64-v3": {"GOARCH=amd64", "GOAMD64=v3"}}

func mustLoad(t *testing.T, patterns ...string) []*packages.Package {
	t.Helper()
	loaded, err := load(patterns...)
	if err != nil || len(loaded) < len(patterns) {
		t.Fatalf("loaded %d packages for %v: %v", len(loaded), patterns, err)
	}
	// Opening the files tells the cache of test results that they matter.
	for _, p := range loaded {
		if _, err := os.ReadDir(p.Dir); err != nil {
			t.Fatal(err)
		}
	}
	return loaded
}

func TestMachinesArePure(t *testing.T) {
	for _, p := range mustLoad(t, machines...) {
		for _, f := range inspect(p) {
			t.Errorf("%v is not allowed in a pure package; see docs/architecture.md", f)
		}
	}
}

func TestMachinesHaveNoFusedArithmetic(t *testing.T) {
	pure := mustLoad(t, machines...)
	for name, env := range fusing {
		t.Run(name, func(t *testing.T) {
			for _, place := range fusedLines(t, env, pure) {
				t.Errorf("%s is compiled to a fused multiply-add; write float64(x*y) + z", place)
			}
		})
	}
}

// Error messages are hashed, and %q asks these tables whether to escape a program's text.
func TestUnicodeTablesAreThoseOfTheSemantics(t *testing.T) {
	if want := "15.0.0"; unicode.Version != want {
		t.Fatalf("this Go release has Unicode %s, but semantics 1 quotes text by Unicode %s; "+
			"give the pure packages a quoting function of their own before moving to it", unicode.Version, want)
	}
}

var fusedInstruction = regexp.MustCompile(`\((\S+\.go:\d+)\)\s+V?FN?M(?:ADD|SUB)`)

// assembly returns the compiler's listing of those packages.
func assembly(t *testing.T, env []string, pkgs []*packages.Package) string {
	t.Helper()
	// Go keeps a package and its listing apart, and is silent if its cache has lost the listing. A flag that
	// it has never seen, and that matters only to relative imports, makes it compile the packages afresh.
	build := exec.CommandContext(t.Context(), "go", "build", "-gcflags=-S -D="+rand.Text())
	for _, p := range pkgs {
		build.Args = append(build.Args, p.PkgPath)
	}
	build.Env = slices.Concat(os.Environ(), env, []string{"GOOS=linux", "CGO_ENABLED=0"})
	listing, err := build.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, listing[max(0, len(listing)-2000):])
	}
	for _, p := range pkgs {
		if !bytes.Contains(listing, []byte("# "+p.PkgPath+"\n")) {
			t.Fatalf("the compiler listed no code for %s", p.PkgPath)
		}
	}
	return string(listing)
}

// fusedLines returns the file and line of each fused instruction in those packages.
func fusedLines(t *testing.T, env []string, pkgs []*packages.Package) (places []string) {
	t.Helper()
	for line := range strings.Lines(assembly(t, env, pkgs)) {
		if !strings.Contains(line, "MADD") && !strings.Contains(line, "MSUB") {
			continue
		}
		if match := fusedInstruction.FindStringSubmatch(line); match != nil {
			places = append(places, filepath.Base(match[1]))
		}
	}
	slices.Sort(places)
	return slices.Compact(places)
}

// wanted returns "file:line: text" for each comment of the planted packages that begins with a marker.
func wanted(pkgs []*packages.Package, marker string) (want []string) {
	for _, p := range pkgs {
		for _, file := range p.Syntax {
			for _, comment := range file.Comments {
				if text, ok := strings.CutPrefix(strings.TrimSpace(comment.Text()), marker); ok {
					at := p.Fset.Position(comment.Pos())
					want = append(want, fmt.Sprintf("%s:%d%s", filepath.Base(at.Filename), at.Line, text))
				}
			}
		}
	}
	slices.Sort(want)
	return want
}

func TestPlantedImpuritiesAreFound(t *testing.T) {
	planted := mustLoad(t, "./testdata/impure")
	var got []string
	for _, p := range planted {
		for _, f := range inspect(p) {
			got = append(got, fmt.Sprintf("%s:%d: %s", filepath.Base(f.at.Filename), f.at.Line, f.what))
		}
	}
	want := append(wanted(planted, "want"), "special_s390x.go:1: code for only some platforms")
	slices.Sort(got)
	if !slices.Equal(got, want) {
		t.Errorf("got\n%s\nwant\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
	for name, env := range fusing {
		if got, want := fusedLines(t, env, planted), wanted(planted, "fused"); len(want) == 0 || !slices.Equal(got, want) {
			t.Errorf("%s: got fused instructions at %v, want %v", name, got, want)
		}
	}
}
