package debugger_test

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

const idle = "def main(args):\n    while True:\n        recv()\n"

func TestWhyPicksTheRightMessageOfACrossing(t *testing.T) {
	u := start(t)
	// Both forwarders' messages travel in one crossing, after a sleep that spans checkpoints.
	job := u.submit(`
def forward():
    m = recv()
    send(pid(1, 0), m.value, tag = m.tag)

def main(args):
    if part() == 0:
        value = recv().value
        sleep(0.6)
        for tag in [1, 2, 3]:
            send(spawn(forward), [value, tag], tag = tag)
    while True:
        recv()
`, &reprisev1.JobSpec{Parts: 2})
	u.send(job, 9, `"θ"`)
	for tag := range int64(3) {
		u.wantChain(u.await(&reprisev1.WhyRequest{Job: job, What: "message", Part: new(uint32(1)), Tag: new(tag + 1)}), "input",
			fmt.Sprintf("delivery: process 1.0 took a message from process %d with tag %[1]d", tag+1),
			"sent: to job 1 part 1",
			fmt.Sprintf("delivery: process %d took a message from process 0", tag+1),
			"timer: ",
			"delivery: process 0 took a client's message with tag 9",
			`client: with tag 9: "θ"`)
	}
}

func TestWhyShortensALongChain(t *testing.T) {
	u := start(t)
	job := u.run(nodetest.Relay, &reprisev1.JobSpec{Parts: 3, ArgsJson: `{"hops": 40}`})
	e := u.await(&reprisev1.WhyRequest{Job: job, Name: "n"})
	// Each of the 39 hops is a delivery, a crossing and a timer.
	if total := len(e.Steps) + int(e.Omitted); total != 2+3*39 || len(e.Steps) > 30 || e.Steps[len(e.Steps)-1].Kind != "submission" {
		t.Errorf("got %d steps in all: %v", total, e)
	}
}

func TestWhyKeepsOthersJobsPrivate(t *testing.T) {
	operator := start(t)
	alice, bob := operator.as("alice"), operator.as("bob")
	service := alice.submit(`
def helper():
    m = recv()
    reply(m.origin, "public")

def main(args):
    while True:
        send(spawn(helper), "SECRET", origin = recv().origin)
`, &reprisev1.JobSpec{Serves: "oracle", Allow: []string{"*"}, ArgsJson: `{"key": "SECRET"}`})
	caller := bob.submit(`
def main(args):
    while True:
        emit("got", call("oracle", recv().value).error)
`, &reprisev1.JobSpec{Links: []string{"oracle"}})
	bob.send(caller, 0, "41")

	request := &reprisev1.WhyRequest{Job: caller, Name: "got"}
	hidden := bob.await(request)
	bob.wantChain(hidden, "input", "telemetry: got", "delivery: public", "private: job 1", "delivery: 41", "client: 41")
	if strings.Contains(hidden.String(), "SECRET") {
		t.Errorf("bob saw %v", hidden)
	}
	whole := []string{"telemetry: got", "delivery: public", "sent: ", "delivery: SECRET", "delivery: a call from job 2", "sent: ", "delivery: 41", "client: 41"}
	operator.wantChain(operator.await(request), "input", whole...)
	alice.wantChain(alice.await(&reprisev1.WhyRequest{Job: service, What: "message", Process: new(uint64)}), "private", "delivery: 41", "private: job 2")

	_, err := bob.Why(t.Context(), &reprisev1.WhyRequest{Job: service}, nil)
	bob.wantError(err, connect.CodeNotFound, "no job 1")
	_, err = bob.Inspect(t.Context(), &reprisev1.InspectRequest{Job: service}, nil)
	bob.wantError(err, connect.CodeNotFound, "no job 1")
	for _, pair := range [][2]uint64{{service, caller}, {caller, service}} {
		_, err = bob.Diff(t.Context(), &reprisev1.DiffRequest{Job: pair[0], OtherJob: pair[1]}, nil)
		bob.wantError(err, connect.CodeNotFound, "no job 1")
	}

	_, err = alice.Cancel(t.Context(), service)
	alice.must(err)
	alice.wait(service)
	// A call is rejected only once the caller's lane has the news. Each lane takes decisions in order, and this job starts on both.
	bob.run("def main(args):\n    send(pid(0, 0), 1) if part() else recv()\n", &reprisev1.JobSpec{Parts: 2})
	bob.send(caller, 0, "42")
	down := &reprisev1.WhyRequest{Job: caller, What: "rejection"}
	bob.wantChain(bob.await(down), "private", "rejection: link_down", "link_down: job 1", "private: job 1")

	_, err = client.Call(t.Context(), alice.Client, client.API.Share, &reprisev1.ShareRequest{Job: service, With: []string{"bob"}})
	alice.must(err)
	bob.wantChain(bob.await(about(hidden.Steps[0].Place)), "input", whole...)
	bob.wantChain(bob.await(down), "input", "rejection: link_down", "link_down: job 1", "job: cancelled", "cancel: job 1")
}

