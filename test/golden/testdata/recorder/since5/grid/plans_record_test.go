package grid_test

import (
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/keep"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// No transcript reaches these rules. Each test's last grid is kept.
func TestRecordLaterRules(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"elder-caller":       TestALoadedServiceKnowsItsCallersOfLowerIDs,
		"dependent-spec":     TestADependentThatIsTooLargeKeepsItsTagsSharingAndHold,
		"dependent-room":     TestCancelledDependentsLeaveRoomForOthers,
		"dependent-faults":   TestASubmissionInheritsTheFaultsOfSourcesThatAreForgotten,
		"dependent-ended":    TestAPlanFollowsNoArrayThroughOneThatHasEnded,
		"dependent-late":     TestALateDependentInheritsTheFirstOfAnArraysManyFaults,
		"array-leaver":       TestAnArrayGoesOnAfterItsOwnerLeavesItsProject,
		"array-service":      TestARetryWaitsAWhileForItsService,
		"array-finishing":    TestARetryWaitsForAServiceThatIsFinishing,
		"schedule-doubt":     TestNoScheduledTimeComesWhileTheClockIsInDoubt,
		"schedule-jump":      TestTimesThatTheClocksJumpMergesAreMissed,
		"schedule-cancelled": TestACancelledScheduleCountsItsLastMember,
		"schedule-stale":     TestACancelledScheduleWithdrawsItsStaleMemberToo,
		"schedule-outage":    TestAfterAnOutageOfWorkersOnlyTheLatestTimeRuns,
		"schedule-answered":  TestAMemberThatAnswersOutlivesAnotherLanesOutage,
		"schedule-silent":    TestATimeWaitsToLearnWhetherTheLastMemberHasBegun,
		"abort-failure":      TestAFailureUnderAbortOwnerEndsTheGroupsArraysAndWaitingJobs,
		"abort-device":       TestADevicesFaultUnderAbortOwnerEndsThemToo,
		"resume-needs":       TestABookingInPlaceOfALostWindowMeetsItsNeeds,
		"resume-kind":        TestAWindowLongerThanTheStatedAllowanceIsTakenBackAtAStatedTime,
		"refunds-pooled":     TestABookingThatNeedsVeryOldRefundsIsTheHeirOfTheirFaults,
		"stated-period":      TestStatedTimeFollowsAChangedPeriod,
		"stated-odd-period":  TestStatedTimeFindsAPeriodThatIsNotWholeHours,
		"stated-tiny":        TestTinyStatedWindowsPassNoRequestThatCameFirst,
		"names":              TestAPersonHasOneNameAndTakesNoneInUse,
		"loss-scripts":       TestALossEndsSubmittedScriptsSoThatTheirPlansGoOn,
	} {
		t.Run(name, test)
		keep.Tape("grid/"+name, lastTape, 12)
	}
}

// TestRecordMixedLanes draws every kind of input. One lane in four begins under earlier rules.
func TestRecordMixedLanes(t *testing.T) {
	seeds := append([]uint64{}, onceEntangled...)
	for seed := range uint64(24) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		m, d := newMixer(seed), newDriver()
		m.vouched = seed > 24
		for range mixedEpochs {
			inputs, seal := m.next()
			if seal.Semantics = model.Semantics; seed < 6 && seal.Epoch < mixedEpochs/2 {
				seal.Semantics = 1 + uint32(seed%3)
			}
			d.apply(inputs...)
			m.watch(d.Seal(seal))
		}
		keep.Tape(fmt.Sprint("grid/mixed", seed), lastTape, 12)
	}
}

func TestRecordStudies(t *testing.T) {
	for seed := range uint64(8) {
		playLane(studyLane(seed), func(*driver) {})
		keep.Tape(fmt.Sprint("grid/study", seed), lastTape, 12)
	}
}
