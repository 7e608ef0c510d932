package grid_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const minute, hour = 60 * second, 3600 * second

var abortOwner = &reprisev1.JobSpec{OnFault: reprisev1.OnFault_ON_FAULT_ABORT_OWNER}

func cellOf(job, part int) model.CellID { return model.CellOf(model.JobID(job), part, lanes) }

// fails is what a part sends when one of its processes fails the job.
func fails(cell model.CellID, text string) model.Input {
	return requests(cell, &journalpb.Request{Kind: &journalpb.Request_Escalate{Escalate: &journalpb.Escalate{Error: text}}}, ended(reprisev1.JobState_JOB_STATE_FAILED, nil))
}

func room(bytes int64) model.Input {
	return control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Room{Room: bytes}})
}

func (d *driver) job(id int) *reprisev1.Job {
	return d.Query(&journalpb.Query{Kind: &journalpb.Query_Job{Job: uint64(id)}}).Jobs[0]
}

// books has a part ask for windows of a second, a day from now and a second apart, and returns how many it got. The rest must have met the limit.
func (d *driver) books(t *testing.T, cell model.CellID, count int) (granted int, outcome *grid.Outcome) {
	t.Helper()
	for i := range count {
		request := book(uint64(i+1), "p/0", second)
		request.GetBook().At = int64(24*hour + model.Time(cell.Job())*hour + model.Time(i)*2*second)
		d.apply(requests(cell, request))
	}
	outcome = d.seal(ms)
	for _, decision := range decisionsOf(t, outcome.Decisions[0]) {
		if decision.GetGranted() != nil {
			granted++
		} else if refused := decision.GetRefused(); refused != nil && refused.Reason != reprisev1.Reason_REASON_LIMIT {
			t.Fatalf("refused: %v", refused)
		}
	}
	return granted, outcome
}

func TestAGroupThatFailsTogetherCostsInProportionToItsSize(t *testing.T) {
	cost := func(jobs int) int {
		d := newDriver()
		for range jobs {
			d.apply(submit("ada", "", program, abortOwner))
		}
		d.seal(ms)
		for job := range jobs - 1 {
			d.apply(fails(cellOf(job+1, 0), fmt.Sprint("bug ", job+1)))
		}
		outcome := d.seal(ms)
		if second, last := d.job(2), d.job(jobs); second.Error != "bug 2" || last.State != reprisev1.JobState_JOB_STATE_TERMINATING || len(outcome.Faults[0].Affected) != jobs {
			t.Errorf("job 2 is %v, the last is %v, and the first fault reached %d", second, last, len(outcome.Faults[0].Affected))
		}
		return len(outcome.Records) + len(d.Save())
	}
	if few, many := cost(200), cost(800); many > 5*few {
		t.Errorf("200 jobs cost %d bytes of records and state, and 800 cost %d", few, many)
	}
}

func TestAJobThatJoinsASweptGroupIsReachedByItsNextFault(t *testing.T) {
	d := newDriver()
	d.apply(submit("ada", "", program, abortOwner), submit("ada", "", program, abortOwner), fails(cellOf(1, 0), "first"))
	d.apply(submit("ada", "", program, nil), fails(cellOf(2, 0), "second"))
	if d.seal(ms); d.job(3).State != reprisev1.JobState_JOB_STATE_TERMINATING {
		t.Errorf("got %v", d.job(3))
	}
}

func TestAFaultTakesTheMembersOfAGroupThatAreAlreadyEnding(t *testing.T) {
	d := newDriver()
	for range 4 {
		d.apply(submit("ada", "", program, &reprisev1.JobSpec{Parts: 2, OnFault: abortOwner.OnFault}))
	}
	d.apply(
		control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Finish{Finish: 2}}),
		control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Cancel{Cancel: 3}}),
		requests(cellOf(4, 0), ended(reprisev1.JobState_JOB_STATE_SUCCEEDED, nil)),
		fails(cellOf(1, 0), "a bug"),
	)
	if affected := d.seal(ms).Faults[0].Affected; len(affected) != 4 {
		t.Errorf("the fault reached %v", affected)
	}
}

func TestAJobThatIsShedSparesItsGroup(t *testing.T) {
	d := newDriver()
	d.apply(submit("ada", "", program, abortOwner), submit("ada", "", program, abortOwner))
	d.apply(control(model.SourceOf(model.NodeOf(model.Worker, 1), 0), &journalpb.Control{Kind: &journalpb.Control_Shed{Shed: &journalpb.Shed{Job: 1}}}))
	if d.seal(ms); d.job(1).State != reprisev1.JobState_JOB_STATE_TERMINATING || d.job(2).State != reprisev1.JobState_JOB_STATE_RUNNING {
		t.Errorf("got %v and %v", d.job(1), d.job(2))
	}
}

