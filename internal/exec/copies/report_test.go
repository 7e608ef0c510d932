package copies

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

// Its cells may wait for those epochs to settle, and a new leader settles nothing on the word of a copy that has not reported to it.
func TestACopyThatStandsStillReportsUntilItsEpochsHaveSettled(t *testing.T) {
	const complete = 94
	f, env := started()
	f.Report(Status{Complete: complete})
	actortest.Take[*meshpb.Report](env)
	f.Receive(replica, &meshpb.ReportAck{Session: f.session, Have: complete})
	give(f, &meshpb.Feed{News: &meshpb.LaneNews{VerifiedEpoch: complete, SettledEpoch: complete - 1}})
	if f.ReportDue(complete) {
		t.Error("it repeats its report at once")
	}
	if env.Clock += resendAfter; !f.ReportDue(complete) {
		t.Fatal("a new leader would never hear of it")
	}
	f.Report(Status{Complete: complete})
	if m := actortest.Take[*meshpb.Report](env)[0]; m.Through != complete {
		t.Errorf("it reports %v", m)
	}
	give(f, &meshpb.Feed{News: &meshpb.LaneNews{VerifiedEpoch: complete, SettledEpoch: complete}})
	if env.Clock += resendAfter; f.ReportDue(complete) {
		t.Error("it still reports once all has settled")
	}
}
