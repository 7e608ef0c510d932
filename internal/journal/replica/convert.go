package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
)

// Entries and snapshots have three forms: Raft's, the log's and the wire's. All share one copy of the data.
// Raft's numbers are pointers, so they are allocated together with what points to them.

func convert[From, To any](from []From, f func(From) To) []To {
	if len(from) == 0 {
		return nil
	}
	to := make([]To, len(from))
	for i, item := range from {
		to[i] = f(item)
	}
	return to
}

// confChange carries the whole resulting membership, so that what it leads to does not depend on what it is
// applied to. Raft only needs to see that there is one change; Group.adopt works out the real one.
func confChange(members *journalpb.Members) *raftpb.ConfChangeV2 {
	return &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{{}}, Context: model.Marshal(members)}
}

func raftEntry(e wal.Entry) *raftpb.Entry {
	block := &struct {
		raftpb.Entry
		index, term uint64
	}{index: e.Index, term: e.Term}
	entry := &block.Entry
	entry.Index, entry.Term, entry.Data = &block.index, &block.term, e.Data
	if e.Members != nil {
		entry.Type, entry.Data = raftpb.EntryConfChangeV2.Enum(), model.Marshal(confChange(e.Members))
	}
	return entry
}

func storedEntry(e *raftpb.Entry) wal.Entry {
	entry := wal.Entry{Index: e.GetIndex(), Term: e.GetTerm()}
	if e.GetType() == raftpb.EntryConfChangeV2 {
		var change raftpb.ConfChangeV2
		entry.Members = new(journalpb.Members)
		if proto.Unmarshal(e.GetData(), &change) != nil || proto.Unmarshal(change.GetContext(), entry.Members) != nil {
			panic("replica: a change of members that confChange did not make")
		}
	} else if len(e.GetData()) > 0 {
		entry.Data = e.GetData()
	}
	return entry
}

func wireEntry(e wal.Entry) *meshpb.RaftEntry {
	return &meshpb.RaftEntry{Index: e.Index, Term: e.Term, Data: e.Data, Members: e.Members}
}

func receivedEntry(e *meshpb.RaftEntry) wal.Entry {
	return wal.Entry{Index: e.GetIndex(), Term: e.GetTerm(), Data: e.GetData(), Members: e.GetMembers()}
}

func confState(members *journalpb.Members) *raftpb.ConfState {
	widen := func(node uint32) uint64 { return uint64(node) }
	state := &raftpb.ConfState{Voters: convert(members.GetVoters(), widen), Learners: convert(members.GetLearners(), widen), AutoLeave: new(false)}
	if swapping(members) {
		state.Voters, state.VotersOutgoing = convert(afterSwap(members).Voters, widen), convert(members.FormerVoters, widen)
	}
	return state
}

func storedMembers(state *raftpb.ConfState) *journalpb.Members {
	narrow := func(id uint64) uint32 { return uint32(id) }
	members := &journalpb.Members{Voters: convert(state.GetVoters(), narrow), Learners: convert(state.GetLearners(), narrow)}
	if former := convert(state.GetVotersOutgoing(), narrow); len(former) > 0 {
		leaving := except(former, members.Voters)[0]
		members = withVoter(members, nodeID(leaving))
		members.FormerVoters, members.Leaving = former, leaving
	}
	return members
}

func raftSnapshot(s wal.Snapshot) *raftpb.Snapshot {
	return &raftpb.Snapshot{Data: s.Data, Metadata: &raftpb.SnapshotMetadata{Index: new(s.Index), Term: new(s.Term), ConfState: confState(s.Members)}}
}

func storedSnapshot(s *raftpb.Snapshot) *wal.Snapshot {
	meta := s.GetMetadata()
	return &wal.Snapshot{Index: meta.GetIndex(), Term: meta.GetTerm(), Data: s.GetData(), Members: storedMembers(meta.GetConfState())}
}

func wireSnapshot(s *wal.Snapshot) *meshpb.RaftSnapshot {
	return &meshpb.RaftSnapshot{Index: s.Index, Term: s.Term, Data: s.Data, Members: s.Members}
}