func TestNoticesDoNotGrowWithPartsTimesDevices(t *testing.T) {
	const devices = 1000
	provider := strings.Repeat("p", 200)
	names := deviceNames(provider, devices)
	for policy, perPart := range map[reprisev1.OnFault]int{reprisev1.OnFault_ON_FAULT_ABORT: 40, reprisev1.OnFault_ON_FAULT_RETRY: 4 << 10} {
		d := newDriver()
		d.apply(agentStart(agentSource(1, 0), provider, devices), submit("ada", "", program, &reprisev1.JobSpec{Parts: model.MaxParts, OnFault: policy}))
		for i, name := range names {
			d.apply(requests(cellOf(1, i%model.MaxParts), book(uint64(i+1), name, second)))
		}
		d.seal(ms)
		d.apply(devicesDown(agentSource(1, 0), names...))
		told := d.seal(ms).Decisions
		if len(told) != model.MaxParts {
			t.Fatalf("%v: %d parts were told", policy, len(told))
		}
		for _, in := range told {
			notice := decisionsOf(t, in)[0].GetFault()
			if len(in.Body) > perPart || policy == reprisev1.OnFault_ON_FAULT_RETRY && !slices.Contains(notice.Devices, names[in.Cell.Part()]) {
				t.Fatalf("%v: %v is told %d bytes, with %d devices", policy, in.Cell, len(in.Body), len(notice.Devices))
			}
		}
	}
}

func TestFailuresLeaveLittleBehind(t *testing.T) {
	for _, c := range []struct{ jobs, parts int }{{10, model.MaxParts}, {3000, 1}} {
		d, faults := newDriver(), 0
		for job := range c.jobs {
			d.apply(submit("ada", "", program, &reprisev1.JobSpec{Parts: uint32(c.parts)}))
			for part := range c.parts {
				d.apply(fails(cellOf(job+1, part), strings.Repeat("x", 4096)))
			}
			faults += len(d.seal(ms).Faults)
		}
		if d.seal(11 * second); faults != c.jobs || len(d.Save()) > 5<<20 {
			t.Errorf("%+v: %d faults, and %d bytes are kept", c, faults, len(d.Save()))
		}
	}
}

func TestLargeResultsThatComeTogetherAreNotAllKept(t *testing.T) {
	d := newDriver()
	for job := range 20 {
		d.apply(submit("ada", "", program, nil), requests(cellOf(job+1, 0), ended(reprisev1.JobState_JOB_STATE_SUCCEEDED, make([]byte, 4<<20))))
		if reported := d.seal(ms).Jobs; len(reported[0].Result.GetRaw()) != 4<<20 {
			t.Fatalf("job %d was reported without its result", job+1)
		}
	}
	if size := len(d.Save()); size > 40<<20 {
		t.Errorf("%d MiB are kept", size>>20)
	}
}

func TestDevicesThatAreNoLongerOfferedAreForgotten(t *testing.T) {
	d := newDriver()
	d.overlap = t
	d.apply(agentStart(agentSource(1, 0), "p", 1), submit("ada", "", program, nil), requests(cellOf(1, 0), book(1, "p/0", hour)))
	var first int
	for restart := range 10 {
		d.apply(agentOffers(agentSource(1, uint32(restart+1)), "p", deviceNames(fmt.Sprint("p/a", restart), 1000)))
		if d.seal(ms); restart == 0 {
			first = len(d.Save())
		}
	}
	if d.reload(t); len(d.Save()) > first+first/10 {
		t.Errorf("the grid saved %d bytes after one restart, and %d after ten", first, len(d.Save()))
	}
	// p/0 is remembered, since it has a window.
	d.apply(agentStart(agentSource(1, 99), "p", 1), requests(cellOf(1, 0), book(2, "p/0", ms)))
	if granted := decisionsOf(t, d.seal(ms).Decisions[0])[0].GetGranted(); model.Time(granted.GetStart()) < hour {
		t.Errorf("got %v", granted)
	}
}

func newSmallGrid(owners ...string) *driver {
	d := newDriver()
	d.apply(room(1<<20), agentStart(agentSource(1, 0), "p", 1))
	for _, owner := range owners {
		d.apply(submit(owner, "", program, nil))
	}
	d.seal(ms)
	return d
}

