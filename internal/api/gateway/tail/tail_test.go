package tail

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/replies"
)

var own, other = model.SessionAddress(1 << 40), model.SessionAddress(2 << 40)

type tally int

func (t *tally) Hold(bytes int) error { *t += tally(bytes); return nil }
func (t *tally) Release(bytes int)    { *t -= tally(bytes) }

// add brings a lane's one reply of an epoch.
func (t *Tail) add(lane uint32, epoch, address uint64, size int) {
	out := &meshpb.Output{Address: address, Epoch: epoch, Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, size)}}}
	t.Add(&meshpb.Replies{Lane: lane}, replies.Step{Packed: slices.Clip(replies.Pack(out)), Through: model.Epoch(epoch)})
}

// drain takes replies one by one, and fails the test if a cursor has passed one that comes later.
func drain(t *testing.T, r *Reader) (epochs []uint64, at Cursor, err error) {
	for len(r.Ready) > 0 && err == nil {
		<-r.Ready
		var taken []*reprisev1.Reply
		before := slices.Clone(at)
		_, taken, err = r.Take(1, &at)
		for _, reply := range taken {
			if epochs = append(epochs, reply.Epoch); len(before) > 0 && model.Epoch(reply.Epoch) <= slices.Min(before) {
				t.Errorf("a reply of epoch %d follows the cursor %v", reply.Epoch, before)
			}
		}
	}
	return epochs, at, err
}

func TestAReaderGetsWhatCameBeforeItAndThenTheRest(t *testing.T) {
	var tail Tail
	for epoch := range uint64(6) {
		tail.add(1, epoch+1, []uint64{own, other}[epoch%2], scanBytes)
	}
	r, gaps := tail.Read(t.Context(), []uint64{own}, Cursor{1}, true, new(tally))
	tail.add(1, 7, own, 1)
	if epochs, at, err := drain(t, r); !slices.Equal(epochs, []uint64{3, 5, 7}) || at[0] != 7 || len(gaps) > 0 || err != nil {
		t.Errorf("got %v, to %v, with gaps %v: %v", epochs, at, gaps, err)
	}
	tail.add(1, 8, own, 1)
	tail.add(1, 9, own, 1)
	if epochs, _, err := drain(t, r); !slices.Equal(epochs, []uint64{8, 9}) || err != nil {
		t.Errorf("then got %v: %v", epochs, err)
	}
}

func TestAGapHoldsUpOnlyItsOwnLane(t *testing.T) {
	var tail Tail
	tail.Add(&meshpb.Replies{Lane: 1}, replies.Step{Gap: 5})
	r, gaps := tail.Read(t.Context(), []uint64{own}, Cursor{2}, true, new(tally))
	tail.add(1, 5, own, 1)
	tail.add(1, 6, own, 1)
	tail.add(2, 9, own, 1)
	if epochs, at, _ := drain(t, r); !maps.Equal(gaps, map[model.LaneID]Gap{1: {2, 5}}) || !slices.Equal(epochs, []uint64{9}) || at[0] > 2 {
		t.Errorf("with gaps %v, got %v, to %v", gaps, epochs, at)
	}
	r.Filled()
	if epochs, _, err := drain(t, r); !slices.Equal(epochs, []uint64{6}) {
		t.Errorf("then got %v: %v", epochs, err)
	}
}

func TestAReaderEndsExactlyIfItWouldMissAReply(t *testing.T) {
	flood := func(address uint64) func(*Tail) {
		return func(tail *Tail) {
			for epoch := range uint64(40) {
				tail.add(1, 12+epoch, address, 1<<20)
			}
		}
	}
	step := func(step replies.Step) func(*Tail) {
		return func(tail *Tail) { tail.Add(&meshpb.Replies{Lane: 1}, step) }
	}
	for name, c := range map[string]struct {
		behind bool
		fault  func(*Tail)
		want   error
	}{
		"a loss before its cursor":            {fault: step(replies.Step{Gap: 10})},
		"a loss after its cursor":             {fault: step(replies.Step{Gap: 12, Through: 12}), want: ErrLost},
		"a loss while it catches up":          {behind: true, fault: step(replies.Step{Gap: 12, Through: 12}), want: ErrLost},
		"a reply without its payload":         {fault: step(replies.Step{Packed: (&replies.Reply{Address: own, Epoch: 12, Flags: replies.Omitted}).Append(nil)}), want: ErrLost},
		"a flood that it does not read":       {fault: flood(own), want: ErrOverflow},
		"another's flood":                     {fault: flood(other)},
		"another's flood while it catches up": {behind: true, fault: flood(other), want: ErrLost},
	} {
		var tail Tail
		var held tally
		tail.add(1, 11, own, 1)
		r, _ := tail.Read(t.Context(), []uint64{own}, Cursor{10}, c.behind, &held)
		c.fault(&tail)
		if _, _, err := drain(t, r); !errors.Is(err, c.want) || held != 0 || tail.bytes > keptBytes {
			t.Errorf("%s: %v, with %d bytes held and %d kept", name, err, held, tail.bytes)
		}
	}
}
