package operators

import (
	"testing"
	"testing/synctest"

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

// hungDisk finishes no write until it is released.
type hungDisk struct {
	disk.FS
	released chan struct{}
}

func (d hungDisk) Create(name string) (disk.File, error) {
	<-d.released
	return d.FS.Create(name)
}

func TestAHungDiskHoldsUpNoCheckOfTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hung := hungDisk{disk.NewMem(1), make(chan struct{})}
		b := Open(Config{Disk: hung})
		b.Keep([]*journalpb.Token{{Id: "a", Operator: true}})
		b.AwaitSaved()
		b.Keep([]*journalpb.Token{{Id: "a", Operator: true, Revoked: true}})
		close(hung.released)
		b.Close()
		if revoked := Open(Config{Disk: hung}).Revoked(); len(revoked) != 1 {
			t.Errorf("once the disk has come back, it has %v", revoked)
		}
	})
}
