package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/platform/slack"
)

const (
	frameBytes = 4 << 20
	// uploadTimeout bounds the writing and reading back of one segment.
	uploadTimeout = 15 * time.Minute

	putBackAdvice = `data folders that were put back from a copy need a recovery, as in "Going back to copies of the folders" in docs/recovery.md`
)

var (
	errForeign = errors.New("holds another cluster's journal")
	errDiffers = errors.New("differs")
)

// confirm checks that the archive durably holds this very segment. The error for
// one that it lacks matches ErrMissing.
func (a *Archive) confirm(ctx context.Context, segment *historypb.Summary) error {
	_, _, err := a.confirmed(ctx, segment)
	return err
}

// confirmed is confirm, and returns the segment's receipt and the saved ledger after it.
func (a *Archive) confirmed(ctx context.Context, segment *historypb.Summary) (_ *historypb.Receipt, state []byte, _ error) {
	id := segmentID{model.LaneID(segment.Lane), segment.Number}
	if err := a.refresh(ctx, id); err != nil {
		return nil, nil, err
	}
	archived, err := a.Summary(ctx, id.lane, id.number)
	if err != nil {
		return nil, nil, err
	}
	if !proto.Equal(archived, segment) {
		return nil, nil, fmt.Errorf("archive %s %w (segment %d of lane %d %w); %s; otherwise give each cluster its own archive", a.location, errForeign, id.number, id.lane, errDiffers, putBackAdvice)
	}
	receipt, holder, err := a.receipt(ctx, id)
	if err == nil {
		// This fails if the object has gone since its receipt was written.
		state, err = holder.readSection(ctx, receipt.Object, receipt.State)
	}
	if err != nil || holder != a {
		return receipt, state, err
	}
	_, stem, err := a.place(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return receipt, state, a.store.Sync(ctx, stem+receiptSuffix)
}

// upload archives and confirms a closed segment, given the lane's ledger before it, and returns its object's hash. Each node names its objects after itself, so
// two that upload at once cannot spoil what the other has verified. One that
// mends a segment takes a new name, and replaces the receipt.
func (a *Archive) upload(ctx context.Context, node model.NodeID, lane *index.Lane, segment *historypb.Summary, books *ledger.Ledger, divergences []*journalpb.Divergence, files []string, mending bool) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	id := segmentID{lane.Lane, segment.Number}
	holder, stem, err := a.place(ctx, id)
	if err != nil {
		return nil, err
	}
	if holder != a {
		return nil, fmt.Errorf("archive %s has lost segment %d of lane %d, and is only read; restore it from a backup", holder.location, id.number, id.lane)
	}
	indexFile, err := lane.File(id.number)
	if err != nil {
		return nil, err
	}
	receipt := &historypb.Receipt{Row: indexFile[:index.RowBytes], Object: stem + node.String(), Files: files}
	if mending {
		receipt.Object += fmt.Sprint("-", time.Now().UnixNano())
	}
	err = a.store.Write(ctx, receipt.Object, func(object io.Writer) error {
		return layOut(ctx, object, receipt, indexFile, lane, segment, books, divergences)
	})
	if err != nil {
		return nil, err
	}
	if err := a.verify(ctx, receipt); err != nil {
		return nil, err
	}
	if err := a.writeMessage(ctx, stem+receiptSuffix, receipt, mending); err != nil {
		return nil, err
	}
	var unnoted error
	a.atOnce(func() { unnoted = a.noteEnd(ctx, id.lane, stem+receiptSuffix) }, func() { err = a.confirm(ctx, segment) })
	return receipt.Sha256, cmp.Or(unnoted, err)
}

// layOut writes a segment's object, and completes its receipt.
func layOut(ctx context.Context, object io.Writer, receipt *historypb.Receipt, indexFile []byte, lane *index.Lane, segment *historypb.Summary, books *ledger.Ledger, divergences []*journalpb.Divergence) error {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	sum := sha256.New()
	w := &objectWriter{out: io.MultiWriter(object, sum), receipt: receipt, encoder: encoder}
	w.section(indexFile)
	inForce, err := lane.RulesOf(ctx, segment)
	if err != nil {
		return err
	}
	if lane.Lane != model.ControlLane && (byCell(lane, books) || needsNoHashes(inForce, rules.Named(lane.Journal.Topology().GetSemantics()))) {
		w.stripe = &stripe{streams: map[uint64]*stream{}}
	}
	var stripped []byte
	var pace slack.Pace
	err = lane.EachEntry(ctx, segment.Start.Index+1, segment.End.Index+1, func(index uint64, entry []byte) error {
		pace.Rest(ctx)
		if err := books.Apply(index, entry); err != nil {
			return err
		}
		switch {
		case w.stripe != nil:
			w.addToStripe(index, entry)
		case lane.Lane == model.ControlLane:
			// It stays whole: it is small, and the grid can then run without any cell.
			w.entry(index, entry)
		default:
			stripped = strip(stripped[:0], entry, divergences)
			w.entry(index, stripped)
		}
		return w.err
	})
	w.endFrame()
	w.endStripe()
	receipt.State, receipt.Sha256 = w.section(books.SaveBase()), sum.Sum(nil)
	return errors.Join(err, w.err)
}

