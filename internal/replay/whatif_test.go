package replay_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

var bothTests = []replay.Test{replay.KeepCrossings, replay.DeriveCrossings}

func whatIf(t *testing.T, j *journaltest.Journal, fault *reprisev1.Fault, test replay.Test) *replay.Containment {
	t.Helper()
	from := (model.Epoch(fault.Epoch) - 1) / j.CheckpointEvery * j.CheckpointEvery
	c, err := replay.WhatIf(context.Background(), j, fault.Id, replay.WhatIfOptions{Test: test, From: from})
	must(t, err)
	return c
}

func firstFault(j *journaltest.Journal) *reprisev1.Fault {
	return j.Faults[slices.Min(slices.Collect(maps.Keys(j.Faults)))]
}

func TestEveryFaultIsContained(t *testing.T) {
	excuses, reasons := map[string]bool{}, map[reprisev1.Reason]bool{}
	for seed := range uint64(3) {
		j := eventful(t, 20+seed)
		for _, fault := range j.Faults {
			reasons[fault.Reason] = true
			for _, test := range bothTests {
				c := whatIf(t, j, fault, test)
				if !c.Contained() || len(c.Changed) == 0 {
					t.Fatalf("seed %d, test %d, %v:\n%d compared, %d changed, breaches %v", seed, test, fault, c.Compared, len(c.Changed), c.Breaches())
				}
				for _, change := range c.Changed {
					excuses[change.Excuse] = true
					if test == replay.KeepCrossings && change.Excuse == "exposed" {
						t.Fatalf("test 1 excused %v", change)
					}
				}
			}
		}
	}
	if len(excuses) != 4 || len(reasons) != 3 {
		t.Errorf("the journals gave only the excuses %v, for the faults %v", excuses, reasons)
	}
}

func TestLargeOutageIsContained(t *testing.T) {
	j := journaltest.New(30, 3)
	j.ResultsPerEpoch, j.CheckpointEvery = 1, 10
	w := &journaltest.Workload{Slots: 2400, Devices: 4, Hops: 1, Churn: 0.5}
	must(t, w.Start(j))
	must(t, w.Run(12))
	devices := []string{"b/0", "b/1", "b/2", "b/3"}
	j.Report(&journalpb.DevicesDown{Devices: devices, ForGood: true})
	must(t, w.Run(15))
	j.Restore(devices...)
	must(t, w.Run(25))
	fault := firstFault(j)
	for _, test := range bothTests {
		if c := whatIf(t, j, fault, test); fault.Revoked < 3000 || c.Compared < 1600 || !c.Contained() {
			t.Errorf("test %d: %d revoked, %d compared, breaches %v", test, fault.Revoked, c.Compared, c.Breaches())
		}
	}
}

// The plant stands for any leak: one outsider did something that it would not have done without the fault.
func TestBothTestsCanFail(t *testing.T) {
	j := eventful(t, 31)
	fault := firstFault(j)
	epoch := model.Epoch(fault.Epoch) + 30
	digests := j.Lanes[1].Digests[epoch]
	i := slices.IndexFunc(digests, func(d model.CellDigest) bool { return j.Jobs[d.Cell.Job()].Spec.Group == "c" })
	digests[i].Digest[0]++
	want := replay.Change{Job: digests[i].Cell.Job(), Epoch: epoch}
	for _, test := range bothTests {
		if c := whatIf(t, j, fault, test); c.Contained() || !slices.Contains(c.Breaches(), want) {
			t.Errorf("test %d: breaches %v, want %v", test, c.Breaches(), want)
		}
	}
}

func TestJoiningLaterExcusesNothingEarlier(t *testing.T) {
	j := journaltest.New(32, 1)
	j.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 1)
	j.Fail("p/0")
	id, err := j.Submit("ada", "def main(args):\n  sleep(0.2)\n  book('p/0', 0.1)\n", &reprisev1.JobSpec{})
	must(t, err)
	j.Run(40)
	fault := firstFault(j)
	c := whatIf(t, j, fault, replay.KeepCrossings)
	if len(c.Changed) != 1 || c.Changed[0].Excuse != "joined" || c.Contained() {
		t.Fatalf("with no outsider to compare: %+v", c)
	}
	j.Lanes[1].Digests[1][0].Digest[0]++
	if got := whatIf(t, j, fault, replay.KeepCrossings).Breaches(); !slices.Equal(got, []replay.Change{{Job: id, Epoch: 1}}) {
		t.Fatalf("breaches %v", got)
	}
}

