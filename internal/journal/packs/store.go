package packs

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// What a replica tells its store.
type (
	// Roles comes each second, and with each topology.
	Roles struct {
		// Replicas are the wanted ones. Members may have one that is leaving.
		Replicas, Members   []model.NodeID
		Leader              model.NodeID
		Verified, Delivered model.Epoch
		// Current says that the replica has caught up with its lane.
		Current bool
		// Lanes counts those of the cluster.
		Lanes int
	}
	// Loaded has each shard's checkpoints in a ledger that did not come entry by entry.
	Loaded struct{ Latest, Lasting []*journalpb.CheckpointRef }
	// Committed is a shard's next checkpoint.
	Committed struct{ *journalpb.CheckpointRef }
	// Await passes on a leader's question.
	Await struct {
		Leader actor.Addr
		*meshpb.AwaitPacks
	}
	// Repair names a pack of a lasting checkpoint that has been found missing or damaged.
	Repair struct{ *journalpb.Pack }
)

const (
	storeTickEvery = 250 * time.Millisecond
	// An upload's packs are fetched for holdFor after it last asked.
	holdFor = 2 * time.Second
)

type storeTick struct{}

// Store is the actor at a PacksPort. It waits for the disk, so that its lane does not.
type Store struct {
	env   actor.Env
	files Files
	log   *wal.Log
	roles Roles

	// held has the packs on the disk, and for each whether a lasting checkpoint may need it.
	held map[ID]bool
	// passing are those of held that none needs.
	passing map[ID]bool
	shards  []shardState
	fetcher fetcher
	// first is the log's first entry as of the last sweep.
	first   uint64
	unswept bool
	// fullTicks counts up to filledTicks.
	fullTicks int
}

type shardState struct {
	// previous outlives its successor's commit, for the copies that are reading it.
	latest, previous, lasting *journalpb.CheckpointRef
	// whole is the latest that the store is known to hold all of.
	whole *journalpb.CheckpointRef

	// hold is what the upload at uploader last asked for.
	hold     *meshpb.HoldPacks
	uploader actor.Addr
	holdEnds time.Duration
}

// NewStore starts the store of one replica.
func NewStore(env actor.Env, lane model.LaneID, log *wal.Log, fs disk.FS) *Store {
	s := &Store{
		env: env, files: Files{fs, lane}, log: log,
		held: map[ID]bool{}, passing: map[ID]bool{}, shards: make([]shardState, lane.Shards()),
	}
	s.fetcher = fetcher{Store: s, wants: map[ID]*want{}, lastUntil: map[model.NodeID]time.Duration{}}
	ids, err := s.files.list()
	if err != nil {
		env.Log().Warn("cannot list the packs of a lane's checkpoints; they will be fetched again", "lane", lane, "error", err)
		ids = nil
	}
	for _, id := range ids {
		s.note(id, false)
	}
	actor.OnBeat(env, storeTickEvery, storeTick{})
	return s
}

func (s *Store) note(id ID, lasting bool) {
	if s.held[id] = s.held[id] || lasting; s.held[id] {
		delete(s.passing, id)
	} else {
		s.passing[id] = true
	}
}

func (s *Store) has(p *journalpb.Pack) bool {
	_, held := s.held[IDOf(p)]
	return held
}

// holds returns how many packs at the start of a list are here.
func (s *Store) holds(packs []*journalpb.Pack) int {
	if at := slices.IndexFunc(packs, func(p *journalpb.Pack) bool { return !s.has(p) }); at >= 0 {
		return at
	}
	return len(packs)
}

func (s *Store) isWhole(ref *journalpb.CheckpointRef) bool {
	return s.holds(ref.GetLayout().GetPacks()) == len(ref.GetLayout().GetPacks())
}

// Receive implements actor.Actor.
func (s *Store) Receive(from actor.Addr, msg any) {
	if from.Node.Role() == model.Agent {
		return
	}
	switch m := msg.(type) {
	case Roles:
		deposed := s.leads() && m.Leader != s.roles.Leader
		if s.roles = m; deposed {
			for shard := range s.shards {
				s.need(s.shards[shard].latest)
			}
		}
	case Loaded:
		s.load(m)
	case Committed:
		s.commit(m.CheckpointRef)
	case Repair:
		s.check(m.Pack)
		s.needPack(m.Pack, true)
	case Await:
		if !s.fetcher.awaits(m.Epoch) {
			s.env.Send(m.Leader, &meshpb.HasPacks{Asked: m.AwaitPacks})
		}
	case AskLack:
		s.env.Send(from, s.lack(m.Archived))
	case Supply:
		s.supply(m)
		s.env.Send(from, Supply{})
	case storeTick:
		s.noteFilling()
		s.sweep()
		s.fetcher.tick()
		actor.OnBeat(s.env, storeTickEvery, m)
	case *meshpb.GetBase:
		if int(m.Shard) < len(s.shards) {
			shard := &s.shards[m.Shard]
			s.env.Send(from, &meshpb.Base{Shard: m.Shard, Latest: shard.latest, Lasting: shard.lasting, Replicas: numbers(s.roles.Replicas), Leader: uint32(s.roles.Leader)})
		}
	case *meshpb.HoldPacks:
		s.hold(from, m)
	case *meshpb.GetPiece:
		s.serve(from, m)
	case *meshpb.GotPiece:
		s.fetcher.got(from, m)
	case *meshpb.FindCheckpoint:
		if int(m.Shard) < len(s.shards) {
			ref := s.fallback(int(m.Shard), cmp.Or(m.Before, math.MaxUint64))
			s.env.Send(from, &meshpb.FoundCheckpoint{
				Session: m.Session, Checkpoint: ref,
				VerifiedEpoch: uint64(s.roles.Verified), DeliveredEpoch: uint64(s.roles.Delivered),
			})
		}
	}
}

