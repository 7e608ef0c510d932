package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/journal/wal"
)

const (
	// DefaultKeepLocal is how long a log keeps archived entries unless told otherwise.
	// Replay of one job is fastest from the log, which has the carried bytes.
	DefaultKeepLocal = time.Hour

	// LowDiskBytes is the free space below which a log keeps nothing that it can let go.
	LowDiskBytes = 4 << 30
	pollEvery    = 250 * time.Millisecond
	retryAfter   = 2 * time.Second
)

// Archiver archives one replica of a lane, and compacts its log. It runs beside
// the journal and holds nothing that the journal needs, so a slow archive only
// makes the log grow.
type Archiver struct {
	Archive *Archive
	Self    model.NodeID
	Index   *index.Lane
	// Await returns the cluster's head once hashes are saved through an epoch.
	Await func(context.Context, model.Epoch) (history.Head, error)
	// Compact asks the log to let go of its entries through index, given the saved ledger there.
	Compact func(index uint64, state []byte)
	// Spoiled, if set, is told of a checkpoint that is not the agreed one, or whose packs no replica has.
	Spoiled func(*journalpb.CheckpointRef)
	// SecureFiles, if set, archives the files that jobs were given during a segment, and names their claims.
	SecureFiles func(context.Context, *historypb.Summary) ([]string, error)
	// Term returns the Raft term of an entry in the log.
	Term func(lane model.LaneID, index uint64) (uint64, error)
	// Snapshot returns what stands in the log for the entries that it has let go.
	Snapshot  func(model.LaneID) wal.Snapshot
	KeepLocal time.Duration
	// Log, if set, is where the tail of a stalled lane is read.
	Log Log
	// Cluster, if set, must own the archive.
	Cluster Cluster
	// FirstToken, if set, is the hash of the first operator's token.
	FirstToken []byte
	// Peer, if set, asks another replica.
	Peer func(context.Context, model.NodeID) (Peer, error)
	// OnOtherRun, if set, is called when the cluster's own archive turns out to hold another run of the lane, or to have deleted where this one begins.
	OnOtherRun func()

	// standing is as the archive was last found, and owned says that it has been.
	standing Standing
	owned    bool
	// tokenNoted says that the archive has had FirstToken.
	tokenNoted atomic.Bool
	// originNoted says that Cluster has had the archive's origin.
	originNoted bool
	// archived and released count the segments that are known to be in the
	// archive, and those that the log has let go.
	archived, released uint64
	// noted is archived when epoch was last set.
	noted uint64
	// The segments before checked have been compared with the log since checkedAt.
	checked   uint64
	checkedAt time.Time
	// spared has the packs of the latest lasting checkpoints that have been read back from the archive.
	spared  map[packs.ID]bool
	rolling rolling
	ripe    ripening
	turns   turns
	// wrote is the SHA-256 of the last object that this replica has written.
	wrote []byte
	// expired counts the segments that are known to have been deleted on purpose.
	expired uint64

	// segments is the most that archived has been.
	segments atomic.Uint64
	// uploaded follows the last of them that this replica has written.
	uploaded atomic.Uint64
	caughtUp atomic.Bool
	// worked grows while this replica uploads a segment, and othersWorked while it sees another do so.
	worked, othersWorked atomic.Uint64
	// resting is set between a failure and the next attempt.
	resting atomic.Bool
	// metEnd says that the archive has been found to lack a segment.
	metEnd atomic.Bool
	// tailed is the last entry of the log that a tail is known to have.
	tailed atomic.Uint64

	// conditional says that the store has been seen to honour conditions. Only the patrol uses it.
	conditional bool

	mu                                             sync.Mutex
	problem, untailed, unrestorable, unconditional error
	// lost has the segments that the last patrol missed, until the next step.
	lost  index.Holes
	epoch model.Epoch
	// lateSince is when Lag began to see a delay, or zero, and lateAt is the segment that it last saw late.
	lateSince time.Time
	lateAt    uint64
}

// Epoch returns the epoch through which the archive is known to hold the lane.
func (a *Archiver) Epoch() model.Epoch {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.epoch
}

// Archived returns how many segments the replica has found in the archive, or put there.
func (a *Archiver) Archived() uint64 { return a.segments.Load() }

