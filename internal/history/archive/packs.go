package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/journal/packs"
)

// Each pack of a lasting checkpoint is one object, and one Zstandard frame. Its name follows from its bytes.
func (a *Archive) packKey(lane model.LaneID, p *journalpb.Pack) string {
	return a.key(fmt.Sprintf("packs-%d/%s", lane, packs.IDOf(p)))
}

// The only errors are for wrong options.
var (
	packEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
		return encoder
	})
	packDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true))
		return decoder
	})
)

// ReadPack returns a pack from this lineage or an ancestor. The error for one that is missing or damaged in all of them matches packs.ErrLost.
func (a *Archive) ReadPack(ctx context.Context, lane model.LaneID, p *journalpb.Pack) ([]byte, error) {
	data, err := a.readOwnPack(ctx, lane, p)
	if _, parent := a.descent(); parent != nil && errors.Is(err, packs.ErrLost) {
		if data, err := parent.ReadPack(ctx, lane, p); !errors.Is(err, packs.ErrLost) {
			return data, err
		}
	}
	return data, err
}

func (a *Archive) readOwnPack(ctx context.Context, lane model.LaneID, p *journalpb.Pack) ([]byte, error) {
	if err := a.connect(ctx); err != nil {
		return nil, err
	}
	request, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var object bytes.Buffer
	if err := a.store.Read(request, a.packKey(lane, p), &object); err != nil && !errors.Is(err, ErrMissing) {
		return nil, a.unreadable(err)
	}
	if data, err := packDecoder().DecodeAll(object.Bytes(), make([]byte, 0, p.Size)); err == nil && packs.Verify(p, data) == nil {
		return data, nil
	}
	if err := a.Foreign(ctx); err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("archive %s, object %s: %w", a.location, a.packKey(lane, p), packs.ErrLost)
}

func (a *Archive) writePack(ctx context.Context, lane model.LaneID, p *journalpb.Pack, data []byte) error {
	request, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := a.store.Write(request, a.packKey(lane, p), store.Bytes(packEncoder().EncodeAll(data, nil))); err != nil {
		return err
	}
	_, err := a.readOwnPack(ctx, lane, p)
	return err
}

// securePacks makes sure that the archive has the packs that a segment's checkpoints add. Before the log lets
// the segment go, it also reads those that they do without, since the replica will then delete its own.
func (a *Archiver) securePacks(ctx context.Context, segment *historypb.Summary, releasing bool) error {
	refs, err := a.Index.CheckpointsIn(ctx, segment.Number)
	if err != nil {
		return err
	}
	var steps []func() error
	var begins *historypb.Horizon
	if len(refs) > 0 && a.expired > 0 {
		if begins, err = a.Archive.ownHorizon(ctx); err != nil {
			return err
		}
	}
	for _, ref := range refs {
		if ref.Layout == nil && !releasing || ref.Epoch < begins.GetEpoch() {
			continue
		}
		previous, err := a.Index.FindCheckpoint(ctx, int(ref.Shard), model.Epoch(ref.Epoch-1))
		if err != nil {
			return err
		}
		due := packs.Beyond(ref.Layout, previous.GetLayout())
		if releasing && ref.Epoch > begins.GetEpoch() {
			due = append(due, packs.Beyond(previous.GetLayout(), ref.Layout)...)
		}
		for _, p := range due {
			steps = append(steps, func() error {
				err := a.securePack(ctx, p)
				if errors.Is(err, errNoCopy) {
					a.blame(ref)
					a.Index.Log.Warn("a checkpoint is lost, and is archived without its bytes", "lane", a.Index.Lane, "shard", p.Shard, "epoch", p.Epoch)
					err = a.Archive.createMessage(ctx, a.Archive.packKey(a.Index.Lane, p)+".lost", p, new(journalpb.Pack))
				}
				return err
			})
		}
	}
	return a.Archive.together(steps)
}

// together takes as many steps at once as suit the store, and begins none after one has failed.
func (a *Archive) together(steps []func() error) error { return a.togetherUpTo(a.Width(), steps) }

// togetherUpTo is together with a limit of its own, for a store that takes more than one call at a time.
func (a *Archive) togetherUpTo(limit int, steps []func() error) error {
	if a.Width() == 1 {
		for _, step := range steps {
			if err := step(); err != nil {
				return err
			}
		}
		return nil
	}
	running, sound := errgroup.WithContext(context.Background())
	running.SetLimit(limit)
	for _, step := range steps {
		running.Go(func() error {
			if err := sound.Err(); err != nil {
				return err
			}
			return step()
		})
	}
	return running.Wait()
}

// spare archives the checkpoints that a log is about to be cut up to, ahead of their segment. Copies can
// start from no earlier ones afterwards, so the replicas must not be the only holders.
func (a *Archiver) spare(ctx context.Context, lasting []*journalpb.CheckpointRef) error {
	if err := a.checkOwner(ctx); err != nil {
		return err
	}
	var steps []func() error
	spared := map[packs.ID]bool{}
	for _, ref := range lasting {
		for _, p := range ref.GetLayout().GetPacks() {
			if spared[packs.IDOf(p)] = true; !a.spared[packs.IDOf(p)] {
				steps = append(steps, func() error { return a.securePack(ctx, p) })
			}
		}
	}
	if err := a.Archive.together(steps); err != nil {
		return err
	}
	a.spared = spared
	return nil
}

var errNoCopy = errors.New("every copy of a checkpoint is lost")

// securePack gives the lineage a pack of its own, so that archiving does not wait for a parent's archive.
func (a *Archiver) securePack(ctx context.Context, p *journalpb.Pack) error {
	if _, err := a.Archive.readOwnPack(ctx, a.Index.Lane, p); !errors.Is(err, packs.ErrLost) {
		return err
	}
	data, err := a.Index.Packs.Read(ctx, packs.Whole(p))
	if errors.Is(err, packs.ErrLost) {
		return fmt.Errorf("shard %d, epoch %d: %w", p.Shard, p.Epoch, errNoCopy)
	} else if err != nil {
		return err
	}
	return a.Archive.writePack(ctx, a.Index.Lane, p, data)
}
