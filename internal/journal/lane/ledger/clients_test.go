package ledger

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// age lets a long time and a sweep pass under the latest rules, and goes on from what the ledger then saves.
func age(t *testing.T, l *Ledger, by time.Duration) {
	t.Helper()
	for range sweepEvery {
		next := model.Seal{Epoch: l.Seal.Epoch + 1, Time: l.Seal.Time + model.Time(by/sweepEvery), Lanes: 1, Semantics: model.Semantics}
		apply(t, l, next.Input(model.KindMarker))
	}
	loaded, err := Load(l.Lane, l.Save())
	if err != nil || !bytes.Equal(loaded.Save(), l.Save()) {
		t.Fatalf("the ledger changes when it is loaded: %v", err)
	}
	*l = *loaded
}

func first(job model.JobID, session uint64, after model.Epoch) model.Input {
	return model.Input{Kind: model.KindClient, Cell: model.CellOf(job, 0, 1), Source: model.SessionAddress(session << 2), Seq: 1, Epoch: after}
}

const year = 365 * 24 * time.Hour

func TestAClientIsRememberedUntilItsJobHasEnded(t *testing.T) {
	l := New(1)
	pass(t, l, 1, time.Second, false)
	apply(t, l, first(1, 1, 0))
	age(t, l, time.Minute)
	apply(t, l, first(2, 1, 0))
	age(t, l, year)
	want(t, l, first(1, 1, 0), Duplicate)
	want(t, l, first(2, 1, 0), Duplicate)

	apply(t, l, first(2, 2, 0))
	if jobs := l.Streams.IdleJobs(); !slices.Equal(jobs, []uint64{1, 2}) {
		t.Fatalf("the idle jobs are %v", jobs)
	}
	apply(t, l, model.Input{Kind: model.KindEnded, Body: model.Marshal(&journalpb.JobList{Jobs: []uint64{2}})})
	want(t, l, first(1, 1, 0), Duplicate)
	want(t, l, first(2, 2, 0), Duplicate)
	if n := l.Streams.count(); n != 2 {
		t.Errorf("%d streams are left", n)
	}
}

func TestACrowdedCellRefusesWhatItMayHaveForgotten(t *testing.T) {
	l := New(1)
	pass(t, l, 5, time.Second, false)
	apply(t, l, first(1, 1, 0))
	for session := range uint64(maxIdleClients) {
		apply(t, l, first(2, session, 5))
	}
	age(t, l, time.Hour)
	age(t, l, time.Hour)
	if n := l.Streams.count(); n != 2 {
		t.Fatalf("%d streams are left", n)
	}
	want(t, l, first(1, 1, 0), Duplicate)
	want(t, l, first(1, 2, 0), Next)
	want(t, l, first(2, 7, 5), Forgotten)
	want(t, l, first(2, 7, 6), Forgotten) // Streams from before the rules count as used when those began.
	want(t, l, first(2, 7, 7), Next)
	apply(t, l, first(2, 7, 7))
	want(t, l, first(2, 7, 5), Duplicate)

	apply(t, l, model.Input{Kind: model.KindEnded, Body: model.Marshal(&journalpb.JobList{Jobs: l.Streams.IdleJobs()})})
	if n := l.Streams.count(); n != 1 {
		t.Errorf("%d streams outlive their jobs", n)
	}
}

func TestAnAgentIsRememberedUntilItHasLongBeenReplaced(t *testing.T) {
	l := New(1)
	results := func(incarnation uint32) model.Input {
		return model.Input{Kind: model.KindResults, Source: model.SourceOf(model.NodeOf(model.Agent, 1), incarnation), Seq: 1}
	}
	for incarnation := range uint32(keptIncarnations + 1) {
		age(t, l, time.Hour)
		apply(t, l, results(incarnation))
	}
	age(t, l, year)
	want(t, l, results(keptIncarnations), Duplicate)
	want(t, l, results(1), Duplicate)
	if n := l.Streams.count(); n != keptIncarnations {
		t.Errorf("%d incarnations are remembered", n)
	}
}

func TestStreamsThatEarlierRulesForgotAreInDoubt(t *testing.T) {
	l := New(1)
	old := func(epochs int) {
		for range epochs {
			next := model.Seal{Epoch: l.Seal.Epoch + 1, Time: l.Seal.Time + model.Time(time.Minute), Lanes: 1, Semantics: 1}
			apply(t, l, next.Input(model.KindMarker))
		}
	}
	old(1)
	apply(t, l, first(1, 1, 0))
	old(sweepEvery)
	apply(t, l, first(1, 2, 0))
	want(t, l, first(1, 1, 0), Next)
	last := l.Seal
	age(t, l, year)
	apply(t, l, model.Input{Kind: model.KindEnded, Body: model.Marshal(&journalpb.JobList{Jobs: []uint64{0}})})
	want(t, l, first(1, 1, 0), Forgotten)
	want(t, l, first(1, 2, 0), Duplicate)
	want(t, l, first(1, 3, last.Epoch+1), Next)
	if epoch, before := l.Streams.Horizon(model.CellOf(1, 0, 1)); epoch != last.Epoch || before != last.Time-model.Time(RetryPeriod) {
		t.Errorf("the horizon is epoch %d, at %d", epoch, before)
	}
}

