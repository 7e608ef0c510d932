// Package witness remembers, beyond a lane's own disks, that the lane has begun, how far it has
// got and who its members are. Replicas that start together ask before they believe their disks.
//
// Every journal node is a witness. So are the first workers, and those that the control lane's leader recruits when too few of
// them run. A worker that has witnessed anything goes on calling on every journal node, whatever their disks remember.
//
// What a witness says has been true, so any answer may be believed. It may be out of date, so none shows that nothing else has happened.
package witness

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/journal/zones"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	fileName = "witness"
	format   = 1
	// spareName only takes up room, so that it and the file have roomBytes between them. A worker's spills may fill the rest of its disk.
	spareName = "witness.spare"
	roomBytes = 64 << 10

	tickEvery = 500 * time.Millisecond
	// callsPerTick is how many journal nodes a worker calls on, in turn, after its first round of all.
	callsPerTick = 7
	// saveEvery is how long mere progress may stay in memory. All else is saved at once.
	saveEvery = 5 * time.Second
)

// Merge returns all that two records say. Either may be nil, and neither is changed.
func Merge(a, b *journalpb.LaneRecord) *journalpb.LaneRecord {
	later := a
	if cmp.Or(cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetIndex(), b.GetIndex())) < 0 {
		later = b
	}
	if absence := LaterAbsence(a.GetAbsence(), b.GetAbsence()); absence != later.GetAbsence() {
		return &journalpb.LaneRecord{Term: later.GetTerm(), Index: later.GetIndex(), Members: later.GetMembers(), Workers: later.GetWorkers(), Absence: absence}
	}
	return later
}

// LaterAbsence returns the later of two absences or of two stages of one, and the first if they are the same. Either may be nil.
func LaterAbsence(a, b *journalpb.Absence) *journalpb.Absence {
	if cmp.Or(cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetIndex(), b.GetIndex()), cmp.Compare(a.GetStage(), b.GetStage())) < 0 {
		return b
	}
	return a
}

// Witness is the actor at PortWitness.
type Witness struct {
	env      actor.Env
	disk     disk.FS
	topology func() *journalpb.Topology
	lanes    map[uint32]*journalpb.LaneRecord
	log      *wal.Log
	callers  *Callers
	// opened has, for each lane, the last absence whose opening this run was the first to hear of.
	opened  map[uint32]*journalpb.Absence
	zone    string
	machine uint64

	// recruited says that some lane has addressed this run.
	recruited bool
	called    int
	asked     []question
	// dirty says that the file is behind, and unsaved that it could not be written.
	dirty, unsaved bool
	saveAt         time.Duration
	// hasSpare says that this run has written the spare, and not used it up.
	hasSpare bool
}

type question struct {
	from  actor.Addr
	run   uint64
	stamp int64
}

type tick struct{}

// Describe asks a witness for its Condition. None comes while it waits for its disk.
type Describe struct{}

// Condition says whether a witness has been told of any lane.
type Condition struct{ Informed bool }

// New starts a witness from what the node's disk holds. topology returns the latest that the node knows.
func New(env actor.Env, files disk.FS, topology func() *journalpb.Topology) *Witness {
	w := &Witness{env: env, disk: files, topology: topology, callers: new(Callers)}
	w.lanes, w.opened = map[uint32]*journalpb.LaneRecord{}, map[uint32]*journalpb.Absence{}
	if saved, err := load(files); err != nil && !errors.Is(err, fs.ErrNotExist) {
		env.Log().Warn("cannot read what this node has witnessed; the lanes' leaders will tell it again", "error", err)
	} else {
		maps.Copy(w.lanes, saved.GetLanes())
	}
	env.Send(env.Self(), tick{})
	return w
}

// In names the zone that the node was started in, and its machine. Either may be unset.
func (w *Witness) In(zone string, machine uint64) *Witness {
	w.zone, w.machine = zone, machine
	return w
}

// Beside makes a journal node's witness also say what the node's own log shows, and keep the node's list of callers.
func (w *Witness) Beside(log *wal.Log, callers *Callers) *Witness {
	w.log, w.callers = log, callers
	return w
}

// logged returns what the node's log shows of a lane whose members have changed, or nil.
func (w *Witness) logged(lane model.LaneID) *journalpb.LaneRecord {
	if w.log == nil {
		return nil
	}
	index := w.log.State(lane).Commit
	term, err := w.log.Term(lane, index)
	if members := w.log.Members(lane, index); err == nil && members != nil {
		return &journalpb.LaneRecord{Term: term, Index: index, Members: members}
	}
	return nil
}

func load(files disk.FS) (*journalpb.WitnessFile, error) {
	data, err := disk.ReadChecked(files, fileName)
	if err != nil {
		return nil, err
	}
	saved := new(journalpb.WitnessFile)
	if err = proto.Unmarshal(data, saved); err == nil && saved.Format != format {
		err = errors.New("the file is of a later release")
	}
	return saved, err
}

