package files

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// A segment waits for every file that was acknowledged in its time, whoever's it is. So a burst of small files is archived
// first, and acknowledged then. Only its owner waits. A holder that restarts forgets this, and the segment waits as for any claim.
const (
	// A burst is a claim of at least leastBurst small files, beyond so many a second and at once of its owner's.
	leastBurst, unhurriedPerSecond, unhurriedAtOnce = 16, 40, 200
	// One that will be archived within briefBurst need not wait.
	briefBurst = 2 * time.Second
	// A cluster works while its archive is down. After burstPatience without a file, no burst waits for burstRest.
	burstPatience, burstRest = 8 * time.Second, time.Minute
	burstPoll                = 10 * time.Millisecond
)

// burst is a claim whose small files a holder archives unasked.
type burst struct {
	began time.Time
	small []upload
	// archived is by place in the claim, and count is how many are.
	archived []atomic.Bool
	count    atomic.Int64
	// released says that the claim may be acknowledged. Until then no span has it.
	released atomic.Bool
}

// bursts are those of one node.
type bursts struct {
	// byClaim has each *burst for as long as segments ask for its files.
	byClaim sync.Map
	// places are shared, so that bursts take turns.
	places *semaphore.Weighted
	// movedAt and stuckAt are when a file was last archived, and when none had been for too long.
	movedAt, stuckAt atomic.Pointer[time.Time]

	mu      sync.Mutex
	life    context.Context
	end     context.CancelFunc
	running sync.WaitGroup
}

func (b *bursts) stop() {
	b.mu.Lock()
	b.end()
	b.mu.Unlock()
	b.running.Wait()
}

func (b *bursts) of(id hash) *burst {
	found, _ := b.byClaim.Load(id)
	one, _ := found.(*burst)
	return one
}

func (b *burst) isWithheld() bool { return b != nil && !b.released.Load() }

func (b *burst) hasArchived(u upload) bool { return b != nil && b.archived[u.place].Load() }

func isWithin(at *atomic.Pointer[time.Time], period time.Duration) bool {
	then := at.Load()
	return then != nil && time.Since(*then) < period
}

// noteBurst comes before a new claim is shelved. It returns nil unless that is a burst.
func (s *Store) noteBurst(c *historypb.FileClaim, line *arrival) *burst {
	small := slices.DeleteFunc(uploadsOf(c), func(u upload) bool { return u.file.Size > smallPiece })
	if line.unhurried.AllowN(time.Now(), len(small)) || len(small) < leastBurst || isWithin(&s.bursts.stuckAt, burstRest) {
		return nil
	}
	// Each holder begins elsewhere, and passes over what the others have done.
	holders := holdersIn(s.config.Topology(), c.Lane)
	first := max(slices.Index(holders, uint32(s.config.Self)), 0) * len(small) / max(len(holders), 1)
	b := &burst{began: time.Now(), small: slices.Concat(small[first:], small[:first]), archived: make([]atomic.Bool, len(c.Files))}
	if _, noted := s.bursts.byClaim.LoadOrStore(idOf(c), b); noted {
		return nil
	}
	return b
}

// startBurst follows noteBurst. Whatever it fails to archive is left to the segment.
func (s *Store) startBurst(id hash, b *burst, shelved bool) {
	all := &s.bursts
	all.mu.Lock()
	defer all.mu.Unlock()
	if !shelved || all.life.Err() != nil {
		all.byClaim.Delete(id)
		return
	}
	all.running.Go(func() {
		_ = s.archiveBurst(all.life, b) // The lane's archiver reports it.
		b.released.Store(true)
		time.AfterFunc(claimLag+spanAwaited, func() { all.byClaim.Delete(id) })
	})
}

func (s *Store) archiveBurst(ctx context.Context, b *burst) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, u := range b.small {
		// Once it is released with much left to do, that is the archiver's.
		if b.released.Load() && time.Since(b.began) > briefBurst || s.bursts.places.Acquire(ctx, 1) != nil {
			break
		}
		group.Go(func() error {
			defer s.bursts.places.Release(1)
			if !s.config.Archive.HasClaim(ctx, u.key()) {
				if err := s.archiveFile(ctx, u); err != nil {
					return err
				}
			}
			b.archived[u.place].Store(true)
			b.count.Add(1)
			s.bursts.movedAt.Store(new(time.Now()))
			return nil
		})
	}
	return group.Wait()
}

// awaitBurst reports whether a claim may be acknowledged before the context ends.
func (s *Store) awaitBurst(ctx context.Context, b *burst) bool {
	for ; b.isWithheld() && ctx.Err() == nil; history.Sleep(ctx, burstPoll) {
		took := time.Since(b.began)
		stuck := took > burstPatience && !isWithin(&s.bursts.movedAt, burstPatience)
		if stuck {
			s.bursts.stuckAt.Store(new(time.Now()))
		}
		if stuck || took.Seconds()*float64(len(b.small)) < briefBurst.Seconds()*float64(b.count.Load()) {
			b.released.Store(true)
			break
		}
	}
	return !b.isWithheld()
}
