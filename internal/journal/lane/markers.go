package lane

import (
	"bytes"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/admission"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// watchTicks is the gap between renewals of the watch on each grid host.
	watchTicks = 2
	// silentWatches of them are more than pass between two seals of an idle cluster.
	silentWatches = 4
	// A lane that catches up renews its watches after each refillEpochs, which is half of what a host sends ahead.
	refillEpochs = 256
)

// markerSources holds what each grid host has sent beyond the lane's latest
// marker. A marker is appended once two hosts agree on it, so one slow host
// delays nothing and one with bad memory misleads nobody.
type markerSources struct {
	env    actor.Env
	log    *logbook.Log
	writer *logbook.Writer
	desk   *admission.Desk

	// watched was taken at the last renewal.
	taken, watched model.Epoch
	hosts          []*markerSource
	// awaited is the epoch that had no second host at the last renewal, if one had none.
	awaited model.Epoch
	// better is what betterPlaced said then.
	better model.NodeID
	// resting is what the hosts were last told.
	resting bool
}

type markerSource struct {
	node model.NodeID
	// entries are for the epochs from taken+1.
	entries [][]byte
	// silent counts the renewals since it last sent any.
	silent int
}

// newMarkerSources carries on where the last leader stopped, which may be between two pieces.
func newMarkerSources(log *logbook.Log, writer *logbook.Writer, desk *admission.Desk) *markerSources {
	s := &markerSources{env: log.Env, log: log, writer: writer, desk: desk, taken: max(writer.Epoch, log.AfterEpoch())}
	if writer.Undecided != 0 {
		s.taken--
	}
	return s
}

func (s *markerSources) tick(ticks int) {
	s.takeMarkers()
	if ticks%watchTicks != 0 {
		return
	}
	replicas := s.log.GridHosts()
	s.hosts = slices.DeleteFunc(s.hosts, func(h *markerSource) bool { return !slices.Contains(replicas, h.node) })
	for _, node := range replicas {
		if s.host(node) == nil {
			s.hosts = append(s.hosts, &markerSource{node: node, silent: 1})
		}
	}
	for _, h := range s.hosts {
		s.watch(h, h.silent > 0)
		h.silent++
	}
	s.watched, s.better = s.taken, s.betterPlaced(s.env.Self().Node)
}

// refill lets a lane that was down take its markers as fast as it commits them.
func (s *markerSources) refill() {
	if s.taken >= s.watched+refillEpochs && s.log.Ledger.Seal.Epoch >= s.watched {
		s.watched = s.taken
		for _, h := range s.hosts {
			s.watch(h, false)
		}
	}
}

// rest says whether the lane can do with several markers at a time. One that wakes asks for those that have been kept back.
func (s *markerSources) rest(resting bool) {
	woken := s.resting && !resting
	if s.resting = resting; woken {
		for _, h := range s.hosts {
			s.watch(h, false)
		}
	}
}

// betterPlaced returns the only node that still gets seals through to this one, if that has lasted.
// A broken link to the control lane's leader does that: it silences both ends' hosts here.
func (s *markerSources) betterPlaced(self model.NodeID) model.NodeID {
	lasted := s.awaited == s.taken+1
	ahead := slices.IndexFunc(s.hosts, func(h *markerSource) bool { return len(h.entries) > 0 })
	if s.awaited = 0; ahead >= 0 {
		s.awaited = s.taken + 1
	}
	if own := s.host(self); lasted && ahead >= 0 && own != nil && len(own.entries) == 0 {
		return s.hosts[ahead].node
	}
	return 0
}

// cutOff returns the nodes whose hosts have fallen silent, so that the lead is not handed to them.
// One that has left the control lane has no host, so its silence shows nothing.
func (s *markerSources) cutOff() (nodes []model.NodeID) {
	for _, h := range s.hosts {
		if h.silent > silentWatches && slices.Contains(s.log.Topology.Lanes[model.ControlLane].Replicas, uint32(h.node)) {
			nodes = append(nodes, h.node)
		}
	}
	return nodes
}

func (s *markerSources) host(node model.NodeID) *markerSource {
	for _, h := range s.hosts {
		if h.node == node {
			return h
		}
	}
	return nil
}

func (s *markerSources) watch(h *markerSource, rewind bool) {
	s.env.Send(actor.Addr{Node: h.node, Port: actor.PortGrid}, &meshpb.WatchMarkers{
		Lane: uint32(s.log.Lane), After: uint64(s.taken), Rewind: rewind, FromCell: uint64(s.writer.Undecided), Resting: s.resting,
	})
}

func (s *markerSources) receive(from actor.Addr, m *meshpb.Markers) {
	h := s.host(from.Node)
	if h == nil {
		return
	}
	first := model.Epoch(m.First)
	if first > s.taken+model.Epoch(len(h.entries))+1 {
		s.watch(h, true)
		return
	}
	h.silent = 0
	for i, compressed := range m.Entries {
		if first+model.Epoch(i) <= s.taken {
			continue
		}
		entry, err := s2.Decode(nil, compressed)
		// The gap makes the host send it again.
		if err != nil || len(entry) > wal.MaxEntryBytes {
			break
		}
		// A host that has started again replaces what it said before.
		switch at := int(first) + i - int(s.taken) - 1; {
		case at > len(h.entries), at == 0 && model.CellID(m.FromCell) != s.writer.Undecided:
		case at == len(h.entries):
			h.entries = append(h.entries, entry)
		case at >= 0:
			h.entries[at] = entry
		}
	}
	if s.agreed(s.log.Quorum(model.ControlLane)) != nil {
		s.writer.Ride(s.takeMarkers)
	}
}

func (s *markerSources) takeMarkers() {
	defer s.desk.EndMarkers()
	// Pieces come no faster than they commit, since an epoch may have any number.
	for s.writer.Undecided == 0 || !s.writer.Swamped() {
		entry := s.agreed(s.log.Quorum(model.ControlLane))
		if entry == nil {
			return
		}
		if err := s.takeEntry(entry); err != nil {
			s.env.Fail(err)
			return
		}
	}
}

// takeEntry proposes a marker with its decisions, or the next piece of them.
func (s *markerSources) takeEntry(entry []byte) error {
	var first model.Input
	firstBytes, err := first.Read(entry)
	var marker model.Seal
	begins := s.writer.Undecided == 0
	if err == nil && begins {
		marker, err = first.Seal()
	}
	if err != nil {
		return err
	}
	if decisions := len(entry) > firstBytes; decisions {
		s.writer.KeepBusy()
	}
	if begins {
		s.desk.BeginEpoch(marker, entry)
	} else {
		s.desk.ContinueEpoch(entry)
	}
	s.pass()
	// A host sends nothing beyond a piece until it is asked.
	if !begins || s.writer.Undecided != 0 {
		for _, h := range s.hosts {
			s.watch(h, false)
		}
	}
	return nil
}

// pass moves on from the entry that the hosts have agreed on.
func (s *markerSources) pass() {
	for _, h := range s.hosts {
		if s.writer.Undecided != 0 {
			h.entries = nil
		} else if len(h.entries) > 0 {
			h.entries[0] = nil
			h.entries = h.entries[1:]
		}
	}
	if s.writer.Undecided == 0 {
		s.taken++
	}
}

func (s *markerSources) agreed(quorum int) []byte {
	for i, a := range s.hosts {
		for _, b := range s.hosts[i+quorum-1:] {
			if len(a.entries) > 0 && len(b.entries) > 0 && bytes.Equal(a.entries[0], b.entries[0]) {
				return a.entries[0]
			}
		}
	}
	return nil
}