// Flush implements actor.Actor.
func (s *Store) Flush() {
	s.fetcher.save()
	s.fetcher.ask()
}

func (s *Store) leads() bool { return s.roles.Leader == s.env.Self().Node }

// peers lists the other replicas, with the leader last, since its link is the busiest.
func (s *Store) peers() []model.NodeID {
	nodes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.roles.Replicas, s.roles.Members))))
	nodes = append(slices.DeleteFunc(nodes, func(node model.NodeID) bool { return node == s.roles.Leader }), s.roles.Leader)
	return slices.DeleteFunc(nodes, func(node model.NodeID) bool { return node == 0 || node == s.env.Self().Node })
}

func numbers(nodes []model.NodeID) (ids []uint32) {
	for _, node := range nodes {
		ids = append(ids, uint32(node))
	}
	return ids
}

func (s *Store) load(m Loaded) {
	s.fullTicks = 0
	for id := range s.passing {
		s.note(id, id.Epoch <= m.Lasting[id.Shard].GetEpoch())
	}
	for shard := range s.shards {
		s.commit(m.Lasting[shard])
		s.commit(m.Latest[shard])
	}
}

func (s *Store) commit(ref *journalpb.CheckpointRef) {
	if ref == nil {
		return
	}
	shard := &s.shards[ref.Shard]
	if shard.previous, shard.latest = shard.latest, ref; !ref.Layout.GetPassing() {
		shard.lasting = ref
	}
	s.need(ref)
	s.unswept = true
}

// need fetches what the store lacks of a checkpoint. The leader does without passing ones.
func (s *Store) need(ref *journalpb.CheckpointRef) {
	if layout := ref.GetLayout(); !layout.GetPassing() || !s.leads() {
		for _, p := range layout.GetPacks() {
			s.needPack(p, !layout.Passing)
		}
	}
}

func (s *Store) needPack(p *journalpb.Pack, lasting bool) {
	if s.has(p) {
		s.note(IDOf(p), lasting)
		return
	}
	w := s.fetcher.want(p)
	if !w.committed {
		w.committedAt = s.env.Uptime()
		s.fetcher.leaveUploader(w)
	}
	w.lasting, w.committed = w.lasting || lasting, true
}

func (s *Store) hold(from actor.Addr, m *meshpb.HoldPacks) {
	if len(m.Packs) == 0 || slices.ContainsFunc(m.Packs, func(p *journalpb.Pack) bool { return !plausible(p) || int(p.Shard) >= len(s.shards) }) {
		return
	}
	shard := &s.shards[m.Packs[0].Shard]
	shard.hold, shard.uploader, shard.holdEnds = m, from, s.env.Uptime()+holdFor
	for _, p := range m.Packs {
		if !s.has(p) {
			w := s.fetcher.want(p)
			if w.holdEnds = shard.holdEnds; p.Epoch == m.Epoch {
				w.uploader = from
			}
		}
	}
	s.answerHold(shard)
}

func (s *Store) answerHold(shard *shardState) {
	if s.env.Uptime() < shard.holdEnds {
		s.env.Send(shard.uploader, &meshpb.HeldPacks{Upload: shard.hold.Upload, Count: uint32(s.holds(shard.hold.Packs))})
	}
}

// add keeps a pack that has been fetched.
func (s *Store) add(w *want, data []byte) error {
	if err := s.files.Write(w.pack, data); err != nil {
		return err
	}
	s.added(w)
	return nil
}

func (s *Store) added(w *want) {
	s.note(IDOf(w.pack), w.lasting)
	s.answerHold(&s.shards[w.pack.Shard])
	s.unswept = true
}

func (s *Store) serve(to actor.Addr, m *meshpb.GetPiece) {
	reply := &meshpb.GotPiece{Asked: m}
	if s.has(m.Pack) && m.Size <= PieceBytes {
		var err error
		if reply.Data, err = s.files.Read(Range{m.Pack, m.Offset, m.Size}); err != nil {
			s.check(m.Pack)
		}
	}
	if len(reply.Data) == 0 {
		reply.Others = numbers(s.peers())
	}
	s.env.Send(to, reply)
}

// check fetches a pack again if its file is damaged or gone.
func (s *Store) check(p *journalpb.Pack) {
	id := IDOf(p)
	if _, err := s.files.Read(Whole(p)); s.has(p) && (errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist)) {
		s.env.Log().Warn("a pack of a checkpoint is damaged, and will be fetched from a peer; check this disk", "lane", s.files.Lane, "pack", id.String())
		lasting := s.held[id]
		s.remove(id)
		s.needPack(p, lasting)
	}
}

func (s *Store) remove(id ID) {
	delete(s.held, id)
	delete(s.passing, id)
	_ = s.files.FS.Remove(s.files.name(id)) // One that stays is found again at the next start.
}
