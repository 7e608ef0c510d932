package vm

import (
	"bytes"
	"errors"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/core/stored"
)

// watchedFile notes its longest read, and has only so many sound bytes.
type watchedFile struct {
	stored.Memory
	sound, longest int
}

func (f *watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.longest = max(f.longest, len(p)); int(offset)+len(p) > f.sound {
		return 0, stored.ErrDamaged
	}
	return f.Memory.ReadAt(p, offset)
}

func TestAStateLoadsTheSameThroughAnyWindow(t *testing.T) {
	for i, source := range append(languagePrograms(t), laterPrograms(t)...) {
		r := newRunner(t, mustCompileUnder(t, rules.Latest(), source), 0)
		for step := 0; step < 100 && r.step(7); step++ {
			saved := r.save()
			if err := r.restoreFrom(r.m.Program(), newReader(bytes.NewReader(saved), 1+(i+step)%40)); err != nil || !bytes.Equal(r.save(), saved) {
				t.Fatalf("at step %d it loads differently, or: %v\n%s", step, err, source)
			}
		}
	}
}

func TestALargeStateIsNeverReadWhole(t *testing.T) {
	r := runSource(t, `
KEPT = [mix(words(700001)), "abc" * 1700001, floats([0.5, 1.5])]
def main(): pass`)
	saved := r.save()
	file := &watchedFile{Memory: saved, sound: len(saved)}
	if err := r.restoreFrom(r.m.Program(), newReader(file, windowBytes)); err != nil || !bytes.Equal(r.save(), saved) {
		t.Fatalf("it loads differently, or: %v", err)
	}
	if len(saved) < 5*windowBytes || file.longest > windowBytes {
		t.Errorf("of %d bytes, %d were read at once", len(saved), file.longest)
	}
}

func TestAFileThatFailsOrEndsAnywhereLoadsNothing(t *testing.T) {
	r := runSource(t, `
KEPT = [mix(words(9)), "abc" * 20, {"far": 1 << 60}]
def main(): pass`)
	program, saved := r.m.Program(), r.save()
	for n := range saved {
		if err := r.restoreFrom(program, newReader(&watchedFile{Memory: saved, sound: n}, 16)); !errors.Is(err, stored.ErrDamaged) {
			t.Errorf("with damage at %d: %v", n, err)
		}
		if r.restoreFrom(program, newReader(bytes.NewReader(saved[:n]), 16)) == nil {
			t.Errorf("%d bytes of %d loaded", n, len(saved))
		}
	}
	if r.restoreFrom(program, newReader(bytes.NewReader(append(saved, 0)), 1)) == nil {
		t.Error("a byte too many loaded")
	}
}
