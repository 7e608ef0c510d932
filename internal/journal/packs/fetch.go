package packs

import (
	"maps"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	// packsAtOnce are fetched, with piecesInFlight of each. Together they bound what an input can find ahead of it on the link.
	packsAtOnce    = 4
	piecesInFlight = 4
	// After silentFor, the next source is asked.
	silentFor = 750 * time.Millisecond
	// For lastFor after that, other packs ask the silent one last.
	lastFor = 10 * time.Second
	// Once all have been asked, a pack rests: for firstRest, and each time twice as long, up to longestRest.
	firstRest   = 250 * time.Millisecond
	longestRest = time.Minute
	// A pack that rests for want of a peer's answer does so for at most restAfterReturn once the peer answers again.
	restAfterReturn = 2 * time.Second
	// After hopelessAfter rounds in which at least half of the sources denied having it, nothing waits for a pack.
	hopelessAfter = 5
)

// want is a pack that the store lacks.
type want struct {
	pack *journalpb.Pack
	// An upload wants it until holdEnds, and serves it if uploader is set.
	holdEnds           time.Duration
	uploader           actor.Addr
	committed, lasting bool
	committedAt        time.Duration

	// tried counts the sources of this round, and denials those that said that they lack it.
	tried, denials  int
	rest, restUntil time.Duration
	failedRounds    int
	// silent are the peers that did not answer in the latest round.
	silent []model.NodeID
	// askedLast are those that were silent before the round. Its order must not change, or one's denial could count twice.
	askedLast []model.NodeID
	// deniedRounds counts those in a row in which all denied having it, and unarchived says that the archive lacks it too.
	deniedRounds int
	unarchived   bool
	// arrived says that it is whole, and waits to be saved.
	arrived, gone bool
}

func (w *want) isOverdue(now time.Duration) bool { return w.committed && now > w.committedAt+inTransit }

// transfer is a pack on its way from one source.
type transfer struct {
	*want
	source actor.Addr
	data   []byte
	have   []bool
	// asked is the next piece to ask for.
	asked, flying, missing int
	heard                  time.Duration
	retried                bool
	// overdue says that it has a place which is kept for the packs that have waited longest.
	overdue bool
}

// fetcher gets the packs that its store lacks: from the copy that uploads them, or from other replicas.
type fetcher struct {
	*Store
	wants map[ID]*want
	// queue has the wants in the order in which they came, and may have some that are gone.
	queue     []*want
	transfers []*transfer
	// arrivals are the transfers that have ended since the last Flush, and unsaved their files.
	arrivals []*transfer
	unsaved  []disk.Content
	// lastUntil says how long each silent peer is asked last.
	lastUntil map[model.NodeID]time.Duration
	// idle says that no want could be begun when they were last looked at.
	idle   bool
	ration wal.Ration
}

func (f *fetcher) want(p *journalpb.Pack) *want {
	w := f.wants[IDOf(p)]
	if w == nil {
		w = &want{pack: p}
		f.wants[IDOf(p)], f.queue, f.idle = w, append(f.queue, w), false
	}
	return w
}

func (f *fetcher) forget(w *want) {
	delete(f.wants, IDOf(w.pack))
	w.gone = true
}

func (f *fetcher) drop(unwanted func(*want) bool) {
	f.queue = slices.DeleteFunc(f.queue, func(w *want) bool {
		if !w.gone && unwanted(w) {
			f.forget(w)
		}
		return w.gone
	})
	f.transfers = slices.DeleteFunc(f.transfers, func(t *transfer) bool { return t.gone })
}

// awaits reports whether a pack that was made by that epoch is still to come.
func (f *fetcher) awaits(epoch uint64) bool {
	return slices.ContainsFunc(f.queue, func(w *want) bool {
		return !w.gone && w.committed && w.pack.Epoch <= epoch && w.failedRounds < hopelessAfter
	})
}

func (f *fetcher) tick() {
	now := f.env.Uptime()
	f.drop(func(w *want) bool { return !w.committed && now > w.holdEnds })
	maps.DeleteFunc(f.lastUntil, func(_ model.NodeID, until time.Duration) bool { return now > until })
	for _, t := range slices.Clone(f.transfers) {
		if now < t.heard+silentFor {
			continue
		}
		// A source that has been sending is asked again, since one lost piece is no reason to drop the rest.
		if t.retried || t.missing == len(t.have) {
			t.silent, f.lastUntil[t.source.Node] = append(t.silent, t.source.Node), now+lastFor
			f.fail(t)
		} else {
			t.asked, t.flying, t.heard, t.retried = 0, 0, now, true
		}
	}
	f.callSilent()
	f.idle = false
}

