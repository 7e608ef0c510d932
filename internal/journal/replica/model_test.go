package replica

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/test/tier"
)

// This searches every state of a model of the guard (model_steps_test.go).

// Lets leaders be deposed, and other lanes count, in the largest cases too. Off, as that takes ten minutes: set it after a change to the census
// (journal/even-lanes.md) or to SavedLog (journal/shortcuts.md).
var wholeModel = flag.Bool("whole-model", false, "search the guard's model without shortcuts")

func TestTheGuardsModelForgetsNoPromise(t *testing.T) {
	tier.Long(t)
	for name, lane := range map[string]modelLane{
		"three":                            {before: 3, after: 3},
		"four":                             {before: 4, after: 4},
		"five":                             {before: 5, after: 5},
		"six":                              {before: 6, after: 6},
		"four, some stuck":                 {before: 4, after: 4, stuck: true},
		"five, some stuck":                 {before: 5, after: 5, stuck: true},
		"six, some stuck":                  {before: 6, after: 6, stuck: true},
		"three grow":                       {before: 3, after: 4},
		"four shrink":                      {before: 4, after: 3},
		"four grow":                        {before: 4, after: 5},
		"five shrink":                      {before: 5, after: 4},
		"five grow":                        {before: 5, after: 6},
		"six shrink":                       {before: 6, after: 5},
		"one of three absent":              {before: 3, after: 3, absent: 1, witnesses: 3},
		"one of three absent, two see it":  {before: 3, after: 3, absent: 1, witnesses: 2},
		"one of three absent, four see it": {before: 3, after: 3, absent: 1, witnesses: 4},
		"one of four absent":               {before: 4, after: 4, absent: 1, witnesses: 2},
		"one of five absent":               {before: 5, after: 5, absent: 1, witnesses: 2},
		"two of five absent":               {before: 5, after: 5, absent: 2, witnesses: 2},
		"three grow, with one absent":      {before: 3, after: 4, absent: 1, witnesses: 2},
		"four shrink, with one absent":     {before: 4, after: 3, absent: 1, witnesses: 2},
	} {
		for _, lane.outside = range []bool{false, true} {
			lane := lane
			if large := lane.size() > 4 && (lane.before != lane.after || lane.absent > 0) || lane.before != lane.after && lane.absent > 0; large && lane.outside && !*wholeModel {
				continue
			}
			t.Run(fmt.Sprintf("%s, counted outside: %t", name, lane.outside), func(t *testing.T) {
				if testing.Short() && lane.before+lane.after == 11 {
					t.Skip("it has millions of states")
				}
				t.Parallel()
				states, broken := lane.search()
				if t.Logf("%d states", states); broken != nil {
					t.Fatalf("a replica takes part without a promise that was counted:\n%+v", *broken)
				}
			})
		}
	}
}

func TestTheGuardsModelNeedsEachRule(t *testing.T) {
	for _, lane := range []modelLane{
		{flaw: keepsReportsAfterRestart, before: 5, after: 5},
		{flaw: keepsReportsAfterRestart, before: 3, after: 3},
		{flaw: keepsReportsAfterLoss, before: 5, after: 5},
		{flaw: keepsReportsAfterChange, before: 4, after: 3},
		{flaw: ignoresFormerVoters, before: 4, after: 3},
		{flaw: ignoresFormerVoters, before: 3, after: 4},
		{flaw: ignoresLastVoters, before: 3, after: 4},
		{flaw: awaitsNoExpiry, before: 5, after: 5},
		{flaw: needsNoLeader, before: 5, after: 5},
		{flaw: deposesNobody, before: 4, after: 4},
		{flaw: deposesNobody, before: 6, after: 6},
		{flaw: countsUnsavedTerms, before: 4, after: 4, stuck: true},
		{flaw: ignoresNewcomersLog, before: 4, after: 5},
		{flaw: ignoresLeaversLog, before: 5, after: 4},
		{flaw: ignoresNewcomers, before: 4, after: 5},
		{flaw: deposesAsItAsks, before: 6, after: 6},
		{flaw: asksAMajority, before: 6, after: 6},
		{flaw: asksAMajority, before: 3, after: 3},
		{flaw: keepsReportsAfterAbsence, before: 5, after: 5, absent: 1, witnesses: 2},
		{flaw: keepsTestimony, before: 5, after: 5, absent: 2, witnesses: 2},
		{flaw: asksNoWitness, before: 3, after: 3, absent: 1, witnesses: 3},
		{flaw: excusesUnsettled, before: 3, after: 3, absent: 1, witnesses: 3},
		{flaw: oneWitnessEnds, before: 3, after: 3, absent: 1, witnesses: 3},
		{flaw: believesRestartedWitness, before: 3, after: 3, absent: 1, witnesses: 3},
		{flaw: asksOneWitnessTooFew, before: 3, after: 3, absent: 1, witnesses: 3},
		{flaw: wordsNameNoRuns, before: 3, after: 3, outside: true},
		{flaw: wordsNameNoRuns, before: 5, after: 5, outside: true},
		{flaw: believesAnyRun, before: 3, after: 3, outside: true},
		{flaw: namesTheAbsent, before: 3, after: 3, absent: 1, witnesses: 3, outside: true},
	} {
		t.Run(fmt.Sprintf("%s, from %d to %d", lane.flaw, lane.before, lane.after), func(t *testing.T) {
			t.Parallel()
			if states, broken := lane.search(); broken == nil {
				t.Fatalf("it does no harm in %d states", states)
			}
		})
	}
}

// search returns how many states it met, and one that breaks the guard's duty, if any does.
func (l *modelLane) search() (states int, broken *world) {
	seen := map[world]struct{}{}
	var stack []world
	visit := func(w world) {
		// Replicas have no names, and neither have witnesses, so their order tells nothing.
		slices.SortFunc(w.replicas[:l.size()], func(a, b modelReplica) int { return a.rank() - b.rank() })
		slices.Sort(w.witnesses[:l.witnesses])
		if _, known := seen[w]; !known {
			seen[w], stack = struct{}{}, append(stack, w)
		}
	}
	l.beginnings(visit)
	for len(stack) > 0 {
		w := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; l.forgetful(&w) {
			return len(seen), new(w)
		}
		l.steps(w, visit)
	}
	return len(seen), nil
}
