package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/replica"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

const step = logbook.DefaultEpoch

func gateway(n int) actor.Addr {
	return actor.Addr{Node: model.NodeOf(model.Journal, n), Port: actor.PortGateway}
}

type endlessRoom struct{}

func (endlessRoom) Refusal(*journalpb.Submit) *meshpb.OfferReply { return nil }
func (endlessRoom) Charge(*journalpb.Submit)                     {}

// rig is a desk, and a grid that takes cost for each input. The desk is not told that.
type rig struct {
	*Desk
	env  *actortest.Env
	cost time.Duration
	// ends has when the grid is done with each epoch.
	ends []time.Duration

	lastID uint64
	// offered has when each offer came, waits how long each that was admitted had waited, and refusals the others' answers.
	offered  map[uint64]time.Duration
	waits    map[uint64]time.Duration
	order    []uint64
	refusals map[uint64]*meshpb.OfferReply
}

func newRig(lane model.LaneID, cost time.Duration) *rig {
	env := actortest.NewEnv(gateway(1))
	log := &logbook.Log{Env: env, Lane: lane, Ledger: ledger.New(lane), Raft: new(replica.Group), Topology: new(journalpb.Topology)}
	return &rig{
		Desk: New(env, log, logbook.NewWriter(env, log, 1, 0, nil), endlessRoom{}, 0), env: env, cost: cost, ends: []time.Duration{0},
		offered: map[uint64]time.Duration{}, waits: map[uint64]time.Duration{}, refusals: map[uint64]*meshpb.OfferReply{},
	}
}

func (r *rig) offer(from actor.Addr, sender string, inputs ...*model.Input) uint64 {
	r.lastID++
	o := &offer{offerName: offerName{from, r.lastID}, sender: sender}
	for _, in := range inputs {
		o.inputs = in.Append(o.inputs)
	}
	r.offered[o.id], o.bytes = r.env.Clock, len(o.inputs)
	r.accept(o)
	return o.id
}

func (r *rig) control(through int, control *journalpb.Control) uint64 {
	return r.offer(gateway(through), "", &model.Input{Kind: model.KindControl, Body: model.Marshal(control)})
}

func (r *rig) submit(through int, owner, request string) uint64 {
	return r.control(through, &journalpb.Control{Kind: &journalpb.Control_Submit{Submit: &journalpb.Submit{Owner: owner, RequestId: request}}})
}

func (r *rig) flood(owner string, n int) {
	for range n {
		r.submit(1, owner, fmt.Sprint(r.lastID))
	}
}

func (r *rig) cancel(owner string) uint64 {
	return r.control(1, &journalpb.Control{Kind: &journalpb.Control_Cancel{Cancel: r.lastID + 1}, Author: &reprisev1.Author{User: owner}})
}

func (r *rig) cross(lane model.LaneID, n int) uint64 {
	from := actor.Addr{Node: gateway(2).Node, Port: actor.LanePort(lane)}
	return r.offer(from, "", slices.Repeat([]*model.Input{{Kind: model.KindCrossing}}, n)...)
}

// collect notes the answers so far, and returns how many inputs the open epoch has.
func (r *rig) collect() (work int) {
	for _, answer := range r.writer.Unanswered() {
		if id := answer.Message.(*meshpb.OfferReply).Id; !r.admitted(id) {
			r.waits[id], r.order = r.env.Clock-r.offered[id], append(r.order, id)
		}
	}
	for _, reply := range actortest.Take[*meshpb.OfferReply](r.env) {
		if reply.Status == meshpb.OfferReply_STATUS_SAVED {
			r.waits[reply.Id] = r.env.Clock - r.offered[reply.Id]
		} else {
			r.refusals[reply.Id] = reply
		}
	}
	for _, t := range r.turns {
		if n := len(t.batches); n > 0 && t.batches[n-1].position == r.position() {
			work += t.batches[n-1].taken + t.batches[n-1].passing
		}
	}
	return work
}

func (r *rig) admitted(id uint64) bool {
	_, is := r.waits[id]
	return is
}

// seal ends an epoch of the control lane. It returns how many inputs that had, and how far the grid is then behind.
func (r *rig) seal(workersLag time.Duration) (work int, behind time.Duration) {
	work = r.collect()
	r.env.Clock += step
	r.ends = append(r.ends, max(r.env.Clock, r.ends[len(r.ends)-1])+time.Duration(work)*r.cost)
	r.writer = logbook.NewWriter(r.env, r.log, 1, 0, nil)
	r.writer.Epoch = model.Epoch(len(r.ends) - 1)
	executed, _ := slices.BinarySearch(r.ends, r.env.Clock+1)
	r.Pace(uint64(executed-1), workersLag)
	r.expire(r.env.Clock)
	return work, r.ends[len(r.ends)-1] - r.env.Clock
}

