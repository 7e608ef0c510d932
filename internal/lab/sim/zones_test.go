package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// The planted bugs are a cluster that ignores the zones of its journal nodes, or of its workers.
func TestAClusterOutlivesARackOnlyIfItKnowsTheZones(t *testing.T) {
	t.Parallel()
	for role, finding := range map[model.Role]string{model.Journal: "not finished", model.Worker: "copies of shard"} {
		noticed := false
		for seed := uint64(33); seed < 500 && !noticed; seed += 37 {
			if w := newWorld(seed, nil); w.zoned() {
				w.unzoned = []model.Role{role}
				if noticed = strings.Contains(fmt.Sprint(w.run().Violations), finding); noticed && len(Run(seed, nil).Violations) > 0 {
					t.Errorf("seed %d fails without the planted bug too", seed)
				}
			}
		}
		if !noticed {
			t.Errorf("no seed noticed that no %s had a zone", role)
		}
	}
}
