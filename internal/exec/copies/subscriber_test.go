package copies

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
	"github.com/reprise-grid/reprise/internal/platform/actor/wire"
)

var replica = actor.Addr{Node: model.NodeOf(model.Journal, 1), Port: actor.LanePort(1)}

type idleMachine struct{}

func (idleMachine) Restore(model.Epoch, *journalpb.ShardCheckpoint) error { return nil }
func (idleMachine) Advance(model.Seal, *model.Input) error                { return nil }
func (idleMachine) Push(*model.Input) error                               { return nil }
func (idleMachine) Backlog() int                                          { return 0 }

// started returns a copy at the start of lane 1.
func started() (*Subscriber, *actortest.Env) {
	env := actortest.NewEnv(actor.Addr{Node: model.NodeOf(model.Worker, 1)})
	f := New(env, 1, 0, nil, replica.Node, idleMachine{}, func(msg any) { env.Send(replica, msg) })
	f.Receive(replica, &meshpb.FoundCheckpoint{Session: f.session})
	return f, env
}

func give(f *Subscriber, m *meshpb.Feed) {
	m.Session, m.Attempt, m.First = f.session, f.own.attempt, f.next
	f.Receive(replica, m)
}

// A leader acknowledges the reports of a copy that it outvotes, or that lags too far to be compared.
func TestOnlyTheAgreedCheckpointIsUploaded(t *testing.T) {
	f, env := started()
	cut, next := model.Seal{Epoch: 1, Lanes: 1, Checkpoint: true}.Input(model.KindMarker), model.Seal{Epoch: 2, Lanes: 1}.Input(model.KindMarker)
	give(f, &meshpb.Feed{Entries: [][]byte{cut.Append(nil), next.Append(nil)}})
	f.AddHashedCheckpoint(stored.Memory("this copy's state"), 1, nil)
	f.Report(Status{Complete: 1})
	reported, err := model.ReadDigests(actortest.Take[*meshpb.Report](env)[0].Digests)
	if err != nil {
		t.Fatal(err)
	}
	own := binary.BigEndian.Uint64(reported[0].Digest[:])
	f.Receive(replica, &meshpb.ReportAck{Session: f.session, Have: 1})

	uploads := func(agreed uint64) bool {
		give(f, &meshpb.Feed{News: &meshpb.LaneNews{VerifiedEpoch: 1, States: []*journalpb.StateDigest{{Epoch: 1, Digest: agreed}}}})
		f.Upload(true, 1)
		return len(actortest.Take[*meshpb.Offer](env)) > 0
	}
	if uploads(own + 1) {
		t.Fatal("the copy uploads its checkpoint, although two others agreed on another")
	}
	if !uploads(own) {
		t.Fatal("the copy keeps the agreed checkpoint to itself")
	}
}

func TestACopyStopsAtAnInputThatItCannotRead(t *testing.T) {
	f, env := started()
	later := model.Input{Kind: 99}
	give(f, &meshpb.Feed{Entries: [][]byte{later.Append(nil)}})
	if env.Err == nil || !strings.Contains(env.Err.Error(), "upgrade") {
		t.Fatalf("the copy went on without the rest of its feed, or says %v", env.Err)
	}
}

func TestALongBacklogOfDigestsIsReportedInMessagesThatFit(t *testing.T) {
	const epochs, cells = 2000, 1000
	f, env := started()
	for i := range epochs * cells {
		f.AddDigest(model.CellDigest{Epoch: model.Epoch(1 + i/cells), Cell: model.CellOf(model.JobID(1+i%cells), 0, 1)})
	}
	reported := 0
	for through := uint64(0); through < epochs; {
		f.Report(Status{Complete: epochs})
		report := actortest.Take[*meshpb.Report](env)[0]
		digests, err := model.ReadDigests(report.Digests)
		if err != nil || report.After != through || report.Through == through || len(report.Digests) > wire.MaxBody(env.Self().Node, replica.Node) {
			t.Fatalf("after epoch %d, a report of %d to %d has %d bytes: %v", through, report.After, report.Through, len(report.Digests), err)
		}
		through, reported = report.Through, reported+len(digests)
	}
	if reported != epochs*cells {
		t.Errorf("%d digests were reported", reported)
	}
}

type stuckMachine struct{ idleMachine }

func (stuckMachine) Backlog() int { return 2 * creditBytes }

func TestACopyWaitsForTheLastPieceOfAnEpochAndIsFedMeanwhile(t *testing.T) {
	f, _ := started()
	f.machine = stuckMachine{}
	marker := model.Seal{Epoch: 1, Lanes: 1}.Input(model.KindMarker)
	give(f, &meshpb.Feed{Entries: [][]byte{(&model.Input{Kind: model.KindPiece, Cell: model.CellOf(2, 0, 1)}).Append(marker.Append(nil))}})
	if !f.Deciding() || f.room() == 0 {
		t.Fatalf("between two pieces it waits: %v, and has credit for %d bytes", f.Deciding(), f.room())
	}
	if give(f, &meshpb.Feed{Entries: [][]byte{(&model.Input{Kind: model.KindPiece}).Append(nil)}}); f.Deciding() {
		t.Error("it waits after the last piece")
	}
}

// The lane has 100 epochs and one checkpoint a second, and is 30 s ahead when the copy starts.
func TestACopyFarBehindLoadsALaterCheckpointOnlyIfThatIsSooner(t *testing.T) {
	for _, c := range []struct {
		loading    time.Duration
		epochsPerS model.Epoch
		wantAgain  bool
	}{{0, 400, true}, {0, 8000, false}, {15 * time.Second, 48, true}, {15 * time.Second, 152, false}} {
		f, env := started()
		f.Begin()
		env.Clock += c.loading
		session := f.session
		f.Receive(replica, &meshpb.FoundCheckpoint{Session: session})
		for lane := model.Epoch(3000); lane < 6000 && f.Restored(); lane += 25 {
			m := &meshpb.Feed{News: &meshpb.LaneNews{CheckpointEpochs: []uint64{uint64(lane-1) / 100 * 100}}}
			for epoch := f.epoch + 1; epoch <= min(f.epoch+c.epochsPerS/4, lane); epoch++ {
				marker := model.Seal{Epoch: epoch, Lanes: 1}.Input(model.KindMarker)
				m.Entries = append(m.Entries, marker.Append(nil))
			}
			give(f, m)
			f.Report(Status{Complete: f.epoch - 1})
			env.Clock += TickEvery
			f.Tick()
		}
		if again := f.session != session; again != c.wantAgain {
			t.Errorf("%+v: it starts again: %t", c, again)
		}
	}
}

func TestACopyWaitsForACheckpointThatIsComingButNotForLong(t *testing.T) {
	for comesAt, want := range map[time.Duration]time.Duration{0: 0, 3 * TickEvery: 3 * TickEvery, time.Hour: comingWithin} {
		f, env := started()
		began := env.Clock
		for f.Begin(); env.Clock < began+time.Minute; f.Tick() {
			f.Coming = env.Clock-began < comesAt
			for _, asked := range actortest.Take[*meshpb.FindCheckpoint](env) {
				f.Receive(replica, &meshpb.FoundCheckpoint{Session: asked.Session})
			}
			if f.Restored() {
				break
			}
			env.Clock += TickEvery
		}
		if got := env.Clock - began; got != want {
			t.Errorf("with a checkpoint that comes after %v, the copy began after %v", comesAt, got)
		}
	}
}