// A fault makes one job book again, which uses up a quota that a job on another device needs.
func TestSharedQuotaIsAnExposurePath(t *testing.T) {
	j := journaltest.New(33, 1)
	j.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 3)
	j.Control(&journalpb.Control{Kind: &journalpb.Control_Quota{Quota: &journalpb.Quota{Project: "ada", Allowance: 3e9}}})
	for _, job := range [][2]string{
		{"ada", "book('p/0', 1.0)\n  recv(kind='fault')\n  book('p/2', 2.5)\n  recv(kind='finish')"},
		{"ada", "sleep(0.4)\n  emit('ok', book('p/1', 1.0).ok)"},
		{"bob", "sleep(0.4)\n  emit('ok', book('p/1', 1.0, at=now()+5).ok)"},
		{"bob", "sleep(0.4)"},
	} {
		_, err := j.Submit(job[0], "def main(args):\n  "+job[1]+"\n", &reprisev1.JobSpec{})
		must(t, err)
	}
	j.Run(10)
	j.Fail("p/0")
	j.Run(50)
	for test, want := range map[replay.Test]int{replay.KeepCrossings: 1, replay.DeriveCrossings: 2} {
		if c := whatIf(t, j, firstFault(j), test); !c.Contained() || len(c.Changed) != want {
			t.Errorf("test %d: %+v", test, c)
		}
	}
}

// A fault ends job 1 while its device runs, so its agent must confirm, which it does late. Job 2 then books another of that agent's devices.
func TestAnAgentsDelayIsNoPathForAFault(t *testing.T) {
	j := journaltest.New(35, 1)
	j.ResultsPerEpoch = 1
	j.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 3)
	for _, job := range [][2]string{
		{"ada", "book('p/0', 5.0)\n  book('p/1', 5.0)\n  recv(kind='finish')"},
		{"bob", "sleep(0.7)\n  emit('start', book('p/2', 0.02, movable=True).start)"},
	} {
		_, err := j.Submit(job[0], "def main(args):\n  "+job[1]+"\n", &reprisev1.JobSpec{OnFault: reprisev1.OnFault_ON_FAULT_ABORT})
		must(t, err)
	}
	j.Run(30)
	j.Fail("p/0")
	j.Run(15)
	epoch, sealed := j.Epoch(), j.Now()
	j.Run(15)
	j.Confirm("p", epoch, sealed)
	j.Run(50)
	for _, test := range bothTests {
		if c := whatIf(t, j, firstFault(j), test); !c.Contained() || len(c.Changed) != 1 {
			t.Errorf("test %d: %+v", test, c.Changed)
		}
	}
}

// Job 1 is in the fault's scope, and leaves the project x for y after its first booking. Job 2 books under x, and job 3 under y.
func TestAQuotaIsAnExposurePathWhileItPaysForAWindow(t *testing.T) {
	const lose = "book('p/0', 1.0, at=now()+600)\n  "
	for name, c := range map[string]struct {
		program  string
		policy   reprisev1.OnFault
		changed  []model.JobID
		compared int
	}{
		"it releases what x paid for": {
			program: "far = book('p/1', 9.0, at=now()+900)\n  sleep(0.2)\n  " + lose + "recv(kind='fault')\n  release(far)", changed: []model.JobID{1, 2}, compared: 1,
		},
		"it would have booked under y": {
			program: lose + "sleep(1)\n  book('p/1', 9.0, at=now()+900)", policy: reprisev1.OnFault_ON_FAULT_ABORT, changed: []model.JobID{1, 3}, compared: 1,
		},
		"it has nothing left from x": {program: "book('p/1', 0.01)\n  sleep(0.2)\n  " + lose, changed: []model.JobID{1}, compared: 2},
	} {
		j := journaltest.New(34, 1)
		j.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 4)
		setQuota := func(project string, members ...string) {
			j.Control(&journalpb.Control{Kind: &journalpb.Control_Quota{Quota: &journalpb.Quota{Project: project, Members: members, Allowance: 11e9}}})
		}
		setQuota("x", "ada", "bob")
		setQuota("y", "ada", "cy")
		for _, job := range [][2]string{{"ada", c.program}, {"bob", "sleep(1.5)\n  book('p/2', 5.0)"}, {"cy", "sleep(1.5)\n  book('p/3', 5.0)"}, {"zed", "pass"}} {
			_, err := j.Submit(job[0], "def main(args):\n  "+job[1]+"\n  recv(kind='finish')\n", &reprisev1.JobSpec{OnFault: c.policy})
			must(t, err)
		}
		j.CheckpointEvery = 10
		j.Run(10)
		setQuota("x", "bob")
		j.Run(45)
		j.Report(&journalpb.DevicesDown{Devices: []string{"p/0"}, ForGood: true})
		j.Run(150)
		for _, from := range []model.Epoch{0, 50} {
			got, err := replay.WhatIf(t.Context(), j, firstFault(j).Id, replay.WhatIfOptions{Test: replay.DeriveCrossings, From: from})
			must(t, err)
			same := slices.EqualFunc(got.Changed, c.changed, func(change replay.Change, id model.JobID) bool { return change.Job == id })
			if !got.Contained() || !same || got.Compared != c.compared {
				t.Errorf("%s, from epoch %d: %d compared, and changes %v", name, from, got.Compared, got.Changed)
			}
		}
	}
}

