package files

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// hash names a file, a piece or a claim.
type hash = [sha256.Size]byte

// Job is what the store needs to know of one.
type Job struct {
	ID        uint64
	Submitted time.Time
	Owner     string
	// Lanes is how many data lanes there were at its start.
	Lanes int
	// Alone says that no other job is running, so that its pieces need not be paced.
	Alone bool
	// HasEnded says that a piece may belong to the list of what its script has left.
	HasEnded bool
}

// claim returns the job's claim on some files.
func (j Job) claim(files ...*reprisev1.FileLayout) *historypb.FileClaim {
	return &historypb.FileClaim{Job: j.ID, Submitted: j.Submitted.UnixNano(), Owner: j.Owner, Lane: j.Lane(), Files: files}
}

// Lane returns the one whose replicas hold the job's files.
func (j Job) Lane() uint32 { return 1 + uint32(uint64(ownerOf(j.Owner))%uint64(max(j.Lanes, 1))) }

// owner stands for a researcher's name, which may be no file's.
type owner uint64

func ownerOf(name string) owner {
	sum := sha256.Sum256([]byte(name))
	return owner(binary.BigEndian.Uint64(sum[:]))
}

// idOf leaves out a claim's time, so that a retry makes no second one.
func idOf(c *historypb.FileClaim) hash {
	return sha256.Sum256(model.Marshal(&historypb.FileClaim{Job: c.Job, Submitted: c.Submitted, Files: c.Files}))
}

// keyOf names one file of a claim's job.
func keyOf(c *historypb.FileClaim, file *reprisev1.FileLayout) string {
	return fmt.Sprintf("job-%d-%d/%x", c.Job, c.Submitted, file.Sha256)
}

// checkLayouts comes before any other use of them.
func checkLayouts(files []*reprisev1.FileLayout) error {
	for _, file := range files {
		sound := len(file.Sha256) == sha256.Size && file.Size < 1<<60 && uint64(len(file.Pieces)) == (file.Size+client.PieceBytes-1)/client.PieceBytes
		for _, name := range file.Pieces {
			sound = sound && len(name) == sha256.Size
		}
		if !sound {
			return invalid("a file needs a SHA-256, and one more for each %d MiB that it has begun", client.PieceBytes>>20)
		}
	}
	return nil
}

type piece struct {
	name hash
	size int
}

func pieceOf(data []byte) piece { return piece{client.PieceName(data), len(data)} }

func (p piece) is(data []byte) bool { return pieceOf(data) == p }

func piecesOf(files ...*reprisev1.FileLayout) iter.Seq[piece] {
	return func(yield func(piece) bool) {
		for _, file := range files {
			for i, name := range file.Pieces {
				if !yield(piece{hash(name), int(min(client.PieceBytes, file.Size-uint64(i)*client.PieceBytes))}) {
					return
				}
			}
		}
	}
}

// buffers keeps large pieces from making garbage, whose collection would delay the journal.
var buffers = sync.Pool{New: func() any { return new([client.PieceBytes]byte) }}

// smallPiece is the size up to which one is neither pooled nor paced.
const smallPiece = 64 << 10

func borrow(size int) (data []byte, giveBack func()) {
	if size <= smallPiece {
		return make([]byte, size), func() {}
	}
	buffer := buffers.Get().(*[client.PieceBytes]byte)
	return buffer[:size], func() { buffers.Put(buffer) }
}

// MemoryFor returns how much a request takes that moves a file or a piece of that size.
func MemoryFor(size int64) int {
	if size > smallPiece {
		return client.PieceBytes
	}
	return smallPiece
}
