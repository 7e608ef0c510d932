package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// newForgotten cuts the power before any audit has had an answer, so that every copy starts from a later checkpoint.
func newForgotten(rest string) *misled {
	const cutAt = 9 * time.Second
	m := newMisled(rest)
	m.linger = 14 * time.Second
	m.vanish()
	m.drop(func(_ model.NodeID, msg any) bool {
		_, audit := msg.(*meshpb.Audit)
		return audit && m.net.Now() < cutAt
	})
	m.net.After(cutAt, func() { m.cutPower(m.bad) })
	return m
}

// hideEarlierCheckpoints leaves a copy none to go back to.
func (m *misled) hideEarlierCheckpoints() {
	m.drop(func(_ model.NodeID, msg any) bool {
		find, _ := msg.(*meshpb.FindCheckpoint)
		return find.GetBefore() != 0
	})
}

// hearRelayed has the bad worker's replies checked, if a relay passes them on.
func (m *misled) hearRelayed() {
	observe := m.net.Observe
	m.net.Observe = func(from, to actor.Addr, msg any) {
		observe(from, to, msg)
		outputs, _ := msg.(*meshpb.Outputs)
		for _, out := range outputs.GetOutputs() {
			if from.Node == to.Node && to.Port == actor.PortMain && outputs.Batch.GetNode() == uint32(m.bad) && m.has(model.CellID(out.Cell).Job()) {
				m.outputs = append(m.outputs, out)
			}
		}
	}
}

func TestAWrongReplyIsAFaultThoughEveryCopyStartsAfterIt(t *testing.T) {
	t.Parallel()
	m := newForgotten(misledReply)
	m.hearRelayed()
	if accused := m.mustRun(t).accusations(); len(accused) == 0 {
		t.Error("no reply was found wrong")
	}
}

func TestAWrongStampIsFoundThoughNoCopyCanGoBackAndNoRecordIsRead(t *testing.T) {
	t.Parallel()
	m := newForgotten(misledCall)
	m.hideEarlierCheckpoints()
	if accused := m.mustRun(t).accusations(); !slices.ContainsFunc(accused, (*journalpb.WrongSend).GetUnchecked) {
		t.Errorf("accused: %v", accused)
	}
}

func TestNoSoundJobIsEndedThoughNoCopyCanGoBack(t *testing.T) {
	t.Parallel()
	m := newForgotten(misledCall)
	m.hideEarlierCheckpoints()
	m.unreadable = false
	m.mustSpareSoundJobs(t)
}

func TestNoSoundJobIsEndedThoughNoCopyCanGoBackAndNoRecordIsRead(t *testing.T) {
	knownbug.Fails(t, `was never misled, and is JOB_STATE_TERMINATED`)
	m := newForgotten(misledCall)
	m.hideEarlierCheckpoints()
	m.mustSpareSoundJobs(t)
}

// The power is cut again while the referees are at work, over 1,000 epochs after the wrong stamps.
func TestAnAppealOutlivesItsLeader(t *testing.T) {
	t.Parallel()
	m := newForgotten(misledCall + "    sleep(14)\n")
	m.hideEarlierCheckpoints()
	m.unreadable = false
	m.linger, m.refereesAt = 28*time.Second, 22*time.Second
	m.net.After(m.refereesAt, func() { m.cutPower(m.bad) })
	m.mustSpareSoundJobs(t)
}

func (m *misled) mustSpareSoundJobs(t *testing.T) {
	t.Helper()
	if len(m.mustRun(t).wrongStamps()) == 0 {
		t.Error("no wrong crossing was stamped")
	}
	for _, j := range m.jobs {
		if !m.told[model.JobID(j.job.Id)] && j.job.State != reprisev1.JobState_JOB_STATE_SUCCEEDED {
			t.Errorf("job %d was never misled, and is %s", j.job.Id, j.job.State)
		}
	}
}

func TestAWrongReplyIsAFaultThoughNoCopyCanGoBack(t *testing.T) {
	t.Parallel()
	m := newForgotten(misledReply)
	m.hideEarlierCheckpoints()
	m.unreadable = false
	m.hearRelayed()
	if len(m.mustRun(t).accusations()) == 0 {
		t.Error("no reply was found wrong")
	}
}

