package lineages

import (
	"context"
	"encoding/binary"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/packs"
)

// Clocks are long past, so that no replica waits for its turn to archive.
const clocksFrom = model.Time(30 * 365 * 24 * time.Hour)

// author makes up a running cluster's entries, in any order that a real one might.
type author struct {
	*world
	lineage string
	lanes   []*replicas
	tallies []*tally
	// clock is the earliest time of the next seal.
	clock model.Time
}

func (w *world) newAuthor(members []*node) *author {
	a := &author{world: w, lineage: w.site.now.run.lineage}
	for lane := range w.founding.Lanes {
		r := elect(model.LaneID(lane), members)
		a.lanes, a.tallies = append(a.lanes, r), append(a.tallies, r.tally)
	}
	if a.control().Topology == nil {
		a.lanes[model.ControlLane].commit(inputOf(model.KindTopology, w.founding))
	}
	// A cluster whose clocks are behind goes on from a second after its last epoch, so two that start from one image seal the same time.
	a.clock = max(a.control().Seal.Time+model.Time(time.Second), clocksFrom+model.Time(w.rand.Int64N(int64(time.Hour))))
	return a
}

func (a *author) control() *ledger.Ledger { return a.tallies[model.ControlLane].books }

func inputOf(kind model.Kind, body proto.Message) model.Input {
	return model.Input{Kind: kind, Body: model.Marshal(body)}
}

func (a *author) noise() []byte { return binary.LittleEndian.AppendUint64(nil, a.rand.Uint64()) }

// steps returns what may be written in about one epoch. Any may be left out.
func (a *author) steps(checkpoint bool) []func() {
	steps := []func(){func() { a.seal(checkpoint) }}
	for _, step := range []func(*replicas){a.mark, a.admit, a.verify, a.checkpoint} {
		for _, r := range a.lanes {
			steps = append(steps, func() { step(r) })
		}
	}
	return append(steps, a.chain)
}

func (a *author) seal(checkpoint bool) {
	books := a.control()
	seal := model.Seal{
		Epoch: books.Seal.Epoch + 1, Time: a.clock, Lanes: len(a.lanes) - 1, Semantics: a.founding.Semantics, Checkpoint: checkpoint, Settled: books.Chained, Chained: books.Chained,
	}
	a.clock += model.Time(10*time.Millisecond) + model.Time(a.rand.Int64N(int64(time.Millisecond)))
	a.lanes[model.ControlLane].commit(seal.Input(model.KindSeal))
}

func (a *author) mark(r *replicas) {
	for epoch := r.tally.books.Seal.Epoch + 1; epoch <= a.control().Seal.Epoch; epoch++ {
		r.commit(a.tallies[model.ControlLane].seals[epoch].Input(model.KindMarker))
	}
}

func (a *author) admit(r *replicas) {
	if books := r.tally.books; r.lane != model.ControlLane && books.Seal.Epoch > 0 {
		r.commit(model.Input{Kind: model.KindClient, Cell: r.tally.cell(), Epoch: books.Seal.Epoch, Body: a.noise()})
	}
}

func (a *author) verify(r *replicas) {
	books := r.tally.books
	digests := &journalpb.Digests{FromEpoch: uint64(books.Verified + 1)}
	for epoch := books.Verified + 1; epoch < books.Seal.Epoch; epoch++ {
		digests.ThroughEpoch, digests.Cells = uint64(epoch), model.AppendDigests(digests.Cells, r.tally.digest(epoch))
	}
	if digests.ThroughEpoch > 0 {
		r.commit(inputOf(model.KindDigests, digests))
	}
}

func (a *author) chain() {
	through, hash := a.control().Verified, a.control().Hash
	for _, t := range a.tallies {
		through = min(through, t.books.Verified)
	}
	hashes := &journalpb.Hashes{FromEpoch: uint64(a.control().Chained + 1)}
	for epoch := a.control().Chained + 1; epoch <= through; epoch++ {
		// A recovery may have cut off the hash of an epoch that a log has let go, so only the ledgers have its digests.
		var digests []model.Hash
		for _, t := range a.tallies {
			digests = append(digests, t.books.Unchained[epoch-t.books.FirstUnchained()])
		}
		next := model.EpochHash(hash, epoch, digests)
		a.truth.before[next], a.truth.hashes[a.lineage][next] = hash, true
		hash, hashes.Hashes = next, append(hashes.Hashes, next[:]...)
	}
	if hashes.Hashes != nil {
		a.lanes[model.ControlLane].commit(inputOf(model.KindHashes, hashes))
	}
	if !a.hastyGrid {
		a.checkpoint(a.lanes[model.ControlLane])
	}
}

// checkpoint saves the first shard's in a pack, and the others' in the log. The grid's waits for its epoch's hash, as a host's does.
func (a *author) checkpoint(r *replicas) {
	t := r.tally
	if t.due <= t.books.CheckpointEpoch() || t.due > t.books.Verified || r.lane == model.ControlLane && !a.hastyGrid && t.due > t.books.Chained {
		return
	}
	var inputs []model.Input
	for shard := range r.lane.Shards() {
		chunk := &journalpb.Chunk{
			Shard: uint32(shard), Epoch: uint64(t.due), Total: 1, ResumeIndex: t.resume, Data: model.Marshal(&journalpb.ShardCheckpoint{State: a.noise()}),
		}
		if shard == 0 {
			layout, pack := packs.Single(chunk.Shard, chunk.Epoch, chunk.Data)
			chunk.Layout, chunk.Data, a.packs[packs.IDOf(layout.Packs[0])] = layout, nil, pack
		}
		inputs = append(inputs, model.Input{Kind: model.KindChunk, Source: uint64(shard + 1), Seq: 1, Body: model.Marshal(chunk)})
	}
	r.commit(inputs...)
}

// packPool stands in for the packs that running nodes have, or get from their peers. A restore has only the archive's.
type packPool map[packs.ID][]byte

func (packPool) Has(*journalpb.Pack) bool { return true }

func (p packPool) Read(_ context.Context, r packs.Range) ([]byte, error) {
	return p[packs.IDOf(r.Pack)][r.Offset:][:r.Size], nil
}
