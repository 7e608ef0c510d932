package gateway

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

func TestStatusNamesOnlyWhatAPartWaitsFor(t *testing.T) {
	for want, strain := range map[string]*meshpb.Strain{
		"is 5s behind on its workers":                  {LagMs: 5000},
		"a lane is down, or cannot carry so much":      {LagMs: 5000, Choked: true, Hindered: true},
		"the workers are short of it":                  {LagMs: 5000, Cramped: true},
		"and they are freed once it has caught up":     {StrainedMs: 5000, Braked: true},
		"short of cores, which owners share equally":   {StrainedMs: 5000, Hindered: true, Ceiling: 10},
		"the job needs more parts, or more millicores": {StrainedMs: 5000},
	} {
		if got := explainStrain(strain, nil); !strings.HasSuffix(got, want) {
			t.Errorf("for %v, it says that the part %s", strain, got)
		}
	}
}