// byCell reports whether every node can read stripes, by the rules before the segment or, for a lane's first, the present ones.
func byCell(lane *index.Lane, before *ledger.Ledger) bool {
	inForce, err := rules.For(cmp.Or(before.Seal.Semantics, lane.Journal.Topology().GetSemantics()))
	return err == nil && inForce.ArchivesByCell()
}

func (a *Archive) ledgerBefore(ctx context.Context, id segmentID) (*ledger.Ledger, error) {
	if id.number == 0 {
		return ledger.New(id.lane), nil
	}
	state, err := a.State(ctx, id.lane, id.number-1)
	if err != nil {
		return nil, err
	}
	return ledger.Load(id.lane, state)
}

// verify reads all of an object back.
func (a *Archive) verify(ctx context.Context, receipt *historypb.Receipt) error {
	sum := sha256.New()
	if err := a.store.Read(ctx, receipt.Object, sum); err != nil {
		return err
	}
	if !bytes.Equal(sum.Sum(nil), receipt.Sha256) {
		return otherBytes{fmt.Errorf("archive %s returned other bytes for %s than it was given", a.location, receipt.Object)}
	}
	return nil
}

// otherBytes says that an object was read, and has another hash than it should.
type otherBytes struct{ error }

// strip appends an entry without the bodies that replay can derive. The inputs
// themselves stay, so the index still finds them.
func strip(buf, entry []byte, divergences []*journalpb.Divergence) []byte {
	for in, packed := range model.Inputs(entry) {
		if history.Derivable(in, divergences) {
			buf = history.AppendWithBody(buf, in, nil)
		} else {
			buf = append(buf, packed...)
		}
	}
	return buf
}

// objectWriter lays out a segment's object. Its first error is kept in err.
type objectWriter struct {
	out     io.Writer
	receipt *historypb.Receipt
	size    uint64
	err     error

	encoder           *zstd.Encoder
	frame, compressed []byte
	firstIndex        uint64
	// stripe is set if the entries go into stripes, and not into frames.
	stripe *stripe
}

func (w *objectWriter) section(data []byte) *historypb.Section {
	if w.err == nil {
		_, w.err = w.out.Write(data)
	}
	section := &historypb.Section{Offset: w.size, Size: uint64(len(data)), Checksum: index.Checksum(data)}
	w.size += section.Size
	return section
}

func (w *objectWriter) entry(index uint64, entry []byte) {
	if len(w.frame) == 0 {
		w.firstIndex = index
	}
	if w.frame = protowire.AppendBytes(w.frame, entry); len(w.frame) >= frameBytes {
		w.endFrame()
	}
}

func (w *objectWriter) endFrame() {
	if len(w.frame) > 0 {
		w.compressed, w.frame = w.encoder.EncodeAll(w.frame, w.compressed[:0]), w.frame[:0]
		w.receipt.Frames = append(w.receipt.Frames, &historypb.Frame{FirstIndex: w.firstIndex, Section: w.section(w.compressed)})
	}
}

func (w *objectWriter) addToStripe(index uint64, entry []byte) {
	if w.stripe.entries == 0 {
		w.firstIndex = index
	}
	if w.stripe.add(entry); w.stripe.bytes >= frameBytes {
		w.endStripe()
	}
}

func (w *objectWriter) endStripe() {
	if s := w.stripe; s != nil && s.entries > 0 {
		frame := &historypb.Frame{FirstIndex: w.firstIndex, Entries: s.entries, Inputs: s.inputs}
		w.compressed, frame.Blocks = s.encode(w.compressed[:0], w.encoder)
		frame.Section, w.receipt.Stripes = w.section(w.compressed), append(w.receipt.Stripes, frame)
		w.stripe = &stripe{streams: make(map[uint64]*stream, len(s.streams))}
	}
}
