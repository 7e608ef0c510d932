package rules

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestEveryEarlierVersionHasItsSchema(t *testing.T) {
	if len(schemas) != model.Semantics-1 {
		t.Errorf("there are %d; run scripts/record-fields on the last release", len(schemas))
	}
}
