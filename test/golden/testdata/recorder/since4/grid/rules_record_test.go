package grid_test

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/keep"
)

// No transcript reaches these rules. Each test's last grid is kept.
func TestRecordRules(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"array":             TestAnArrayRetriesAndHandsItsResultsOn,
		"array-cancelled":   TestCancellingAnArrayCancelsItsMembers,
		"array-pace":        TestArraysShareThePaceAndWaitForRoom,
		"dependent-refused": TestAFailureRefusesDependentsUnlessTheyTakeAny,
		"dependent-heir":    TestAnHeirThatWaitedExposesItsShareAndServices,
		"dependent-rights":  TestADependentGetsOnlyWhatItsOwnerMayRead,
		"dependent-large":   TestResultsThatAreTooLargeAreNotCutShort,
		"schedule":          TestAScheduleLogsWhatItMisses,
		"schedule-revoked":  TestARevokedUsersSchedulesEndAndTheirJobsGoOn,
		"plans-chain":       TestPlansDoNotOutrunTheHashChain,
		"plans-loss":        TestAfterALossNoPlanStartsWhatMayHaveRun,
		"hold":              TestAHoldCountsOnlyIfItComesBeforeTheHorizon,
		"horizon":           TestTheHorizonMovesOnlyForwardAndWithinTheRetention,
		"login":             TestALoginsProjectsOutlastItsToken,
		"late-quota":        TestALateAttemptNeverUndoesALaterQuota,
		"late-maintenance":  TestALateAttemptNeverUndoesLaterMaintenance,
	} {
		t.Run(name, test)
		keep.Tape("grid/"+name, lastTape, 12)
	}
}