func TestAnOverloadGoesAtTheGridsPaceWhateverAStartCosts(t *testing.T) {
	for _, cost := range []time.Duration{20 * time.Microsecond, 100 * time.Microsecond, 500 * time.Microsecond} {
		r, capacity := newRig(model.ControlLane, cost), int(step/cost)
		const settling, epochs = 50, 200
		done, worst, longest := 0, time.Duration(0), time.Duration(0)
		for epoch := range settling + epochs {
			for n := range 3 * capacity {
				r.flood(fmt.Sprint("owner-", n%20), 1)
			}
			if work, behind := r.seal(0); epoch >= settling {
				done, worst = done+work, max(worst, behind)
			}
		}
		for _, wait := range r.waits {
			longest = max(longest, wait)
		}
		if done < epochs*capacity*9/10 || worst > 60*time.Millisecond || longest > 3*soon {
			t.Errorf("at %v a start, %d of a possible %d began, the grid fell %v behind, and one waited %v", cost, done, epochs*capacity, worst, longest)
		}
		for id, refusal := range r.refusals {
			if refusal.Status != meshpb.OfferReply_STATUS_BUSY || refusal.Gap <= 0 || r.admitted(id) {
				t.Fatalf("offer %d got %v", id, refusal)
			}
		}
		if held := len(r.offered) - len(r.waits) - len(r.refusals); held > 2*int(soon/cost) || len(r.refusals) == 0 {
			t.Errorf("at %v a start, %d wait and %d were refused", cost, held, len(r.refusals))
		}
	}
}

func TestABurstThatTheGridCanCarryIsTakenWholeAfterALateSpell(t *testing.T) {
	for _, trickle := range []int{1, 50} {
		r := newRig(model.ControlLane, 50*time.Microsecond)
		for range 20 {
			r.flood("ada", trickle)
			r.seal(time.Duration(100/trickle+40) * time.Millisecond)
		}
		first := r.lastID + 1
		for n := range 3000 {
			r.flood(fmt.Sprint("student-", n%500), 1)
		}
		for range 50 {
			r.seal(0)
		}
		for id := first; id <= r.lastID; id++ {
			if !r.admitted(id) {
				t.Fatalf("after a trickle of %d, start %d has not had its turn in half a second: %v", trickle, id-first, r.refusals[id])
			}
		}
	}
}

func TestAFloodOfStartsHoldsUpNoOtherOwnerAndNoRunningJob(t *testing.T) {
	r := newRig(model.ControlLane, 100*time.Microsecond)
	var others []uint64
	for epoch := range 200 {
		r.flood("hog", 300)
		others = append(others, r.submit(2, "ada", fmt.Sprint(epoch)), r.cancel("hog"), r.cross(1, 20))
		r.seal(0)
	}
	for _, id := range others[3*10:] { // A flood's very first starts pass too.
		if !r.admitted(id) || r.waits[id] > 0 {
			t.Fatalf("offer %d waited %v, or was refused: %v", id, r.waits[id], r.refusals[id])
		}
	}
}

func TestOwnersWhoAllFloodGetEqualTurns(t *testing.T) {
	r, owners := newRig(model.ControlLane, 100*time.Microsecond), map[uint64]string{}
	for range 300 {
		for owner, n := range map[string]int{"ada": 70, "bob": 700} {
			for range n {
				owners[r.submit(1, owner, fmt.Sprint(r.lastID))] = owner
			}
		}
		r.seal(0)
	}
	got := map[string]int{}
	for id := range r.waits {
		got[owners[id]]++
	}
	if got["ada"]*10 < got["bob"]*9 {
		t.Errorf("they started %v", got)
	}
}

func TestStartsGiveWayToLateWorkersAndCancellationsDoNot(t *testing.T) {
	r := newRig(model.ControlLane, time.Microsecond)
	began, cancels := 0, []uint64(nil)
	for range 100 {
		r.flood("ada", 100)
		for range 50 {
			cancels = append(cancels, r.cancel("ada"))
		}
		work, _ := r.seal(200 * time.Millisecond)
		began += work - 50
	}
	if began == 0 || began > 20*terms[starts].least {
		t.Errorf("%d of 10,000 jobs began", began)
	}
	if late := slices.IndexFunc(cancels, func(id uint64) bool { return !r.admitted(id) || r.waits[id] > 0 }); late >= 0 {
		t.Errorf("cancellation %d had to wait", late)
	}
}

