package vm

import (
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestTheManual(t *testing.T) {
	manual := string(must(os.ReadFile("../../../docs/language.md")))
	for i, match := range regexp.MustCompile("(?s)```python(.*?)```").FindAllStringSubmatch(manual, -1) {
		example := strings.Replace(match[1], "main(args)", "main(args = {})", 1) // the test host passes none
		if r := runSource(t, example); r.err != nil || i == 0 && !r.inMain {
			t.Errorf("example %d: %s", i, outcome(r))
		}
	}
	words := regexp.MustCompile(`\w+`).FindAllString(manual, -1)
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(library)), slices.Sorted(maps.Keys(methodTables))) {
		if name[0] != '_' && !slices.Contains(words, name[strings.IndexByte(name, '.')+1:]) {
			t.Errorf("%s is not documented", name)
		}
	}
}
