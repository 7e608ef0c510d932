package crew

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/lane/agreement"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
)

func TestAShardIsLopsidedIfOneCopyIsFarBusierThanAnother(t *testing.T) {
	const silent = -1
	for name, c := range map[string]struct {
		millicores []int
		want       bool
	}{
		"one waits for the other":       {[]int{900, 20}, true},
		"the first is idle":             {[]int{0, 900}, true},
		"both are busy":                 {[]int{900, 800}, false},
		"twice as busy, and some noise": {[]int{200, 450}, false},
		"just over that":                {[]int{200, 451}, true},
		"both are nearly idle":          {[]int{1, 40}, false},
		"one has not reported":          {[]int{900, silent}, false},
		"none has reported":             {[]int{silent, silent}, false},
		"the last of three is idle":     {[]int{900, 800, 20}, true},
	} {
		d := &Crew{log: &logbook.Log{Ledger: ledger.New(1)}, shards: []*agreement.Shard{agreement.New(0)}}
		for i, millicores := range c.millicores {
			node := model.NodeOf(model.Worker, i+1)
			if d.Placement.Workers[0] = append(d.Placement.Workers[0], node); millicores != silent {
				d.shards[0].Run(node, uint64(i+1), 0).Millicores = millicores
			}
		}
		if got := d.describe(0).Lopsided; got != c.want {
			t.Errorf("%s: %v is lopsided: %t", name, c.millicores, got)
		}
	}
}
