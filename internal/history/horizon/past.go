package horizon

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sort"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	cachedTables, cachedSections = 16, 8
	markersAtOnce                = 512
	pieceBytes                   = 256 << 10
	timeBytes                    = 8
)

// Past reads the kept jobs' epochs through the horizon. It is safe for concurrent use.
type Past struct {
	archive  *archive.Archive
	tables   *lru.Cache[string, *historypb.ExtractTable]
	sections *lru.Cache[sectionID, []byte]
}

type sectionID struct {
	extract string
	offset  uint64
}

// NewPast returns the reader of an archive's extracts.
func NewPast(kept *archive.Archive) *Past {
	p := &Past{archive: kept}
	// The only error is for a size that is not positive.
	p.tables, _ = lru.New[string, *historypb.ExtractTable](cachedTables)
	p.sections, _ = lru.New[sectionID, []byte](cachedSections)
	return p
}

// Read answers as much of a request as a record's extracts must. It returns the request for the rest, or nil.
func (p *Past) Read(ctx context.Context, h *historypb.Horizon, request *historypb.ReadRequest, emit index.Emit) (rest *historypb.ReadRequest, err error) {
	if request.Topic == historypb.Topic_TOPIC_CHECKPOINT && request.ThroughEpoch < h.GetEpoch() {
		// A kept job is run from its start.
		lacks := func(cell uint64) bool { return jobOf(h, cell) == nil }
		if len(request.Cells) == 0 || slices.ContainsFunc(request.Cells, lacks) {
			err = history.Expired(model.Epoch(h.Epoch))
		}
		return nil, err
	}
	from, through := max(request.FromEpoch, 1), min(request.ThroughEpoch, h.GetEpoch())
	if from > through {
		return request, nil
	}
	switch job := jobOf(h, request.Cell); {
	case request.Topic == historypb.Topic_TOPIC_TAPE && job != nil:
		err = p.tape(ctx, h, job, request, emit)
	case request.Topic == historypb.Topic_TOPIC_CELL_DIGESTS && job != nil:
		err = p.digests(ctx, h, job, request, emit)
	case request.Topic == historypb.Topic_TOPIC_TIMES && from == h.Epoch: // Whoever follows the horizon asks for it, and must need no extract.
		err = emit(binary.LittleEndian.AppendUint64(nil, uint64(h.Time)), model.Epoch(from))
	case request.Topic == historypb.Topic_TOPIC_TIMES:
		through, err = p.times(ctx, h, from, through, emit)
	case request.Topic == historypb.Topic_TOPIC_MARKERS:
		var found []byte
		if found, err = p.markersFrom(ctx, h, request); err == nil && len(found) > 0 {
			return nil, emit(model.Marshal(&historypb.ReadResponse{Data: found}), 0)
		}
	default:
		return request, nil
	}
	if err != nil || through == request.ThroughEpoch {
		return nil, err
	}
	rest = proto.CloneOf(request)
	rest.FromEpoch = through + 1
	return rest, nil
}

// jobOf returns a cell's job, if the extracts have it.
func jobOf(h *historypb.Horizon, cell uint64) *historypb.KeptJob {
	if job := archive.KeptJob(h, uint64(model.CellID(cell).Job())); slices.Contains(job.GetCells(), cell) {
		return job
	}
	return nil
}

// within returns the extracts that have any of some epochs.
func within(h *historypb.Horizon, from, through uint64) []*historypb.Extract {
	if from > through {
		return nil
	}
	all := h.Extracts
	all = all[sort.Search(len(all), func(i int) bool { return all[i].ThroughEpoch >= from }):]
	return all[:sort.Search(len(all), func(i int) bool { return all[i].FromEpoch > through })]
}

// lifeIn returns those of a request's epochs in which a job may have records, through the horizon.
func lifeIn(h *historypb.Horizon, job *historypb.KeptJob, request *historypb.ReadRequest) (from, through uint64) {
	return max(request.FromEpoch, job.StartEpoch), min(request.ThroughEpoch, h.Epoch, max(cmp.Or(job.EndEpoch, math.MaxUint64), job.LateEpoch))
}

// read returns a section of an extract, or nothing if there is no such row.
func (p *Past) read(ctx context.Context, extract *historypb.Extract, rows func(*historypb.ExtractTable) []*historypb.ExtractTable_Row, key uint64) (_ []byte, err error) {
	table, cached := p.tables.Get(extract.Name)
	if !cached {
		if table, err = readTable(ctx, p.archive, extract); err != nil {
			return nil, err
		}
		p.tables.Add(extract.Name, table)
	}
	section := findRow(rows(table), key)
	if section.GetSize() == 0 {
		return nil, nil
	}
	id := sectionID{extract.Name, section.Offset}
	data, cached := p.sections.Get(id)
	if !cached {
		if data, err = p.archive.ReadExtract(ctx, extract.Name, section); err == nil {
			p.sections.Add(id, data)
		}
	}
	return data, err
}

