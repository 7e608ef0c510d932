package cell_test

import (
	"encoding/json"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/rules"
)

func TestAResultKeepsDataForWhichJSONHasNoForm(t *testing.T) {
	for value, want := range map[string]string{
		`math.nan`: `"\u004eaN"`,
		`[math.sqrt(-1e-18), "NaN", math.inf, 1.5]`:    `["\u004eaN","NaN","+\u0049nf",1.5]`,
		`{"a": floats([-math.inf])}`:                   `{"a":["-\u0049nf"]}`,
		`complex(1, math.inf)`:                         `[1.0,"+\u0049nf"]`,
		`{(0, "q"): 1, math.nan: 2, b"x": 3, None: 4}`: `{"(0, \"q\")":1,"NaN":2,"b\"x\"":3,"null":4}`,
	} {
		for _, set := range rules.All()[1:] {
			l := startedUnder(t, set, set, "def main(args):\n    emit('value', ["+value+"])\n    return "+value)
			l.semantics = set.Version()
			ended, failure := l.outcome(1 << 40)
			if got := ended.GetResult().GetJson(); (got == want && json.Valid([]byte(got))) != set.WritesAllData() {
				t.Errorf("version %d: %s gave %q and %v", set.Version(), value, got, failure)
			}
		}
	}
}