// A fault moves a service's answer to a caller that has ended, and whose cell logs that it rejects it.
func TestAnswerReachesAnEndedCaller(t *testing.T) {
	const service = "book('p/0', 5.0)\n  m = recv(kind='call')\n  %s\n  reply(m.origin, 1)\n  recv(kind='finish')"
	for name, delay := range map[string]string{
		"sooner": "recv(timeout=0.6, kind='fault')",
		"later":  "if recv(timeout=0.6, kind='fault') != None: sleep(0.6)",
	} {
		// With the shorter interval, the caller ends before the replay's checkpoint.
		for _, every := range []model.Epoch{30, 100} {
			t.Run(fmt.Sprint(name, every), func(t *testing.T) {
				j := journaltest.New(35, 1)
				j.CheckpointEvery, j.Lateness = every, 0
				j.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 1)
				links := &reprisev1.JobSpec{Links: []string{"s"}}
				submitMain(t, j, fmt.Sprintf(service, delay), &reprisev1.JobSpec{Serves: "s"})
				caller := submitMain(t, j, "request('s', 1)\n  sleep(0.05)", links)
				silent := submitMain(t, j, "pass", links)
				submitMain(t, j, "sleep(5)", &reprisev1.JobSpec{})
				j.Run(35)
				if j.Jobs[caller].EndEpoch == 0 {
					t.Fatal("the caller has not ended")
				}
				j.Fail("p/0")
				j.Run(5)
				j.Send(silent, 0, model.Item{})
				j.Run(80)
				c := whatIf(t, j, firstFault(j), replay.DeriveCrossings)
				if !c.Contained() || excuseOf(c, caller) != "exposed" {
					t.Fatalf("changes %v", c.Changed)
				}

				// The link alone excuses nothing once a job has ended.
				digests := j.Lanes[1].Digests[41]
				digests[slices.IndexFunc(digests, func(d model.CellDigest) bool { return d.Cell.Job() == silent })].Digest[0]++
				got := whatIf(t, j, firstFault(j), replay.DeriveCrossings).Breaches()
				if !slices.Equal(got, []replay.Change{{Job: silent, Epoch: 41}}) {
					t.Fatalf("breaches %v", got)
				}
			})
		}
	}
}

// When a caller strays, its calls that are under way arrive at the next marker, though the service has ended.
func TestCallReachesAnEndedService(t *testing.T) {
	reached := 0
	for seed := range uint64(20) {
		j := journaltest.New(seed, 1)
		j.Lateness = 0
		j.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 1)
		service := submitMain(t, j, "sleep(0.2)", &reprisev1.JobSpec{Serves: "s"})
		submitMain(t, j, "book('p/0', 5.0)\n  for _ in range(200):\n    request('s', 1)\n    sleep(0.01)", &reprisev1.JobSpec{Links: []string{"s"}})
		submitMain(t, j, "sleep(5)", &reprisev1.JobSpec{})
		j.Run(15)
		for j.Lateness = 0.95; j.Jobs[service].EndEpoch == 0; {
			j.Run(1)
		}
		j.Fail("p/0")
		j.Run(60)
		c := whatIf(t, j, firstFault(j), replay.DeriveCrossings)
		if !c.Contained() {
			t.Errorf("seed %d: breaches %v", seed, c.Breaches())
		}
		if excuseOf(c, service) == "exposed" {
			reached++
		}
	}
	if reached == 0 {
		t.Error("no call was under way at the fault")
	}
}

func submitMain(t *testing.T, j *journaltest.Journal, body string, spec *reprisev1.JobSpec) model.JobID {
	t.Helper()
	id, err := j.Submit("ada", "def main(args):\n  "+body+"\n", spec)
	must(t, err)
	return id
}

// excuseOf returns the excuse of a job that changed.
func excuseOf(c *replay.Containment, job model.JobID) string {
	for _, change := range c.Changed {
		if change.Job == job {
			return change.Excuse
		}
	}
	return ""
}

func TestWhatIfNeedsItsFault(t *testing.T) {
	j := eventful(t, 34)
	for _, c := range []struct {
		fault uint64
		from  model.Epoch
	}{{1, 0}, {firstFault(j).Id, 40}} {
		_, err := replay.WhatIf(t.Context(), j, c.fault, replay.WhatIfOptions{Test: replay.KeepCrossings, From: c.from})
		if err == nil || !strings.Contains(err.Error(), "did not arise") {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

// A joint booking that a fault stops holds time on its other devices until its part answers. That delays a job which books one just then.
func TestAStoppedJointBookingIsAnExposurePath(t *testing.T) {
	exposed := false
	for seed := range uint64(12) {
		j := journaltest.New(seed, 1)
		j.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 2)
		submitMain(t, j, "book('p/0', 1.0)\n  recv(kind='fault')\n  book(['p/0', 'p/1'], 5.0)", &reprisev1.JobSpec{})
		neighbour := submitMain(t, j, "sleep(0.11)\n  book('p/1', 5.0)", &reprisev1.JobSpec{})
		submitMain(t, j, "sleep(1)", &reprisev1.JobSpec{}) // a bystander, so that something is compared
		j.Run(10)
		j.Fail("p/0")
		j.Run(30)
		c := whatIf(t, j, firstFault(j), replay.DeriveCrossings)
		if exposed = exposed || excuseOf(c, neighbour) == "exposed"; !c.Contained() {
			t.Errorf("seed %d: %+v", seed, c.Changed)
		}
	}
	if !exposed {
		t.Error("the neighbour never met the stopped booking")
	}
}
