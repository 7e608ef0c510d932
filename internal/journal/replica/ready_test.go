package replica

import (
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestOnlyAppendsThatFollowEachOtherAreJoined(t *testing.T) {
	message := func(kind raftpb.MessageType, to, after uint64, bytes int) *raftpb.Message {
		return &raftpb.Message{Type: kind.Enum(), To: &to, Index: &after, Commit: &after, Entries: []*raftpb.Entry{{Data: make([]byte, bytes)}}}
	}
	var got []string
	for _, m := range joinAppends([]*raftpb.Message{
		message(raftpb.MsgApp, 1, 5, 1), message(raftpb.MsgApp, 2, 5, 1), message(raftpb.MsgApp, 1, 6, 1), message(raftpb.MsgApp, 2, 7, 1),
		message(raftpb.MsgApp, 1, 7, messageBytes), message(raftpb.MsgHeartbeat, 2, 8, 1), message(raftpb.MsgApp, 2, 8, 1),
	}) {
		got = append(got, fmt.Sprintf("%d: %d+%d, commit %d", m.GetTo(), m.GetIndex(), len(m.Entries), m.GetCommit()))
	}
	want := []string{"1: 5+2, commit 6", "2: 5+1, commit 5", "2: 7+1, commit 7", "1: 7+1, commit 7", "2: 8+1, commit 8", "2: 8+1, commit 8"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