// Remembers reports whether a witness has saved anything on a disk.
func Remembers(files disk.FS) bool {
	_, err := disk.ReadFile(files, fileName)
	return err == nil
}

// Forget deletes what a witness has saved, which must be of another cluster than its node now serves.
func Forget(files disk.FS) error {
	return disk.Discard(files, fileName)
}

// Receive implements actor.Actor.
func (w *Witness) Receive(from actor.Addr, msg any) {
	switch m := msg.(type) {
	case *meshpb.Attest:
		if lane, ok := from.Port.Lane(); ok && from.Node.Role() == model.Journal {
			w.recruited = true
			w.note(uint32(lane), m.Record)
			if m.Run != 0 {
				w.asked = append(w.asked, question{from, m.Run, m.Stamp})
			}
		}
	case *meshpb.WitnessPresent:
		if from.Node.Role() == model.Worker {
			w.callers.hear(from.Node, w.env.Uptime())
		}
	case Describe:
		w.env.Send(from, Condition{Informed: len(w.lanes) > 0})
	case tick:
		w.callers.expire(w.env.Uptime())
		w.showPresence()
		actor.OnBeat(w.env, tickEvery, tick{})
	}
}

func (w *Witness) note(lane uint32, told *journalpb.LaneRecord) {
	known := w.lanes[lane]
	merged := Merge(known, told)
	if merged == known {
		return
	}
	w.lanes[lane], w.dirty = merged, true
	if a := merged.Absence; a != known.GetAbsence() && a.Stage == journalpb.Absence_STAGE_OPEN {
		w.opened[lane] = a
	}
	if merged.Term != known.GetTerm() || merged.Absence != known.GetAbsence() || !proto.Equal(merged.Members, known.GetMembers()) {
		w.saveAt = 0
	}
}

func (w *Witness) showPresence() {
	self, topology := w.env.Self().Node, w.topology()
	if self.Role() != model.Worker || !w.recruited && len(w.lanes) == 0 && !slices.Contains(Of(topology, nil), self) {
		return
	}
	calls := len(topology.Nodes)
	if w.called > 0 {
		calls = min(calls, callsPerTick)
	}
	for range calls {
		w.called++
		node := topology.Nodes[w.called%len(topology.Nodes)]
		w.env.Learn(model.NodeID(node.Id), node.MeshAddress)
		w.env.Send(actor.Addr{Node: model.NodeID(node.Id), Port: actor.PortWitness}, new(meshpb.WitnessPresent))
	}
}

// Flush implements actor.Actor. It saves before it answers.
func (w *Witness) Flush() {
	if w.dirty && w.env.Uptime() >= w.saveAt {
		err := w.save()
		w.dirty, w.unsaved, w.saveAt = err != nil, err != nil, w.env.Uptime()+saveEvery
	}
	for _, q := range w.asked {
		lane, _ := q.from.Port.Lane()
		m := &meshpb.Testimony{Run: q.run, Stamp: q.stamp, Record: Merge(w.lanes[uint32(lane)], w.logged(lane)), Unsaved: w.unsaved, ResumedIn: anyMayBeResumed}
		m.Zone, m.Machine = zones.OfWorker(w.topology(), uint32(w.env.Self().Node), w.zone), w.machine
		if opened, told := w.opened[uint32(lane)], m.Record.GetAbsence(); told != nil {
			m.Recalled = opened == nil || opened.Term != told.Term || opened.Index != told.Index
		}
		if w.log != nil {
			m.LastIndex = w.log.Last(lane)
		}
		w.env.Send(q.from, m)
	}
	w.asked = nil
}

// save writes the file, if need be in the room of the spare.
func (w *Witness) save() error {
	data := model.Marshal(&journalpb.WitnessFile{Format: format, Lanes: w.lanes, ResumedIn: anyMayBeResumed})
	err := disk.WriteChecked(w.disk, fileName, data)
	if err != nil && w.disk.Remove(spareName) == nil {
		w.hasSpare, err = false, disk.WriteChecked(w.disk, fileName, data)
	}
	if !w.hasSpare {
		w.hasSpare = takeRoom(w.disk, max(roomBytes-len(data), 0)) == nil
	}
	return err
}

// Reserve takes the room for a first save. A worker calls it before it runs anything that could fill its disk.
func Reserve(files disk.FS) error {
	if spare, err := disk.ReadFile(files, spareName); err == nil && len(spare) > 0 {
		return nil
	}
	return takeRoom(files, roomBytes)
}

// takeRoom syncs nothing, since every run writes the spare again. On a full disk it keeps as much as it gets.
func takeRoom(files disk.FS, bytes int) error {
	spare, err := files.Create(spareName)
	if err != nil {
		return err
	}
	_, err = spare.WriteAt(make([]byte, bytes), 0)
	return errors.Join(err, spare.Close())
}
