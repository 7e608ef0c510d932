package cell_test

import "testing"

// No scenario reaches these rules. Each subtest's last lane is kept.
func TestRecordLaterRules(t *testing.T) {
	t.Run("untaken-shot", TestAShotThatWaitsForAProcessAsItEndsFailsItsCommand)
	t.Run("cut-stream", TestWhereAStreamIsCutDoesNotDependOnTheLostShot)
	t.Run("shared-supervisors", TestASupervisorForEachTaskTakesNoMemory)
	t.Run("undone-call", TestALargeCallThatMeetsALimitLeavesItsProcessAsItWas)
}