func TestARepeatJoinsItsRequestThroughAnyGateway(t *testing.T) {
	r := newRig(model.ControlLane, 100*time.Microsecond)
	r.flood("ada", 4000)
	repeats := []uint64{r.submit(1, "ada", "once")}
	total := 0
	for epoch := range 200 {
		if epoch < 80 {
			r.flood("ada", 300) // Some of these are refused while it waits.
			repeats = append(repeats, r.submit(1+epoch%5, "ada", "once"))
		}
		work, _ := r.seal(0)
		total += work
	}
	if lost := slices.IndexFunc(repeats, func(id uint64) bool { return !r.admitted(id) }); lost >= 0 {
		t.Errorf("attempt %d got %v", lost, r.refusals[repeats[lost]])
	}
	if want := len(r.waits) - len(repeats) + 1; total != want || len(r.refusals) == 0 {
		t.Errorf("%d inputs were saved for %d requests, and %d refused", total, want, len(r.refusals))
	}
	if w := r.waiting; w.bytes != 0 || len(w.names)+len(w.requests) != 0 {
		t.Errorf("with nothing waiting, the desk holds %d bytes, %d names and %d requests", w.bytes, len(w.names), len(w.requests))
	}
}

func TestAnAttemptJoinsNoneThatTheGridMayDrop(t *testing.T) {
	r := newRig(model.ControlLane, 0)
	for _, s := range []*journalpb.Submit{{NewSince: 1}, {NewSince: 2}, {NewSince: int64(time.Hour)}, {NewSince: int64(time.Hour), Program: new(journalpb.Program)}} {
		s.Owner, s.RequestId = "ada", "once"
		r.control(1, &journalpb.Control{Kind: &journalpb.Control_Submit{Submit: s}})
	}
	if saved := r.collect(); saved != 3 {
		t.Errorf("%d attempts were saved, want all but the second", saved)
	}
}

func TestABurstOfCrossingsKeepsItsOrderAndLetsAnotherLanesPass(t *testing.T) {
	r := newRig(model.ControlLane, 15*time.Microsecond)
	var burst []uint64
	for range 40 {
		burst = append(burst, r.cross(1, 1000))
	}
	for epoch := 0; !r.admitted(burst[len(burst)-1]); epoch++ {
		few := r.cross(2, 3)
		if _, behind := r.seal(0); behind > 100*time.Millisecond || !r.admitted(few) || epoch > 70 {
			t.Fatalf("in epoch %d the grid is %v behind, or the other lane waits", epoch, behind)
		}
	}
	if order := slices.DeleteFunc(r.order, func(id uint64) bool { return !slices.Contains(burst, id) }); !slices.Equal(order, burst) {
		t.Errorf("they were admitted as %v", order)
	}
}

type noRoom struct{ endlessRoom }

func (noRoom) Refusal(*journalpb.Submit) *meshpb.OfferReply {
	return &meshpb.OfferReply{Status: meshpb.OfferReply_STATUS_BUSY, NoRoom: true}
}

func TestALaneWithoutRoomRefusesOnlyWhatStartsAJob(t *testing.T) {
	r := newRig(model.ControlLane, 0)
	r.room = noRoom{}
	submission, cancel := r.submit(1, "ada", "first"), r.cancel("ada")
	if r.collect(); !r.refusals[submission].GetNoRoom() || !r.admitted(cancel) {
		t.Errorf("a submission got %v, and a cancellation %v", r.refusals[submission], r.refusals[cancel])
	}
}

func TestOneOwnersLargeRequestsLeaveRoomForOthersToWait(t *testing.T) {
	r := newRig(model.ControlLane, time.Hour)
	r.flood("hog", 2*firstWindows*terms[starts].least)
	for n := range 100 {
		submit := &journalpb.Submit{Owner: "hog", RequestId: fmt.Sprint("large-", n), Spec: &reprisev1.JobSpec{ArgsJson: string(make([]byte, 1<<20))}}
		r.control(1, &journalpb.Control{Kind: &journalpb.Control_Submit{Submit: submit}})
	}
	r.flood("ada", 300)
	if r.collect(); r.waiting.bytes > maxHeldBytes*3/5 || r.refusals[r.lastID] != nil {
		t.Errorf("%d MiB wait, and another owner got %v", r.waiting.bytes>>20, r.refusals[r.lastID])
	}
}

