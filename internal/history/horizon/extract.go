package horizon

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/index"
)

// draft is an extract's object that is being put together. Keys are added in order.
type draft struct {
	object []byte
	table  historypb.ExtractTable
}

func (d *draft) section(data []byte) *historypb.Section {
	offset := len(d.object)
	d.object = zstd.EncodeTo(d.object, data)
	return &historypb.Section{Offset: uint64(offset), Size: uint64(len(d.object) - offset), Checksum: index.Checksum(d.object[offset:])}
}

func (d *draft) add(rows *[]*historypb.ExtractTable_Row, key uint64, data []byte) {
	*rows = append(*rows, &historypb.ExtractTable_Row{Key: key, Section: d.section(data)})
}

// write stores the draft for a record, and returns it as an extract of the same epochs as span.
func (d *draft) write(ctx context.Context, kept *archive.Archive, record uint64, span *historypb.Extract) (_ *historypb.Extract, err error) {
	extract := proto.CloneOf(span)
	extract.Table = d.section(model.Marshal(&d.table))
	extract.Name, err = kept.WriteExtract(ctx, record, d.object)
	return extract, err
}

func findRow(rows []*historypb.ExtractTable_Row, key uint64) *historypb.Section {
	at, found := slices.BinarySearchFunc(rows, key, func(row *historypb.ExtractTable_Row, key uint64) int { return cmp.Compare(row.Key, key) })
	if !found {
		return nil
	}
	return rows[at].Section
}

func readTable(ctx context.Context, kept *archive.Archive, extract *historypb.Extract) (*historypb.ExtractTable, error) {
	data, err := kept.ReadExtract(ctx, extract.Name, extract.Table)
	if err != nil {
		return nil, err
	}
	table := new(historypb.ExtractTable)
	return table, proto.Unmarshal(data, table)
}

// ranIn reports whether a job had cells in any of some epochs.
func ranIn(job *historypb.KeptJob, from, through uint64) bool {
	return len(job.GetCells()) > 0 && job.StartEpoch <= through && (job.EndEpoch == 0 || job.EndEpoch >= from)
}

// thin returns the extracts of one record that the next needs. One is written again once expired jobs have half of its cells' bytes.
func thin(ctx context.Context, kept *archive.Archive, base, next *historypb.Horizon) (extracts []*historypb.Extract, _ error) {
	stays := func(job uint64) bool { return len(archive.KeptJob(next, job).GetCells()) > 0 }
	expired := slices.DeleteFunc(slices.Clone(base.GetJobs()), func(job *historypb.KeptJob) bool { return stays(job.Id) })
	for _, extract := range base.GetExtracts() {
		uses := func(job *historypb.KeptJob) bool { return archive.MayBeIn(job, extract) }
		if slices.ContainsFunc(expired, uses) {
			switch thinner, err := thinOne(ctx, kept, extract, next.Number, stays); {
			case err == nil:
				extract = thinner
			case !archive.IsLoss(err):
				return nil, fmt.Errorf("drop expired jobs from the extract %s: %w", extract.Name, err)
			// One that cannot be read stays as it is, for as long as any job may need it.
			case !slices.ContainsFunc(base.Jobs, func(job *historypb.KeptJob) bool { return stays(job.Id) && uses(job) }):
				extract = nil
			}
		}
		if extract != nil {
			extracts = append(extracts, extract)
		}
	}
	return extracts, nil
}

// thinOne returns nil if no job in the extract stays.
func thinOne(ctx context.Context, kept *archive.Archive, extract *historypb.Extract, record uint64, stays func(job uint64) bool) (*historypb.Extract, error) {
	table, err := readTable(ctx, kept, extract)
	if err != nil {
		return nil, err
	}
	var live, dead uint64
	cells := slices.DeleteFunc(table.Cells, func(row *historypb.ExtractTable_Row) bool {
		if stays(uint64(model.CellID(row.Key).Job())) {
			live += row.Section.Size
			return false
		}
		dead += row.Section.Size
		return true
	})
	if len(cells) == 0 {
		return nil, nil //nolint:nilnil // Nothing takes its place.
	} else if dead < live {
		return extract, nil
	}
	d := new(draft)
	take := func(to *[]*historypb.ExtractTable_Row, rows []*historypb.ExtractTable_Row) error {
		for _, row := range rows {
			data, err := kept.ReadExtract(ctx, extract.Name, row.Section)
			if err != nil {
				return err
			}
			d.add(to, row.Key, data)
		}
		return nil
	}
	if err := cmp.Or(take(&d.table.Markers, table.Markers), take(&d.table.Cells, cells)); err != nil {
		return nil, err
	}
	return d.write(ctx, kept, record, extract)
}
