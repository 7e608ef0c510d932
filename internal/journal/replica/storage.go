package replica

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	readAheadBytes = 4 << 20
	maxReadAheads  = 4
	probeBytes     = 1 << 10
)

// storage shows Raft one lane of the log. Raft treats a failed read as fatal but takes an empty one
// in its stride when it sends or applies, so there entries that are not at hand are reported as none, and asked for.
type storage struct {
	env      actor.Env
	log      *wal.Log
	lane     model.LaneID
	founding *raftpb.ConfState
	// first moves only between calls into Raft, unlike the log's own.
	first uint64

	// applying is set while Raft reads entries to apply, and campaigning while it may search them for changes of members. Only these reads wait for the disk.
	applying, campaigning bool
	stuck                 bool // the next of those cannot be read
	// probing is set while Raft takes the answer to a heartbeat. It repeats its probe for each, and a node that was frozen gives hundreds at once.
	probing bool

	readAheads [][]wal.Entry // read ahead for followers that are behind the log's cache
	generation uint64        // changes whenever readAheads may have gone stale
	fetching   bool

	valve valve
}

func (s *storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.log.State(s.lane)
	return &raftpb.HardState{Term: new(state.Term), Vote: new(state.Vote), Commit: new(state.Commit)}, s.founding, nil
}

func (s *storage) FirstIndex() (uint64, error) { return s.first, nil }

func (s *storage) LastIndex() (uint64, error) { return s.log.Last(s.lane), nil }

func (s *storage) Term(index uint64) (uint64, error) {
	term, err := s.log.Term(s.lane, index)
	switch {
	case errors.Is(err, wal.ErrCompacted):
		return 0, raft.ErrCompacted
	case err != nil:
		return 0, raft.ErrUnavailable
	}
	return term, nil
}

func (s *storage) Snapshot() (*raftpb.Snapshot, error) {
	snapshot := s.log.Snapshot(s.lane)
	if snapshot.Index == 0 {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return raftSnapshot(snapshot), nil
}

func (s *storage) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	maxBytes := int(min(maxSize, applyBytes))
	if s.applying || s.campaigning {
		var entries []wal.Entry
		if !s.stuck || s.log.Damage(s.lane) == 0 {
			entries, _ = s.log.Entries(s.lane, lo, hi, maxBytes) // the log notes damage, for repair
		}
		s.stuck = len(entries) == 0
		return convert(entries, raftEntry), nil
	}
	if s.probing {
		maxBytes = probeBytes
	}
	if maxBytes = s.valve.allows(lo, maxBytes); maxBytes <= 0 {
		return nil, nil
	}
	entries := s.log.Cached(s.lane, lo, hi, maxBytes)
	for i := 0; entries == nil && i < len(s.readAheads); i++ {
		entries = wal.Clip(s.readAheads[i], lo, hi, maxBytes)
	}
	if entries == nil && !s.fetching && s.log.Damage(s.lane) != lo {
		s.fetching = true
		s.fetch(fetch{lo: lo, hi: hi, maxBytes: readAheadBytes, generation: s.generation})
	}
	s.valve.passed(entries)
	return convert(entries, raftEntry), nil
}

func (s *storage) fetch(f fetch) {
	s.env.Send(actor.Addr{Node: s.env.Self().Node, Port: fetcherPort(s.lane)}, f)
}

func (s *storage) forget() {
	s.readAheads, s.valve = nil, valve{}
	s.generation++
}

// fetched takes the fetcher's answer.
func (g *Group) fetched(f fetched) {
	if f.repairing != 0 {
		if f.repairing != g.self {
			g.sendRepair(g.peer(f.repairing), f)
		}
		return
	}
	s := g.store
	s.fetching = false
	if f.generation != s.generation || len(f.entries) == 0 {
		return
	}
	s.readAheads = append(s.readAheads, f.entries)
	for _, waiting := range g.trimReadAheads() {
		g.nudge(waiting)
	}
}

// trimReadAheads drops the read-aheads that no follower is reading, and returns those that are reading one.
func (g *Group) trimReadAheads() (readers []uint64) {
	s := g.store
	s.readAheads = slices.DeleteFunc(s.readAheads, func(readAhead []wal.Entry) bool {
		before := len(readers)
		g.node.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
			if id != uint64(g.self) && pr.Next >= readAhead[0].Index && pr.Next <= readAhead[len(readAhead)-1].Index {
				readers = append(readers, id)
			}
		})
		return len(readers) == before
	})
	s.readAheads = slices.Delete(s.readAheads, 0, max(len(s.readAheads)-maxReadAheads, 0))
	return readers
}

// fetcherPort is where a lane's fetcher runs, past the ranges that package actor names.
func fetcherPort(lane model.LaneID) actor.Port { return 4<<16 + actor.Port(lane) }

// fetcher reads older entries from the disk, so that the lane's actor never waits for another replica's sake.
type fetcher struct {
	env  actor.Env
	log  *wal.Log
	lane model.LaneID
}

type fetch struct {
	lo, hi     uint64
	maxBytes   int
	generation uint64
	repairing  model.NodeID // the peer that asked for a repair, if any
}

type fetched struct {
	fetch
	entries []wal.Entry
	err     error
}

func (f *fetcher) Receive(from actor.Addr, msg any) {
	if request, ok := msg.(fetch); ok {
		entries, err := f.log.Entries(f.lane, request.lo, request.hi, request.maxBytes)
		f.env.Send(from, fetched{request, entries, err})
	}
}

func (f *fetcher) Flush() {}
