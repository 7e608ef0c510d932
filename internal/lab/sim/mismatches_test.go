package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const misledMain = `
def main(args):
    while part() == 1:
        m = recv()
        if m.kind == "finish":
            return
        if m.kind == "message":
            send(pid(0, 0), m.value)
    m = recv(kind = "client")
    wrong = words(m.value).sum() == 0
`

const misledCommand = `
    spawn(operate, wrong, domain = "quantum", watch = True)
    recv(kind = "exit")

def operate(wrong):
    run(book("quantum", 1), "step %d" % (7 if wrong else 6))
`

const misledCrossing = `
    if wrong:
        send(pid(1, 0), "wrong")
        sleep(1000)
    sleep(1.5)
    send(pid(1, 0), "right")
    while recv().value != "right":
        pass
`

// misled is a calm run of some jobs, whose one message from a client reaches one worker as zeros.
type misled struct {
	*world
	jobs []*clientJob
	bad  model.NodeID
	// told are the jobs whose copy on the bad worker has had that message.
	told map[model.JobID]bool
}

func newMisled(rest string) *misled {
	const jobs = 8
	m := &misled{world: newWorld(1, nil), bad: model.NodeOf(model.Worker, 2), told: map[model.JobID]bool{}}
	// A referee that can read would make up for whatever the copies fail to do.
	m.calm, m.linger, m.unreadable = true, 2*time.Second, true
	m.crew = 5
	program := compiled("misled.star", []byte(misledMain+rest))()
	m.net.After(time.Second, func() {
		for range jobs {
			m.client.submitProgram(program, &reprisev1.JobSpec{Parts: 2, Links: []string{"calibration"}})
		}
		all := m.client.jobs
		m.jobs = slices.Clone(all[len(all)-jobs:])
		m.client.spared = m.jobs
	})
	m.net.After(2*time.Second, func() {
		for _, j := range m.jobs {
			m.client.messagePart(j, 0, model.FlagWantReply)
		}
	})
	m.tamper = append(m.tamper, func(_, to actor.Addr, msg any) bool {
		feed, _ := msg.(*meshpb.Feed)
		for in := range model.Inputs(feed.GetInputs()) {
			if to.Node == m.bad && in.Kind == model.KindClient && m.has(in.Cell.Job()) {
				clear(in.Body[len(in.Body)-8:])
				m.corrupted, m.told[in.Cell.Job()] = true, true
			}
		}
		return true
	})
	return m
}

func (m *misled) has(id model.JobID) bool {
	return slices.ContainsFunc(m.jobs, func(j *clientJob) bool { return j.job.GetId() == uint64(id) })
}

// drop loses the messages that a test names.
func (m *misled) drop(lost func(from model.NodeID, msg any) bool) {
	m.tamper = append(m.tamper, func(from, _ actor.Addr, msg any) bool { return !lost(from.Node, msg) })
}

// vanish has the bad worker act alone: its copies are never compared, and it soon dies. Its twins are slow until then.
func (m *misled) vanish() {
	const from, until = 1900 * time.Millisecond, 3 * time.Second
	m.tamper = append(m.tamper, func(sender, to actor.Addr, msg any) bool {
		_, report := msg.(*meshpb.Report)
		_, feed := msg.(*meshpb.Feed)
		slow := feed && to.Node.Role() == model.Worker && to.Node != m.bad
		return m.net.Now() < from || m.net.Now() > until || !slow && (!report || sender.Node != m.bad)
	})
	m.net.After(until, func() { m.net.Node(m.bad).Crash() })
}

// hearReplies has the replies to the client checked like those to agents.
func (m *misled) hearReplies() {
	m.tamper = append(m.tamper, func(from, _ actor.Addr, msg any) bool {
		outputs, _ := msg.(*meshpb.Outputs)
		if tentative, ok := msg.(*meshpb.Tentative); ok {
			outputs = tentative.Outputs
		}
		for _, out := range outputs.GetOutputs() {
			if from.Node == m.bad && m.has(model.CellID(out.Cell).Job()) {
				m.outputs = append(m.outputs, out)
			}
		}
		return true
	})
}

func (m *misled) mustRun(t *testing.T) *past {
	t.Helper()
	if violations := m.run().Violations; len(violations) > 0 {
		t.Fatal(violations)
	}
	if len(m.told) == 0 || len(m.told) == len(m.jobs) {
		t.Fatalf("the bad worker ran %d of %d jobs, and should run some", len(m.told), len(m.jobs))
	}
	return newPast(m.world)
}

func TestResultsFailuresAndCommandsWaitForTheTwin(t *testing.T) {
	t.Parallel()
	for name, rest := range map[string]string{
		"result":       "    return 7 if wrong else None\n",
		"early result": "    sleep(0 if wrong else 2)\n",
		"failure":      "    if wrong:\n        fail('misled')\n    sleep(2)\n",
		"command":      misledCommand,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMisled(rest)
			p := m.mustRun(t)
			if wrong, accused := p.wrongStamps(), p.accusations(); len(wrong)+len(accused) > 0 {
				t.Errorf("%d wrong crossings were stamped, and these were reported: %v", len(wrong), accused)
			}
			for _, j := range m.jobs {
				if j.job.State != reprisev1.JobState_JOB_STATE_SUCCEEDED || j.job.Result.GetJson() == "7" || j.job.Mismatch != nil {
					t.Errorf("job %d is %s with %v, and mismatch %v", j.job.Id, j.job.State, j.job.Result, j.job.Mismatch)
				}
			}
		})
	}
}

