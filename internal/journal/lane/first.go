package lane

import (
	"cmp"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// The leader feeds one copy of each shard itself, and lets it run ahead of the commit. Its twin
// is fed committed entries by a follower, and so answers if that copy is slow or has to start again.
const (
	// A copy that reports trailingEpochs behind its twin gives up its place.
	trailingEpochs = 15
	// A copy runs ahead only while its twin is within twinEpochs of it.
	twinEpochs = 100
	// slowerBy, on top of half as much again, makes one worker's round trip slower than another's.
	slowerBy = 1500 * time.Microsecond
	// With farBy in its place, no route waits for that worker.
	farBy = 10 * time.Millisecond
)

// roundTrips are the latest between the leader and one worker.
type roundTrips struct {
	recent  [7]time.Duration
	heardAt time.Duration
	// owedSince is when the leader first answered a worker that has yet to hear it, or 0.
	owedSince time.Duration
}

func (r roundTrips) with(sample, now time.Duration) roundTrips {
	copy(r.recent[1:], r.recent[:])
	r.recent[0], r.heardAt, r.owedSince = sample, now, 0
	return r
}

// timeHello returns how late the worker hears this leader. An earlier leader's answers may still be trickling in, and do not count.
func (d *dataDuties) timeHello(node model.NodeID, m *meshpb.Hello) time.Duration {
	now, trips := d.env.Uptime(), d.roundTrips[node]
	delay := now - time.Duration(m.Echo)
	switch m.Term {
	case 0: // It has heard no leader yet, or is of the first release, which echoes nothing.
		return time.Duration(m.Unanswered)
	case d.term:
		trips = trips.with(delay, now)
	default:
		trips.heardAt, trips.owedSince = now, cmp.Or(trips.owedSince, now)
		delay = now - trips.owedSince
	}
	d.roundTrips[node] = trips
	return max(delay, time.Duration(m.Unanswered))
}

func (r roundTrips) median() time.Duration {
	slices.Sort(r.recent[:])
	return r.recent[len(r.recent)/2]
}

// reportedThrough returns the last epoch that a worker's copy of a shard has reported, or 0.
func (d *dataDuties) reportedThrough(shard int, node model.NodeID) model.Epoch {
	if run := d.verifier.shards[shard].Find(node); run != nil && run.Reported {
		return run.Have
	}
	return 0
}

// outruns reports whether one worker's copy of a shard clearly answers sooner than another's.
func (d *dataDuties) outruns(shard int, node, other model.NodeID) bool {
	own, others := d.reportedThrough(shard, node), d.reportedThrough(shard, other)
	if own > others+trailingEpochs || others > own+trailingEpochs {
		return own > others
	}
	return d.nearer(node, other, slowerBy)
}

func (d *dataDuties) nearer(node, other model.NodeID, by time.Duration) bool {
	trip := d.roundTrips[node].median()
	return trip > 0 && d.roundTrips[other].median() > trip*3/2+by
}

// chooseFirst picks the copy of a shard that the leader feeds. It begins with the one that does not also keep the telemetry.
func (d *dataDuties) chooseFirst(shard int) {
	workers, first, ahead := d.placement.Workers[shard], d.first[shard], model.NodeID(0)
	if !slices.Contains(workers, first) || d.ticks <= adoptTicks && d.feeds.aheadOn[shard] == 0 {
		if first = 0; len(workers) > 0 {
			first = workers[min(1, len(workers)-1)]
		}
	}
	for _, node := range workers {
		if d.outruns(shard, node, first) {
			first = node
		}
	}
	through := d.reportedThrough(shard, first)
	backsUp := func(twin model.NodeID) bool {
		twins := d.reportedThrough(shard, twin)
		return twin != first && twins > 0 && twins+twinEpochs >= through
	}
	if through > 0 && slices.ContainsFunc(workers, backsUp) && rules.Of(d.ledger.Seal).RunsAhead() {
		ahead = first
	}
	d.first[shard], d.checks.claims.alone[shard] = first, first
	if slices.ContainsFunc(workers, func(twin model.NodeID) bool { return twin != first && !d.nearer(first, twin, farBy) }) {
		d.checks.claims.alone[shard] = 0
	}
	d.feedAhead(shard, ahead)
}
