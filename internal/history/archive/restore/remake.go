package restore

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/rederive"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/journal/wal"
)

// A lane that lost all its replicas at once has left no tail, and the control lane has hashed and settled epochs that rest on its last
// entries. Unless the lane had inputs in them, they can be made again: its markers and decisions follow from the grid, and its digests
// from those. The saved hashes, and the balance of crossings, show how far that is the same history. Stamps run ahead of the
// hashes, so the markers go on through the last epoch that a stamp names, and those stamps are checked by running their senders.

// mostRemade bounds the bytes of a lane's markers and decisions, since every node gets them with the plan.
const mostRemade = 4 << 20

// laneDigests are those of one lane after the last verified epoch, by epoch. As a sink, they take those of the epochs that were lost.
type laneDigests struct {
	sentMarks
	// saved is the epoch through which the lane's log has them, and through that with the remade ones.
	saved, through model.Epoch
	cells          map[model.Epoch][]model.CellDigest
	sent           map[model.Epoch]uint64
	// marked is the epoch of the lane's last marker. It is open to more, unless that lacks some decisions.
	marked model.Epoch
	open   bool
	// markers follow it, through wanted if they can.
	markers [][]byte
	wanted  model.Epoch
	bytes   int
}

func (d *laneDigests) Crossing(in *model.Input, _ bool) { d.sent[in.Epoch] += in.Mark() }

func (d *laneDigests) Block(digest model.CellDigest, _ []byte) {
	if digest.Epoch > d.saved {
		d.cells[digest.Epoch] = append(d.cells[digest.Epoch], digest)
	}
}

// remake extends each lane that ends before the control lane's last settled epoch, as far as the hashes bear that out, and then through its last stamped crossing.
// It fails if they do not bear out what is archived, as when the lanes are of two runs.
func (t *trial) remake(ctx context.Context) error {
	last, err := laneLog{t.log, model.ControlLane}.sealThrough(t.ends[model.ControlLane])
	lanes := make([]*laneDigests, len(t.ends))
	stamped := make([]model.Epoch, len(lanes))
	if err == nil {
		err = t.eachStamp(func(sender model.LaneID, in *model.Input) { stamped[sender] = max(stamped[sender], in.Epoch) })
	}
	for id := 0; err == nil && id < len(lanes); id++ {
		lanes[id], err = t.savedDigests(model.LaneID(id), last.Settled, stamped[id])
	}
	if err != nil {
		return err
	}
	// If some machine cannot be run, its lane ends as it is archived.
	if err := t.derive(ctx, lanes, last.Settled); ctx.Err() != nil || errors.Is(err, history.ErrNoArchive) {
		return cmp.Or(err, ctx.Err())
	} else if err != nil {
		t.logger.Warn("the last epochs of a stalled lane cannot be made again, so what rests on them is given up", "error", err)
	}
	differs, err := t.firstOtherHash(ctx, lanes)
	if err != nil {
		return err
	} else if differs > 0 && !slices.ContainsFunc(lanes, func(d *laneDigests) bool { return d.saved < differs }) {
		return errNoFit
	}
	for id, d := range lanes {
		if differs > 0 {
			d.through = min(d.through, differs-1)
		}
		overhang, rest := t.overhangs[id], d.markers
		if d.through > d.saved {
			hashed := max(d.through+1, d.marked) - d.marked
			overhang.Remade, rest = append(slices.Clone(d.markers[:hashed]), d.entry()), d.markers[hashed:]
		}
		if t.vouched[id] += uint64(len(overhang.Remade)); d.through >= last.Settled && len(rest) > 0 {
			overhang.Remade = append(overhang.Remade, rest...)
		}
		// Not even an epoch with remade digests need have a hash to bear it out.
		if len(overhang.Remade) > 0 {
			t.doubtedFrom[id] = min(t.doubtedFrom[id], d.marked)
		}
		err = cmp.Or(err, t.extend(model.LaneID(id), overhang.Remade))
	}
	return err
}

// extend has some entries follow the archived ones, in place of any that did.
func (t *trial) extend(id model.LaneID, entries [][]byte) error {
	w := &laneWriter{log: t.log, batch: &wal.Write{Lane: id}, last: t.ends[id], term: 1}
	if len(entries) == 0 && t.log.Last(id) > w.last {
		entries, t.overhangs[id].Remade = [][]byte{nil}, [][]byte{nil}
	}
	for _, entry := range entries {
		if err := w.add(entry); err != nil {
			return err
		}
	}
	return w.flush()
}

// savedDigests reads those of a lane through the last settled epoch. It leaves open only a data lane that lacks some, or the last epoch that its crossings' stamps name.
func (t *trial) savedDigests(id model.LaneID, settled, stamped model.Epoch) (*laneDigests, error) {
	begun := model.Epoch(t.Topology.Lanes[id].AfterEpoch)
	d := &laneDigests{saved: max(begun, t.End), marked: begun, open: true, cells: map[model.Epoch][]model.CellDigest{}, sent: map[model.Epoch]uint64{}}
	err := t.each(id, func(in *model.Input) error {
		switch in.Kind {
		case model.KindMarker:
			d.marked = in.Epoch
		case model.KindPiece:
			d.open = in.Cell == 0
		case model.KindDigests:
			var saved journalpb.Digests
			if err := proto.Unmarshal(in.Body, &saved); err != nil || model.Epoch(saved.ThroughEpoch) <= d.saved || d.saved >= settled {
				return err
			}
			cells, err := model.ReadDigests(saved.Cells)
			for _, digest := range cells {
				d.Block(digest, nil)
			}
			d.saved = model.Epoch(saved.ThroughEpoch)
			return err
		default:
		}
		return nil
	})
	d.through, d.wanted = d.saved, max(settled+1, stamped)
	d.open = d.open && id != model.ControlLane && (d.saved < settled || d.marked < stamped)
	return d, err
}

