package timeline

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

const (
	// maxNames is how many names get tracks. The processes with other names share one in each domain.
	maxNames = 24
	// maxAlone is how many processes of one name are still shown one by one, and maxTracks how many in all.
	maxAlone, maxTracks = 8, 40
	// maxLive bounds the table of processes. Those beyond it count as unknown.
	maxLive = 1 << 19
	// otherNames cannot be mistaken for much, as it is no identifier.
	otherNames = "(other names)"
)

type counter int

const (
	deliveries counter = iota
	telemetry
	rejections
	escalations
	counters
)

// track holds the counts of one process or of a group.
type track struct {
	// pid is that of the first process.
	pid           uint64
	spawned, live uint32
	start, end    *timestamppb.Timestamp
	counts        [counters][]uint32
}

type groupID struct {
	domain reprisev1.Domain
	name   string
}

// group is the processes of one domain and name.
type group struct {
	groupID
	all track
	// alone has the tracks of the first maxAlone.
	alone []*track
}

// member says where a process is counted. Its own track may be nil.
type member struct {
	group *group
	own   *track
	live  bool
}

func (m member) tracks(yield func(*track) bool) {
	if yield(&m.group.all) && m.own != nil {
		yield(m.own)
	}
}

// processes sorts a job's processes into a bounded number of tracks.
type processes struct {
	members map[uint64]member
	byID    map[groupID]*group
	groups  []*group
	unknown track
}

func newProcesses() *processes {
	return &processes{members: map[uint64]member{}, byID: map[groupID]*group{}}
}

// meet applies a spawn or an exit.
func (p *processes) meet(event *reprisev1.ProcessEvent, at *timestamppb.Timestamp) {
	if event.Kind == reprisev1.ProcessEvent_KIND_EXITED {
		p.exit(event.Process, at)
		return
	}
	if _, known := p.members[event.Process]; known || len(p.members) == maxLive {
		return
	}
	m := member{group: p.group(groupID{event.Domain, event.Name}), live: true}
	if len(m.group.alone) < maxAlone {
		m.own = new(track)
		m.group.alone = append(m.group.alone, m.own)
	}
	p.members[event.Process] = m
	for t := range m.tracks {
		if t.spawned == 0 {
			t.pid, t.start = event.Process, at
		}
		t.spawned, t.live, t.end = t.spawned+1, t.live+1, nil
	}
}

func (p *processes) group(id groupID) *group {
	if p.byID[id] == nil && len(p.groups) >= maxNames {
		id.name = otherNames
	}
	if p.byID[id] == nil {
		p.byID[id] = &group{groupID: id}
		p.groups = append(p.groups, p.byID[id])
	}
	return p.byID[id]
}

func (p *processes) exit(pid uint64, at *timestamppb.Timestamp) {
	m := p.members[pid]
	if !m.live {
		return
	}
	for t := range m.tracks {
		if t.live--; t.live == 0 {
			t.end = at
		}
	}
	// While there is room it is kept, so that messages rejected after its exit are still its own.
	if m.live = false; len(p.members) < maxLive/2 {
		p.members[pid] = m
	} else {
		delete(p.members, pid)
	}
}

func (p *processes) count(pid uint64, what counter, column, n int) {
	m, known := p.members[pid]
	if !known {
		p.unknown.count(what, column, n)
		return
	}
	for t := range m.tracks {
		t.count(what, column, n)
	}
}

func (t *track) count(what counter, column, n int) {
	if t.counts[what] == nil {
		t.counts[what] = make([]uint32, columns)
	}
	total := &t.counts[what][column]
	*total = uint32(min(uint64(*total)+uint64(n), math.MaxUint32))
}

func (t *track) idle() bool {
	return !slices.ContainsFunc(t.counts[:], func(counts []uint32) bool { return counts != nil })
}

// tracks leaves out processes that were gone before a time.
func (p *processes) tracks(from time.Time) (out []*reprisev1.Track) {
	room := maxTracks - len(p.groups)
	for _, g := range p.groups {
		shown := []*track{&g.all}
		if n := int(g.all.spawned); n <= maxAlone && n-1 <= room && g.name != otherNames {
			shown, room = g.alone, room-(n-1)
		}
		for _, t := range shown {
			if t.end == nil || !t.end.AsTime().Before(from) || !t.idle() {
				out = append(out, t.snapshot(g.domain.Enum(), g.name))
			}
		}
	}
	if !p.unknown.idle() {
		out = append(out, p.unknown.snapshot(nil, ""))
	}
	return out
}

func (t *track) snapshot(domain *reprisev1.Domain, name string) *reprisev1.Track {
	out := &reprisev1.Track{
		Domain: domain, Name: name, Processes: t.spawned, Start: t.start, End: t.end,
		Deliveries: slices.Clone(t.counts[deliveries]), Telemetry: slices.Clone(t.counts[telemetry]),
		Rejections: slices.Clone(t.counts[rejections]), Escalations: slices.Clone(t.counts[escalations]),
	}
	if t.spawned == 1 {
		out.Process = new(t.pid)
	}
	return out
}
