package worker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestAdmissionHearsOfPartsAndPrograms(t *testing.T) {
	for name, c := range map[string]struct{ jobs, parts, text int }{
		"small jobs": {2000, 1, 0}, "wide jobs": {10, model.MaxParts, 0}, "large programs": {40, 1, 200_000},
	} {
		t.Run(name, func(t *testing.T) {
			before, b := liveHeap(), newBench(t, 1<<40)
			b.outputs = nil
			for job := range c.jobs {
				text := strings.Repeat(fmt.Sprintf("%04d", job), c.text/4)
				program, _, err := cell.Compile("job.star", []byte("def main(args):\n    recv()\n    return '"+text+"'"))
				if err != nil {
					t.Fatal(err)
				}
				for part := range c.parts {
					start := &journalpb.Start{Program: program, Lanes: 1, Spec: &reprisev1.JobSpec{Parts: uint32(c.parts)}}
					b.decide(model.CellOf(model.JobID(job+1), part, 1), &journalpb.Decision{Kind: &journalpb.Decision_Start{Start: start}})
				}
			}
			b.settle()
			b.settle()
			// A decoded program is in the pool's account, and leaves with its cells.
			held, told := liveHeap()-before-int64(c.jobs*c.text), b.managed.Weigh()
			if t.Log(held, told); told < held*3/4 || told > 2*held {
				t.Errorf("the cells hold %d KiB, and admission hears of %d", held>>10, told>>10)
			}
		})
	}
}