func TestAnOwnersWindowsLeaveRoomForOthers(t *testing.T) {
	d := newSmallGrid("ada", "ada", "bob")
	first, _ := d.books(t, cellOf(1, 0), 1000)
	d.reload(t)
	sibling, _ := d.books(t, cellOf(2, 0), 1000)
	other, _ := d.books(t, cellOf(3, 0), 1000)
	if first != 647 || sibling != 0 || other != 325 {
		t.Errorf("they got %d, %d and %d windows", first, sibling, other)
	}
	d.apply(submit("ada", "", program, nil), submit("cy", "", program, nil))
	if d.seal(ms); d.job(4).Reason != reprisev1.Reason_REASON_LIMIT || d.job(5).State != reprisev1.JobState_JOB_STATE_RUNNING {
		t.Errorf("got %v and %v", d.job(4), d.job(5))
	}
	d.apply(requests(cellOf(1, 0), ended(reprisev1.JobState_JOB_STATE_SUCCEEDED, nil)))
	d.seal(ms)
	if sibling, _ = d.books(t, cellOf(2, 0), 400); sibling != 400 {
		t.Errorf("once there is room again, it got %d", sibling)
	}
}

func TestListsOfNamesCountTowardTheRoom(t *testing.T) {
	d, names := newSmallGrid("ada"), deviceNames("someone", 1024)
	for range 5 {
		d.apply(submit("ada", "", program, &reprisev1.JobSpec{Allow: names}))
	}
	d.apply(control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Share{Share: &journalpb.Share{Job: 1, With: names}}}))
	if d.seal(ms); d.job(5).State != reprisev1.JobState_JOB_STATE_RUNNING || d.job(6).Reason != reprisev1.Reason_REASON_LIMIT || len(d.job(1).Spec.SharedWith) > 0 {
		t.Errorf("job 5 is %v, job 6 is %v, and job 1 is shared with %d", d.job(5).State, d.job(6).State, len(d.job(1).Spec.SharedWith))
	}
}

func TestRoomThatAFaultMadeMakesAnHeirOnlyOfWhoeverNeedsIt(t *testing.T) {
	d := newSmallGrid("ada", "bob", "bob")
	d.books(t, cellOf(1, 0), 600)
	d.apply(fails(cellOf(1, 0), "a bug"))
	d.seal(ms)
	d.reload(t)
	if granted, outcome := d.books(t, cellOf(2, 0), 100); granted != 100 || len(outcome.Faults) > 0 {
		t.Errorf("%d windows, which fit anyway, and %v", granted, outcome.Faults)
	}
	if granted, outcome := d.books(t, cellOf(3, 0), 400); granted != 400 || len(outcome.Faults) != 1 || !slices.Equal(outcome.Faults[0].Heirs, []uint64{3}) {
		t.Errorf("%d windows, and %v", granted, outcome.Faults)
	}
}

func TestFreedTimeCountsTowardTheRoomUntilItHasPassed(t *testing.T) {
	d := newSmallGrid()
	jobs := 0
	for granted := 500; granted == 500 && jobs < 20; {
		jobs++
		d.apply(submit("ada", "", program, nil))
		d.seal(ms)
		granted, _ = d.books(t, cellOf(jobs, 0), 500)
		d.apply(fails(cellOf(jobs, 0), "a bug"))
		d.seal(minute)
		d.reload(t)
	}
	if jobs == 20 {
		t.Error("no booking was refused")
	}
	d.seal(72 * hour)
	d.apply(submit("ada", "", program, nil))
	d.seal(ms)
	for i := range 600 {
		d.apply(requests(cellOf(jobs+1, 0), book(uint64(i+1), "p/0", second)))
	}
	if refused := countOf(t, []*grid.Outcome{d.seal(ms)}, reprisev1.ReservationEvent_KIND_REFUSED); refused > 0 {
		t.Errorf("afterwards, %d were refused", refused)
	}
}

// Lanes with so little room that jobs and bookings keep meeting the limit.
func TestAFullGridContainsFaultsAndSavesItsAccounts(t *testing.T) {
	limited := 0
	for seed := range uint64(max(*seeds/4, 5)) {
		lane := randomLane(seed)
		lane[0].inputs = append(lane[0].inputs, room(200<<10))
		with := playLane(lane, func(*driver) {})
		for i, outcome := range playLane(lane, func(d *driver) { d.reload(t) }) {
			if !slices.Equal(outcome.Records, with[i].Records) {
				t.Fatalf("seed %d: epoch %d differs after a reload", seed, i+1)
			}
			for _, job := range outcome.Jobs {
				if job.Reason == reprisev1.Reason_REASON_LIMIT {
					limited++
				}
			}
		}
		for id, f := range faultsOf(with) {
			if _, leaked := leaks(t, id, with, playLane(lane, func(d *driver) { d.Omit(id) })); len(leaked) > 0 {
				t.Fatalf("seed %d: %v changed %v", seed, f, leaked)
			}
		}
	}
	if limited == 0 {
		t.Error("no job met the limit")
	}
}

