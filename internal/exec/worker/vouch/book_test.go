package vouch

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/exec/worker/budget"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/journal/replies"
)

// The cell sends one crossing and one reply in each of so many epochs.
const epochs = 40

var cell = model.CellOf(1, 0, 1)

func crossingOf(epoch model.Epoch) model.Input {
	return model.Input{Kind: model.KindCrossing, Cell: cell, Source: uint64(cell), Seq: uint64(epoch), Epoch: epoch, Body: []byte{byte(epoch)}}
}

func replyOf(epoch model.Epoch) *meshpb.Output {
	return &meshpb.Output{Cell: uint64(cell), Number: uint64(epoch), Epoch: uint64(epoch)}
}

// trial is a shard's copies and the gates of its lane's leaders, between which messages are lost and overtaken.
type trial struct {
	*rand.Rand
	now    time.Duration
	term   uint64
	gate   *gate.Gate
	copies []*trialCopy
	mail   []func()
	// stormy says that faults still come. The first worker then also flips bits in what it sends.
	stormy bool
	// plant may change what the first worker says, or whom the gate takes it from.
	plant func(t *trial, m *meshpb.Vouch)

	// The leader holds these, and they die with it.
	offered [][]byte
	saved   uint64
	relayed []model.Epoch
	// confirmed is the gate's word of how far it had come, when the listener last had all.
	confirmed model.Epoch

	// The journal has these, and the listener has had these replies, or word of their loss.
	stamped, settled, delivered model.Epoch
	heard                       [epochs + 1]bool
	wrong                       error
}

type trialCopy struct {
	*Book
	ran      model.Epoch
	coverage *meshpb.Coverage
	stamped  model.Epoch
}

// start begins a copy at a checkpoint, which holds the crossings that are not settled.
func (t *trial) start(checkpoint model.Epoch) *trialCopy {
	c := &trialCopy{Book: New(budget.New(1<<30, nil).NewPurse(), t.term, checkpoint), ran: checkpoint}
	for epoch := t.settled + 1; epoch <= checkpoint; epoch++ {
		c.AddCrossing(Crossing{Input: crossingOf(epoch)})
	}
	return c
}

func (t *trial) elect() {
	t.term++
	t.gate, t.offered, t.saved, t.relayed = gate.New(t.term, t.delivered), nil, 0, nil
}

func (t *trial) fault(oneIn int) bool { return t.stormy && t.IntN(oneIn) == 0 }

func (t *trial) turnOfCopy(i int) {
	c := t.copies[i]
	if t.fault(40) {
		t.copies[i] = t.start(model.Epoch(t.IntN(int(c.ran) + 1)))
		return
	}
	if !t.fault(2) {
		c.SetTerm(t.term)
		c.Forget(t.settled, t.delivered)
	}
	if c.ran < epochs && t.IntN(3) == 0 {
		c.ran++
		sent := Crossing{Input: crossingOf(c.ran)}
		if t.IntN(5) == 0 {
			sent.Shelved = stored.Memory(sent.Body)
		}
		c.AddCrossing(sent)
		c.AddReply(replyOf(c.ran))
	}
	_, _ = c.Review(t.now, 0)
	c.stamped, c.coverage = c.Progress(c.ran)
	m := &meshpb.Vouch{Shard: uint32(cell.Shard()), Coverage: c.coverage}
	_ = c.Runs(t.now, i == 2, func(run *gate.Run) { run.AddTo(m) })
	m = proto.CloneOf(m)
	if i == 0 && t.fault(3) {
		packed := model.Marshal(m)
		packed[t.IntN(len(packed))] ^= 1 << t.IntN(8)
		_ = proto.Unmarshal(packed, m)
	}
	t.mail = append(t.mail, func() {
		if _ = t.gate.Take(model.NodeID(i+1), m, gate.Whole); i == 0 && t.plant != nil {
			t.plant(t, m)
		}
	})
}

func (t *trial) turnOfLeader() {
	for epoch := range t.gate.Abandon(cell.Shard(), len(t.copies), epochs) {
		t.relayed = append(t.relayed, epoch+1)
	}
	passed := t.gate.Drain()
	t.offered = append(t.offered, passed.Crossings...)
	for reply := range replies.All(slices.Concat(passed.Replies...)) {
		if reply.Epoch > epochs || !slices.Equal(reply.Append(nil), replies.Pack(replyOf(reply.Epoch))) {
			t.wrong = fmt.Errorf("a wrong reply has passed: %v", reply)
			return
		}
		t.relayed = append(t.relayed, reply.Epoch)
	}
	for ; len(t.offered) > 0 && !t.fault(2); t.offered = t.offered[1:] {
		var in model.Input
		if _, err := in.Read(t.offered[0]); err != nil || in.Epoch > t.stamped+1 || !slices.Equal(t.offered[0], pack(new(crossingOf(in.Epoch)))) {
			t.wrong = fmt.Errorf("after crossing %d comes %v", t.stamped, in)
		}
		t.stamped, t.saved = max(t.stamped, in.Epoch), t.saved+1
		t.gate.Stamped(cell.Lane(), t.saved)
	}
	if t.IntN(4) == 0 {
		for _, epoch := range t.relayed {
			t.heard[epoch] = true
		}
		t.confirmed = t.gate.Covered()
	}
	answer := t.gate.Answer(cell.Shard())
	var said []model.Epoch
	for i, c := range t.copies {
		if said = append(said, c.stamped); answer != nil {
			t.mail = append(t.mail, func() { t.copies[i].Hear(answer, t.now) })
		}
	}
	if t.IntN(10) == 0 {
		t.journal(gate.Seconded(said))
	}
}