// derive gives the open lanes their markers, and digests through the last settled epoch.
func (t *trial) derive(ctx context.Context, lanes []*laneDigests, settled model.Epoch) (err error) {
	var through model.Epoch
	for _, d := range lanes {
		if d.open {
			through = max(through, d.wanted)
		}
	}
	if through > 0 {
		err = t.deriveMarkers(ctx, lanes, through)
	}
	for id, d := range lanes {
		if err == nil && d.open && d.saved < settled {
			err = t.deriveDigests(ctx, model.LaneID(id), d, settled)
		}
	}
	return err
}

var errEnough = errors.New("the rest of the lane is not needed")

// deriveMarkers runs the grid through an epoch, and gives each open lane the markers that it lacks.
func (t *trial) deriveMarkers(ctx context.Context, lanes []*laneDigests, through model.Epoch) error {
	g, err := rederive.GridAt(ctx, t.Source(), t.End)
	if err != nil {
		return err
	}
	err = t.each(model.ControlLane, t.running(ctx, g, func(seal model.Seal, outcome *grid.Outcome) bool {
		sealed, decisions, marker := seal.Epoch, outcome.Decisions, seal.Input(model.KindMarker)
		for id, d := range lanes {
			if !d.open || sealed > d.wanted || sealed != d.marked+1+model.Epoch(len(d.markers)) || d.bytes > mostRemade {
				continue
			}
			entry := marker.Append(nil)
			for _, decision := range decisions {
				if decision.Cell.Lane() == model.LaneID(id) {
					entry = decision.Append(entry)
				}
			}
			if d.bytes += len(entry); d.bytes <= mostRemade {
				d.markers = append(d.markers, entry)
			}
		}
		return sealed < through
	}))
	return unlessEnough(err)
}

func unlessEnough(err error) error {
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

// running returns a visitor of the control lane's inputs, from the seal of a checkpoint or before it. That runs a grid on
// from the last verified epoch, and returns errEnough once another visitor wants no more epochs.
func (s *source) running(ctx context.Context, g *grid.Grid, visit func(model.Seal, *grid.Outcome) bool) func(*model.Input) error {
	var sealed model.Epoch
	return func(in *model.Input) error {
		if in.Kind != model.KindSeal {
			if sealed >= s.End {
				g.Apply(in)
			}
			return nil
		}
		seal, err := in.Seal()
		if sealed = seal.Epoch; err != nil || sealed <= s.End {
			return err
		} else if !visit(seal, g.Seal(seal)) {
			return errEnough
		}
		return ctx.Err()
	}
}

// deriveDigests runs all of a lane's cells through its new markers.
func (t *trial) deriveDigests(ctx context.Context, id model.LaneID, d *laneDigests, settled model.Epoch) error {
	err := t.extend(id, d.markers)
	for number, start := range t.lane(id).starts {
		if inShard := func(cell model.CellID) bool { return cell != model.Grid && cell.Shard() == number }; err == nil {
			err = rerun{laneLog{t.log, id}, packs.Files{FS: t.folder, Lane: id}, number, inShard, t.log.Last(id), d}.from(ctx, start)
		}
	}
	if err != nil {
		return err
	}
	// The last marker only closes the epoch before it.
	d.through = min(settled, max(d.saved+1, d.marked+model.Epoch(len(d.markers)))-1)
	for _, cells := range d.cells {
		slices.SortFunc(cells, model.CompareDigests)
	}
	return nil
}

// entry returns the one that saves the remade digests.
func (d *laneDigests) entry() []byte {
	digests := &journalpb.Digests{FromEpoch: uint64(d.saved + 1), ThroughEpoch: uint64(d.through)}
	var cells []model.CellDigest
	for epoch := d.saved + 1; epoch <= d.through; epoch++ {
		cells, digests.Sent = append(cells, d.cells[epoch]...), append(digests.Sent, d.sent[epoch])
	}
	digests.Cells = model.AppendDigests(nil, cells...)
	return (&model.Input{Kind: model.KindDigests, Body: model.Marshal(digests)}).Append(nil)
}

// firstOtherHash returns the first epoch whose saved hash does not follow from the lanes' digests, or 0. It looks only as far as every lane has them.
func (t *trial) firstOtherHash(ctx context.Context, lanes []*laneDigests) (model.Epoch, error) {
	kept := t.Archive()
	last, err := kept.Summary(ctx, model.ControlLane, t.segments(model.ControlLane)-1)
	if err != nil {
		return 0, err
	}
	through := model.Epoch(last.End.ChainedEpoch)
	for _, d := range lanes {
		through = min(through, d.through)
	}
	var digests []map[model.Epoch][]model.CellDigest
	for _, d := range lanes {
		digests = append(digests, d.cells)
	}
	return kept.FirstOtherHash(ctx, t.At, t.End, through, digests)
}
