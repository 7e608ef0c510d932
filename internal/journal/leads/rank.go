// Package leads holds the one rule for who leads a lane. [Rank] compares the replicas' reports, and a [Judge] says when
// a better one has been so for long enough to be worth a move. Both only compute. The lane's leader asks them, and hands over.
//
// A leader that is silent is replaced by an election, which is none of this package's business.
package leads

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	// Noticeable is the least difference between two delays that counts.
	Noticeable = 3 * time.Millisecond
	// ampleCores is as many as a leader gains from. Beyond them its link is the limit.
	ampleCores = 8
	// Some harms are no delay, and stand for these.
	grave, astray, leadPerCore = time.Second, time.Millisecond / 2, time.Millisecond
)

// Worse is the margin: it reports whether one delay is clearly longer than another.
func Worse(delay, than time.Duration) bool { return exceeds(delay, than) && delay-than > Noticeable }

func exceeds(measure, than time.Duration) bool { return measure-than > than/3 }

// Replica is how one would do as the lane's leader.
type Replica struct {
	Node model.NodeID
	// Unwanted says that the topology has no place for it in the lane.
	Unwanted bool
	// Sick says that it does not reach a majority of disks that take writes, its own among them.
	Sick bool
	// Stranded counts the workers that cannot reach it, and more if the grids cannot.
	Stranded int
	// Delay is how long a commit takes it at best.
	Delay time.Duration
	// Away says that it is outside the preferred zone, and Named that an operator has just chosen it.
	Away, Named bool
	// Held is the weight of the other lanes that its node leads. With no Cores, the node has not said what it holds.
	Held  float64
	Cores int
}

// Table is what a leader knows.
type Table struct {
	Leader Replica
	// Others keep up with it, so that each could take over at once. The first of equals is chosen.
	Others []Replica
	// Weight is the lane's own, as [Weight] gives it.
	Weight float64
	// Load is as much of the leader's delay as would move with the lead.
	Load time.Duration
}

// Reason is a way in which a leader can be worse than another replica. The graver come first.
type Reason int

// Each is named after the field of Replica that shows it, or for Slow and Crowded, what is shown.
const (
	Unwanted Reason = iota
	Sick
	Stranded
	Slow
	Away
	Named
	Crowded
	Reasons // their number
)

func (r Reason) String() string {
	return [...]string{
		"this replica is leaving the lane", "it reaches more sound disks", "more workers or grids reach it", "it commits faster",
		"it is in the preferred zone", "the topology names it", "its node has more room",
	}[r]
}

// Ranking is the outcome of Rank.
type Ranking struct {
	// Best is the leader itself unless it does some harm.
	Best Replica
	// Harms holds what the leader is taken to add to each commit, for each reason.
	Harms [Reasons]time.Duration
	// Excused says that the leader is slow, but by no more than the table's Load.
	Excused bool
}

// Rank goes through the reasons, and at each drops the replicas that are clearly worse than the best of those left, the leader too.
// So a move never makes things worse in a graver way than it makes them better.
func Rank(t Table) (r Ranking) {
	left, leader := slices.Clone(t.Others), t.Leader
	// sift returns by how much the leader is clearly worse than some replica that is left, or 0.
	sift := func(worse func(a, b time.Duration) bool, measure func(Replica) time.Duration) time.Duration {
		best := measure(leader)
		if r.Harms != [Reasons]time.Duration{} { // The leader has been dropped.
			best = measure(left[0])
		}
		for _, other := range left {
			best = min(best, measure(other))
		}
		// The best stays even if its measure makes no sense, as a faulty peer's may not.
		beaten := func(x Replica) bool { return measure(x) > best && worse(measure(x), best) }
		if left = slices.DeleteFunc(left, beaten); !beaten(leader) {
			return 0
		}
		return measure(leader) - best
	}
	more := func(a, b time.Duration) bool { return a > b }
	r.Harms[Unwanted] = sift(more, func(x Replica) time.Duration { return times(x.Unwanted, grave) })
	r.Harms[Sick] = sift(more, func(x Replica) time.Duration { return times(x.Sick, grave) })
	r.Harms[Stranded] = sift(more, func(x Replica) time.Duration { return time.Duration(x.Stranded) * grave })

	// A small machine is quick only until it leads. So it must be quicker by more, though that does not rule it out for other reasons.
	before := slices.Clone(left)
	r.Harms[Slow] = sift(Worse, func(x Replica) time.Duration {
		return x.Delay + time.Duration(float64(Noticeable)*max(leader.size()/x.size()-1, 0))
	})
	if r.Harms[Slow] <= t.Load {
		r.Excused, r.Harms[Slow], left = r.Harms[Slow] > 0, 0, before
		sift(Worse, func(x Replica) time.Duration { return x.Delay })
	}

	r.Harms[Away] = sift(more, func(x Replica) time.Duration { return times(x.Away, astray) })
	r.Harms[Named] = sift(more, func(x Replica) time.Duration { return times(!x.Named, grave) })
	crowding := func(x Replica) time.Duration {
		if x.Cores == 0 {
			return math.MaxInt64 / 2
		}
		return time.Duration((x.Held + t.Weight) / x.size() * float64(leadPerCore))
	}
	if r.Harms[Crowded] = sift(exceeds, crowding); r.Harms == [Reasons]time.Duration{} {
		r.Best = leader
	} else {
		r.Best = slices.MinFunc(left, func(a, b Replica) int { return cmp.Compare(crowding(a), crowding(b)) })
	}
	return r
}

func (x Replica) size() float64 { return float64(min(cmp.Or(x.Cores, ampleCores), ampleCores)) }

func times(so bool, harm time.Duration) time.Duration {
	if so {
		return harm
	}
	return 0
}
