package grid_test

import (
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func loses(aligned bool) model.Input {
	return control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Loss{Loss: &journalpb.Loss{Lanes: []uint32{0}, Aligned: aligned}}})
}

func confirms(job uint64, allowRepeats bool) model.Input {
	return control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Confirmation{Confirmation: &journalpb.Confirmation{Job: job, AllowRepeats: allowRepeats}}})
}

func booksAt(job, id uint64, at model.Time) model.Input {
	request := book(id, "p/0", 1000*ms)
	request.GetBook().At = int64(at)
	return requests(model.CellOf(model.JobID(job), 0, lanes), request)
}

// Whatever else happens, an agent hears of a set-back job's window only if that overlaps one which lay well ahead at the loss.
func TestNoAgentHearsOfAWindowThatMayHaveBeenOpen(t *testing.T) {
	heard, suspended := 0, 0
	for seed := range uint64(*seeds) {
		m, d := newMixer(*firstSeed+seed), newDriver()
		ahead := map[uint64][]*reprisev1.Reservation{}
		for range mixedEpochs {
			inputs, seal := m.next()
			lost := m.epoch%40 == 0
			if seal.Semantics = model.Semantics; lost {
				inputs = append(inputs, loses(true))
			}
			d.apply(inputs...)
			outcome := d.Seal(seal)
			m.watch(outcome)
			if lost || slices.ContainsFunc(outcome.Faults, func(f *reprisev1.Fault) bool {
				return f.Reason == reprisev1.Reason_REASON_OUTCOME_UNKNOWN && f.Epoch == uint64(seal.Epoch)
			}) {
				for _, r := range d.Query(&journalpb.Query{Kind: &journalpb.Query_Reservations{}}).Reservations {
					if r.Start.AsTime().UnixNano() >= int64(seal.Time+6000*ms) {
						ahead[r.Job] = append(ahead[r.Job], r)
					}
				}
			}
			for _, a := range d.Agents() {
				for _, w := range d.Schedule(a.Node).Added {
					switch job := m.known[uint64(model.CellID(w.Cell).Job())]; job.Setback {
					case reprisev1.Setback_SETBACK_UNSPECIFIED, reprisev1.Setback_SETBACK_CLEARED:
					case reprisev1.Setback_SETBACK_BOOKED, reprisev1.Setback_SETBACK_RESTRICTED:
						if heard++; !slices.ContainsFunc(ahead[job.Id], func(r *reprisev1.Reservation) bool {
							return r.Device == w.Device && r.Start.AsTime().UnixNano() < w.End && w.Start < r.End.AsTime().UnixNano()
						}) {
							t.Fatalf("seed %d, epoch %d: an agent hears of %v, which was not ahead", *firstSeed+seed, seal.Epoch, w)
						}
					default:
						t.Fatalf("seed %d, epoch %d: an agent hears of %v, whose job is %v", *firstSeed+seed, seal.Epoch, w, job.Setback)
					}
				}
			}
			for _, job := range outcome.Jobs {
				if job.Setback == reprisev1.Setback_SETBACK_SUSPENDED {
					suspended++
				}
			}
		}
	}
	if suspended == 0 || heard == 0 {
		t.Errorf("%d jobs were suspended, and %d windows kept", suspended, heard)
	}
}

func TestAJobThatWaitsForABookedOneOutlivesALoss(t *testing.T) {
	const day = 86_400_000 * ms
	p := newPlanner(t)
	p.step(agentStart(agentSource(1, 0), "p", 1), planned("ada", &reprisev1.JobSpec{Array: &reprisev1.Array{Size: 1}}), // 1, with 2
		planned("ada", &reprisev1.JobSpec{After: []uint64{1}}), planned("ada", &reprisev1.JobSpec{After: []uint64{3}}), // 3 and 4
		submit("ada", "", program, nil), planned("ada", &reprisev1.JobSpec{After: []uint64{5}})) // 5 and 6
	p.step(booksAt(2, 1, day))
	p.after(1000*ms, loses(true))
	p.want("states", []any{p.jobs[2].Setback, p.jobs[3].State, p.jobs[4].State, p.jobs[6].State}, "[SETBACK_BOOKED JOB_STATE_RUNNING JOB_STATE_RUNNING JOB_STATE_TERMINATED]")
	p.after(2*day, confirms(4, true))
	p.step(returns(2, stateSucceeded, "1"))
	p.step(returns(3, stateSucceeded, "2"))
	p.want("the dependents", []any{p.jobs[1].State, p.jobs[3].Setback, p.jobs[4].Setback, p.args[4]},
		`[JOB_STATE_SUCCEEDED SETBACK_UNBOOKED SETBACK_CLEARED {"results":[2],"sources":[3]}]`)
}

func TestConfirmingAnArrayConfirmsItsMembers(t *testing.T) {
	p := newPlanner(t)
	p.step(agentStart(agentSource(1, 0), "p", 1), planned("ada", &reprisev1.JobSpec{Array: &reprisev1.Array{Size: 2}}))
	p.step(booksAt(2, 1, 1000*ms), booksAt(2, 2, 100_000*ms), booksAt(3, 1, 2000*ms), booksAt(3, 2, 200_000*ms))
	p.after(5000*ms, loses(true))
	p.want("before", []any{p.jobs[2].Setback, p.jobs[3].Setback}, "[SETBACK_SUSPENDED SETBACK_SUSPENDED]")
	p.step(confirms(1, false))
	p.want("after", []any{p.jobs[2].Setback, p.jobs[3].Setback}, "[SETBACK_RESTRICTED SETBACK_RESTRICTED]")
}

// A data lane may have lost the commands of a window that the grid has long forgotten.
func TestAnyEarlierWindowCountsIfTheLanesEndApart(t *testing.T) {
	for aligned, want := range map[bool]string{true: "[SETBACK_BOOKED SETBACK_BOOKED]", false: "[SETBACK_SUSPENDED SETBACK_BOOKED]"} {
		p := newPlanner(t)
		p.step(agentStart(agentSource(1, 0), "p", 1), submit("ada", "", program, nil), submit("ada", "", program, nil))
		p.step(booksAt(1, 1, 1000*ms), booksAt(1, 2, 500_000*ms), booksAt(2, 1, 600_000*ms))
		p.after(100_000 * ms)
		p.after(100_000*ms, loses(aligned))
		p.want("standings", []any{p.jobs[1].Setback, p.jobs[2].Setback}, want)
	}
}

func TestNoWindowIsSureWhileTheClocksAreInDoubt(t *testing.T) {
	p := newPlanner(t)
	p.step(agentStart(agentSource(1, 0), "p", 1), submit("ada", "", program, nil))
	p.step(booksAt(1, 1, 500_000*ms))
	p.apply(loses(true))
	outcome := p.Seal(model.Seal{Epoch: p.Epoch() + 1, Time: p.now + 1000*ms, Lanes: lanes, Semantics: model.Semantics, Doubted: true})
	p.want("its standing", outcome.Jobs[0].Setback, "SETBACK_SUSPENDED")
}
