package keeper

import (
	"context"
	"errors"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// cachedPacks, of about 2 MiB each, are kept from peers and the archive, since a checkpoint reads each many times.
	cachedPacks    = 32
	piecesInFlight = 8
)

type packKey struct {
	lane model.LaneID
	id   packs.ID
}

type fetchedPacks = lru.Cache[packKey, []byte]

func newFetchedPacks() *fetchedPacks {
	cache, _ := lru.New[packKey, []byte](cachedPacks) // The only error is for a size that is not positive.
	return cache
}

// lanePacks implements index.Packs.
type lanePacks struct {
	*Keeper
	lane model.LaneID
}

func (l lanePacks) files() packs.Files { return packs.Files{FS: l.config.Disk, Lane: l.lane} }

func (l lanePacks) Has(p *journalpb.Pack) bool { return l.config.Disk != nil && l.files().Has(p) }

func (l lanePacks) Read(ctx context.Context, r packs.Range) ([]byte, error) {
	if l.config.Disk != nil {
		data, err := l.files().Read(r)
		if err == nil {
			return data, nil
		} else if errors.Is(err, packs.ErrDamaged) && l.config.Mesh != nil {
			l.config.Mesh.Post(actor.Addr{Node: l.config.Self, Port: actor.PacksPort(l.lane)}, packs.Repair{Pack: r.Pack})
		}
	}
	key := packKey{l.lane, packs.IDOf(r.Pack)}
	data, cached := l.fetched.Get(key)
	if !cached {
		var err error
		if data, err = l.fetch(ctx, r.Pack); err != nil {
			return nil, err
		}
		l.fetched.Add(key, data)
	}
	return data[r.Offset:][:r.Size:r.Size], nil
}

// fetch calls a pack lost only if the archive and every other replica have answered.
func (l lanePacks) fetch(ctx context.Context, p *journalpb.Pack) ([]byte, error) {
	var unanswered []error
	if l.archive != nil {
		if data, err := l.archive.ReadPack(ctx, l.lane, p); err == nil {
			return data, nil
		} else if !errors.Is(err, packs.ErrLost) {
			unanswered = append(unanswered, err)
		}
	}
	archiveDown := len(unanswered) > 0
	var replicas []uint32
	if lanes := l.config.Journal.Topology().GetLanes(); l.config.Mesh != nil && int(l.lane) < len(lanes) {
		replicas = lanes[l.lane].Replicas
	}
	for _, node := range replicas {
		if peer := model.NodeID(node); peer != l.config.Self {
			if data, err := l.fromPeer(ctx, peer, p); err == nil {
				return data, nil
			} else if !errors.Is(err, packs.ErrLost) {
				unanswered = append(unanswered, err)
			}
		}
	}
	if len(unanswered) == 0 {
		return nil, packs.ErrLost
	} else if !archiveDown && 2*len(unanswered) < len(replicas) && ctx.Err() == nil {
		unanswered = append(unanswered, packs.ErrOutOfReach)
	}
	return nil, fmt.Errorf("fetching pack %s of lane %d: %w", packs.IDOf(p), l.lane, errors.Join(unanswered...))
}

func (l lanePacks) fromPeer(ctx context.Context, peer model.NodeID, p *journalpb.Pack) ([]byte, error) {
	data := make([]byte, p.Size)
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(piecesInFlight)
	for offset := uint32(0); offset < p.Size && ctx.Err() == nil; offset += packs.PieceBytes {
		asking.Go(func() error {
			call, cancel := context.WithTimeout(ctx, fetchTimeout)
			defer cancel()
			request := &meshpb.GetPiece{Pack: p, Offset: offset, Size: min(packs.PieceBytes, p.Size-offset)}
			reply, err := l.config.Mesh.Call(call, actor.Addr{Node: peer, Port: actor.PacksPort(l.lane)}, request)
			if piece, _ := reply.(*meshpb.GotPiece); err == nil && copy(data[offset:][:request.Size], piece.GetData()) == 0 {
				return packs.ErrLost
			}
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	return data, packs.Verify(p, data)
}