func TestAnOwnersJointBookingsShareABoundOnSearching(t *testing.T) {
	const windows = 2000
	d := newDriver()
	d.apply(agentStart(agentSource(1, 0), "p", 2), submit("ada", "", program, nil), submit("ada", "", program, nil), submit("bob", "", program, nil))
	// The devices' gaps coincide only once, before the last window.
	for i := range model.Time(windows + 1) {
		request := book(uint64(i+1), fmt.Sprint("p/", i%2), 10*second)
		request.GetBook().At = int64(second + i*10*second + i/windows*minute)
		d.apply(requests(cellOf(1, 0), request))
	}
	d.seal(ms)
	findsTheHole := func(job int) bool {
		both := &journalpb.Together{Books: []*journalpb.Book{book(1, "p/0", 5*second).GetBook(), book(2, "p/1", 5*second).GetBook()}}
		d.apply(requests(cellOf(job, 0), &journalpb.Request{Kind: &journalpb.Request_Together{Together: both}},
			&journalpb.Request{Kind: &journalpb.Request_Release{Release: &journalpb.ReservationSet{All: true}}}))
		return model.Time(decisionsOf(t, d.seal(0).Decisions[0])[0].GetGranted().Start) == second+windows*10*second
	}
	found := 0
	for found < 200 && findsTheHole(2) {
		found++
	}
	if d.reload(t); found < 50 || found == 200 || findsTheHole(2) || !findsTheHole(3) {
		t.Errorf("after %d long searches, one owner must go to the back, and the other must not", found)
	}
	if d.seal(500 * ms); !findsTheHole(2) {
		t.Error("its bound has not recovered")
	}
}

func TestAFlappingDevicesFaultsAreForgottenSoon(t *testing.T) {
	d, agent := newDriver(), agentSource(1, 0)
	d.apply(agentStart(agent, "p", 2), devicesDown(agent, "p/1"))
	for range 2000 {
		d.apply(devicesDown(agent, "p/0"), devicesUp(agent, "p/0"))
	}
	d.seal(ms)
	d.seal(20 * second)
	if kept := d.Query(&journalpb.Query{Kind: &journalpb.Query_Faults{}}).Faults; len(kept) != 1 || kept[0].Devices[0] != "p/1" {
		t.Errorf("%d faults are kept, want only the one that lasts", len(kept))
	}
}

func TestAProjectListsOnlySoManyRefunds(t *testing.T) {
	const jobs = 22_000
	d := newDriver()
	d.apply(agentStart(agentSource(1, 0), "p", 1), control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Quota{
		Quota: &journalpb.Quota{Project: "ada", Allowance: int64(hour)},
	}}))
	for job := 1; job <= jobs; job++ {
		if d.apply(submit("ada", "", program, nil), requests(cellOf(job, 0), book(1, "p/0", ms)), fails(cellOf(job, 0), "a bug")); job%1000 == 0 {
			d.seal(minute)
		}
	}
	var saved journalpb.GridState
	d.seal(hour)
	if must(t, proto.Unmarshal(d.Save(), &saved)); len(saved.Faults) != 16_384 || saved.Projects[0].Refunded != int64(jobs*ms) || len(saved.Projects[0].Refunds) != 16_384+4096 {
		t.Errorf("%d faults are kept, for %d refunds of %d", len(saved.Faults), len(saved.Projects[0].Refunds), saved.Projects[0].Refunded)
	}
}

func TestWordOfAWaitNamesOnlySoManyDevices(t *testing.T) {
	d, provider := newDriver(), strings.Repeat("p", 200)
	anywhere := book(1, "", second)
	anywhere.GetBook().Domain = reprisev1.Domain_DOMAIN_QUANTUM
	d.apply(agentStart(agentSource(1, 0), provider, 1000), devicesDown(agentSource(1, 0), deviceNames(provider, 1000)...), submit("ada", "", program, nil))
	d.seal(ms)
	d.apply(requests(cellOf(1, 0), anywhere))
	if told := d.seal(ms).Decisions[0]; len(told.Body) > 4<<10 || len(decisionsOf(t, told)[0].GetWaiting().GetAlsoDown()) == 0 {
		t.Errorf("the answer has %d bytes", len(told.Body))
	}
}
