package replica

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// These tests pin what this package needs of Raft beyond its documentation. One that fails after an upgrade names the code to review.

// shyStorage can report entries as none, as storage does.
type shyStorage struct {
	*raft.MemoryStorage
	shy   bool
	reads int
}

func (s *shyStorage) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if s.reads++; s.shy {
		return nil, nil
	}
	return s.MemoryStorage.Entries(lo, hi, maxSize)
}

// bareRaft is voter 1 of three. In term 2 it has applied entry 1, and holds entries 2 and 3 uncommitted.
type bareRaft struct {
	*raft.RawNode
	t     *testing.T
	store *shyStorage
}

func newBareRaft(t *testing.T) *bareRaft {
	store := &shyStorage{MemoryStorage: raft.NewMemoryStorage()}
	_ = store.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}}}})
	_ = store.Append([]*raftpb.Entry{bareEntry(2), bareEntry(3)})
	_ = store.SetHardState(&raftpb.HardState{Term: new(uint64(2)), Commit: new(uint64(1))})
	node, err := newRaft(1, store, 1)
	if err != nil {
		t.Fatal(err)
	}
	return &bareRaft{node, t, store}
}

func bareEntry(index uint64) *raftpb.Entry { return &raftpb.Entry{Index: &index, Term: new(uint64(2))} }

// give steps a message, does what Raft then asks of the disk, and returns what it sends to peers.
func (r *bareRaft) give(kind raftpb.MessageType, from, term uint64, m *raftpb.Message) (sent []*raftpb.Message) {
	m.Type, m.From, m.Term = kind.Enum(), &from, &term
	if err := r.Step(m); err != nil {
		r.t.Fatalf("%v: %v", kind, err)
	}
	for range 4 {
		for _, out := range r.Ready().Messages {
			due := []*raftpb.Message{out}
			if raft.IsLocalMsgTarget(out.GetTo()) {
				if due = out.Responses; out.GetType() == raftpb.MsgStorageAppend {
					_ = r.store.Append(out.Entries)
				}
			}
			for _, each := range due {
				if each.GetTo() == 1 {
					_ = r.Step(each)
				} else {
					sent = append(sent, each)
				}
			}
		}
	}
	return sent
}

func (r *bareRaft) order(kind raftpb.MessageType) []*raftpb.Message {
	return r.give(kind, raft.LocalAppendThread, 0, &raftpb.Message{})
}

func (r *bareRaft) lead() {
	r.give(raftpb.MsgHeartbeat, raft.None, 2, &raftpb.Message{})
	r.order(raftpb.MsgTimeoutNow)
	r.need(r.BasicStatus().RaftState == raft.StateCandidate, "campaignAtOnce: a follower's MsgTimeoutNow needs no leader, and skips the pre-vote")
	r.give(raftpb.MsgVoteResp, 2, 3, &raftpb.Message{})
}

func (r *bareRaft) need(holds bool, assumption string) {
	if r.t.Helper(); !holds {
		r.t.Fatalf("%s; but now %+v", assumption, r.BasicStatus())
	}
}

func TestRaftTakesOrdersInPlaceOfTicks(t *testing.T) {
	r := newBareRaft(t)
	r.need(len(r.order(raftpb.MsgHup)) == 2 && r.BasicStatus().RaftState == raft.StatePreCandidate, "checkElection: MsgHup asks for pre-votes")
	r.lead()
	r.need(len(r.order(raftpb.MsgBeat)) == 2, "leader.go: MsgBeat sends heartbeats")
	r.order(raftpb.MsgCheckQuorum)
	r.order(raftpb.MsgCheckQuorum)
	r.need(r.BasicStatus().RaftState == raft.StateFollower, "leader.go: two checks in a row depose a leader")
}

func TestRaftKeepsALeaseUntilItIsToldToForgetTheLeader(t *testing.T) {
	r := newBareRaft(t)
	granted := func() bool {
		answers := r.give(raftpb.MsgPreVote, 3, 3, &raftpb.Message{Index: new(uint64(3)), LogTerm: new(uint64(2))})
		return len(answers) == 1 && !answers[0].GetReject()
	}
	r.give(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{})
	r.need(!granted(), "election.go: a follower that knows a leader grants no pre-vote")
	r.order(raftpb.MsgForgetLeader)
	r.need(granted(), "forgetLeader: it then grants one")
	sent := r.give(raftpb.MsgForgetLeader, raft.None, 9, &raftpb.Message{})
	r.need(r.BasicStatus().GetTerm() == 9 && r.BasicStatus().GetVote() == raft.None && sent == nil, "raiseTerm: a later term is taken in silence, without a vote")
}

func TestRaftBelievesMessagesThatNoPeerSent(t *testing.T) {
	r := newBareRaft(t)
	r.order(raftpb.MsgHup)
	answers := r.give(raftpb.MsgHeartbeat, raft.None, 2, &raftpb.Message{Commit: new(uint64(2)), Context: ownCommit})
	r.need(r.BasicStatus().GetCommit() == 2 && r.BasicStatus().Lead == raft.None, "learnRemoval: nobody's heartbeat commits, and names no leader")
	r.need(slices.Equal(answers[0].Context, ownCommit), "commitHeld: its answer can be told by the context")

	r.give(raftpb.MsgApp, phantom, 2, &raftpb.Message{Index: new(uint64(3)), LogTerm: new(uint64(2)), Entries: []*raftpb.Entry{bareEntry(4)}})
	last, _ := r.store.LastIndex()
	r.need(last == 4, "appendUnacknowledged: a stranger's entries are saved")

	r.store.shy = true
	r.give(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{Commit: new(uint64(4))})
	r.need(r.BasicStatus().Applied == 2, "storage: an empty read only puts off applying")
	r.give(raftpb.MsgStorageApplyResp, raft.LocalApplyThread, 0, &raftpb.Message{Entries: []*raftpb.Entry{{Index: new(uint64(4))}}})
	r.need(r.BasicStatus().Applied == 4, "skipTo: entries that were never handed out can be called applied")
}

func TestRaftSendsLaterWhatItCouldNotReadAndCampaignsWithoutReading(t *testing.T) {
	r := newBareRaft(t)
	r.store.shy = true
	r.order(raftpb.MsgHup)
	r.need(r.store.reads == 0, "canCampaign: a campaign reads nothing once all that is committed is applied")
	r.lead()
	hasOld := func(m *raftpb.Message) bool {
		r.need(m.GetType() != raftpb.MsgSnap, "storage: an empty read brings on no snapshot")
		r.need(len(m.Entries) == 0 || m.Entries[0].GetIndex() == m.GetIndex()+1, "storage: an empty read leaves no gap in an append")
		return len(m.Entries) > 0 && m.Entries[0].GetIndex() == 2
	}
	lacks := &raftpb.Message{Reject: new(true), Index: new(uint64(3)), RejectHint: new(uint64(1)), LogTerm: new(uint64(1))}
	r.need(!slices.ContainsFunc(r.give(raftpb.MsgAppResp, 2, 3, lacks), hasOld) && r.store.reads > 0, "storage: a leader reads for a follower that is behind")
	r.store.shy = false
	r.need(slices.ContainsFunc(r.give(raftpb.MsgHeartbeatResp, 2, 0, &raftpb.Message{}), hasOld), "fetched: an answer without a term makes it read again")
}