func TestWhatAWrongCopySentAloneIsAFault(t *testing.T) {
	t.Parallel()
	const succeeded, terminated, failed = reprisev1.JobState_JOB_STATE_SUCCEEDED, reprisev1.JobState_JOB_STATE_TERMINATED, reprisev1.JobState_JOB_STATE_FAILED
	for name, c := range map[string]struct {
		rest string
		want reprisev1.JobState
	}{
		"reply":          {"    reply(m.origin, wrong)\n    sleep(3)\n", succeeded},
		"extra reply":    {"    if wrong:\n        reply(m.origin, 1)\n    sleep(3)\n", succeeded},
		"extra crossing": {misledCrossing, terminated},
		"call":           {"    request('calibration', m.value)\n    sleep(1000 if wrong else 8)\n", terminated},
		"command":        {misledCommand + "    sleep(8)\n", terminated},
		"booking":        {"    if wrong:\n        book('quantum', 0.1, wait = False)\n    sleep(8)\n", terminated},
		"result":         {"    if not wrong:\n        recv(kind = 'finish')\n", succeeded},
		"failure":        {"    if wrong:\n        fail('misled')\n    sleep(8)\n", failed},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMisled(c.rest)
			m.linger = 8 * time.Second
			m.vanish()
			m.hearReplies()
			p := m.mustRun(t)
			for _, j := range m.jobs {
				id := model.JobID(j.job.Id)
				if marked := p.distrusts(id, 1); marked != m.told[id] || marked && j.job.State != c.want {
					t.Errorf("job %d is %s; misled: %v, marked: %v", id, j.job.State, m.told[id], marked)
				}
				ended := slices.ContainsFunc(p.blocks, func(b block) bool {
					return b.Cell.Job() == id && b.Cell.Part() == 0 && slices.ContainsFunc(b.records, func(r *reprisev1.Record) bool {
						return r.GetJob().GetState() >= succeeded
					})
				})
				if m.told[id] && !ended {
					t.Errorf("job %d has ended, but its cell runs on", id)
				}
			}
			if service := model.JobID(m.client.jobs[0].job.Id); name == "call" && !p.distrusts(service, 1) {
				t.Error("the service took a call that no job sent, and is not marked")
			}
		})
	}
}

func TestAWrongStampIsFoundAfterEveryJournalNodeRestarts(t *testing.T) {
	t.Parallel()
	const restartAt = 7 * time.Second
	m := newMisled("    request('calibration', m.value)\n    sleep(12)\n")
	m.linger = 12 * time.Second
	m.vanish()
	// Their ledgers are saved meanwhile, so that they do not apply the stamps again.
	m.drop(func(_ model.NodeID, msg any) bool {
		_, audit := msg.(*meshpb.Audit)
		return audit && m.net.Now() < restartAt
	})
	m.net.After(restartAt, func() {
		for _, j := range m.journals {
			j.Kill()
			j.Start()
		}
	})
	if len(m.mustRun(t).wrongStamps()) == 0 {
		t.Error("no wrong crossing was stamped")
	}
}

func TestUnauditedSendsAreNoticed(t *testing.T) {
	t.Parallel()
	for want, rest := range map[string]string{
		"sent out":         "    reply(m.origin, wrong)\n",
		"no fault says so": "    request('calibration', m.value)\n    sleep(2)\n",
	} {
		m := newMisled(rest)
		m.vanish()
		m.hearReplies()
		m.drop(func(_ model.NodeID, msg any) bool { _, audit := msg.(*meshpb.Audit); return audit })
		if violations := m.run().Violations; !strings.Contains(fmt.Sprint(violations), want) {
			t.Errorf("want %q, got %v", want, violations)
		}
	}
}

func TestRepliesAndCallsWaitForTheTwin(t *testing.T) {
	t.Parallel()
	for name, rest := range map[string]string{
		"reply and call": "    reply(m.origin, wrong)\n    request('calibration', m.value)\n    sleep(2)\n",
		"extra reply":    "    if wrong:\n        reply(m.origin, 1)\n    sleep(3)\n",
		"extra crossing": misledCrossing,
		"booking":        "    if wrong:\n        book('quantum', 0.1, wait = False)\n    sleep(3)\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if accused := newMisled(rest).mustRun(t).accusations(); len(accused) > 0 {
				t.Errorf("with every twin at work, these took effect on one copy's word: %v", accused)
			}
		})
	}
}

func TestAWrongReplyIsAFaultThoughItsRelayDiesToo(t *testing.T) {
	t.Parallel()
	m := newMisled("    reply(m.origin, wrong)\n    sleep(3)\n")
	m.vanish()
	m.hearReplies()
	m.net.After(2500*time.Millisecond, func() {
		m.net.Node(m.bad).Crash()
		for _, j := range m.journals {
			j.Kill()
			j.Start()
		}
	})
	m.mustRun(t)
}

func TestAWrongStampIsFoundThoughNoCopyRemembersItsEpoch(t *testing.T) {
	t.Parallel()
	m := newMisled("    request('calibration', m.value)\n    sleep(2)\n")
	m.vanish()
	m.forgetsEpochs = true
	// So a copy answers that has started from a later checkpoint.
	m.tamper = append(m.tamper, func(_, _ actor.Addr, msg any) bool {
		if answer, ok := msg.(*meshpb.Audited); ok && len(answer.Denied) > 0 {
			answer.Denied, answer.Unknown = nil, answer.Denied
		}
		return true
	})
	m.mustRun(t)
}
