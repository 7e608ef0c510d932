package packs

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	uploadTickEvery = 200 * time.Millisecond
	// Cutting goes cutStep at a time, at cutRate bytes a second, or faster where that would take over a quarter of the time between checkpoints.
	cutStep = 512 << 10
	cutRate = 4 << 20
	// New packs go out likewise within half of that time. All shards checkpoint at once, and a
	// worker runs dozens, so each pack leaves at a random moment of its turn, and few share the link.
	sendRate = 256 << 10
	// Both rates are haste times as high while a copy waits for the checkpoint.
	haste = 32
	// The time between checkpoints counts as at most longestPeriod.
	longestPeriod = 30 * time.Second
	// headsInFlight are asked for at a time. Those that have not come within headsWait are done without.
	headsInFlight = 32
	headsWait     = 2 * time.Second
	// The leader is sent packs only if a majority has got no further for spareLeaderFor.
	spareLeaderFor = 2 * time.Second
	// An upload gives up after stalledAfter without progress, and ends after unwantedAfter without word from its copy.
	stalledAfter  = 20 * time.Second
	unwantedAfter = 5 * time.Second
)

// Checkpoint is what a copy uploads.
type Checkpoint struct {
	Lane  model.LaneID
	Shard int
	Epoch model.Epoch
	Bytes stored.Bytes
	// Worth is the most bytes that it may add to the shard's last lasting checkpoint, and still be one.
	Worth int64
	// Period is the time since the checkpoint before.
	Period time.Duration
	// Known spares the upload from asking what the last checkpoint holds.
	Known Contents
	// Afresh uses no pack again.
	Afresh bool
}

// Wanted keeps an upload going. The copy sends it at least once a second.
type Wanted struct {
	// Replica is the one to ask about the lane.
	Replica model.NodeID
	// Hurried says that a copy waits for the checkpoint.
	Hurried bool
}

// Uploaded ends an upload. Unless Err is set, a majority of the replicas hold the layout's packs.
type Uploaded struct {
	ID       uint64
	Layout   *journalpb.Layout
	Contents Contents
	// Holders are those replicas.
	Holders []uint32
	Err     error
}

var (
	// ErrStalled marks an upload that may be tried again.
	ErrStalled = errors.New("a majority of the lane's replicas has not taken it")
	// ErrBaseLost is ErrStalled for one that should then be made Afresh.
	ErrBaseLost = fmt.Errorf("%w, and lacks packs of the one before", ErrStalled)
)

type (
	uploadTick struct{ id uint64 }
	cutMore    struct{ id uint64 }
)

// upload is the actor at an UploadPort. It spares the copy's thread the hashing.
type upload struct {
	Checkpoint
	env     actor.Env
	id      uint64
	copy    actor.Addr
	replica model.NodeID
	// base has the checkpoints that the shard had at first, and roles the lane's replicas now.
	base, roles *meshpb.Base
	// headless are the base's packs whose contents have yet to be asked for.
	headless []*journalpb.Pack
	cutter   *cutter
	plan     plan
	// shown counts the packs that the replicas have been told of, and held those that each has.
	shown   int
	held    map[model.NodeID]int
	durable int
	// The new packs have freshBytes. showAt is the byte at which each is due, and so many are allowed by now.
	freshBytes int64
	showAt     []int64
	allowed    float64

	// paced is the uptime through which the cutting, and then the sending, has had its share.
	paced, progressed, wanted time.Duration
	needsLeader, hurried      bool
}

// StartUpload begins an upload in place of any other of the shard, and answers with an Uploaded of that id.
func StartUpload(env actor.Env, id uint64, c Checkpoint, replica model.NodeID) {
	owner := env.Self()
	c.Period = min(max(c.Period, uploadTickEvery), longestPeriod)
	env.Spawn(actor.UploadPort(c.Lane, c.Shard), func(env actor.Env) actor.Actor {
		now := env.Uptime()
		env.Send(env.Self(), uploadTick{id})
		return &upload{Checkpoint: c, env: env, id: id, copy: owner, replica: replica, held: map[model.NodeID]int{}, progressed: now, wanted: now}
	})
}

func (u *upload) store(node model.NodeID) actor.Addr {
	return actor.Addr{Node: node, Port: actor.PacksPort(u.Lane)}
}

