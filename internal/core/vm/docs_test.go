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
	example := regexp.MustCompile("(?s)```python(.*?)```").FindStringSubmatch(manual)[1]
	example = strings.Replace(example, "main(args)", "main(args = {})", 1) // the test host passes none
	if r := runSource(t, example); r.err != nil || !r.inMain {
		t.Errorf("the example: %s", outcome(r))
	}
	words := regexp.MustCompile(`\w+`).FindAllString(manual, -1)
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(library)), slices.Sorted(maps.Keys(methodTables))) {
		if name[0] != '_' && !slices.Contains(words, name[strings.IndexByte(name, '.')+1:]) {
			t.Errorf("%s is not documented", name)
		}
	}
}
