package layers

import (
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
	"history":  {"core", "platform", "journal", "replay"},
	"replay":   {"core", "platform/contain", "platform/pki", "platform/slack", "history", "script/record", "cli/format", "cli/operator"},
	"journal":  {"core", "platform"},
	"exec":     {"core", "platform", "history", "journal"},
	"device":   {"core", "platform", "journal/producer", "journal/replies"},
	"api":      {"core", "platform", "history", "journal", "replay", "script/record", "cli/format"},
	"node":     {"core", "platform", "history", "journal", "replay", "exec", "device", "api", "script/runner", "cli/operator"},
	"lab":      {"core", "platform", "history", "journal", "replay", "exec", "device", "api", "node", "cli/operator"},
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
	for _, wrong := range [][2]string{{"core/cell", "platform/disk"}, {"api/web", "cli/commands"}, {"node", "lab/sim"}, {"stray", "core/vm"}} {
		if allowed(wrong[0], wrong[1]) {
			t.Errorf("%s may import %s", wrong[0], wrong[1])
		}
	}
}