func messagesTo(job model.JobID, first, n int) (inputs []*model.Input) {
	for seq := first; seq < first+n; seq++ {
		inputs = append(inputs, &model.Input{Kind: model.KindClient, Cell: model.CellOf(job, 0, 1), Source: 7, Seq: uint64(seq), Prev: uint64(first - 1)})
	}
	return inputs
}

func TestAFloodOfMessagesIsRefusedButNotWhatTheLaneHasNorAnothersMessage(t *testing.T) {
	r := newRig(1, 0)
	for first := 1; len(r.refusals) == 0; first += 1000 {
		r.offer(gateway(1), "hog", messagesTo(1, first, 1000)...)
		r.collect()
	}
	repeat, other := r.offer(gateway(2), "hog", messagesTo(1, 1, 1000)...), r.offer(gateway(2), "ada", messagesTo(2, 1, 10)...)
	if r.collect(); !r.admitted(repeat) || !r.admitted(other) {
		t.Errorf("the repeat got %v, and the other researcher %v", r.refusals[repeat], r.refusals[other])
	}
}

func TestARepeatOfSavedMessagesIsAnsweredWithNoRoomToWait(t *testing.T) {
	r := newRig(1, 0)
	r.offer(gateway(1), "ada", messagesTo(1, 1, 10)...)
	r.writer.Undecided, r.waiting.bytes = model.CellOf(2, 0, 1), maxHeldBytes+1
	repeat, next := r.offer(gateway(2), "ada", messagesTo(1, 1, 10)...), r.offer(gateway(2), "ada", messagesTo(1, 11, 10)...)
	if r.collect(); !r.admitted(repeat) || r.refusals[next] == nil {
		t.Errorf("the repeat got %v, and new messages %v", r.refusals[repeat], r.refusals[next])
	}
}

func TestQuickCommitsAloneDoNotOpenTheWindowOfMessages(t *testing.T) {
	w := &newRig(1, 0).turns[messages].window
	first := w.size
	for entry := range uint64(20) {
		now := time.Duration(entry) * time.Millisecond
		w.add(entry, w.size, false, now)
		w.finish(entry, 0, terms[messages].queueing, now+time.Millisecond)
	}
	if w.size != 2*first {
		t.Errorf("in 20 ms it grew from %d to %d", first, w.size)
	}
}

func TestStartsAreRefusedAtOnceAlsoWhenEvenTheLeastWindowIsSlow(t *testing.T) {
	r := newRig(model.ControlLane, 10*time.Millisecond)
	for range 1500 {
		r.flood("hog", 10)
		r.seal(0)
	}
	if waiting := r.turns[starts].work; time.Duration(waiting)*r.cost > 2*soon {
		t.Errorf("%d starts of %v each wait", waiting, r.cost)
	}
}

func TestAMessageWaitsForTheLastPieceOfAnEpochsDecisions(t *testing.T) {
	r := newRig(1, 0)
	r.writer.Undecided = model.CellOf(2, 0, 1)
	id := r.offer(gateway(1), "ada", messagesTo(2, 1, 1)...)
	if r.collect(); r.admitted(id) {
		t.Fatal("it does not wait")
	}
	r.writer.Undecided = 0
	r.retryEarly()
	if r.collect(); !r.admitted(id) {
		t.Error("it is not admitted afterwards")
	}
}

func TestTheWorkersLagIsThatOfTheMedianShardsSecondCopy(t *testing.T) {
	r := newRig(1, 0)
	for epoch := range model.Epoch(100) {
		r.env.Clock += step
		r.workers.beginEpoch(epoch+1, r.env.Clock)
	}
	for shard := range uint32(model.ShardsPerLane) {
		for worker, rested := range []uint64{100, 96, 10} {
			if shard < 3 {
				rested = 1
			}
			r.HearCopy(model.NodeOf(model.Worker, 1+worker), &meshpb.Report{Shard: shard, Rested: rested})
		}
	}
	if lag := r.WorkersLag(); lag != 3*step {
		t.Errorf("it is %v", lag)
	}
}

// The hog's first starts fill both a new leader's window and the pass, and take the grid half a second.
func TestANewcomerWhoFindsThePassFullTakesItOnceItClears(t *testing.T) {
	for comesIn := range 20 {
		r := newRig(model.ControlLane, 2*time.Millisecond)
		var id uint64
		for epoch := range 100 {
			if r.flood("hog", 40); epoch == comesIn {
				id = r.submit(2, "ada", "first")
			}
			r.seal(0)
		}
		if !r.admitted(id) || r.waits[id] > 100*time.Millisecond {
			t.Errorf("ada came in epoch %d, and waited %v: %v", comesIn, r.waits[id], r.refusals[id])
		}
	}
}