func TestOnlyAgentsThatWereNamedToACellMayGiveItResults(t *testing.T) {
	l := New(1)
	agent := func(number int) uint32 { return uint32(model.NodeOf(model.Agent, number)) }
	decide := func(job model.JobID, all ...*journalpb.Decision) {
		apply(t, l, model.Input{Kind: model.KindDecision, Cell: model.CellOf(job, 0, 1), Body: model.Marshal(&journalpb.Decisions{Decisions: all})})
	}
	results := func(job model.JobID, number int) model.Input {
		return model.Input{Kind: model.KindResults, Cell: model.CellOf(job, 0, 1), Source: model.SourceOf(model.NodeID(agent(number)), 1), Seq: 1}
	}
	start := &journalpb.Decision{Kind: &journalpb.Decision_Start{Start: &journalpb.Start{}}}
	granted := &journalpb.Decision{Kind: &journalpb.Decision_Granted{Granted: &journalpb.Granted{Agent: agent(1)}}}
	pass(t, l, 1, time.Second, false)
	decide(1, start) // under rules that name agents too late
	age(t, l, time.Hour)
	decide(1, granted)
	decide(3, start, granted)
	decide(2, start)
	decide(3, &journalpb.Decision{Kind: &journalpb.Decision_Shared{Shared: &journalpb.Shared{Agent: agent(2)}}},
		&journalpb.Decision{Kind: &journalpb.Decision_Agent{Agent: agent(3)}})
	decide(4, start, &journalpb.Decision{Kind: &journalpb.Decision_Succession{Succession: &journalpb.Succession{Agent: agent(4)}}})
	age(t, l, year)
	for number := 1; number <= 3; number++ {
		want(t, l, results(2, number), Foreign)
		want(t, l, results(3, number), Next)
	}
	want(t, l, results(1, 1), Next)
	want(t, l, results(1, 2), Foreign)
	want(t, l, results(3, 4), Foreign)
	want(t, l, results(4, 4), Next)

	// The oldest are forgotten only once they have ended, and then take nobody's results.
	for job := range model.JobID(maxGuardedCells) {
		decide(10+job, start, granted)
	}
	if jobs := l.Streams.IdleJobs(); !slices.Equal(jobs, []uint64{1, 3, 4}) {
		t.Fatalf("it asks about the jobs %v", jobs)
	}
	apply(t, l, model.Input{Kind: model.KindEnded, Body: model.Marshal(&journalpb.JobList{Jobs: []uint64{1, 10}})})
	age(t, l, time.Hour)
	want(t, l, results(1, 1), Foreign)
	want(t, l, results(3, 1), Next)
	want(t, l, results(3, 4), Foreign)
	want(t, l, results(10, 1), Next)
}

func TestResultsFromBeforeEveryCellWasGuardedHaveTimeToArrive(t *testing.T) {
	l := New(1)
	late := model.Input{Kind: model.KindResults, Cell: model.CellOf(1, 0, 1), Source: model.SourceOf(model.NodeOf(model.Agent, 1), 1), Seq: 1}
	pass(t, l, 1, time.Second, false)
	age(t, l, 9*time.Minute)
	want(t, l, late, Next)
	age(t, l, 2*time.Minute)
	want(t, l, late, Foreign)
}

// The grid names only the agents of the windows that are still held at the switch.
func TestAWindowThatEndedBeforeTheSwitchKeepsItsResultsThoughAnotherAgentIsNamed(t *testing.T) {
	l, cell := New(1), model.CellOf(1, 0, 1)
	late := model.Input{Kind: model.KindResults, Cell: cell, Source: model.SourceOf(model.NodeOf(model.Agent, 1), 1), Seq: 1}
	named := &journalpb.Decision{Kind: &journalpb.Decision_Agent{Agent: uint32(model.NodeOf(model.Agent, 2))}}
	pass(t, l, 1, time.Second, false)
	age(t, l, time.Second)
	apply(t, l, model.Input{Kind: model.KindDecision, Cell: cell, Body: model.Marshal(&journalpb.Decisions{Decisions: []*journalpb.Decision{named}})})
	age(t, l, 9*time.Minute)
	want(t, l, late, Next)
	age(t, l, 2*time.Minute)
	want(t, l, late, Foreign)
}