func (t *trial) journal(settled model.Epoch) {
	for shard := range uint32(model.ShardsPerLane) {
		for worker := model.NodeID(1); worker <= 2 && int(shard) != cell.Shard(); worker++ {
			t.gate.Cover(worker, shard, &meshpb.Coverage{Term: t.term, Through: epochs})
		}
	}
	t.settled, t.delivered = max(t.settled, settled), max(t.delivered, min(t.confirmed, epochs))
	if t.settled > t.stamped || slices.Contains(t.heard[1:t.delivered+1], false) {
		t.wrong = fmt.Errorf("settled %d and delivered %d, but stamped %d and heard %v", t.settled, t.delivered, t.stamped, t.heard)
	}
}

func try(seed uint64, plant func(*trial, *meshpb.Vouch)) error {
	const stormySteps, steps = 400, 4000
	t := &trial{Rand: rand.New(rand.NewPCG(seed, 0)), plant: plant}
	t.elect()
	for range 2 + seed%2 {
		t.copies = append(t.copies, t.start(0))
	}
	for step := 0; step < steps && t.wrong == nil; step++ {
		if t.now, t.stormy = t.now+5*time.Millisecond, step < stormySteps; t.fault(50) {
			t.elect()
		}
		t.turnOfCopy(t.IntN(len(t.copies)))
		t.mail = slices.DeleteFunc(t.mail, func(deliver func()) bool {
			late := t.fault(3)
			if !late && !t.fault(4) {
				deliver()
			}
			return !late
		})
		if t.turnOfLeader(); t.wrong == nil && t.settled == epochs && t.delivered == epochs {
			return t.leftovers()
		}
	}
	return fmt.Errorf("at %v, with %d settled and %d delivered: %w", t.now, t.settled, t.delivered, cmp.Or(t.wrong, errors.New("no progress")))
}

func (t *trial) leftovers() error {
	for _, c := range t.copies {
		if c.Forget(epochs, epochs); len(c.byID) != 0 || len(c.load.cells) != 0 || c.replyBytes != 0 || c.crossingBytes != 0 {
			return fmt.Errorf("a book is left with %+v", c.Book)
		}
	}
	return nil
}

func TestEveryOutputTakesEffectUnchangedThroughLossesElectionsRestartsAndFlippedBits(t *testing.T) {
	for seed := range uint64(1000) {
		if err := try(seed, nil); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestPlantedBugsAreNoticed(t *testing.T) {
	for name, plant := range map[string]func(*trial, *meshpb.Vouch){
		"one worker counts twice":                    func(t *trial, m *meshpb.Vouch) { _ = t.gate.Take(9, m, gate.Whole) },
		"replies count as delivered once they pass":  func(t *trial, _ *meshpb.Vouch) { t.confirmed = t.gate.Covered() },
		"a copy forgets its marks with their stamps": func(t *trial, _ *meshpb.Vouch) { t.copies[0].Forget(t.copies[0].stamped, 0) },
	} {
		seed := uint64(0)
		for ; seed < 200 && try(seed, plant) == nil; seed++ {
		}
		if seed == 200 {
			t.Errorf("unnoticed: %s", name)
		}
	}
}

func TestRepliesBeyondThePurseWaitOnTheDiskAndReachEachLeader(t *testing.T) {
	const memory, count = 20 << 20, 30
	payload := &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, 200<<10)}}
	var pools []*budget.Pool
	var books []*Book
	var want []byte
	for range 2 {
		pool := budget.New(memory, nil)
		b := New(pool.NewPurse(), 1, 0)
		b.Shelve, want = func(packed []byte) stored.Bytes { return stored.Memory(packed) }, nil
		for number := range uint64(count) {
			reply := &meshpb.Output{Cell: uint64(cell), Number: number + 1, Epoch: 1, Payload: payload}
			b.AddReply(reply)
			want = append(want, replies.Pack(reply)...)
		}
		if kept := pool.Kept(); kept == 0 || kept > memory/20 || b.OnDisk() == 0 {
			t.Fatalf("%d bytes count as in memory, and %d replies as on the disk", kept, b.OnDisk())
		}
		pools, books = append(pools, pool), append(books, b)
	}
	now := time.Second
	for term := uint64(1); term <= 2; term++ {
		leader := gate.New(term, 0)
		var got []byte
		for range 4 * count {
			now += 50 * time.Millisecond
			for i, b := range books {
				b.SetTerm(term)
				_, _ = b.Review(now, 0)
				m := &meshpb.Vouch{Shard: uint32(cell.Shard())}
				_, m.Coverage = b.Progress(0)
				if err := b.Runs(now, false, func(run *gate.Run) { run.AddTo(m) }); err != nil {
					t.Fatal(err)
				}
				_ = leader.Take(model.NodeID(i+1), m, gate.Whole)
			}
			got = append(got, slices.Concat(leader.Drain().Replies...)...)
			if answer := leader.Answer(cell.Shard()); answer != nil {
				books[0].Hear(answer, now)
				books[1].Hear(answer, now)
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("leader %d passes %d bytes of %d", term, len(got), len(want))
		}
	}
	if books[0].Forget(1, 1); pools[0].Kept() != 0 || books[0].OnDisk() != 0 || books[0].replyBytes != 0 {
		t.Errorf("%d bytes are left in the purse, and a book with %+v", pools[0].Kept(), books[0])
	}
}

