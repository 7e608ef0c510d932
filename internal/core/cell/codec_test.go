package cell

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestSavingAStateOutOfBoundsSaysSoAndChangesNothing(t *testing.T) {
	program, _, err := Compile("job.star", []byte("def main(args): pass"))
	if err != nil {
		t.Fatal(err)
	}
	c := New(model.CellOf(1, 0, 1), &Env{Surroundings: Surroundings{Programs: new(Programs)}})
	c.Begin(1, 1, rules.Latest())
	c.start(&journalpb.Start{Program: program})
	for _, overhead := range []int64{0, -1} {
		c.overhead = overhead
		saver := c.NewSaver()
		if _, last := saver.Next(1 << 20); !last || saver.Loadable() != (overhead == 0) || c.overhead != overhead {
			t.Errorf("with an overhead of %d, now %d: loadable is %v", overhead, c.overhead, saver.Loadable())
		}
	}
}
