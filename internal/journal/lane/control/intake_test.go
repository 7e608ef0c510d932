package control

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/ledger"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

// smallLeader leads the control lane of nodes that have 1 GiB each.
func smallLeader() (*Leader, *actortest.Env) {
	env := actortest.NewEnv(actor.Addr{Node: model.NodeOf(model.Journal, 1)})
	log := &logbook.Log{Env: env, Ledger: ledger.New(model.ControlLane), Topology: &journalpb.Topology{Lanes: []*journalpb.LaneConfig{{}, {}}}}
	log.Ledger.Topology = log.Topology
	c := NewStandby(env, log, 0).Lead(env, logbook.NewWriter(env, log, 1, model.Semantics, nil), Settings{MemoryBytes: 1 << 30})
	c.intake.room = 204 << 20
	return c, env
}

func refusal(c *Leader, s *journalpb.Submit) *meshpb.OfferReply {
	refusal := c.intake.Refusal(s)
	if refusal == nil {
		c.intake.charge(s)
	}
	return refusal
}

func takes(c *Leader, s *journalpb.Submit) bool { return refusal(c, s) == nil }

func TestABurstWaitsBeforeAnyWorkerHasWeighedItAndOthersPass(t *testing.T) {
	names := slices.Repeat([]string{strings.Repeat("x", 24)}, 1024)
	for name, c := range map[string]struct {
		job         *journalpb.Submit
		least, most int
	}{
		"arguments for each part": {&journalpb.Submit{Spec: &reprisev1.JobSpec{Parts: 20, ArgsJson: strings.Repeat("x", 1e6)}}, 1, 3},
		"programs":                {&journalpb.Submit{Program: &journalpb.Program{Bytecode: make([]byte, 2e6)}}, 8, 32},
		"parts":                   {&journalpb.Submit{Spec: &reprisev1.JobSpec{Parts: model.MaxParts}}, 50, 150},
		"names":                   {&journalpb.Submit{Spec: &reprisev1.JobSpec{SharedWith: names, Allow: names}}, 300, 1000},
		"small jobs":              {&journalpb.Submit{}, 20_000, 100_000},
	} {
		t.Run(name, func(t *testing.T) {
			control, env := smallLeader()
			c.job.Owner = "ada"
			admitted := 0
			for admitted <= c.most && takes(control, c.job) {
				admitted++
			}
			if refused := refusal(control, c.job); admitted < c.least || admitted > c.most || !refused.GetNoRoom() {
				t.Fatalf("%d were admitted, and then came %v", admitted, refused)
			}
			if !takes(control, &journalpb.Submit{Owner: "grace"}) {
				t.Error("a small job of another owner waits too")
			}
			control.log.Ledger.Seal.Chained = 1
			control.intake.noRoomToStart(c.job)
			if env.Clock += weighedAfter; !takes(control, c.job) {
				t.Error("the wait outlasts the starts")
			}
		})
	}
}

func TestLiveJobsThatFillTheJournalNodesMakeTheirOwnerWait(t *testing.T) {
	c, _ := smallLeader()
	c.intake.live.Add("ada", 300<<20)
	if takes(c, &journalpb.Submit{Owner: "ada"}) || !takes(c, &journalpb.Submit{Owner: "grace"}) || c.intake.shortage() == "" {
		t.Errorf("the wrong owner waits, with the shortage %q", c.intake.shortage())
	}
}

func withArguments(owner string, parts uint32) *journalpb.Submit {
	return &journalpb.Submit{Owner: owner, Spec: &reprisev1.JobSpec{Parts: parts, ArgsJson: strings.Repeat("x", 1e6)}}
}

func TestAnOwnerWhoTakesAllRoomForStartsAtOnceKeepsNoLargeJobOut(t *testing.T) {
	for _, parts := range []uint32{1, 7, 20} {
		c, _ := smallLeader()
		for takes(c, withArguments("ada", parts)) {
		}
		if !takes(c, withArguments("grace", 5)) {
			t.Errorf("a job waits behind another owner's of %d parts", parts)
		}
		if takes(c, withArguments("alan", 20)) && takes(c, withArguments("edsger", 20)) {
			t.Errorf("each owner's first job passes the bound, with %d MiB on their way", c.intake.starts.Total>>20)
		}
	}
}

func TestAJobThatTheGridWillRefuseForItsSizeHoldsUpNobody(t *testing.T) {
	c, _ := smallLeader()
	if !takes(c, withArguments("ada", model.MaxParts)) || !takes(c, withArguments("grace", 5)) {
		t.Errorf("it is charged %d MiB", c.intake.cells.Total>>20)
	}
}

func TestStartsThatSoundLanesHaveRunDoNotCountWhileAnotherIsDown(t *testing.T) {
	control, env := smallLeader()
	job := &journalpb.Submit{Owner: "ada", Program: &journalpb.Program{Bytecode: make([]byte, 2e6)}}
	pass := func(verified model.Epoch) {
		seal := &control.log.Ledger.Seal
		*seal = model.Seal{Epoch: seal.Epoch + FarBehind, Time: seal.Time + model.Time(time.Minute), Semantics: model.Semantics}
		env.Clock += time.Minute
		control.standby.noteReport(&meshpb.LaneReport{Lane: 1, Verified: uint64(min(verified, seal.Epoch))})
		control.intake.follow()
		control.intake.noRoomToStart(job)
	}
	for takes(control, job) {
	}
	for range 3 {
		pass(0)
	}
	if takes(control, job) {
		t.Error("jobs start though no lane has run the earlier ones")
	}
	control.standby.congestion = OnDisk
	if takes(control, &journalpb.Submit{Owner: "grace"}) {
		t.Error("decisions pile up though no lane runs them")
	}
	for range 2 {
		pass(math.MaxUint64)
	}
	if refused := refusal(control, job); refused != nil {
		t.Errorf("a job waits for the lane that is down: %v", refused)
	}
}
