package archive

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/historytest"
)

// The replica has no way to derive a body, so every answer shows that the stripes kept them.
func TestAJobIsReadFromItsOwnBlocks(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	script := historytest.NewScriptUnder(2, 1, 1, 60, 200<<10)
	r := startReplica(t, folder, script, replicaOptions{semantics: 2})
	historytest.Eventually(t, "the log to shrink", func() bool { return r.Index.Closed() == 2 && r.first() == r.Index.ResumeIndex() })
	script.Check(t, r.Index, 1, 60, script.Cell(12))
	receipt, _, err := r.Archive.receipt(t.Context(), segmentID{1, 1})
	if err != nil || len(receipt.Stripes) < 2 || len(receipt.Frames) > 0 {
		t.Fatalf("%d stripes and %d frames, %v", len(receipt.GetStripes()), len(receipt.GetFrames()), err)
	}

	// With every other cell's blocks of a segment destroyed, a job still has its tape.
	cell, name := script.Cell(12), filepath.Join(folder, receipt.Object)
	object, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	kept, whole := 0, 0
	for _, frame := range receipt.Stripes {
		own := blockOf(frame, uint64(cell))
		clear(object[frame.Section.Offset:own.Offset])
		clear(object[own.Offset+own.Size : frame.Section.Offset+frame.Section.Size])
		kept, whole = kept+int(own.Size), whole+int(frame.Section.Size)
	}
	if err := os.WriteFile(name, object, 0o600); err != nil || kept > whole/5 {
		t.Fatalf("the job's blocks have %d of %d bytes, %v", kept, whole, err)
	}
	fresh := startReplica(t, folder, script, replicaOptions{number: 1, semantics: 2, compacted: r.first() - 1})
	got := historytest.Read(t, fresh.Index, &historypb.ReadRequest{Topic: historypb.Topic_TOPIC_TAPE, Cell: uint64(cell), FromEpoch: 26, ThroughEpoch: 50})
	if want := script.Packed(26, 50, func(in *model.Input) bool { return in.Cell == cell || in.Kind == model.KindMarker }); len(want) < 60<<10 || !bytes.Equal(got, want) {
		t.Fatalf("got %d bytes, want %d", len(got), len(want))
	}
}

func TestReadingAStripeCostsInProportionToIt(t *testing.T) {
	r := startReplica(t, t.TempDir(), historytest.NewScriptUnder(2, 1, 1, 60, 200<<10), replicaOptions{semantics: 2})
	historytest.Eventually(t, "the log to shrink", func() bool { return r.Index.Closed() == 2 && r.first() == r.Index.ResumeIndex() })
	receipt, holder, err := r.Archive.receipt(t.Context(), segmentID{1, 1})
	if err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	entries, err := holder.readFrame(t.Context(), receipt.Object, receipt.Stripes[0])
	runtime.ReadMemStats(&after)
	size, blocks := uint64(len(bytes.Join(entries, nil))), len(receipt.Stripes[0].Blocks)/blockRowBytes
	if allocated := after.TotalAlloc - before.TotalAlloc; err != nil || size < frameBytes || allocated > 8*size {
		t.Fatalf("%d bytes in %d blocks took %d, %v", size, blocks, allocated, err)
	}
}
