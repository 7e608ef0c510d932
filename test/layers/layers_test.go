package layers

import (
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
)

const module = "github.com/reprise-grid/reprise/"

// mayImport lists, for each layer, the other layers or single packages that it may import.
// All may import generated code, and the public API and client.
var mayImport = map[string][]string{
	"core":     {},
	"platform": {"core"},
	"history":  {"core", "platform", "journal", "replay", "script/record"},
	"replay":   {"core", "platform/contain", "platform/format", "platform/pki", "platform/slack", "journal/history", "script/record"},
	"journal":  {"core", "platform"},
	"exec":     {"core", "platform", "history/cache", "journal"},
	"device":   {"core", "platform", "journal/producer", "journal/replies"},
	"api":      {"core", "platform", "history", "journal", "replay", "script/record"},
	"node":     {"core", "platform", "history", "journal", "replay", "exec", "device", "api", "script/runner", "script/packages"},
	"lab":      {"core", "platform", "history", "journal", "replay", "exec", "device", "api", "node"},
	"cli":      {"core", "platform", "history", "journal", "replay", "exec", "device", "api", "node", "lab", "script"},
	"script":   {"core/hosting", "platform"},
}

func allowed(importer, imported string) bool {
	layer, _, _ := strings.Cut(importer, "/")
	others, known := mayImport[layer]
	within := func(folder string) bool { return strings.HasPrefix(imported+"/", folder+"/") }
	return within("gen") || within(layer) || known && slices.ContainsFunc(others, within)
}

func TestLayersImportOnlyWhatTheyMay(t *testing.T) {
	all, err := packages.Load(&packages.Config{Mode: packages.NeedName | packages.NeedImports | packages.NeedFiles}, module+"internal/...")
	if err != nil || len(all) < len(mayImport) {
		t.Fatalf("loaded %d packages: %v", len(all), err)
	}
	for _, p := range all {
		// Opening the files tells the cache of test results that they matter.
		if _, err := os.ReadDir(p.Dir); err != nil {
			t.Fatal(err)
		}
		importer := strings.TrimPrefix(p.PkgPath, module+"internal/")
		for path := range p.Imports {
			if imported, ours := strings.CutPrefix(path, module+"internal/"); ours && !allowed(importer, imported) {
				t.Errorf("%s may not import %s", importer, imported)
			}
		}
	}
}

func TestAWrongImportIsFound(t *testing.T) {
	for _, wrong := range [][2]string{{"core/cell", "platform/disk"}, {"api/web", "cli/commands"}, {"node", "lab/sim"}, {"replay", "history/records"}, {"stray", "core/vm"}} {
		if allowed(wrong[0], wrong[1]) {
			t.Errorf("%s may import %s", wrong[0], wrong[1])
		}
	}
}

// circled returns the layers that are on a circle, or that depend on one.
func circled(mayImport map[string][]string) []string {
	left := maps.Clone(mayImport)
	isLeft := func(folder string) bool {
		layer, _, _ := strings.Cut(folder, "/")
		_, is := left[layer]
		return is
	}
	for range mayImport {
		maps.DeleteFunc(left, func(_ string, others []string) bool { return !slices.ContainsFunc(others, isLeft) })
	}
	return slices.Sorted(maps.Keys(left))
}

func TestLayersFormNoCircle(t *testing.T) {
	if layers := circled(mayImport); len(layers) > 0 {
		t.Errorf("there is a circle among %v", layers)
	}
}

func TestACircleIsFound(t *testing.T) {
	got := circled(map[string][]string{"core": {}, "api": {"core", "cli/format"}, "node": {"api"}, "cli": {"node"}})
	if want := []string{"api", "cli", "node"}; !slices.Equal(got, want) {
		t.Errorf("found %v, want %v", got, want)
	}
}