func TestAWrongReplyIsAFaultThoughNoRecordIsRead(t *testing.T) {
	knownbug.Fails(t, `sent out .* but the journal gives`)
	m := newForgotten(misledReply)
	m.hideEarlierCheckpoints()
	m.hearRelayed()
	m.mustRun(t)
}

type idle struct{}

func (idle) Receive(actor.Addr, any) {}
func (idle) Flush()                  {}

// newBelated has a bad worker that is never compared. Its replies come only after their epochs are verified, and no receipt is saved.
// If it is excused, it takes itself to be compared, as one does that a leader has first heard of after those epochs.
func newBelated(excused bool) *misled {
	const lateAt, latePort = 8 * time.Second, twinPort
	m := newMisled(misledReply)
	m.linger = 12 * time.Second
	m.drop(func(from model.NodeID, msg any) bool {
		switch msg.(type) {
		case *meshpb.SaveReceipts:
			return true
		case *meshpb.Report, *meshpb.Claims:
			return m.corrupted && from == m.bad
		}
		return false
	})
	var held []func()
	m.tamper = append(m.tamper, func(from, to actor.Addr, msg any) bool {
		outputs, _ := msg.(*meshpb.Outputs)
		if tentative, ok := msg.(*meshpb.Tentative); ok {
			outputs = tentative.Outputs
		}
		if from.Node != m.bad || !m.corrupted || len(outputs.GetOutputs()) == 0 || !m.has(model.CellID(outputs.Outputs[0].Cell).Job()) {
			return true
		}
		if excused {
			outputs.ComparedEpoch = outputs.Outputs[len(outputs.Outputs)-1].Epoch
		}
		if epoch, lane := outputs.Outputs[0].Epoch, model.CellID(outputs.Outputs[0].Cell).Lane(); m.net.Now() > lateAt {
			return m.journal.ledgers[lane].Verified >= model.Epoch(epoch)
		}
		held = append(held, func() {
			m.net.Node(m.bad).Spawn(latePort, func(env actor.Env) actor.Actor { env.Send(to, msg); return idle{} })
		})
		return false
	})
	m.net.After(lateAt+time.Millisecond, func() {
		for i, send := range held {
			m.net.After(time.Duration(i)*time.Millisecond, send)
		}
	})
	return m
}

func TestNoReplyOfAnUncomparedCopyLeavesWithoutASavedReceipt(t *testing.T) {
	t.Parallel()
	m := newBelated(false)
	m.hearRelayed()
	late := 0
	m.tamper = append(m.tamper, func(from, _ actor.Addr, _ any) bool {
		if from.Node == m.bad && from.Port == twinPort {
			late++
		}
		return true
	})
	if accused := m.mustRun(t).accusations(); late == 0 || len(accused) > 0 {
		t.Errorf("%d messages came late, and these replies left: %v", late, accused)
	}
}

func TestAWrongReplyOfAnExcusedEpochIsAFaultThoughItsReceiptIsLost(t *testing.T) {
	knownbug.Fails(t, `sent out .* but the journal gives`)
	m := newBelated(true)
	m.cutPowerAtAWrongReply(t)
	m.mustRun(t)
}

// Otherwise it would tell every stream of the loss of replies that came long ago.
func TestACopyThatGoesBackHearsHowFarRepliesAreDelivered(t *testing.T) {
	t.Parallel()
	m := newForgotten(misledReply)
	var latest, earlier uint64
	observe := m.net.Observe
	m.net.Observe = func(from, to actor.Addr, msg any) {
		observe(from, to, msg)
		if found, _ := msg.(*meshpb.FoundCheckpoint); from.Port == actor.PacksPort(1) || from.Port == actor.PacksPort(2) {
			earlier = max(earlier, found.GetDeliveredEpoch())
		} else {
			latest = max(latest, found.GetDeliveredEpoch())
		}
	}
	m.hearRelayed()
	if m.mustRun(t); latest == 0 || earlier == 0 {
		t.Errorf("replies are said to be delivered through epoch %d with the latest checkpoint, and %d with an earlier one", latest, earlier)
	}
}
