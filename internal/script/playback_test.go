package script

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/script/record"
)

func submitAt(strand string, position int, commands string) record.Entry {
	return record.Entry{Place: record.Place{Strand: strand, Position: position}, Op: record.OpSubmit, Hash: commands}
}

func TestWorkThatChangesThreadsIsNotPaidForAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		earlier := []record.Entry{submitAt("main/a.0", 0, "x"), submitAt("main/a.1", 0, "x")}
		a := &actor{playback: newPlayback(earlier), batches: newBatches()}
		_, _, err := a.submit(t.Context(), &request{Entry: submitAt("main/a.2", 0, "x")})
		if _, stops := errors.AsType[*Difference](err); !stops {
			t.Errorf("a thread that asks for another's commands gets %v", err)
		}
		if _, _, err := a.submit(t.Context(), &request{Entry: submitAt("main/a.1", 1, "x")}); err != nil {
			t.Errorf("a thread that repeats its own commands gets %v", err)
		}
	})
}

func TestAThreadGetsAsLongAsItTookToReachItsCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := submitAt("main/a.0", 0, "x")
		slow.Elapsed = time.Hour
		a := &actor{playback: newPlayback([]record.Entry{slow}), batches: newBatches()}
		time.AfterFunc(time.Hour, func() { _, _ = a.playback.play(&slow) })
		if _, _, err := a.submit(t.Context(), &request{Entry: submitAt(record.MainStrand, 0, "x")}); err != nil {
			t.Errorf("another thread's equal command gets %v", err)
		}
	})
}

func TestEqualCommandsForAnotherSessionDiffer(t *testing.T) {
	asked := submitAt(record.MainStrand, 0, "x")
	p := newPlayback([]record.Entry{asked})
	asked.Session++
	if found, err := p.play(&asked); found != nil || err == nil {
		t.Errorf("they got the entry %v, and the error %v", found, err)
	}
}