// CaughtUp reports whether the archive has held every closed segment at some time since it last failed to take one.
func (a *Archiver) CaughtUp() bool { return a.caughtUp.Load() }

// Problem returns why archiving is not getting on, or nil.
func (a *Archiver) Problem() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return cmp.Or(a.problem, a.untailed)
}

// failing reports whether the last attempt at the segments has failed.
func (a *Archiver) failing() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.problem != nil
}

// AsPeer is what the replica tells the others.
func (a *Archiver) AsPeer() Peer {
	return Peer{Archived: a.Archived(), Worked: a.worked.Load(), Resting: a.resting.Load()}
}

// Run works until the context ends, and retries after any failure.
func (a *Archiver) Run(ctx context.Context) {
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() { a.patrol(ctx) })
	if a.Log != nil && a.Index.Lane != model.ControlLane {
		beside.Go(func() { a.keepTail(ctx) })
	}
	for ctx.Err() == nil {
		busy, err := a.Step(ctx)
		if ctx.Err() != nil {
			return
		}
		if IsLoss(err) && a.followAncestors(ctx) {
			continue
		}
		a.report(err)
		if err != nil {
			a.resting.Store(true)
			history.Sleep(ctx, retryAfter)
			a.resting.Store(false)
		} else if !busy {
			history.Sleep(ctx, pollEvery)
		}
	}
}

