package packs

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

func randomBytes(size int, seed byte) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// series stores the checkpoints of one shard, one after another.
type series struct {
	*testing.T
	files Files
	epoch uint64
	last  plan
}

func newSeries(t *testing.T) *series { return &series{T: t, files: Files{disk.NewMem(1), 1}} }

// add checks that a checkpoint reads back, and returns the bytes that it has added.
func (s *series) add(state []byte) (added int) {
	s.Helper()
	s.epoch++
	base := s.last.layout.GetPacks()
	c := newCutter(stored.Memory(state), base, s.last.contents)
	if done, err := c.cut(int64(len(state))); !done || err != nil {
		s.Fatal(done, err)
	}
	s.last = c.pack(0, s.epoch, base)
	s.last.layout.BaseEpoch = s.epoch - 1
	held := 0
	for _, p := range s.last.layout.Packs {
		if held += int(p.Size); p.Epoch == s.epoch {
			data, _ := stored.Read(s.last.fresh[IDOf(p)])
			if added += len(data); s.files.Write(p, data) != nil {
				s.Fatal("a new pack is refused")
			}
		}
	}
	read, err := stored.Read(Open(s.last.layout, s.files.Read))
	if err != nil || !bytes.Equal(read, state) || !WellFormed(&journalpb.Chunk{Epoch: s.epoch, Total: 1, Layout: s.last.layout}) {
		s.Fatalf("checkpoint %d does not read back: %v", s.epoch, err)
	}
	if held > 2*len(state)+maxHeadBytes {
		s.Errorf("a checkpoint of %d bytes holds on to %d", len(state), held)
	}
	return added
}

func TestOnlyWhatChangedIsStored(t *testing.T) {
	s, state := newSeries(t), randomBytes(16<<20, 0)
	s.add(state)
	if added := s.add(state); added != 0 {
		t.Errorf("the same state added %d bytes", added)
	}
	for name, changed := range map[string]func() []byte{
		"an insertion at the start": func() []byte { return slices.Insert(state, 3, 1, 2, 3) },
		"a deletion":                func() []byte { return slices.Delete(state, 5<<20, 5<<20+12345) },
		"an addition at the end":    func() []byte { return append(state, 7) },
	} {
		if state = changed(); s.add(state) > len(state)/100 {
			t.Errorf("%s added over a hundredth of the state", name)
		}
	}
	if added := s.add(make([]byte, 16<<20)); added > 2*maxChunkBytes {
		t.Errorf("zeros take %d bytes", added)
	}
}

func TestAnySeriesOfStatesReadsBack(t *testing.T) {
	s, r, state := newSeries(t), rand.New(rand.NewPCG(1, 2)), randomBytes(5<<20, 1)
	for round := range 30 {
		from := r.IntN(len(state))
		to := from + r.IntN(len(state)-from)/2
		again := slices.Clone(state[r.IntN(from+1):from])
		state = slices.Replace(state, from, to, slices.Concat(randomBytes(1+r.IntN(1<<19), byte(round)), again[:len(again)/8])...)
		s.add(state)
	}
	s.add(state[:1])
}

func TestDamageIsFoundInAFileAndOnTheWay(t *testing.T) {
	s := newSeries(t)
	s.add(randomBytes(200<<10, 2))
	p := s.last.layout.Packs[0]
	sound, _ := s.files.Read(Whole(p))
	file, _ := disk.ReadFile(s.files.FS, s.files.name(IDOf(p)))
	for _, at := range []int{0, 2, 9, prefixBytes + 1, prefixBytes + rowBytes - 1, PieceBytes + 3, len(sound) - 1} {
		flipped := func(data []byte) []byte { return slices.Concat(data[:at], []byte{data[at] ^ 1}, data[at+1:]) }
		if !errors.Is(s.files.Write(p, flipped(sound)), ErrDamaged) {
			t.Errorf("a pack is taken with byte %d wrong", at)
		}
		for _, damaged := range [][]byte{flipped(file), file[:at]} {
			if err := disk.WriteFile(s.files.FS, s.files.name(IDOf(p)), damaged); err != nil {
				t.Fatal(err)
			}
			if _, err := s.files.Read(Whole(p)); !errors.Is(err, ErrDamaged) {
				t.Errorf("a file that is wrong or ends at byte %d gives %v", at, err)
			}
		}
	}
}
