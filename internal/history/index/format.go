package index

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// An index file is a summary row, the sections that the summary names, and the
// cells' own sections. A row is a checksum, a length and a padded Summary.
const (
	format = 1
	// RowBytes is the size of the summary with which an index begins.
	RowBytes = 512
	// A row of the table of cells holds a cell id, and the offset, the sizes of
	// the two parts and the checksum of its section.
	cellRowBytes, cellIDBytes = 24, 8
	maxJobRanges              = 16
)

var errDamaged = errors.New("the index is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is the checksum of a section.
func Checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// encode returns the index file of a finished segment.
func (b *builder) encode() []byte {
	timeline := model.Marshal(b.timeline)
	resume := model.Marshal(&historypb.Resume{Ledger: b.books.SavePlace(), Unmatched: b.unmatched})
	size := RowBytes + len(timeline) + len(resume)
	for _, c := range b.cells {
		size += cellRowBytes + len(c.entries) + len(c.digests)
	}
	file := make([]byte, RowBytes, size)
	section := func(data []byte) *historypb.Section {
		file = append(file, data...)
		return &historypb.Section{Offset: uint64(len(file) - len(data)), Size: uint64(len(data)), Checksum: Checksum(data)}
	}
	ids, le := slices.Sorted(maps.Keys(b.cells)), binary.LittleEndian
	table := make([]byte, 0, len(ids)*cellRowBytes)
	for _, id := range ids {
		c, offset := b.cells[id], len(file)
		file = append(append(file, c.entries...), c.digests...)
		table = le.AppendUint32(le.AppendUint64(table, uint64(id)), uint32(offset))
		table = le.AppendUint32(le.AppendUint32(table, uint32(len(c.entries))), uint32(len(c.digests)))
		table = le.AppendUint32(table, Checksum(file[offset:]))
	}
	summary := b.summary()
	summary.Jobs = jobRanges(ids)
	if rules.Of(b.books.Seal).ArchivesSoon() {
		summary.WithoutCheckpoint = 1<<b.books.Lane.Shards() - 1
		for _, ref := range b.timeline.Checkpoints {
			summary.WithoutCheckpoint &^= 1 << ref.Shard
		}
	}
	summary.Timeline, summary.Resume, summary.Cells = section(timeline), section(resume), section(table)

	encoded := model.Marshal(summary)
	if copy(file[8:RowBytes], encoded) < len(encoded) {
		panic("a segment's summary outgrew its row")
	}
	le.PutUint32(file[4:], uint32(len(encoded)))
	le.PutUint32(file, Checksum(file[4:RowBytes]))
	return file
}

func (b *builder) summary() *historypb.Summary {
	return &historypb.Summary{
		Format: format, Lane: uint32(b.books.Lane), Number: b.number,
		Start: b.start, End: b.position(), Checkpoints: b.checkpoints,
	}
}

// ReadSummary decodes the first RowBytes of a segment's index.
func ReadSummary(row []byte, lane model.LaneID, number uint64) (*historypb.Summary, error) {
	le, summary := binary.LittleEndian, new(historypb.Summary)
	if len(row) != RowBytes || le.Uint32(row) != Checksum(row[4:]) || le.Uint32(row[4:]) > RowBytes-8 ||
		proto.Unmarshal(row[8:][:le.Uint32(row[4:])], summary) != nil ||
		summary.Lane != uint32(lane) || summary.Number != number || summary.Start == nil || summary.End == nil {
		return nil, errDamaged
	}
	if summary.Format != format {
		return nil, fmt.Errorf("segment %d of lane %d has format %d, and this release reads format %d; upgrade this node",
			number, lane, summary.Format, format)
	}
	return summary, nil
}

// findCell returns where a cell's section lies, and how much of it lists entries.
func findCell(table []byte, id model.CellID) (section *historypb.Section, entriesBytes int) {
	le := binary.LittleEndian
	at, found := sort.Find(len(table)/cellRowBytes, func(i int) int {
		return cmp.Compare(uint64(id), le.Uint64(table[i*cellRowBytes:]))
	})
	if !found {
		return nil, 0
	}
	return readCellRow(table[at*cellRowBytes+cellIDBytes:])
}

// readCellRow reads what follows the id.
func readCellRow(row []byte) (section *historypb.Section, entriesBytes int) {
	le := binary.LittleEndian
	return &historypb.Section{
		Offset: uint64(le.Uint32(row)), Size: uint64(le.Uint32(row[4:])) + uint64(le.Uint32(row[8:])), Checksum: le.Uint32(row[12:]),
	}, int(le.Uint32(row[4:]))
}

// jobRanges covers the jobs of sorted cells with a few ranges, split at the widest
// gaps. Live jobs have mostly recent ids, so an old job falls outside them.
func jobRanges(cells []model.CellID) []uint64 {
	if len(cells) == 0 {
		return nil
	}
	job := func(i int) uint64 { return uint64(cells[i].Job()) }
	var splits []int
	for i := 1; i < len(cells); i++ {
		if job(i)-job(i-1) > 1 {
			splits = append(splits, i)
		}
	}
	slices.SortStableFunc(splits, func(a, b int) int { return cmp.Compare(job(b)-job(b-1), job(a)-job(a-1)) })
	splits = splits[:min(len(splits), maxJobRanges-1)]
	slices.Sort(splits)
	ranges := []uint64{job(0)}
	for _, i := range splits {
		ranges = append(ranges, job(i-1), job(i))
	}
	return append(ranges, job(len(cells)-1))
}

func mayHold(ranges []uint64, job model.JobID) bool {
	at, exact := slices.BinarySearch(ranges, uint64(job))
	return exact || at%2 == 1
}

// Intact checks every byte of an index file.
func Intact(file []byte, summary *historypb.Summary) bool {
	sound := func(s *historypb.Section) bool {
		return s.GetOffset()+s.GetSize() <= uint64(len(file)) && Checksum(file[s.GetOffset():][:s.GetSize()]) == s.GetChecksum()
	}
	if len(file) < RowBytes || !sound(summary.Timeline) || !sound(summary.Resume) || !sound(summary.Cells) {
		return false
	}
	table := file[summary.Cells.GetOffset():]
	if _, err := ReadSummary(file[:RowBytes], model.LaneID(summary.Lane), summary.Number); err != nil || uint64(len(table)) != summary.Cells.GetSize() {
		return false
	}
	for row := range slices.Chunk(table, cellRowBytes) {
		if section, _ := readCellRow(row[cellIDBytes:]); !sound(section) {
			return false
		}
	}
	return true
}