func (u *upload) Receive(from actor.Addr, msg any) {
	switch m := msg.(type) {
	case Wanted:
		u.replica, u.hurried, u.wanted = m.Replica, m.Hurried, u.env.Uptime()
	case uploadTick:
		if m.id == u.id {
			u.tick()
		}
	case cutMore:
		if m.id == u.id {
			u.cutSome()
		}
	}
	if from.Node.Role() != model.Journal {
		return
	}
	switch m := msg.(type) {
	case *meshpb.Base:
		u.gotBase(m)
	case *meshpb.GotPiece:
		if u.base != nil && u.cutter == nil && m.Asked.GetTag() == u.id && m.Asked.GetPack() != nil {
			u.gotHead(from.Node, m)
		}
	case *meshpb.GetPiece:
		u.serve(from, m)
	case *meshpb.HeldPacks:
		if m.Upload == u.id {
			u.gotHeld(from.Node, int(m.Count))
		}
	}
}

func (*upload) Flush() {}

func (u *upload) tick() {
	now := u.env.Uptime()
	switch idle := now - u.progressed; {
	case idle > stalledAfter && u.lacksBase():
		u.end(ErrBaseLost)
		return
	case idle > stalledAfter || now > u.wanted+unwantedAfter:
		u.end(ErrStalled)
		return
	case u.base == nil || idle > spareLeaderFor || u.stored():
		u.askBase()
	}
	if u.base != nil && u.cutter == nil && now > u.progressed+headsWait {
		u.startCutting()
	} else if u.plan.layout != nil {
		u.show()
	}
	u.env.After(uploadTickEvery, uploadTick{u.id})
}

func (u *upload) askBase() { u.env.Send(u.store(u.replica), &meshpb.GetBase{Shard: uint32(u.Shard)}) }

// stored reports whether a majority of the replicas, as last named, hold every pack. The lane
// may have moved since, and those that it leaves delete theirs, so it is asked once more.
func (u *upload) stored() bool { return u.plan.layout != nil && u.durable >= len(u.plan.layout.Packs) }

func (u *upload) lacksBase() bool {
	return u.durable < len(u.plan.layout.GetPacks())-len(u.plan.fresh)
}

func (u *upload) end(err error) {
	holders := slices.DeleteFunc(slices.Clone(u.roles.GetReplicas()), func(node uint32) bool { return u.held[model.NodeID(node)] < len(u.plan.layout.GetPacks()) })
	u.env.Send(u.copy, Uploaded{ID: u.id, Layout: u.plan.layout, Contents: u.plan.contents, Holders: holders, Err: err})
	u.env.Stop()
}

func (u *upload) basePacks() []*journalpb.Pack {
	if u.Afresh {
		return nil
	}
	return u.base.Latest.GetLayout().GetPacks()
}

func (u *upload) gotBase(m *meshpb.Base) {
	if int(m.Shard) != u.Shard || len(m.Replicas) == 0 {
		return
	}
	if u.roles = m; u.base != nil {
		if u.durable = u.heldByMajority(); u.stored() {
			u.end(nil)
		}
		return
	}
	known := u.Known
	u.base, u.Known, u.progressed = m, Contents{}, u.env.Uptime()
	maps.Copy(u.Known, known)
	u.headless = slices.DeleteFunc(slices.Clone(u.basePacks()), u.knows)
	if len(u.headless) == 0 {
		u.startCutting()
	}
	for range headsInFlight {
		u.askHead()
	}
}

func (u *upload) knows(p *journalpb.Pack) bool { return u.Known[IDOf(p)] != nil }

func (u *upload) askHead() {
	if len(u.headless) > 0 {
		p := u.headless[0]
		u.headless = u.headless[1:]
		u.env.Send(u.store(u.replica), &meshpb.GetPiece{Pack: p, Size: min(p.Size, maxHeadBytes), Tag: u.id})
	}
}

func (u *upload) gotHead(from model.NodeID, m *meshpb.GotPiece) {
	if len(m.Data) == 0 && from == u.replica {
		for _, other := range m.Others {
			u.env.Send(u.store(model.NodeID(other)), m.Asked)
		}
	}
	chunks, err := readHead(m.Asked.Pack, m.Data)
	if err != nil || u.knows(m.Asked.Pack) {
		return
	}
	u.Known[IDOf(m.Asked.Pack)], u.progressed = chunks, u.env.Uptime()
	if u.askHead(); len(u.headless) == 0 && !slices.ContainsFunc(u.basePacks(), func(p *journalpb.Pack) bool { return !u.knows(p) }) {
		u.startCutting()
	}
}