func receivedSnapshot(s *meshpb.RaftSnapshot) wal.Snapshot {
	return wal.Snapshot{Index: s.GetIndex(), Term: s.GetTerm(), Data: s.GetData(), Members: s.GetMembers()}
}

func wireMessage(m *raftpb.Message) *meshpb.RaftMessage {
	wire := &meshpb.RaftMessage{
		Type: int32(m.GetType()), Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(), Commit: m.GetCommit(),
		Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Context: m.GetContext(),
		Entries: convert(m.GetEntries(), func(e *raftpb.Entry) *meshpb.RaftEntry { return wireEntry(storedEntry(e)) }),
	}
	if m.GetSnapshot() != nil {
		wire.Snapshot = wireSnapshot(storedSnapshot(m.GetSnapshot()))
	}
	return wire
}

func receivedMessage(from, to model.NodeID, wire *meshpb.RaftMessage) *raftpb.Message {
	block := &struct {
		raftpb.Message
		kind                                         raftpb.MessageType
		from, to, term, logTerm, index, commit, hint uint64
		reject                                       bool
	}{
		kind: raftpb.MessageType(wire.GetType()), from: uint64(from), to: uint64(to), term: wire.GetTerm(), logTerm: wire.GetLogTerm(),
		index: wire.GetIndex(), commit: wire.GetCommit(), hint: wire.GetRejectHint(), reject: wire.GetReject(),
	}
	m := &block.Message
	m.Type, m.From, m.To, m.Term, m.LogTerm = &block.kind, &block.from, &block.to, &block.term, &block.logTerm
	m.Index, m.Commit, m.RejectHint, m.Reject, m.Context = &block.index, &block.commit, &block.hint, &block.reject, wire.GetContext()
	m.Entries = convert(wire.GetEntries(), func(e *meshpb.RaftEntry) *raftpb.Entry { return raftEntry(receivedEntry(e)) })
	if wire.GetSnapshot() != nil {
		snapshot := receivedSnapshot(wire.GetSnapshot())
		// Raft refuses a snapshot that omits its receiver, as one does that is older than the receiver's joining.
		if sent := snapshot.Members; !isMember(sent, to) {
			snapshot.Members = withLearner(sent, to)
			snapshot.Members.FormerVoters, snapshot.Members.Leaving = sent.GetFormerVoters(), sent.GetLeaving()
		}
		m.Snapshot = raftSnapshot(snapshot)
	}
	return m
}

// wellFormed refuses what no replica sends, and Raft would panic on.
func wellFormed(m *meshpb.RaftMessage) bool {
	switch kind := raftpb.MessageType(m.GetType()); kind {
	case raftpb.MsgReadIndex:
		return m.GetTerm() == 0 && len(m.GetEntries()) == 1
	case raftpb.MsgApp:
		for i, e := range m.GetEntries() {
			if e.GetIndex() != m.GetIndex()+1+uint64(i) || e.GetTerm() == 0 || len(e.GetData()) > wal.MaxEntryBytes ||
				e.GetMembers() != nil && !validMembers(e.GetMembers()) {
				return false
			}
		}
	case raftpb.MsgSnap:
		if !validMembers(m.GetSnapshot().GetMembers()) {
			return false
		}
	case raftpb.MsgHeartbeatResp:
		if n := len(m.GetContext()); n != 0 && n != 8 {
			return false
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgReadIndexResp, raftpb.MsgTimeoutNow,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
	default:
		return false
	}
	return m.GetTerm() != 0
}

func validMembers(m *journalpb.Members) bool {
	all := slices.Sorted(slices.Values(slices.Concat(m.GetVoters(), m.GetLearners())))
	return len(m.GetVoters()) > 0 && all[0] != 0 && len(slices.Compact(slices.Clone(all))) == len(all) && (!swapping(m) || validSwap(m))
}

// validSwap requires the former voters to be all but one of the voters, with the one that leaves among them.
func validSwap(m *journalpb.Members) bool {
	return len(m.FormerVoters) == len(m.Voters)-1 && len(except(m.Voters, m.FormerVoters)) == 1 && slices.Contains(m.FormerVoters, m.Leaving)
}
