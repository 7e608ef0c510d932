package lane

import (
	"bytes"
	"slices"

	"github.com/reprise-grid/reprise/internal/actor"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/model"
)

// watchTicks is the gap between renewals of the watch on each grid host.
const watchTicks = 2

// markerSources holds what each grid host has sent beyond the lane's latest
// marker. A marker is appended once two hosts agree on it, so one slow host
// delays nothing and one with bad memory misleads nobody.
type markerSources struct {
	taken model.Epoch
	hosts []*markerSource
}

type markerSource struct {
	node model.NodeID
	// entries are for the epochs from taken+1.
	entries [][]byte
	heard   bool
}

func (d *dataDuties) watchMarkers() {
	if d.ticks%watchTicks != 0 {
		return
	}
	replicas := nodeIDs(d.Topology.Lanes[model.ControlLane].Replicas)
	s := &d.markers
	s.hosts = slices.DeleteFunc(s.hosts, func(h *markerSource) bool { return !slices.Contains(replicas, h.node) })
	for _, node := range replicas {
		if s.host(node) == nil {
			s.hosts = append(s.hosts, &markerSource{node: node})
		}
	}
	for _, h := range s.hosts {
		d.watch(h, !h.heard)
		h.heard = false
	}
}

func (s *markerSources) host(node model.NodeID) *markerSource {
	for _, h := range s.hosts {
		if h.node == node {
			return h
		}
	}
	return nil
}

func (d *dataDuties) watch(h *markerSource, rewind bool) {
	d.env.Send(actor.Addr{Node: h.node, Port: actor.PortGrid},
		&meshpb.WatchMarkers{Lane: uint32(d.ID), After: uint64(d.markers.taken), Rewind: rewind})
}

func (d *dataDuties) gotMarkers(from actor.Addr, m *meshpb.Markers) {
	s := &d.markers
	h := s.host(from.Node)
	if h == nil {
		return
	}
	first := model.Epoch(m.First)
	if first > s.taken+model.Epoch(len(h.entries))+1 {
		d.watch(h, true)
		return
	}
	h.heard = true
	for i, entry := range m.Entries {
		// A host that has started again replaces what it said before.
		switch at := int(first) + i - int(s.taken) - 1; {
		case at >= len(h.entries):
			h.entries = append(h.entries, entry)
		case at >= 0:
			h.entries[at] = entry
		}
	}
	for d.takeMarker() {
	}
}

func (d *dataDuties) takeMarker() bool {
	s := &d.markers
	entry := s.agreed(d.quorum(model.ControlLane))
	if entry == nil {
		return false
	}
	var in model.Input
	markerBytes, err := in.Read(entry)
	var marker model.Seal
	if err == nil {
		marker, err = in.Seal()
	}
	if err != nil {
		d.env.Fail(err)
		return false
	}
	s.taken++
	for _, h := range s.hosts {
		if len(h.entries) > 0 {
			h.entries[0] = nil
			h.entries = h.entries[1:]
		}
	}
	if decisions := len(entry) > markerBytes; decisions {
		d.busyUntil = d.env.Uptime() + busyFor
	}
	d.beginEpoch(marker, entry)
	return true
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