// callSilent asks for no pack at all, which takes no place among the transfers, to learn when a peer is back.
func (f *fetcher) callSilent() {
	soon := f.env.Uptime() + restAfterReturn
	for _, node := range f.peers() {
		if slices.ContainsFunc(f.queue, func(w *want) bool { return !w.gone && w.restUntil > soon && slices.Contains(w.silent, node) }) {
			f.env.Send(actor.Addr{Node: node, Port: actor.PacksPort(f.files.Lane)}, &meshpb.GetPiece{Pack: new(journalpb.Pack)})
		}
	}
}

func (f *fetcher) returned(peer model.NodeID) {
	for _, w := range f.queue {
		if slices.Contains(w.silent, peer) {
			w.restUntil = min(w.restUntil, f.env.Uptime()+restAfterReturn)
		}
	}
}

// leaveUploader is called as a pack is committed. Its upload has ended, and answers no more.
func (f *fetcher) leaveUploader(w *want) {
	if at := slices.IndexFunc(f.transfers, func(t *transfer) bool { return t.want == w && t.source == w.uploader }); at >= 0 {
		f.end(f.transfers[at])
	}
}

func (f *fetcher) sources(w *want) (sources []actor.Addr) {
	for _, last := range []bool{false, true} {
		for _, node := range f.peers() {
			if slices.Contains(w.askedLast, node) == last {
				sources = append(sources, actor.Addr{Node: node, Port: actor.PacksPort(f.files.Lane)})
			}
		}
	}
	switch now := f.env.Uptime(); {
	case w.uploader.Node == 0 || now >= w.holdEnds:
		return sources
	case w.committed: // A majority has the pack, so its upload is over.
		return append(sources, w.uploader)
	default:
		return slices.Insert(sources, 0, w.uploader)
	}
}

// ask begins transfers and asks for as many pieces as may be in flight. Those that an upload waits for go first, and then the newest, which copies start from.
func (f *fetcher) ask() {
	now := f.env.Uptime()
	if !f.idle && len(f.transfers) < packsAtOnce && !f.log.Exhausted() {
		f.beginOverdue()
		for _, shard := range f.shards {
			for _, p := range shard.hold.GetPacks() {
				if w := f.wants[IDOf(p)]; w != nil && now < w.holdEnds {
					f.begin(w)
				}
			}
		}
		for i := len(f.queue) - 1; i >= 0 && len(f.transfers) < packsAtOnce; i-- {
			f.begin(f.queue[i])
		}
		f.idle = len(f.transfers) < packsAtOnce && f.log.AboveReserve()
	}
	for _, t := range f.transfers {
		for ; t.flying < piecesInFlight && t.asked < len(t.have); t.asked++ {
			if offset := uint32(t.asked * PieceBytes); !t.have[t.asked] {
				t.flying++
				f.env.Send(t.source, &meshpb.GetPiece{Pack: t.pack, Offset: offset, Size: min(PieceBytes, t.pack.Size-offset)})
			}
		}
	}
}

// beginOverdue keeps one transfer for the oldest committed pack. Uploads from slow workers could take every place for good.
// A store that is being filled keeps all but one, since its replica may not vote until then. Packs that the peers have failed to send get no more.
func (f *fetcher) beginOverdue() {
	now, places, taken := f.env.Uptime(), 1, 0
	if f.fullTicks < filledTicks {
		places = packsAtOnce - 1
	}
	for _, t := range f.transfers {
		if t.overdue {
			taken++
		}
	}
	for _, w := range f.queue {
		before := len(f.transfers)
		if taken >= places || before == packsAtOnce {
			return
		} else if !w.isOverdue(now) || taken > 0 && w.rest > 0 {
			continue
		}
		if f.begin(w); len(f.transfers) > before {
			f.transfers[before].overdue = true
			taken++
		}
	}
}

