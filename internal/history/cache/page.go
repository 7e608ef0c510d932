package cache

import (
	"encoding/binary"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// pageBytes is the size at which a page is closed and written.
const pageBytes = 1 << 20

// key names a block. It includes part of the digest, since an outvoted copy of
// a shard leaves other records behind for the same cell and epoch.
type key struct {
	epoch  model.Epoch
	cell   model.CellID
	digest uint64
}

func keyOf(d model.CellDigest) key {
	return key{epoch: d.Epoch, cell: d.Cell, digest: binary.LittleEndian.Uint64(d.Digest[:])}
}

// directory lists a page's blocks in rows of a key, an offset and a size.
type directory []byte

const rowBytes = 32

func (d directory) count() int { return len(d) / rowBytes }

func (d directory) row(i int) (k key, offset, size int) {
	row, le := d[i*rowBytes:][:rowBytes], binary.LittleEndian
	k = key{epoch: model.Epoch(le.Uint64(row)), cell: model.CellID(le.Uint64(row[8:])), digest: le.Uint64(row[16:])}
	return k, int(le.Uint32(row[24:])), int(le.Uint32(row[28:]))
}

// epochs is an inclusive range. The zero value is empty, as no block has epoch 0.
type epochs struct{ first, last model.Epoch }

func (e *epochs) include(epoch model.Epoch) {
	if e.first == 0 || epoch < e.first {
		e.first = epoch
	}
	e.last = max(e.last, epoch)
}

func (e epochs) overlaps(other epochs) bool { return e.first <= other.last && other.first <= e.last }

// page is a run of blocks in memory, in the order of their arrival.
type page struct {
	epochs    epochs
	directory directory
	data      []byte
	// borrowed says that data is a block that others may still read.
	borrowed bool
}

// pageOf returns a page that is one block, without copying it.
func pageOf(k key, records []byte) *page {
	p := &page{borrowed: true}
	p.list(k, len(records))
	p.data = records
	return p
}

func (p *page) size() int { return len(p.directory) + len(p.data) }

func (p *page) add(k key, records []byte) {
	p.list(k, len(records))
	p.data = append(p.data, records...)
}

// list adds the row of a block that is to follow the data.
func (p *page) list(k key, size int) {
	le := binary.LittleEndian
	row := le.AppendUint64(le.AppendUint64(le.AppendUint64(p.directory, uint64(k.epoch)), uint64(k.cell)), k.digest)
	p.directory = le.AppendUint32(le.AppendUint32(row, uint32(len(p.data))), uint32(size))
	p.epochs.include(k.epoch)
}

// reset empties the page, and reports whether its buffers are small enough to use again.
func (p *page) reset() bool {
	reusable := !p.borrowed && cap(p.data) <= 2*pageBytes
	*p = page{directory: p.directory[:0], data: p.data[:0]}
	return reusable
}
