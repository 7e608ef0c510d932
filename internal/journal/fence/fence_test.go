package fence

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

func workerID(n int) model.NodeID { return model.NodeOf(model.Worker, n+1) }

func TestEveryShardNeedsTwoPromisesUnlessAllHaveAnswered(t *testing.T) {
	const low, high = 0x00ff, 0xff00
	for name, c := range map[string]struct {
		shards []uint32
		asked  int
		want   bool
	}{
		"one of three is silent":        {[]uint32{allShards, allShards}, 3, true},
		"two of three are silent":       {[]uint32{allShards}, 3, false},
		"one that answers is loading":   {[]uint32{allShards, low}, 3, false},
		"all answer, and two load":      {[]uint32{allShards, 0, 0}, 3, true},
		"one of each three is silent":   {[]uint32{low, low, high, high}, 6, true},
		"two of one three are silent":   {[]uint32{low, low, low, high}, 6, false},
		"only one is known, at a start": {[]uint32{allShards}, 1, false},
	} {
		promises := Promises{}
		for i, shards := range c.shards {
			promises[workerID(i)] = shards
		}
		if promises.Suffice(c.asked) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}

func TestANeedlessFenceLastsForOneCommit(t *testing.T) {
	var tail Tail
	var released uint64
	propose := func(index, committed uint64) {
		data := []byte{byte(index)}
		feed := Feed{First: index, Entries: [][]byte{data}, Committed: committed, Checks: []uint64{Check(1, index, data)}, Term: 1}
		tail.Take(feed, func([]byte, uint64) { released++ })
	}
	propose(1, 0)
	tail.Answer(&meshpb.Fence{Term: 1, Last: 1})
	if propose(2, 1); released != 1 {
		t.Errorf("entry %d runs behind the fence", released)
	}
	if propose(3, 2); released != 3 {
		t.Errorf("only entry %d runs after the next commit", released)
	}
	tail.Answer(&meshpb.Fence{Term: 1, Last: 1})
	if propose(4, 2); released != 4 {
		t.Error("a replica that has fallen behind holds the worker up")
	}
}