func (p *Past) cell(ctx context.Context, extract *historypb.Extract, cell uint64) (*historypb.CellPast, error) {
	data, err := p.read(ctx, extract, (*historypb.ExtractTable).GetCells, cell)
	past := new(historypb.CellPast)
	return past, cmp.Or(err, proto.Unmarshal(data, past))
}

func (p *Past) markers(ctx context.Context, extract *historypb.Extract, lane uint32) ([]byte, error) {
	return p.read(ctx, extract, (*historypb.ExtractTable).GetMarkers, uint64(lane))
}

func (p *Past) tape(ctx context.Context, h *historypb.Horizon, job *historypb.KeptJob, request *historypb.ReadRequest, emit index.Emit) error {
	from, through := lifeIn(h, job, request)
	// Only the start differs from what a replica with an earlier horizon would send.
	if request.Skip > 0 && from == job.StartEpoch {
		return fmt.Errorf("%w while job %d was being read; try again", history.Expired(model.Epoch(h.Epoch)), job.Id)
	}
	var out []byte
	for _, extract := range within(h, from, through) {
		past, err := p.cell(ctx, extract, request.Cell)
		if err != nil {
			return err
		} else if request.Sparse && len(past.Epochs) == 0 && extract.ThroughEpoch < through {
			continue
		}
		markers, err := p.markers(ctx, extract, request.Lane)
		if err != nil {
			return err
		}
		next, _ := slices.BinarySearch(past.Epochs, from)
		for in, marker := range model.Inputs(markers) {
			switch epoch := uint64(in.Epoch); {
			case epoch < from || epoch > through:
			case next < len(past.Epochs) && past.Epochs[next] == epoch:
				out = append(append(out, marker...), past.Inputs[next]...)
				next++
			case !request.Sparse || epoch == through:
				out = append(out, marker...)
			}
			if len(out) >= pieceBytes {
				if err := emit(out, in.Epoch); err != nil {
					return err
				}
				out = nil
			}
		}
	}
	return emit(out, model.Epoch(min(request.ThroughEpoch, h.Epoch)))
}

func (p *Past) digests(ctx context.Context, h *historypb.Horizon, job *historypb.KeptJob, request *historypb.ReadRequest, emit index.Emit) error {
	from, through := lifeIn(h, job, request)
	for _, extract := range within(h, from, through) {
		past, err := p.cell(ctx, extract, request.Cell)
		if err != nil {
			return err
		}
		digests, err := model.ReadDigests(past.Digests)
		if err != nil {
			return err
		}
		digests = digests[model.DigestsThrough(digests, model.Epoch(from-1)):model.DigestsThrough(digests, model.Epoch(through))]
		// A replay takes only a few at a time.
		for some := range slices.Chunk(digests, pieceBytes/len(model.Hash{})) {
			if err := emit(model.AppendDigests(nil, some...), some[len(some)-1].Epoch); err != nil {
				return err
			}
		}
	}
	return nil
}

// times emits those of as many epochs in a row as the extracts have, and returns the last.
func (p *Past) times(ctx context.Context, h *historypb.Horizon, from, through uint64, emit index.Emit) (uint64, error) {
	for _, extract := range within(h, from, through) {
		if extract.FromEpoch > from {
			break
		}
		times, err := p.markers(ctx, extract, uint32(model.ControlLane))
		if err != nil {
			return 0, err
		}
		last := min(through, extract.ThroughEpoch)
		if err := emit(times[(from-extract.FromEpoch)*timeBytes:][:(last+1-from)*timeBytes], model.Epoch(last)); err != nil {
			return 0, err
		}
		from = last + 1
	}
	return from - 1, nil
}

// markersFrom returns some consecutive markers, from the first that the request wants.
func (p *Past) markersFrom(ctx context.Context, h *historypb.Horizon, request *historypb.ReadRequest) (found []byte, _ error) {
	for _, extract := range within(h, request.FromEpoch, request.ThroughEpoch) {
		if extract.Time < request.Time {
			continue
		}
		markers, err := p.markers(ctx, extract, request.Lane)
		if err != nil {
			return nil, err
		}
		var first, count model.Epoch
		for in, marker := range model.Inputs(markers) {
			if uint64(in.Epoch) > request.ThroughEpoch || count == markersAtOnce || count > 0 && in.Epoch != first+count {
				break
			} else if uint64(in.Epoch) < request.FromEpoch {
				continue
			}
			if seal, _ := in.Seal(); int64(seal.Time) >= request.Time { // The index has read it before.
				first, count, found = cmp.Or(first, in.Epoch), count+1, append(found, marker...)
			}
		}
		if count > 0 {
			break
		}
	}
	return found, nil
}
