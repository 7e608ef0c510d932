package copies

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/feed"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

// speller is a machine whose state is the first byte of each of its inputs.
type speller struct {
	idleMachine
	state string
}

func (s *speller) Push(in *model.Input) error {
	s.state += string(in.Body[:1])
	return nil
}

var spelledCell = model.CellOf(1, 0, 1)

// spell returns an entry of 1 MiB for each letter.
func spell(letters string) (entries [][]byte) {
	for _, letter := range []byte(letters) {
		in := model.Input{Kind: model.KindClient, Cell: spelledCell, Body: append([]byte{letter}, make([]byte, 1<<20)...)}
		entries = append(entries, in.Append(nil))
	}
	return entries
}

func TestACopyThatFallsBehindTheWindowAwaitsTheFateOfWhatItHasRun(t *testing.T) {
	for _, kept := range []string{"ab", "xy"} {
		env, window, machine := actortest.NewEnv(actor.Addr{Node: workerNode}), NewWindow(0), new(speller)
		filler := NewFiller(env, 1, window)
		filler.Follow(feed.All(1), leaderNode, leaderNode)
		start := func(shard int, m Machine) *Subscriber {
			f := New(env, 1, shard%model.ShardsPerLane, window, replica.Node, m, func(any) {})
			f.Receive(replica, &meshpb.FoundCheckpoint{Session: f.session})
			return f
		}
		slow, quick := start(spelledCell.Shard(), machine), start(spelledCell.Shard()+1, idleMachine{})
		filler.Flush()
		fill := func(term, first, committed uint64, letters string) {
			filler.feed.next = first
			filler.Take(&meshpb.Feed{
				Session: filler.feed.session, Attempt: filler.feed.attempt, Shards: uint32(feed.All(1)), Term: term, First: first,
				Entries: spell(letters), Committed: committed, Checks: make([]uint64, min(len(letters), int(first-1-committed)+len(letters))),
			})
			quick.Draw()
			filler.Flush()
		}

		// A leader that is cut off goes on, and the slow copy runs only the first of its entries.
		fill(1, 1, 0, "a")
		slow.Draw()
		fill(1, 2, 0, "bcdefgh")
		slow.Draw()
		// A follower of the next leader is heard before the tap hears that leader.
		give(slow, &meshpb.Feed{Entries: spell(kept[1:])})
		if _, ahead := slow.Ahead(); ahead == 0 && machine.state != kept {
			t.Fatalf("the lane holds %q, and the copy takes %q for committed", kept, machine.state)
		}

		fill(2, 1, 2, kept)
		if slow.Draw(); slow.Restored() != (kept == "ab") {
			t.Fatalf("the lane holds %q; the copy goes on from %q: %v", kept, machine.state, slow.Restored())
		}
		if slow.Restored() && slow.next == 2 {
			give(slow, &meshpb.Feed{Entries: spell("b")})
		}
		if slow.Restored() && machine.state != kept {
			t.Errorf("the copy stays at %q", machine.state)
		}
	}
}
