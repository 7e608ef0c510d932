package leads

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const ms = time.Millisecond

// tableOf numbers the replicas from 1, has the first lead, and gives 8 cores to any that has none.
func tableOf(weight float64, replicas ...Replica) Table {
	for i := range replicas {
		if replicas[i].Node = model.NodeID(i + 1); replicas[i].Cores == 0 {
			replicas[i].Cores = 8
		}
	}
	return Table{Leader: replicas[0], Others: replicas[1:], Weight: weight}
}

func TestWhoShouldLead(t *testing.T) {
	type of = []Replica
	for name, c := range map[string]struct {
		replicas of
		weight   float64
		load     time.Duration
		want     model.NodeID
	}{
		"equals":                           {of{{}, {}, {}}, 1, 0, 1},
		"alone":                            {of{{Sick: true, Unwanted: true}}, 1, 0, 1},
		"unwanted, though fastest":         {of{{Unwanted: true}, {Delay: 90 * ms}}, 1, 0, 2},
		"sick":                             {of{{Sick: true}, {Sick: true}, {Stranded: 3}}, 1, 0, 3},
		"all sick":                         {of{{Sick: true}, {Sick: true}}, 1, 0, 1},
		"stranded":                         {of{{Stranded: 2}, {Stranded: 2}, {Stranded: 1, Delay: 9 * ms}}, 1, 0, 3},
		"slow, but reached by more":        {of{{Delay: 90 * ms}, {Stranded: 1}}, 1, 0, 1},
		"within the margin":                {of{{Delay: 5 * ms}, {Delay: 2 * ms}}, 1, 0, 1},
		"within the margin between sites":  {of{{Delay: 50 * ms}, {Delay: 40 * ms}}, 1, 0, 1},
		"slow":                             {of{{Delay: 7 * ms}, {Delay: 6 * ms}, {Delay: 2 * ms}}, 1, 0, 3},
		"slow, and the emptier follows":    {of{{Delay: 9 * ms}, {Held: 1}, {Delay: ms}}, 1, 0, 3},
		"slow from load":                   {of{{Delay: 30 * ms}, {}}, 1, 40 * ms, 1},
		"slow from too many leads":         {of{{Delay: 30 * ms, Held: 2}, {}}, 1, 40 * ms, 2},
		"a little slower than a small one": {of{{Delay: 9 * ms}, {Delay: 2 * ms, Cores: 2}}, 1, 0, 1},
		"far slower than a small one":      {of{{Delay: 20 * ms}, {Delay: 2 * ms, Cores: 2}}, 1, 0, 2},
		"a small one leads":                {of{{Cores: 2}, {Cores: 2}, {Held: 1}}, 1, 0, 3},
		"ample is enough":                  {of{{}, {Cores: 64}}, 1, 0, 1},
		"away":                             {of{{Away: true}, {Away: true}, {Held: 3, Cores: 2}}, 1, 0, 3},
		"the zone is slow":                 {of{{Away: true}, {Delay: 9 * ms}}, 1, 0, 1},
		"named":                            {of{{}, {}, {Named: true, Cores: 2}}, 1, 0, 3},
		"named, but stranded":              {of{{}, {Named: true, Stranded: 1}}, 1, 0, 1},
		"two leads and none":               {of{{Held: 1}, {Held: 1}, {}}, 1, 0, 3},
		"two leads and one":                {of{{Held: 1}, {Held: 1}}, 1, 0, 1},
		"two heavy lanes on one node":      {of{{Held: 3.4}, {Held: 2.2}, {Held: 1.2}}, 3, 0, 3},
		"a heavy lane beside a light one":  {of{{Held: 1}, {}}, 7, 0, 1},
		"a light lane beside a heavy one":  {of{{Held: 7}, {Held: 1}}, 1, 0, 2},
	} {
		table := tableOf(c.weight, c.replicas...)
		table.Load = c.load
		if got := Rank(table).Best.Node; got != c.want {
			t.Errorf("%s: %d should lead, not %d", name, c.want, got)
		}
	}
}

func anyReplica(r *rand.Rand) Replica {
	rare := func() bool { return r.IntN(8) == 0 }
	return Replica{
		Sick: rare(), Stranded: r.IntN(9) / 7, Delay: time.Duration(r.ExpFloat64() * float64(4*ms)),
		Away: rare(), Held: float64(r.IntN(4)), Cores: 1 << r.IntN(5),
	}
}

