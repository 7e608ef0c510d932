package archive

import (
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/packs"
)

// agreedScript is a control lane whose checkpoints have digests. One bit has since flipped in that of the epoch spoiled.
func agreedScript(spoiled uint64) *historytest.Script {
	script := historytest.NewScript(1, model.ControlLane, 0, lastEpoch, 100)
	for i, entry := range script.Entries {
		script.Entries[i] = nil
		for in := range model.Inputs(entry) {
			if c, err := ledger.ReadChunk(in.Body); in.Kind == model.KindChunk && err == nil {
				c.Digest = packs.Sums{State: xxhash.Sum64(script.Checkpoints[0][model.Epoch(c.Epoch)])}.Digest(0, c.Epoch, c.ResumeIndex)
				if c.Epoch == spoiled && in.Seq == uint64(c.Total) {
					c.Data[0] ^= 1
				}
				in.Body = model.Marshal(c)
			}
			script.Entries[i] = in.Append(script.Entries[i])
		}
	}
	return script
}

func TestNoHistoryGoesForACheckpointThatIsNotTheAgreedOne(t *testing.T) {
	const last, before = 200, 200 - historytest.CheckpointEvery
	startReplica(t, t.TempDir(), agreedScript(before), replicaOptions{}).awaitCompacted(t)

	location, script := t.TempDir(), agreedScript(last)
	r := startReplica(t, location, script, replicaOptions{keepLocal: time.Hour})
	historytest.Eventually(t, "the whole log to be indexed", func() bool { return r.Index.Status().Position.Index == uint64(len(script.Entries)) })
	r.disk.SetCapacity(1 << 30)
	r.awaitProblem(t, packs.ErrNotAgreed.Error())
	if epoch := r.spoiled.Load(); epoch != last {
		t.Errorf("the lane is told that the checkpoint of epoch %d is spoiled", epoch)
	}

	var read model.Epoch
	err := r.Index.Checkpoint(t.Context(), 0, last, func(_ []byte, epoch model.Epoch) error {
		read = epoch
		return nil
	})
	if err != nil || read != before {
		t.Errorf("replay starts at epoch %d: %v", read, err)
	}
	if ref, err := r.Index.WholeCheckpoint(t.Context(), 0, last); err != nil || ref.GetEpoch() != before {
		t.Errorf("a restore starts from %v: %v", ref, err)
	}
}
