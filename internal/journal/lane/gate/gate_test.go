package gate

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

const term = 7

var (
	cell = model.CellOf(1, 0, 1)
)

// runOf has some bodies of a cell's crossings to lane 1.
func runOf(first uint64, bodies ...string) *Run {
	run := &Run{StreamID: StreamID{cell, 1}, First: first, Epoch: 5}
	for _, body := range bodies {
		run.Marks, run.Bodies = append(run.Marks, Mark([]byte(body))), append(run.Bodies, []byte(body))
	}
	return run
}

func with(run *Run, change func(*Run)) *Run {
	change(run)
	return run
}

func terse(run *Run) *Run { return with(run, func(r *Run) { r.Bodies = nil }) }

func above(floor uint64, run *Run) *Run {
	return with(run, func(r *Run) { r.Floor = floor })
}

type word struct {
	worker model.NodeID
	run    *Run
}

func tell(g *Gate, words ...word) Effects {
	for _, w := range words {
		m := &meshpb.Vouch{Shard: uint32(cell.Shard()), Coverage: &meshpb.Coverage{Term: term}}
		w.run.AddTo(m)
		_ = g.Take(w.worker, m, Whole)
	}
	return g.Drain()
}

func hindrance(g *Gate) Hindrance { return slices.Collect(Streams(g.Answer(cell.Shard())))[0].Next }

func TestOnlyWhatTwoWorkersVouchForPassesAndInOrder(t *testing.T) {
	flipped := with(runOf(1, "a"), func(r *Run) { r.Bodies[0] = []byte("x") })
	for name, c := range map[string]struct {
		words           []word
		want            string
		lacks, disputed bool
	}{
		"one worker, however often":     {words: []word{{1, runOf(1, "a")}, {1, runOf(1, "a")}}, want: "[]"},
		"three workers":                 {words: []word{{1, runOf(1, "a", "b")}, {2, runOf(1, "a", "b")}, {3, runOf(1, "a", "b")}}, want: "[a b]"},
		"a body and a mark":             {words: []word{{1, runOf(1, "a")}, {1, terse(runOf(1, "a"))}, {2, terse(runOf(1, "a"))}}, want: "[a]"},
		"two marks":                     {words: []word{{1, terse(runOf(1, "a"))}, {2, terse(runOf(1, "a"))}}, want: "[]", lacks: true},
		"a body changed after its mark": {words: []word{{1, flipped}, {2, terse(runOf(1, "a"))}}, want: "[]", disputed: true},
		"a dispute holds what follows":  {words: []word{{1, runOf(1, "x", "b")}, {2, runOf(1, "a", "b")}}, want: "[]", disputed: true},
		"the third decides":             {words: []word{{1, runOf(1, "x", "b")}, {2, runOf(1, "a", "b")}, {3, terse(runOf(1, "a"))}}, want: "[a b]"},
		"the first is lost on its way":  {words: []word{{1, runOf(2, "b")}, {2, runOf(2, "b")}}, want: "[]"},
		"one says that it is done":      {words: []word{{1, above(1, runOf(2, "b"))}, {2, runOf(1, "a", "b")}}, want: "[]"},
		"two say that it is done":       {words: []word{{3, runOf(1, "a")}, {1, above(1, runOf(2, "b"))}, {2, above(1, runOf(2, "b"))}}, want: "[b]"},
	} {
		g := New(term, 0)
		got := fmt.Sprintf("%s", tell(g, c.words...).Crossings)
		if s := hindrance(g); got != c.want || (s == LacksBody) != c.lacks || (s == Disputed) != c.disputed {
			t.Errorf("%s: %s passed, and the answer is %v", name, got, s)
		}
	}
}

func TestACommandNeedsTwoWorkersEachTimeThatItPasses(t *testing.T) {
	right, wrong := EncodeCommand(&meshpb.Output{Reservation: 1, Number: 1}), EncodeCommand(&meshpb.Output{Reservation: 1, Number: 1, Address: 1})
	var c Commands
	for i, step := range []struct {
		worker model.NodeID
		body   []byte
		passes int
	}{{1, right, 0}, {1, right, 0}, {2, wrong, 0}, {2, wrong, 0}, {3, right, 1}, {3, right, 0}, {1, right, 1}} {
		for range keptSweeps / 4 {
			c.Sweep()
		}
		if passed := c.Take(step.worker, [][]byte{step.body}); len(passed) != step.passes {
			t.Errorf("step %d: %v passed", i, passed)
		}
	}
}

func TestALaneThatIsDownFillsNoMoreThanItsBounds(t *testing.T) {
	const count, each = 100, 1 << 20
	g, body, passed := New(term, 0), string(make([]byte, each)), 0
	for n := range uint64(count) {
		passed += len(tell(g, word{1, runOf(n+1, body)}, word{2, runOf(n+1, body)}).Crossings)
	}
	if lacks := hindrance(g) == LacksBody; passed*each > maxUnstampedBytes || g.waitingBytes > maxWaitingBytes || lacks {
		t.Fatalf("%d MiB have passed, and %d wait; it asks for more: %t", passed, g.waitingBytes>>20, lacks)
	}
	for range count {
		g.Stamped(1, uint64(passed))
		if passed += len(g.Drain().Crossings); passed < count && hindrance(g) == LacksBody {
			passed += len(tell(g, word{1, runOf(uint64(passed+1), body)}).Crossings)
		}
	}
	g.Sweep(5, 0)
	if g.Sweep(5, 0); passed != count || g.waitingBytes != 0 || len(g.streams) != 0 {
		t.Errorf("%d have passed; %d bytes and %d streams are left", passed, g.waitingBytes, len(g.streams))
	}
}