func ledBy(node model.NodeID, all []Replica, weight float64) Table {
	at := int(node) - 1
	return Table{Leader: all[at], Others: slices.Delete(slices.Clone(all), at, at+1), Weight: weight}
}

func TestWhileNothingChangesNoReplicaLeadsTwice(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 200_000 {
		all, weight := make([]Replica, 2+r.IntN(6)), 1+4*r.Float64()
		for i := range all {
			all[i] = anyReplica(r)
		}
		tableOf(weight, all...)
		for led := []model.NodeID{1}; ; {
			table := ledBy(led[len(led)-1], all, weight)
			next := Rank(table).Best
			if next == table.Leader {
				break
			}
			if slices.Contains(led, next.Node) || next.Sick && !table.Leader.Sick {
				t.Fatalf("after %v comes %d, of %+v with the weight %v", led, next.Node, all, weight)
			}
			led = append(led, next.Node)
		}
	}
}

// reign reviews each 40 ms until a move is due, and returns when that was. It is negative if none was within the limit.
func reign(m *Memory, limit time.Duration, table func(now time.Duration) Table) time.Duration {
	j := NewJudge(0, *m, 0)
	for now := time.Duration(0); now < limit; now += 40 * ms {
		if v := j.Review(now, table(now), Patience{}); v.Due {
			*m = j.Moved(v)
			return now
		}
	}
	*m = j.Memory
	return -1
}

func always(replicas ...Replica) func(time.Duration) Table {
	return func(time.Duration) Table { return tableOf(1, replicas...) }
}

func TestTheGraverTheHarmTheShorterTheWait(t *testing.T) {
	for _, c := range []struct {
		leader Replica
		want   time.Duration
	}{
		{Replica{Sick: true}, 120 * ms}, {Replica{Delay: 80 * ms}, 120 * ms}, {Replica{Delay: 5 * ms}, 280 * ms},
		{Replica{Away: true}, 2520 * ms}, {Replica{Held: 1}, 10 * time.Second},
	} {
		if got := reign(new(Memory), time.Minute, always(c.leader, Replica{})); got != c.want {
			t.Errorf("%+v was left after %v, not %v", c.leader, got, c.want)
		}
	}
}

func TestAHarmThatFollowsTheLeadMovesItEverMoreSeldom(t *testing.T) {
	for _, leader := range []Replica{{Delay: 30 * ms}, {Stranded: 2}, {Held: 3}} {
		var m Memory
		var last time.Duration
		for move := range 1 + MostMoves {
			lasted := reign(&m, 2*time.Hour, always(leader, Replica{}))
			if move > 0 && lasted < max(last*19/10, 4*time.Second) {
				t.Fatalf("%+v: reign %d lasted %v, after one of %v", leader, move, lasted, last)
			}
			last = lasted
		}
		if got := reign(&m, time.Second, always(Replica{Sick: true}, Replica{})); got != 120*ms {
			t.Errorf("%+v: a sick leader was then left after %v", leader, got)
		}
		if reign(&m, 2*time.Minute, always(Replica{}, Replica{})); m != (Memory{}) {
			t.Errorf("%+v: after a calm, the lane remembers %+v", leader, m)
		}
	}
}

func TestAHarmThatPassesMovesNothing(t *testing.T) {
	flickers := func(now time.Duration) Table {
		return tableOf(1, Replica{Delay: 50 * ms * min(now/(40*ms)%3, 1)}, Replica{})
	}
	if at := reign(new(Memory), time.Minute, flickers); at >= 0 {
		t.Errorf("it moved after %v", at)
	}
}

func TestSomeReplicaIsChosenWhateverThePeersSay(t *testing.T) {
	for _, held := range []float64{-1e9, math.NaN(), math.Inf(1), math.Inf(-1)} {
		for _, delay := range []time.Duration{0, -time.Hour, math.MinInt64, math.MaxInt64} {
			for _, leader := range []Replica{{}, {Sick: true}, {Held: held, Delay: delay}} {
				if best := Rank(tableOf(1, leader, Replica{Held: held, Delay: delay})).Best; best.Node == 0 {
					t.Errorf("none is, beside one that holds %v and takes %v", held, delay)
				}
			}
		}
	}
}
