package server_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

func TestTheScrubRepairsDamageThatNobodyReads(t *testing.T) {
	c := nodetest.New(t, local.Shape{Lanes: 1})
	c.Start(c.Nodes()...)
	relay := func() {
		c.Wait(c.Submit(nodetest.Relay, &reprisev1.JobSpec{Parts: 2, ArgsJson: `{"hops": 20}`}))
		if _, err := operator.Checkpoint(t.Context(), c.Client); err != nil {
			t.Fatal(err)
		}
	}
	victim := config.ID("journal-3")
	restart := func() {
		if err := (operator.Cluster{API: c.Client}).AwaitHealthy(t.Context()); err != nil {
			t.Fatal(err)
		}
		c.Stop(victim)
		c.Start(victim)
	}
	// A restart leaves the first segment, and later checkpoints spare every reader its entries.
	relay()
	restart()
	relay()
	relay()
	folder := filepath.Join(c.DataDir(victim), wal.Dir)
	segment, err := os.OpenFile(filepath.Join(folder, "000000000001.log"), os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer segment.Close()
	if _, err := segment.WriteAt(make([]byte, 500), 1000); err != nil {
		t.Fatal(err)
	}
	patched := func() bool {
		patches, _ := filepath.Glob(filepath.Join(folder, "*.patch"))
		return len(patches) > 0
	}
	restart()
	if relay(); patched() {
		t.Fatal("something other than the scrub read the damage")
	}

	c.Stop(c.Nodes()...)
	c.ScrubEvery = config.Duration{Duration: 100 * time.Millisecond}
	c.Start(c.Nodes()...)
	for began := time.Now(); !patched(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the damage was not repaired")
		}
	}
}
