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
)

const (
	misledReply = "    reply(m.origin, wrong)\n    sleep(12)\n"
	misledCall  = "    request('calibration', m.value)\n    sleep(12)\n"
)

// cutPower stops every machine, and starts them all again but one.
func (m *misled) cutPower(dead model.NodeID) {
	for _, n := range m.machines() {
		if n.Crash(); n.ID() != dead {
			n.Start()
		}
	}
}

// cutPowerAtAWrongReply does so as soon as a relay has passed one on. The bad worker stays down.
func (m *misled) cutPowerAtAWrongReply(t *testing.T) {
	observe, cut := m.net.Observe, false
	m.net.Observe = func(from, to actor.Addr, msg any) {
		observe(from, to, msg)
		outputs, _ := msg.(*meshpb.Outputs)
		if from.Node != to.Node || to.Port != actor.PortMain || outputs.GetBatch().GetNode() != uint32(m.bad) {
			return
		}
		for _, out := range outputs.Outputs {
			if !m.has(model.CellID(out.Cell).Job()) {
				continue
			}
			if m.outputs = append(m.outputs, out); !cut {
				cut = true
				m.net.After(0, func() { m.cutPower(m.bad) })
			}
		}
	}
	t.Cleanup(func() {
		if !cut {
			t.Error("no wrong reply has left")
		}
	})
}

func TestAWrongReplyIsAFaultThoughThePowerIsCutAsItLeaves(t *testing.T) {
	t.Parallel()
	m := newMisled(misledReply)
	m.vanish()
	m.cutPowerAtAWrongReply(t)
	m.mustRun(t)
}

// newUnsaved has a wrong reply come to a lane that commits no receipts.
func newUnsaved() *misled {
	m := newMisled(misledReply)
	m.vanish()
	m.drop(func(_ model.NodeID, msg any) bool {
		switch msg.(type) {
		case *meshpb.SaveReceipts:
			return true
		case *meshpb.Tentative: // so that it comes by way of a follower
			return m.corrupted && m.net.Now() < 3*time.Second
		}
		return false
	})
	return m
}

// No fault could be promised for it, since its relay may stop. The right one must come all the same.
func TestNoReplyLeavesUncheckedWhileItsLaneCanSaveNoReceipt(t *testing.T) {
	t.Parallel()
	m := newUnsaved()
	observe, offered, relayed := m.net.Observe, 0, map[model.JobID]bool{}
	m.net.Observe = func(from, to actor.Addr, msg any) {
		observe(from, to, msg)
		outputs, _ := msg.(*meshpb.Outputs)
		for _, out := range outputs.GetOutputs() {
			switch job := model.CellID(out.Cell).Job(); {
			case !m.has(job):
			case from.Node == m.bad:
				offered++
			case from.Node == to.Node && to.Port == actor.PortMain:
				m.outputs, relayed[job] = append(m.outputs, out), true
			}
		}
	}
	if accused := m.mustRun(t).accusations(); offered == 0 || len(accused) > 0 || len(relayed) != len(m.jobs) {
		t.Errorf("the bad worker offered %d replies, %d of %d jobs' were relayed, and these were wrong: %v", offered, len(relayed), len(m.jobs), accused)
	}
}

func isChunk(msg any) bool {
	offer, _ := msg.(*meshpb.Offer)
	for in := range model.Inputs(offer.GetInputs()) {
		return in.Kind == model.KindChunk
	}
	return false
}

// After a power cut, another worker goes wrong in the same way, in epochs that are verified, where no leader compares it. It is asked first.
func TestACopyThatIsWrongInVerifiedEpochsIsNotBelieved(t *testing.T) {
	t.Parallel()
	const cutAt, othersAt = 7 * time.Second, 10 * time.Second
	// The cells end, so that no later checkpoint gives the copy away.
	m := newMisled("    request('calibration', m.value)\n")
	m.linger = 12 * time.Second
	m.vanish()
	asked := false
	m.tamper = append(m.tamper, func(_, to actor.Addr, msg any) bool {
		now := m.net.Now()
		if _, audit := msg.(*meshpb.Audit); !audit || to.Node.Role() != model.Worker {
			return now > othersAt || !isChunk(msg)
		}
		asked = asked || now > cutAt && to.Node == m.bad
		return now > othersAt || now > cutAt && to.Node == m.bad
	})
	m.net.After(cutAt, func() {
		m.cutPower(0)
		m.bad = model.NodeOf(model.Worker, 1)
	})
	if violations := m.run().Violations; len(violations) > 0 {
		t.Fatal(violations)
	}
	accused := newPast(m.world).accusations()
	if !asked || len(accused) == 0 || slices.ContainsFunc(accused, (*journalpb.WrongSend).GetUnchecked) {
		t.Errorf("the bad worker was asked: %v; accused: %v", asked, accused)
	}
}

// The copies that start after the power cut have later checkpoints, and could vouch for no right stamp.
func TestAnInquestIsNotHeldTwice(t *testing.T) {
	t.Parallel()
	m := newMisled(misledCall)
	m.linger = 14 * time.Second
	m.vanish()
	m.net.After(11*time.Second, func() { m.cutPower(m.bad) })
	if accused := m.mustRun(t).accusations(); len(accused) == 0 || slices.ContainsFunc(accused, (*journalpb.WrongSend).GetUnchecked) {
		t.Errorf("accused: %v", accused)
	}
}

// The power is cut before the inquest has had an answer, and every copy then starts from a later checkpoint.
func TestNoSoundJobIsEndedThoughNoCopyRemembersItsStamps(t *testing.T) {
	t.Parallel()
	const cutAt = 9 * time.Second
	m := newMisled(misledCall)
	m.linger = 14 * time.Second
	m.vanish()
	m.drop(func(_ model.NodeID, msg any) bool {
		_, audit := msg.(*meshpb.Audit)
		return audit && m.net.Now() < cutAt
	})
	m.net.After(cutAt, func() { m.cutPower(m.bad) })
	m.mustRun(t)
	for _, j := range m.jobs {
		if !m.told[model.JobID(j.job.Id)] && j.job.State != reprisev1.JobState_JOB_STATE_SUCCEEDED {
			t.Errorf("job %d was never misled, and is %s", j.job.Id, j.job.State)
		}
	}
}