func TestRepliesWithNoRoomAnywhereStopTheCellsUntilTheyPass(t *testing.T) {
	const memory, count, epoch = 20 << 20, 30, 7
	payload := &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, 120<<10)}}
	pools := []*budget.Pool{budget.New(memory, nil), budget.New(memory, nil)}
	var books []*Book
	for _, pool := range pools {
		b := New(pool.NewPurse(), 1, 0)
		b.Shelve, books = func([]byte) stored.Bytes { return nil }, append(books, b)
		for number := range uint64(count) {
			b.AddReply(&meshpb.Output{Cell: uint64(cell), Number: number + 1, Epoch: epoch, Payload: payload})
		}
	}
	vouch := func(term uint64) *gate.Gate {
		leader := gate.New(term, 0)
		for i, b := range books {
			b.SetTerm(term)
			m := &meshpb.Vouch{Shard: uint32(cell.Shard())}
			_, m.Coverage = b.Progress(0)
			if err := b.Runs(time.Second, false, func(run *gate.Run) { run.AddTo(m) }); err != nil {
				t.Fatal(err)
			}
			_ = leader.Take(model.NodeID(i+1), m, gate.Whole)
		}
		return leader
	}
	if !pools[0].Jammed() {
		t.Error("the cells may go on replying")
	}
	first := vouch(1)
	answer := first.Answer(cell.Shard())
	for _, b := range books {
		b.Hear(answer, time.Second)
	}
	if passed := len(first.Drain().Replies); passed != count || pools[0].Jammed() || pools[0].Kept() != 0 {
		t.Errorf("after %d replies have passed, %d bytes are still held", passed, pools[0].Kept())
	}
	if lacks := vouch(2).Abandon(cell.Shard(), len(books), epoch); lacks != epoch {
		t.Errorf("the next leader sends its listeners to the logs through epoch %d", lacks)
	}
}

func TestRepliesThatHadNoRoomGoToADiskThatIsFreed(t *testing.T) {
	pool := budget.New(20<<20, nil)
	b := New(pool.NewPurse(), 1, 0)
	b.Shelve = func([]byte) stored.Bytes { return nil }
	b.AddReply(&meshpb.Output{Cell: uint64(cell), Number: 1, Epoch: 1, Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, 3<<20)}}})
	_ = b.Runs(time.Second, false, func(*gate.Run) {})
	if _, err := b.Review(time.Second, 0); err != nil || !pool.Jammed() {
		t.Fatalf("the cells go on beside a full disk: %v", err)
	}
	b.Shelve = func(packed []byte) stored.Bytes { return stored.Memory(packed) }
	if _, err := b.Review(2*unkeptFor, 0); err != nil || pool.Jammed() || pool.Kept() != 0 || b.OnDisk() != 1 {
		t.Errorf("%d bytes stay in memory: %v", pool.Kept(), err)
	}
}

func TestACopyStartsAgainOverAnOutputThatCannotPass(t *testing.T) {
	for name, c := range map[string]struct {
		disputed, unkept bool
		verified         model.Epoch
		after            time.Duration
		again            bool
	}{
		"alone":                                 {verified: 1, after: time.Hour},
		"a dispute that digests will settle":    {disputed: true, after: time.Hour},
		"a dispute that a third may yet settle": {disputed: true, verified: 1, after: disputeFor / 2},
		"a dispute that nothing settles":        {disputed: true, verified: 1, after: 2 * disputeFor, again: true},
		"briefly without room":                  {unkept: true, after: unkeptFor / 2},
		"long without room":                     {unkept: true, after: 2 * unkeptFor, again: true},
	} {
		b := New(budget.New(1<<30, nil).NewPurse(), 1, 0)
		b.AddCrossing(Crossing{Input: crossingOf(1), Unkept: c.unkept})
		_ = b.Runs(time.Second, false, func(*gate.Run) {})
		_, _ = b.Review(time.Second, 0)
		news := gate.Progress{StreamID: gate.StreamID{Cell: cell, Channel: uint32(cell.Lane())}}
		if c.disputed {
			news.Next = gate.Disputed
		}
		b.Hear(&meshpb.Passed{Term: 1, Streams: news.Append(nil)}, time.Second)
		if _, err := b.Review(time.Second+c.after, c.verified); (err != nil) != c.again {
			t.Errorf("%s: %v", name, err)
		}
	}
}