func (a *Archiver) report(err error) {
	if errors.Is(err, history.ErrBehind) {
		return
	}
	if err != nil {
		err = fmt.Errorf("lane %d is not being archived, so its log grows: %w", a.Index.Lane, err)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if err != nil && a.problem == nil {
		a.Index.Log.Warn("archiving has stopped and will be retried", "error", err)
	}
	a.problem = err
	if a.OnOtherRun != nil && (errors.Is(err, errDiffers) || errors.Is(err, errBehindHorizon)) && a.vouchedFor() {
		a.OnOtherRun()
	}
}

// Step archives the next segment, if there is one, and compacts what it can. A simulator calls it in place of Run.
func (a *Archiver) Step(ctx context.Context) (busy bool, err error) {
	ctx, lane := store.Steady(ctx), a.Index
	behind := a.noteReleased(ctx)
	a.segments.Store(max(a.segments.Load(), a.archived))
	a.retake()
	a.expired = max(a.expired, lane.First())
	a.archived = max(a.archived, a.expired)
	// An index that is behind may be waiting for a new archive to say where the earlier segments are.
	if !a.owned {
		if err := a.checkOwner(ctx); errors.Is(err, history.ErrBehind) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		a.owned = true
	}
	if behind != nil {
		return false, behind
	}
	// A restore from the first segment needs the token.
	if err := a.noteFirstToken(ctx, false); err != nil {
		return false, err
	}
	if err := lane.Expire(a.expired); err != nil {
		return false, err
	}
	if busy = a.archived < lane.Closed(); busy {
		if err = a.archive(ctx, a.archived); errors.Is(err, history.ErrExpired) && a.archived < a.expired {
			return true, nil
		} else if err == nil {
			a.archived++
			a.segments.Store(max(a.segments.Load(), a.archived))
			err = a.nameOwn(ctx)
		} else {
			a.turns.noteFailure()
		}
	}
	a.caughtUp.Store(err == nil && (a.CaughtUp() || a.archived >= lane.Closed()))
	confirmed := busy && err == nil
	return busy, errors.Join(err, a.noteOrigin(confirmed), a.noteFirstToken(ctx, confirmed), a.noteEpoch(), a.compact(ctx), unlessBehind(a.roll(ctx)))
}

// unlessBehind keeps what can wait from hiding the failures that it is joined with.
func unlessBehind(err error) error {
	if errors.Is(err, history.ErrBehind) {
		return nil
	}
	return err
}

// followAncestors gives up the inherited segments that another cluster has deleted, and reports whether there were any.
func (a *Archiver) followAncestors(ctx context.Context) bool {
	first := a.Index.First()
	if first >= a.Archive.inherited(a.Index.Lane) {
		return false
	}
	holes, err := a.Archive.Holes(ctx, a.Index.Lane)
	return err == nil && holes.At(0).GetExpired() && a.Index.Expire(holes.Skip(0)) == nil && a.Index.First() > first
}

// noteReleased counts the segments that the log has let go. It also shrinks when the leader sends a snapshot, and may have before a restart.
func (a *Archiver) noteReleased(ctx context.Context) error {
	lane := a.Index
	first := lane.Journal.First(lane.Lane)
	if first <= 1 {
		return nil
	}
	if _, err := lane.Await(ctx, (*historypb.Position).GetIndex, first-1); err != nil {
		return err
	}
	oldest, err := lane.Find((*historypb.Position).GetIndex, first)
	if gone := oldest.GetNumber(); err == nil && gone > a.released {
		err = lane.Evict(gone)
		a.archived, a.released = max(a.archived, gone), gone
	}
	return err
}

func (a *Archiver) noteEpoch() error {
	if a.archived == a.noted || a.archived == 0 || a.archived > a.Index.Closed() {
		return nil
	}
	last, err := a.Index.Summary(a.archived - 1)
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.noted, a.epoch = a.archived, model.Epoch(last.End.Epoch)
	return nil
}

// needsNoHashes reports whether what was written under some rules is archived and restored before it is verified, given the latest rules.
// A committed switch governs all that is unverified, since a stalled lane may hold back the hashes from before it.
func needsNoHashes(written, latest rules.Set) bool {
	return written.ArchivesUnverified() || written.ArchivesByCell() && latest.ArchivesUnverified()
}

// awaitHashes waits for a segment's under the early rules, by which a divergence could still make carried bytes into recorded inputs. A switch ends the wait.
func (a *Archiver) awaitHashes(ctx context.Context, segment *historypb.Summary) (history.Head, error) {
	written, err := a.Index.RulesOf(ctx, segment)
	needless := func() bool { return needsNoHashes(written, rules.Named(a.Index.Journal.Topology().GetSemantics())) }
	if err != nil || needless() {
		return history.Head{}, err
	}
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	watch := time.AfterFunc(pollEvery, func() {
		for waiting.Err() == nil && !needless() {
			history.Sleep(waiting, pollEvery)
		}
		stop()
	})
	defer watch.Stop()
	head, err := a.Await(waiting, model.Epoch(segment.End.Epoch))
	if needless() {
		return history.Head{}, nil
	}
	return head, err
}

func (a *Archiver) archive(ctx context.Context, number uint64) error {
	segment, err := a.Index.Summary(number)
	if err != nil {
		return err
	}
	head, err := a.awaitHashes(ctx, segment)
	if err != nil {
		return err
	}
	// The replica that is first in turn, and has written the last segment, expects to write this one too.
	var found error
	confirm := func() { found = a.Archive.confirm(ctx, segment) }
	if number > 0 && a.uploaded.Load() == number && len(a.before()) == 0 {
		began, books := time.Now(), (*ledger.Ledger)(nil)
		if a.Archive.atOnce(confirm, func() { books, err = a.prepare(ctx, segment, head) }); err == nil && errors.Is(found, ErrMissing) {
			return a.noteUpload(number, began, a.write(store.Metered(ctx, &a.worked), segment, head, books, found))
		} else if err != nil && found != nil {
			return err
		}
	}
	if checkOwner := func() { err = a.checkOwner(ctx) }; a.standing.Named && !a.standing.Unbegun {
		a.Archive.atOnce(checkOwner, confirm)
	} else if checkOwner(); err == nil {
		// A folder that has held segments and is gone is more likely unmounted than new.
		if number == 0 && a.Cluster == nil {
			err = a.Archive.store.Make(ctx)
		}
		confirm()
	}
	if err != nil {
		return err
	}
	for closed, waiting := closedAt(segment), time.Now(); isAmiss(found); confirm() {
		if a.metEnd.Store(true); a.hasTurn(ctx, number, closed, waiting) || ctx.Err() != nil {
			return a.noteUpload(number, time.Now(), a.upload(store.Metered(ctx, &a.worked), segment, head, found))
		}
		history.Sleep(ctx, 2*pollEvery)
	}
	return found
}

func (a *Archiver) noteUpload(number uint64, began time.Time, err error) error {
	if err == nil {
		a.turns.uploaded, a.turns.took = number+1, time.Since(began)
		a.uploaded.Store(number + 1)
	}
	return err
}