// mayKeep lets lasting packs use the disk's reserve, since a node needs them before it can compact.
// Those of an upload get a ration of it, or a lane whose majority is full would have no later checkpoint.
func (f *fetcher) mayKeep(w *want) bool {
	return f.log.AboveReserve() || w.lasting && !f.log.Exhausted() ||
		!w.committed && f.ration.Allows(f.log, f.files.Lane, f.roles.Lanes, int64(w.pack.Size))
}

func (f *fetcher) begin(w *want) {
	if !f.mayKeep(w) {
		return
	}
	now := f.env.Uptime()
	if len(f.transfers) == packsAtOnce || w.gone || w.arrived || now < w.restUntil || slices.ContainsFunc(f.transfers, func(t *transfer) bool { return t.want == w }) {
		return
	}
	if w.tried == 0 {
		w.silent, w.askedLast = nil, slices.Sorted(maps.Keys(f.lastUntil))
	}
	if sources := f.sources(w); len(sources) > 0 {
		pieces := int(w.pack.Size+PieceBytes-1) / PieceBytes
		f.transfers = append(f.transfers, &transfer{want: w, source: sources[w.tried%len(sources)], have: make([]bool, pieces), missing: pieces, heard: now})
	}
}

func (f *fetcher) end(t *transfer) {
	f.transfers, f.idle = slices.DeleteFunc(f.transfers, func(other *transfer) bool { return other == t }), false
}

func (f *fetcher) fail(t *transfer) {
	f.end(t)
	if t.tried++; t.tried < len(f.sources(t.want)) {
		return
	}
	if 2*t.denials >= t.tried {
		t.failedRounds++
	}
	if t.deniedRounds++; t.denials < t.tried {
		t.deniedRounds = 0
	} else if t.deniedRounds == 1 {
		t.rest = 0 // What was spent waiting for silent peers must not slow the verdict.
	}
	now := f.env.Uptime()
	if t.rest = min(max(firstRest, 2*t.rest), longestRest); now < t.holdEnds {
		t.rest = firstRest
	}
	t.tried, t.denials, t.restUntil = 0, 0, now+t.rest
}

func (f *fetcher) got(from actor.Addr, m *meshpb.GotPiece) {
	if m.Asked.GetPack().GetSize() == 0 {
		f.returned(from.Node)
		return
	}
	id := IDOf(m.Asked.GetPack())
	at := slices.IndexFunc(f.transfers, func(t *transfer) bool { return t.source == from && IDOf(t.pack) == id })
	if at < 0 {
		return
	}
	t, piece := f.transfers[at], int(m.Asked.Offset/PieceBytes)
	if len(m.Data) == 0 {
		t.denials++
		f.fail(t)
		return
	}
	if piece >= len(t.have) || t.have[piece] {
		return
	}
	if t.data == nil {
		t.data = make([]byte, t.pack.Size)
	}
	copy(t.data[piece*PieceBytes:], m.Data)
	t.have[piece], t.missing, t.flying, t.heard, t.retried = true, t.missing-1, t.flying-1, f.env.Uptime(), false
	if t.missing > 0 {
		return
	}
	file, err := f.files.fileOf(t.pack, t.data)
	if err != nil {
		f.cannotKeep(t, err)
		return
	}
	f.end(t)
	t.arrived, t.data = true, nil
	f.arrivals, f.unsaved = append(f.arrivals, t), append(f.unsaved, file)
}

// save gives all packs that have arrived one sync, during which the next are on their way. So a slow disk takes more at a time.
func (f *fetcher) save() {
	if len(f.arrivals) == 0 {
		return
	} else if f.log.AboveReserve() {
		f.ask()
	}
	err := f.files.save(f.unsaved...)
	for _, t := range f.arrivals {
		if t.arrived = false; err != nil {
			f.cannotKeep(t, err)
			continue
		}
		if f.added(t.want); !t.committed {
			f.ration.Use(f.log, int64(t.pack.Size))
		}
		if !t.gone {
			f.forget(t.want)
		}
	}
	f.arrivals, f.unsaved = nil, nil
}

func (f *fetcher) cannotKeep(t *transfer, err error) {
	f.env.Log().Warn("cannot keep a pack of a checkpoint", "lane", f.files.Lane, "from", t.source.Node.String(), "error", err)
	f.fail(t)
}
