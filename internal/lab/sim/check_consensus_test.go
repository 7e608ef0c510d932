package sim

import (
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

func TestEachRuleOfConsensusIsChecked(t *testing.T) {
	t.Parallel()
	type said struct {
		from, to        int
		kind            raftpb.MessageType
		term            uint64
		last, committed position
	}
	const vote, grant, beat = raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgHeartbeat
	for want, messages := range map[string][]said{
		"though its log changes them": {{1, 2, raftpb.MsgPreVote, 2, position{1, 3}, position{1, 1}}},
		"though it knew":              {{2, 3, raftpb.MsgAppResp, 1, position{}, position{1, 4}}, {1, 2, vote, 2, position{1, 3}, position{1, 3}}, {2, 1, grant, 2, position{}, position{}}},
		"and again by":                {{1, 2, beat, 2, position{}, position{}}, {3, 2, beat, 2, position{}, position{}}},
		"and another replica in term": {{1, 2, beat, 1, position{}, position{1, 5}}, {3, 2, beat, 2, position{}, position{2, 5}}},
		"without the commit of":       {{1, 2, vote, 2, position{1, 3}, position{1, 3}}, {1, 2, beat, 2, position{}, position{}}, {3, 2, beat, 1, position{}, position{1, 4}}},
	} {
		w := &world{}
		j := &journal{world: w, consensus: map[model.LaneID]*consensus{}}
		j.consensusOf(0).terms, j.consensusOf(0).changes = []uint64{1, 1, 1}, []uint64{2, 3}
		j.consensusOf(0).noteEntry(wal.Entry{Index: 4, Term: 1})
		at := func(number int) actor.Addr {
			return actor.Addr{Node: model.NodeOf(model.Journal, number), Port: actor.LanePort(0)}
		}
		for _, m := range messages {
			if len(w.result.Violations) > 0 {
				t.Errorf("too soon: %v", w.result.Violations)
			}
			j.checkConsensus(at(m.from), at(m.to), &meshpb.ReplicaMessage{
				FromRun: 1, Proven: true, Term: m.term, CommittedTerm: m.committed.term, CommittedIndex: m.committed.index,
				Body: &meshpb.ReplicaMessage_Raft{Raft: &meshpb.RaftMessage{Type: int32(m.kind), Term: m.term, LogTerm: m.last.term, Index: m.last.index}},
			})
		}
		if got := w.result.Violations; len(got) != 1 || !strings.Contains(got[0].Detail, want) {
			t.Errorf("got %v, want %q", got, want)
		}
	}
}