func TestRepliesCountAsCoveredOnTwoWorkersWord(t *testing.T) {
	g := New(term, 10)
	cover := func(worker model.NodeID, term, after, through uint64) {
		for shard := range uint32(model.ShardsPerLane) {
			g.Cover(worker, shard, &meshpb.Coverage{Term: term, After: after, Through: through})
		}
	}
	want := func(when string, got, want model.Epoch) {
		t.Helper()
		if got != want {
			t.Fatalf("%s: epoch %d, not %d", when, got, want)
		}
	}
	cover(1, term, 10, 90)
	cover(2, term-1, 10, 90)
	want("on one worker's word", g.Covered(), 10)
	cover(2, term, 10, 20)
	want("on two workers'", g.Covered(), 20)

	cover(2, term, 30, 40)
	want("once the second has started again", g.Covered(), 20)
	want("given up while a third may speak", g.Abandon(0, 3, 100), 0)
	want("given up beyond the lane's epoch", g.Abandon(0, 2, 25), 0)
	for shard := range model.ShardsPerLane {
		want("given up", g.Abandon(shard, 2, 100), 30)
	}
	cover(2, term, 30, 40)
	want("afterwards", g.Covered(), 40)
}

// The first copy has a reply of epoch 5. The second has lost it, and says that all have passed. The third began after epoch 8.
func TestAReplyThatAWrongCopyWithholdsIsGivenUpInTheEnd(t *testing.T) {
	for _, advances := range []bool{false, true} {
		g, told := New(1, 0), model.Epoch(0)
		for call := range uint64(100) {
			first, start := uint64(4), uint64(8)
			if advances {
				first, start = call, 200
			}
			for worker, c := range []*meshpb.Coverage{{Through: first}, {Through: 300}, {After: start, Through: 300}} {
				c.Term = 1
				g.Cover(model.NodeID(worker+1), 0, c)
			}
			told = max(told, g.Abandon(0, 3, 300))
		}
		if want := map[bool]model.Epoch{false: 8}[advances]; told != want {
			t.Errorf("listeners are told of a loss through epoch %d, want %d", told, want)
		}
	}
}

func TestAVouchThatIsCutShortYieldsOnlyWholeRuns(t *testing.T) {
	runs, whole := []*Run{runOf(1, "a", "b"), terse(runOf(300, "c")), runOf(1<<40, "d")}, new(meshpb.Vouch)
	for _, run := range runs {
		run.AddTo(whole)
	}
	for size := range len(whole.Runs) + 1 {
		for bodies := range len(whole.Bodies) + 1 {
			n := 0
			for run := range Runs(&meshpb.Vouch{Runs: whole.Runs[:size], Bodies: whole.Bodies[:bodies]}) {
				if n++; fmt.Sprint(run) != fmt.Sprint(*runs[n-1]) {
					t.Fatalf("%d bytes and %d bodies give %v", size, bodies, run)
				}
			}
			if uncut := size == len(whole.Runs) && bodies == len(whole.Bodies); uncut != (n == len(runs)) {
				t.Errorf("%d bytes and %d bodies give %d runs", size, bodies, n)
			}
		}
	}
}

func TestOneBodyOfEachCrossingIsCheckedAndNoneThatFailsPasses(t *testing.T) {
	g, checked := New(term, 0), ""
	g.Check = func(_ StreamID, _ uint64, body []byte) error {
		if checked += string(body); string(body) == "x" {
			return errors.New("malformed")
		}
		return nil
	}
	passed := tell(g, word{1, runOf(1, "a", "b")}, word{2, runOf(1, "a", "b", "x")}, word{3, runOf(1, "a", "b", "x")}, word{1, terse(runOf(3, "x"))})
	if got := fmt.Sprintf("%s", passed.Crossings); got != "[a b]" || checked != "abxx" {
		t.Errorf("%s passed, after checks of %s", got, checked)
	}
}

func TestThePartsOfAVouchCountApart(t *testing.T) {
	m := &meshpb.Vouch{Shard: uint32(cell.Shard()), Coverage: &meshpb.Coverage{Term: term}}
	runOf(1, "inward").AddTo(m)
	with(runOf(1, "outward"), func(r *Run) { r.Channel = 2 }).AddTo(m)
	with(runOf(1, "reply"), func(r *Run) { r.Channel = Replies }).AddTo(m)
	g := New(term, 0)
	take := func(part Part) string {
		_, _ = g.Take(1, m, part), g.Take(2, m, part)
		passed := g.Drain()
		return fmt.Sprintf("%s %s", passed.Crossings, passed.Replies)
	}
	inward, rest := Split(1)
	if first, then := take(inward), take(rest); first != "[inward] []" || then != "[outward] [reply]" {
		t.Errorf("first %s passed, and then %s", first, then)
	}
}
