package lane

import (
	"bytes"
	"errors"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/journal/hop"
	"github.com/reprise-grid/reprise/internal/journal/lane/feed"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// After a recovery, the log may grow past the ledger's index with other entries, and the ledger would then seem to fit.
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
	l := &Lane{config: Config{Disk: fs}, log: &logbook.Log{Lane: 1, Store: log}, env: &hop.Env{Env: actortest.NewEnv(actor.Addr{})}}
	if index := l.loadLedger().Index; index != 0 {
		t.Fatalf("an empty log starts from entry %d", index)
	}
	if _, err := disk.ReadFile(fs, ledgerFile(1)); err == nil {
		t.Fatal("the ledger is still there")
	}
}

func TestOnlyTheNewestLedgerWaitsToBeSaved(t *testing.T) {
	const checkpoints = 50
	fs, env := disk.NewMem(1), actortest.NewEnv(actor.Addr{})
	log := &logbook.Log{Lane: 1, Env: env, Ledger: ledger.New(1)}
	l := &Lane{log: log, env: &hop.Env{Env: env}, feeder: feed.New(log), told: log.Ledger.Checkpoints[:]}
	for index := uint64(1); index <= checkpoints; index++ {
		marker := model.Seal{Epoch: model.Epoch(index), Lanes: 1, Semantics: model.Semantics, Checkpoint: true}.Input(model.KindMarker)
		l.Apply(index, marker.Append(nil))
	}
	sent := actortest.Take[any](env)
	if env.Err != nil || len(sent) == 0 {
		t.Fatalf("no ledger is to be saved: %v", env.Err)
	}
	(&reader{env: env, lane: 1, disk: fs}).Receive(actor.Addr{}, sent[0])
	if saved, err := disk.ReadChecked(fs, ledgerFile(1)); !bytes.Equal(saved, log.Ledger.Save()) {
		t.Errorf("an older ledger was kept: %v", err)
	}
}

func TestALedgerWithAnyFlippedBitIsPassedOver(t *testing.T) {
	fs, saved := disk.NewMem(1), ledger.New(1)
	saved.Inputs = 7
	log, err := wal.Open(fs, wal.Options{})
	if err = errors.Join(err, disk.WriteChecked(fs, ledgerFile(1), saved.Save())); err != nil {
		t.Fatal(err)
	}
	load := func(fs disk.FS) *ledger.Ledger {
		return (&Lane{config: Config{Disk: fs}, log: &logbook.Log{Lane: 1, Store: log}, env: &hop.Env{Env: actortest.NewEnv(actor.Addr{})}}).loadLedger()
	}
	if load(fs).Inputs != 7 {
		t.Fatal("a sound ledger is not used")
	}
	historytest.EachDamage(t, fs, 1000, func(t *testing.T, damaged *disk.Mem) {
		if got := load(damaged); !bytes.Equal(got.Save(), ledger.New(1).Save()) {
			t.Fatalf("it starts from %+v", got)
		}
	})
}
