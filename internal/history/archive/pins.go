package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"regexp"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// Jobs share pieces, so a new job could come to need one that is being deleted. Pieces therefore lie in generations, one for
// each record of the horizon, and only the latest gains users. A writer pins its pieces, and then sees that there is no later
// record. A sweep sees its record, and then reads the pins. So at least one of them notices the other.

const jobFolderPrefix = "files/job-"

// claimName matches a claim or a pin, and no stray file.
var claimName = regexp.MustCompile(`^[0-9a-f]+(\.pin-\d+)?$`)

func piecesFolder(generation uint64) string {
	if generation == 0 {
		return "files/pieces/"
	}
	return fmt.Sprintf("files/pieces-%d/", generation)
}

// PinPieces returns a generation in which a claim's pieces are kept for as long as its job is. name is in that job's folder.
func (a *Archive) PinPieces(ctx context.Context, name string, claim *historypb.FileClaim) (uint64, error) {
	pin := proto.CloneOf(claim)
	for pinned := false; ; pinned = true {
		latest, err := a.lastRecord(ctx)
		if err != nil || pinned && latest == pin.Generation {
			return latest, err
		}
		pin.Generation = latest
		if err := a.WriteClaim(ctx, fmt.Sprintf("%s.pin-%d", name, latest), pin); err != nil {
			return 0, err
		}
	}
}

// ClaimExpired reports whether a record has no need of a claim. That includes those of jobs which a recovery has lost.
func ClaimExpired(h *historypb.Horizon, c *historypb.FileClaim) bool {
	return h != nil && max(c.Submitted, c.Time) <= h.Time && KeptJob(h, c.Job) == nil
}

func (a *Archive) fileGarbage(ctx context.Context, h *historypb.Horizon, drop discard) error {
	var mu sync.Mutex
	used := map[string]bool{} // It has pieces, and whole generations.
	err := a.eachClaim(ctx, func(key string, size func() int64, c *historypb.FileClaim, damage error) error {
		mu.Lock()
		defer mu.Unlock()
		if ClaimExpired(h, c) {
			drop(filesKind, key, size)
			return nil
		}
		for _, file := range c.Files {
			for _, name := range file.Pieces {
				used[fmt.Sprintf("%s%x", piecesFolder(c.Generation), name)] = true
			}
		}
		// A damaged pin may name any piece of its generation, and a damaged claim any at all.
		if _, suffix, isPin := strings.Cut(path.Base(key), ".pin-"); isPin && errors.Is(damage, errDamaged) {
			generation, _ := leadingNumber(suffix)
			used[piecesFolder(generation)] = true
			return nil
		}
		return damage
	})
	if err != nil {
		return err
	}
	suffixes, err := a.list(ctx, a.key("files/pieces"))
	for _, suffix := range suffixes {
		generation, _ := leadingNumber(strings.TrimPrefix(suffix, "-"))
		if folder := piecesFolder(generation); err == nil && generation < h.Number && !used[folder] {
			err = a.dropWhere(ctx, filesKind, folder, drop, func(name string) bool { return !used[folder+name] })
		}
	}
	return err
}

// eachClaim visits the lineage's claims and pins, several at once. Of one that is damaged, or missing though listed, it gives what the name says.
func (a *Archive) eachClaim(ctx context.Context, visit func(key string, size func() int64, c *historypb.FileClaim, damage error) error) error {
	jobs, err := a.list(ctx, a.key(jobFolderPrefix))
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(a.store.Width())
	for _, job := range jobs {
		named, folder := new(historypb.FileClaim), a.key(jobFolderPrefix+job+"/")
		if _, stray := fmt.Sscanf(job, "%d-%d", &named.Job, &named.Submitted); stray != nil {
			continue
		}
		reading.Go(func() (failure error) {
			err := a.store.Walk(ctx, folder, "", func(name string, size func() int64) {
				if !claimName.MatchString(name) {
					return
				}
				c := proto.CloneOf(named)
				if err := a.readMessage(ctx, folder+name, c); err == nil || IsLoss(err) {
					failure = errors.Join(failure, visit(folder+name, size, c, err))
				} else if failure == nil {
					failure = a.unreadable(err)
				}
			})
			return errors.Join(err, failure)
		})
	}
	return errors.Join(err, reading.Wait())
}