func (u *upload) startCutting() {
	u.cutter, u.paced = newCutter(u.Bytes, u.basePacks(), u.Known), u.env.Uptime()
	u.cutSome()
}

// rate returns the bytes a second for a stage that has so many in all, and so much time.
func (u *upload) rate(usual float64, total int64, within time.Duration) float64 {
	if u.hurried {
		usual *= haste
	}
	return max(usual, float64(total)/within.Seconds())
}

func (u *upload) cutSome() {
	from := u.cutter.at
	done, err := u.cutter.cut(cutStep)
	switch u.progressed = u.env.Uptime(); {
	case err != nil:
		u.end(err)
	case !done:
		u.paced += time.Duration(float64(u.cutter.at-from) / u.rate(cutRate, u.Bytes.Size(), u.Period/4) * float64(time.Second))
		u.env.After(max(0, u.paced-u.progressed), cutMore{u.id})
	default:
		u.plan, u.paced = u.cutter.pack(uint32(u.Shard), uint64(u.Epoch), u.basePacks()), u.progressed
		l := u.plan.layout
		if len(u.plan.fresh) < len(l.Packs) {
			l.BaseEpoch = u.base.Latest.Epoch
		}
		var added int64
		for _, p := range Beyond(l, u.base.Lasting.GetLayout()) {
			added += int64(p.Size)
		}
		l.Passing = added > u.Worth
		u.schedule(l.Packs[len(l.Packs)-len(u.plan.fresh):])
		u.show()
	}
}

func (u *upload) schedule(fresh []*journalpb.Pack) {
	for _, p := range fresh {
		u.showAt = append(u.showAt, u.freshBytes+u.env.Rand().Int64N(int64(p.Size)))
		u.freshBytes += int64(p.Size)
	}
}

// show tells the replicas of the packs that are due.
func (u *upload) show() {
	all, now := u.plan.layout.Packs, u.env.Uptime()
	old := len(all) - len(u.plan.fresh)
	if u.durable == u.shown {
		u.progressed = now
	}
	u.allowed, u.paced = u.allowed+(now-u.paced).Seconds()*u.rate(sendRate, u.freshBytes, u.Period/2), now
	for u.shown < len(all) && (u.shown < old || int64(u.allowed) >= u.showAt[u.shown-old]) {
		u.shown++
	}
	u.needsLeader = u.needsLeader || len(u.roles.Replicas) < 3 || now > u.progressed+spareLeaderFor
	for _, node := range u.roles.Replicas {
		if id := model.NodeID(node); u.held[id] < u.shown && (node != u.roles.Leader || u.needsLeader) {
			u.env.Send(u.store(id), &meshpb.HoldPacks{Upload: u.id, Epoch: uint64(u.Epoch), Packs: all[:u.shown:u.shown]})
		}
	}
}

func (u *upload) serve(to actor.Addr, m *meshpb.GetPiece) {
	reply := &meshpb.GotPiece{Asked: m}
	if pack := u.plan.fresh[IDOf(m.Pack)]; pack != nil && m.Size <= PieceBytes && int64(m.Offset)+int64(m.Size) <= pack.Size() {
		var err error
		if reply.Data, err = stored.Read(stored.Section(pack, int64(m.Offset), int64(m.Size))); err != nil {
			u.end(err)
			return
		}
	}
	u.env.Send(to, reply)
}

func (u *upload) gotHeld(node model.NodeID, count int) {
	if count <= u.held[node] {
		return
	}
	u.held[node] = count
	if durable := u.heldByMajority(); durable > u.durable || u.needsLeader && node == model.NodeID(u.roles.Leader) {
		if u.durable, u.progressed = durable, u.env.Uptime(); u.stored() {
			u.askBase()
		}
	}
}

func (u *upload) heldByMajority() int {
	var counts []int
	for _, replica := range u.roles.Replicas {
		counts = append(counts, u.held[model.NodeID(replica)])
	}
	slices.Sort(counts)
	return counts[(len(counts)-1)/2]
}
