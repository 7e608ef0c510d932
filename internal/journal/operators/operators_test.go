package operators

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func TestANodeWithAnEmptyDiskKnowsTheRevocationsInTheArchive(t *testing.T) {
	b := Open(Config{Disk: disk.NewMem(1)})
	b.Revoke([]*journalpb.Token{{Id: "a", Operator: true, Revoked: true}})
	if revoked := b.Revoked(); len(revoked) != 1 {
		t.Errorf("it knows of %v", revoked)
	}
}
