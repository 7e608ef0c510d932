package archive

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// turnLength is how long each replica leaves a segment to one before it in the topology that makes no progress.
const turnLength = 15 * time.Second

// One that makes progress may have a slow link of its own. So once the archive has fallen mostSlip further behind, the next races it for a segment.
// Unless it is twice as quick, it rests for raceRest, or so many times as long as it took.
const (
	mostSlip, raceRest = 8 * time.Second, time.Minute
	raceRestTimes      = 4
)

// stillSilent is how long a replica that has stood in for the others waits for their next answer.
const stillSilent = 300 * time.Millisecond

// before returns the replicas whose turns come before this one's. For a node that is not listed, that is the first.
func (a *Archiver) before() []uint32 {
	var replicas []uint32
	if lanes := a.Index.Journal.Topology().GetLanes(); int(a.Index.Lane) < len(lanes) {
		replicas = lanes[a.Index.Lane].Replicas
	}
	if len(replicas) == 0 {
		return []uint32{0}
	}
	first := len(replicas) - int(a.Index.Lane)%len(replicas)
	order := slices.Concat(replicas[first:], replicas[:first])
	if at := slices.Index(order, uint32(a.Self)); at >= 0 {
		return order[:at]
	}
	return order[:1]
}

// closedAt is the earliest that a segment's turns begin. That is its own time, so that a stuck replica delays a backlog only once.
func closedAt(segment *historypb.Summary) time.Time {
	// This keeps the monotonic reading, so a clock that steps back does not prolong the wait.
	now := time.Now()
	return now.Add(min(0, time.Unix(0, segment.End.Time).Sub(now)))
}

// Peer is what another replica says of its archiving.
type Peer struct {
	// Archived and Worked are those of its Archiver, and Resting says that it is between two attempts that have failed.
	Archived, Worked uint64
	Resting          bool
}

// turns is what a replica has seen of those before it.
type turns struct {
	worked map[uint32]uint64
	// stirredAt is when one of them last got on, or the store last failed this replica.
	stirredAt, failedAt time.Time
	// stoodIn says that none kept up when they were last asked.
	stoodIn bool
	// leastLag is the least age at which a segment has come up since the last failure or lost race, or 0.
	leastLag time.Duration
	racedAt  time.Time
	// This replica last uploaded the segment before uploaded, which took so long.
	uploaded uint64
	took     time.Duration
	// It has waited so long for the segment awaited, and the others needed theirs for the one before.
	awaited        uint64
	waited, theirs time.Duration
}

// noteFailure begins the turns again, since the store has probably failed the others too.
func (t *turns) noteFailure() { t.stirredAt, t.failedAt, t.leastLag = time.Now(), time.Now(), 0 }

// hasTurn reports whether this replica is to upload a segment that no other has, and for which it has waited since some time. It stands in only
// for those that make no progress or lose ground, however old the segment is, since two uploads would halve the store's speed just when it has a backlog.
// It does not wait for one that is down, failing or catching up, since a disaster often begins with the loss of one machine.
func (a *Archiver) hasTurn(ctx context.Context, segment uint64, closed, waiting time.Time) bool {
	before, t := a.before(), &a.turns
	if len(before) == 0 || a.Peer == nil {
		return time.Since(closed) >= time.Duration(len(before))*turnLength
	}
	if t.stoodIn {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, stillSilent)
		defer cancel()
	}
	var asking sync.WaitGroup
	answers := make([]*Peer, len(before))
	for i, node := range before {
		asking.Go(func() {
			if peer, err := a.Peer(ctx, model.NodeID(node)); err == nil {
				answers[i] = &peer
			}
		})
	}
	asking.Wait()
	var able time.Duration
	worked := map[uint32]uint64{}
	for i, peer := range answers {
		if peer == nil || peer.Archived+1 < segment || peer.Resting && time.Since(t.failedAt) > 2*retryAfter {
			continue
		}
		// It is still busy with a segment that this replica has long since finished.
		if t.uploaded == segment && peer.Archived < segment && time.Since(waiting) >= max(t.took, time.Second) {
			continue
		}
		able++
		if worked[before[i]] = peer.Worked; peer.Worked != t.worked[before[i]] {
			t.stirredAt = time.Now()
			a.othersWorked.Add(1)
		}
	}
	t.worked, t.stoodIn = worked, able == 0
	return min(time.Since(closed), time.Since(t.stirredAt)) >= able*turnLength || t.races(segment, closed, waiting, able*mostSlip)
}

// races reports whether the archive has slipped so far that this replica tries a segment beside one that is at work on it.
func (t *turns) races(segment uint64, closed, waiting time.Time, slip time.Duration) bool {
	if t.awaited != segment && t.uploaded != segment {
		t.theirs = t.waited
	}
	t.awaited, t.waited = segment, time.Since(waiting)
	quicker := t.took > 0 && 2*t.took < t.theirs
	if lag := max(waiting.Sub(closed), 1); t.leastLag == 0 || lag < t.leastLag || t.uploaded == segment && !quicker {
		t.leastLag = lag
	}
	if time.Since(closed) < t.leastLag+slip || !quicker && time.Since(t.racedAt) < max(raceRest, raceRestTimes*t.took) {
		return false
	}
	t.racedAt, t.theirs = time.Now(), max(t.theirs, t.waited)
	return true
}
