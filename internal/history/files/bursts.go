package files

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// A segment waits for every file that was acknowledged in its time, whoever's it is. So a claim that would hold it up is archived
// first, and acknowledged then. Only its owner waits. A holder that restarts forgets this, and the segment waits as for any claim.
const (
	// A burst is a claim beyond so many files a second and at once of its owner's, or of all owners', or beyond such parts of a second's writes.
	unhurriedPerSecond, unhurriedAtOnce = 40, 200
	allPerSecond, allAtOnce             = 160, 500
	bytesPart, bytesPartAtOnce          = 4, 2
	// Those figures shrink for a store that takes over nearTrip to answer. Beyond farTrip, even one file's tripsPerFile take too long.
	nearTrip, farTrip, tripsPerFile = 25 * time.Millisecond, 150 * time.Millisecond, 30
	measureEvery                    = 5 * time.Second
	// One that will be archived within briefBurst need not wait.
	briefBurst = 2 * time.Second
	// A cluster works while its archive is down. Once a piece is burstPatience overdue, no burst waits for burstRest.
	burstPatience, burstRest = 8 * time.Second, time.Minute
	burstPoll                = 10 * time.Millisecond
)

// burst is a claim whose files a holder archives unasked.
type burst struct {
	began time.Time
	// Each holder begins elsewhere in the list and in each file, and passes over what the others have done.
	holder, holders int
	uploads         []upload
	// archived is by place in the claim. steps counts its files and their pieces, and taken those that are archived.
	archived []atomic.Bool
	steps    int
	taken    atomic.Int64
	// least is how long its bytes take at the node's pace.
	least time.Duration
	// released says that the claim may be acknowledged. Until then no span has it.
	released atomic.Bool
}

// fromOwnStart turns a list so that it begins with the holder's share.
func fromOwnStart[T any](b *burst, list []T) []T {
	if b == nil {
		return list
	}
	first := b.holder * len(list) / b.holders
	return slices.Concat(list[first:], list[:first])
}

// bursts are those of one node.
type bursts struct {
	// byClaim has each *burst for as long as segments ask for its files.
	byClaim sync.Map
	// places are shared, so that bursts take turns.
	places *semaphore.Weighted
	// These count all owners' files, and the bytes of large ones, that are acknowledged at once.
	files, bytes *rate.Limiter
	// roundTrip is the store's, as it last answered.
	roundTrip atomic.Int64
	// movedAt and stuckAt are when a piece was last archived, and when none had been for too long.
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

// measure notes the store's round trip. A long one is tried again, since the node itself may have been slow.
func (s *Store) measure(ctx context.Context) {
	took, err := s.config.Archive.RoundTrip(ctx)
	if err == nil && took > nearTrip {
		first := took
		took, err = s.config.Archive.RoundTrip(ctx)
		took = min(first, took)
	}
	if err == nil {
		s.bursts.roundTrip.Store(int64(took))
	}
}

// noteStep follows the archiving of a piece, or of a file's claim.
func (s *Store) noteStep(b *burst) {
	if b != nil {
		b.taken.Add(1)
		s.bursts.movedAt.Store(new(time.Now()))
	}
}

// noteBurst comes before a new claim is shelved. It returns nil unless that is a burst.
func (s *Store) noteBurst(c *historypb.FileClaim, line *arrival) *burst {
	steps, bytes := len(c.Files), 0.0
	for p := range piecesOf(c.Files...) {
		if steps++; p.size > smallPiece {
			bytes += float64(p.size)
		}
	}
	now, trip := time.Now(), time.Duration(s.bursts.roundTrip.Load())
	weight := max(1, float64(trip)/float64(nearTrip))
	files := int(weight * float64(len(c.Files)))
	if isWithin(&s.bursts.stuckAt, burstRest) ||
		trip <= farTrip && line.unhurried.AllowN(now, files) && s.bursts.files.AllowN(now, files) && s.bursts.bytes.AllowN(now, int(weight*bytes)) {
		return nil
	}
	holders := holdersIn(s.config.Topology(), c.Lane)
	b := &burst{
		began: now, holder: max(slices.Index(holders, uint32(s.config.Self)), 0), holders: max(len(holders), 1),
		archived: make([]atomic.Bool, len(c.Files)), steps: steps, least: time.Duration(bytes / float64(s.writes.bytes.Limit()) * float64(time.Second)),
	}
	b.uploads = fromOwnStart(b, uploadsOf(c))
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
	// Large files keep their places for long, so one claim's must not have them all.
	large := semaphore.NewWeighted(largeAtOnce)
	for _, u := range b.uploads {
		var isLarge int64
		if u.burst = b; u.file.Size > smallPiece {
			isLarge = 1
		}
		// Once it is released with much left to do, that is the archiver's.
		if large.Acquire(ctx, isLarge) != nil || b.released.Load() && time.Since(b.began) > briefBurst || s.bursts.places.Acquire(ctx, 1) != nil {
			break
		}
		group.Go(func() error {
			defer large.Release(isLarge)
			defer s.bursts.places.Release(1)
			if !s.config.Archive.HasClaim(ctx, u.key()) {
				if err := s.archiveFile(ctx, u); err != nil {
					return err
				}
			}
			b.archived[u.place].Store(true)
			s.noteStep(b)
			return nil
		})
	}
	return group.Wait()
}

// awaitBurst reports whether a claim may be acknowledged before the context ends.
func (s *Store) awaitBurst(ctx context.Context, b *burst) bool {
	for ; b.isWithheld() && ctx.Err() == nil; history.Sleep(ctx, burstPoll) {
		took, patience := time.Since(b.began), burstPatience+tripsPerFile*time.Duration(s.bursts.roundTrip.Load())
		stuck := took > patience && !isWithin(&s.bursts.movedAt, patience)
		if stuck {
			s.bursts.stuckAt.Store(new(time.Now()))
		}
		if stuck || b.least < briefBurst && took.Seconds()*float64(b.steps) < briefBurst.Seconds()*float64(b.taken.Load()) {
			b.released.Store(true)
			break
		}
	}
	return !b.isWithheld()
}
