package packs

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// Folder, in a node's data folder, holds the packs.
const Folder = "packs"

// In a file, a checksum follows each PieceBytes of the pack, so that a range is checked without reading the rest.
const (
	checksumBytes = 8
	blockBytes    = PieceBytes + checksumBytes
)

// Files are one lane's packs on a disk. Any goroutine may read them.
type Files struct {
	FS   disk.FS
	Lane model.LaneID
}

// String returns the name of the pack's file, here and in the archive.
func (id ID) String() string { return fmt.Sprintf("%d-%d-%x", id.Shard, id.Epoch, id.Hash[:]) }

func (f Files) folder() string    { return fmt.Sprintf("%s/lane-%d", Folder, f.Lane) }
func (f Files) name(id ID) string { return path.Join(f.folder(), id.String()) }

func checksum(p *journalpb.Pack, block int, data []byte) uint64 {
	return xxhash.Sum64(data) ^ binary.LittleEndian.Uint64(p.Hash) ^ uint64(block)
}

// Write verifies a pack and makes it durable.
func (f Files) Write(p *journalpb.Pack, data []byte) error {
	file, err := f.fileOf(p, data)
	if err != nil {
		return err
	}
	return f.save(file)
}

func (f Files) save(files ...disk.Content) error { return disk.WriteFiles(f.FS, f.folder(), files...) }

// fileOf verifies a pack.
func (f Files) fileOf(p *journalpb.Pack, data []byte) (disk.Content, error) {
	if err := Verify(p, data); err != nil {
		return disk.Content{}, err
	}
	file := make([]byte, 0, len(data)+(len(data)/PieceBytes+1)*checksumBytes)
	for block := range slices.Chunk(data, PieceBytes) {
		file = binary.LittleEndian.AppendUint64(append(file, block...), checksum(p, len(file)/blockBytes, block))
	}
	return disk.Content{Name: f.name(IDOf(p)), Data: file}, nil
}

// Read returns a range of a pack.
func (f Files) Read(r Range) ([]byte, error) {
	if !plausible(r.Pack) || !within(r.Pack, r.Offset, r.Size) {
		return nil, model.ErrMalformed
	}
	file, err := f.FS.Open(f.name(IDOf(r.Pack)))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	first, last := int(r.Offset/PieceBytes), int((r.Offset+r.Size-1)/PieceBytes)
	data := make([]byte, 0, min((last-first)*PieceBytes+blockBytes, int(r.Pack.Size)+checksumBytes))
	for block := first; block <= last; block++ {
		size := min(PieceBytes, int(r.Pack.Size)-block*PieceBytes)
		read := data[len(data):][:size+checksumBytes]
		if n, err := file.ReadAt(read, int64(block)*blockBytes); n < len(read) || binary.LittleEndian.Uint64(read[size:]) != checksum(r.Pack, block, read[:size]) {
			return nil, errors.Join(ErrDamaged, err)
		}
		data = data[:len(data)+size]
	}
	return data[r.Offset%PieceBytes:][:r.Size], nil
}

// Whole returns the range that is all of a pack.
func Whole(p *journalpb.Pack) Range { return Range{Pack: p, Size: p.Size} }

// Has reports whether the pack has a file, which may yet prove damaged.
func (f Files) Has(p *journalpb.Pack) bool {
	file, err := f.FS.Open(f.name(IDOf(p)))
	return err == nil && file.Close() == nil
}

// list returns the packs that have files, and deletes what a crash left half written.
func (f Files) list() (ids []ID, err error) {
	names, err := f.FS.List(f.folder())
	for _, name := range names {
		var (
			id   ID
			hash string
		)
		_, _ = fmt.Sscanf(name, "%d-%d-%64s", &id.Shard, &id.Epoch, &hash) // Whatever is misread has another name.
		if _, _ = hex.Decode(id.Hash[:], []byte(hash)); id.String() == name && int(id.Shard) < f.Lane.Shards() {
			ids = append(ids, id)
		} else if path.Ext(name) == ".tmp" {
			_ = f.FS.Remove(path.Join(f.folder(), name)) // The next start tries again.
		}
	}
	if err == nil && len(ids) > 0 {
		err = f.FS.SyncDir(f.folder()) // The last run may have stopped between a rename and its sync.
	}
	return ids, err
}

// Forget deletes all of the lane's packs.
func (f Files) Forget() error {
	ids, err := f.list()
	for _, id := range ids {
		err = errors.Join(err, f.FS.Remove(f.name(id)))
	}
	return err
}