func TestWhyFollowsATerminationIntoTheJobThatFailed(t *testing.T) {
	alice := start(t).as("alice")
	bystander := alice.submit(idle, &reprisev1.JobSpec{Group: "g", SharedWith: []string{"bob"}})
	culprit := alice.submit("def main(args):\n    if part() == 1:\n        1 // recv().value\n    send(pid(1, 0), recv().value)\n    recv()\n",
		&reprisev1.JobSpec{Parts: 2, Group: "g", OnFault: reprisev1.OnFault_ON_FAULT_ABORT_OWNER})
	alice.send(culprit, 0, "0")
	alice.wait(bystander)
	alice.wait(culprit)
	failure := []string{"escalation: job.star:3", "delivery: process 1.0", "sent: ", "delivery: client", "client: 0"}
	alice.wantChain(alice.await(&reprisev1.WhyRequest{Job: culprit}), "input", failure...)
	alice.wantChain(alice.await(&reprisev1.WhyRequest{Job: bystander}), "input", append([]string{"job: terminated", "fault: arose in job 2"}, failure...)...)

	bob := alice.as("bob")
	e := bob.await(&reprisev1.WhyRequest{Job: bystander})
	if bob.wantChain(e, "private", "job: terminated", "fault: program_error", "private: "); strings.Contains(e.String(), "job 2") {
		t.Errorf("bob saw %v", e)
	}

	alice.send(bystander, 5, "1")
	late := alice.await(&reprisev1.WhyRequest{Job: bystander, What: "rejection"})
	alice.wantChain(late, "input", "rejection: job_ended", "client: tag 5")
	if got := alice.await(about(late.Steps[0].Related)); !strings.Contains(got.Steps[0].Text, "job 1 was terminated") {
		t.Errorf("the rejection points to %v", got.Steps[0])
	}
}

func TestWhyAndWhatIfOfAnOutage(t *testing.T) {
	operator := start(t, "alpha")
	alice, bob, carol := operator.as("alice"), operator.as("bob"), operator.as("carol")
	const holder = "def main(args):\n    book('alpha/q0', 600.0)\n    emit('booked', 1)\n    while True:\n        recv()\n"
	victim := alice.submit(holder, &reprisev1.JobSpec{Name: "victim", OnFault: reprisev1.OnFault_ON_FAULT_ABORT})
	survivor := bob.submit(holder, nil)
	carol.submit(idle, nil)
	alice.wantChain(alice.await(&reprisev1.WhyRequest{Job: victim, Name: "booked"}), "input", "telemetry: ", "sent: grid", "submission: alice")
	bob.await(&reprisev1.WhyRequest{Job: survivor, Name: "booked"})

	_, err := client.Call(t.Context(), operator.Client, client.API.ControlDevice, &reprisev1.ControlDeviceRequest{Target: "alpha", Action: "fail", ForGood: true})
	operator.must(err)
	bob.wantChain(bob.await(&reprisev1.WhyRequest{Job: survivor, What: "revocation"}), "input", "reservation: revoked", "fault: alpha/q0")
	alice.wait(victim)
	e := alice.await(&reprisev1.WhyRequest{Job: victim, What: "termination"})
	alice.wantChain(e, "input", "escalation: process 0 was terminated", "fault: provider_outage")

	request := &reprisev1.WhatIfRequest{Fault: e.Steps[1].Fault}
	for who, changed := range map[user]int{operator: 2, alice: 1} {
		result, err := who.WhatIf(t.Context(), request, nil)
		who.must(err)
		afresh := result.Tests[1]
		if !result.Contained || len(result.Tests[0].Changed) != changed || len(afresh.Changed) != changed || afresh.Compared != 1 {
			t.Fatalf("got %v, want %d changed jobs", result, changed)
		}
		if c := afresh.Changed[0]; c.Name != "victim" || c.Excuse != "affected" ||
			c.State != reprisev1.JobState_JOB_STATE_TERMINATED || c.StateWithout != reprisev1.JobState_JOB_STATE_RUNNING {
			t.Errorf("got %v", c)
		}
	}
	_, err = carol.WhatIf(t.Context(), request, nil)
	carol.wantError(err, connect.CodeNotFound, "no fault")
	_, err = alice.WhatIf(t.Context(), &reprisev1.WhatIfRequest{Fault: request.Fault, ThroughEpoch: 1 << 40}, nil)
	alice.wantError(err, connect.CodeInvalidArgument, "last epoch")
}

func TestWhyRefusesWhatMakesNoSense(t *testing.T) {
	u := start(t)
	u.run("def main(args):\n    sleep(0.05)\n", nil)
	job := u.wait(u.submit("def main(args):\n    pass\n", nil))
	for text, request := range map[string]*reprisev1.WhyRequest{
		"ask about one of": {What: "everything"},
		"no part 1":        {Part: new(uint32(1))},
		"no part 4294967":  {Process: new(^uint64(0))},
		"not in part 0":    {Part: new(uint32), Process: new(uint64(1 << 32))},
		"began in epoch":   {Epoch: 1},
		"not verified yet": {Epoch: 1 << 63},
		"give the epoch":   {Index: new(uint32)},
	} {
		request.Job = job.Id
		_, err := u.Why(t.Context(), request, nil)
		u.wantError(err, connect.CodeInvalidArgument, text)
	}
	_, err := u.Why(t.Context(), &reprisev1.WhyRequest{Job: job.Id, Epoch: job.StartEpoch, Index: new(uint32(99))}, nil)
	u.wantError(err, connect.CodeNotFound, "no record 99")
	_, err = u.Why(t.Context(), &reprisev1.WhyRequest{Job: job.Id, What: "rejection"}, nil)
	u.wantError(err, connect.CodeNotFound, "no matching record")

	refused := u.submit(idle, &reprisev1.JobSpec{Links: []string{"nobody"}})
	u.wantChain(u.await(&reprisev1.WhyRequest{Job: refused}), "input", `submission: no job serves "nobody"`)
	_, err = u.Inspect(t.Context(), &reprisev1.InspectRequest{Job: refused}, nil)
	u.wantError(err, connect.CodeInvalidArgument, "never ran")
}
