package lane

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// After the override, the log may grow past the ledger's index with other entries, and the ledger would then seem to fit.
func TestALedgerAheadOfTheLogIsNotKeptForTheNextStart(t *testing.T) {
	fs, ahead := disk.NewMem(1), ledger.New(1)
	ahead.Index = 100
	if err := disk.WriteChecked(fs, ledgerFile(1), ahead.Save()); err != nil {
		t.Fatal(err)
	}
	log, err := wal.Open(fs, wal.Options{})
	if err != nil {
		t.Fatal(err)
	}
	l := &Lane{Config: Config{ID: 1, Log: log, Disk: fs}, env: actortest.NewEnv(actor.Addr{})}
	if index := l.loadLedger().Index; index != 0 {
		t.Fatalf("an empty log starts from entry %d", index)
	}
	if _, err := disk.ReadFile(fs, ledgerFile(1)); err == nil {
		t.Fatal("the ledger is still there")
	}
}
