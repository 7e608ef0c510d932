package cell

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// A census frees garbage, which must not be taken off the size of the message that brought it on.
func TestAMessagesSizeDoesNotDependOnGarbage(t *testing.T) {
	program, _, err := Compile("job.star", []byte("def main(args): pass"))
	if err != nil {
		t.Fatal(err)
	}
	sizeWith := func(untilCensus int64) int64 {
		c := New(model.CellOf(1, 0, 1), &Env{Surroundings: Surroundings{Programs: new(Programs)}})
		c.Begin(1, 1, rules.Latest())
		c.start(&journalpb.Start{Program: program})
		if err := c.m.Alloc(DefaultMemoryMiB<<20 - c.m.Memory() - untilCensus); err != nil {
			t.Fatal(err)
		}
		m := new(message)
		c.fill(m, []byte("["+strings.Repeat("1,", 1000)+"1]"), asJSON)
		return m.size
	}
	if got, want := sizeWith(1), sizeWith(1<<20); got != want {
		t.Errorf("it counts as %d bytes, want %d", got, want)
	}
}
