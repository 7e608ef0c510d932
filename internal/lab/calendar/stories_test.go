package calendar_test

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// story is a grid with the quantum devices p/0, p/1 and q/0 and the analog a/0. Its times are seconds since it began.
type story struct {
	*journaltest.Journal
	t     *testing.T
	began model.Time
}

// tell plays a story. Afterwards it must replay from a checkpoint in its middle, and each of its faults must be contained.
func tell(t *testing.T, first rules.Set, play func(*story)) {
	t.Helper()
	t.Parallel()
	s := &story{Journal: journaltest.New(1, 1), t: t}
	s.Rules, s.began = first, s.Now()
	s.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 2)
	s.StartAgent("q", reprisev1.Domain_DOMAIN_QUANTUM, 1)
	s.StartAgent("a", reprisev1.Domain_DOMAIN_ANALOG, 1)
	play(s)
	s.start("zed", "sleep(1)", nil)
	s.pass(0.2)

	checkpoints, err := s.Checkpoints(t.Context())
	must(t, err)
	for _, from := range append(checkpoints[:len(checkpoints)-1], 0) {
		report, err := replay.Grid(t.Context(), s.Journal, replay.Options{From: from})
		if must(t, err); report.Divergence != nil {
			t.Fatalf("from epoch %d: %v", from, report.Divergence)
		}
	}
	for id, f := range s.Faults {
		for _, test := range []replay.Test{replay.KeepCrossings, replay.DeriveCrossings} {
			c, err := replay.WhatIf(t.Context(), s.Journal, id, replay.WhatIfOptions{Test: test})
			if must(t, err); !c.Contained() {
				t.Errorf("test %d without %v: breaches %v", test, f, c.Breaches())
			}
		}
	}
}

// start runs lines as a quantum process. T(t) gives a time as the story counts, and AT(t) the reverse.
func (s *story) start(owner, lines string, spec *reprisev1.JobSpec) model.JobID {
	s.t.Helper()
	source := fmt.Sprintf("def T(t): return t - %[1]f\ndef AT(t): return t + %[1]f\ndef work():\n  %s\n"+
		"def main(args):\n  spawn(work, domain='quantum', watch=True, supervisor=supervisor(restarts=args.get('restarts', 0)))\n  return recv(kind='exit').value\n",
		time.Duration(s.began).Seconds(), strings.ReplaceAll(lines, "\n", "\n  "))
	id, err := s.Submit(owner, source, spec)
	must(s.t, err)
	s.pass(0.1)
	return id
}

// pass lets time go by, with epochs as a cluster seals them, and a checkpoint at the end.
func (s *story) pass(seconds float64) {
	for end := s.Now() + model.Time(seconds*1e9); s.Now() < end; {
		next := s.Now() + journaltest.EpochLength
		if !s.Busy() && seconds > 0.5 {
			next = min(s.Now()+idleEpoch, end)
		}
		s.Step(next, next >= end)
	}
}

func (s *story) failFor(seconds float64, devices ...string) {
	s.Report(&journalpb.DevicesDown{Devices: devices, Until: int64(s.Now()) + int64(seconds*1e9)})
}

func (s *story) query(q *journalpb.Query) *journalpb.Answer { return s.Grid.Query(q) }

// wantCalendar compares a device's calendar with entries such as "granted 2 100-160", whose times are whole seconds.
func (s *story) wantCalendar(device string, want ...string) {
	s.t.Helper()
	var got []string
	for _, r := range s.query(&journalpb.Query{Kind: &journalpb.Query_Reservations{Reservations: &reprisev1.ListReservationsRequest{Device: device}}}).Reservations {
		began := time.Unix(0, int64(s.began))
		got = append(got, fmt.Sprintf("%s %d %d-%d", r.State, r.Job, r.Start.AsTime().Sub(began)/time.Second, r.End.AsTime().Sub(began)/time.Second))
	}
	if !slices.Equal(got, want) {
		s.t.Errorf("at %v, %s has %q, want %q", time.Duration(s.Now()-s.began), device, got, want)
	}
}

// wantResult compares what a job returned. Numbers are cut to whole seconds.
func (s *story) wantResult(job model.JobID, want string) {
	s.t.Helper()
	var got []any
	_ = json.Unmarshal([]byte(s.Jobs[job].Result.GetJson()), &got) // a job without a result fails below
	for i, v := range got {
		if number, ok := v.(float64); ok {
			got[i] = math.Floor(number)
		}
	}
	if fmt.Sprint(got) != want {
		s.t.Errorf("job %d is %v with %v %s, want %s", job, s.Jobs[job].State, got, s.Jobs[job].Error, want)
	}
}

func (s *story) wantHeirs(want ...uint64) {
	s.t.Helper()
	var got []uint64
	for _, f := range s.Faults {
		got = append(got, f.Heirs...)
	}
	if slices.Sort(got); !slices.Equal(slices.Compact(got), want) {
		s.t.Errorf("the heirs are %v, want %v", got, want)
	}
}

func (s *story) setQuota(seconds int64) {
	s.Control(&journalpb.Control{Kind: &journalpb.Control_Quota{Quota: &journalpb.Quota{Project: "lab", Members: []string{"ada", "bob"}, Allowance: seconds * 1e9}}})
}

func (s *story) wantUsed(seconds int64) {
	s.t.Helper()
	if used := s.query(&journalpb.Query{Kind: &journalpb.Query_Usage{}}).Usage[0].Used; (used+5e8)/1e9 != seconds {
		s.t.Errorf("at %v the lab has used %v, want %d s", time.Duration(s.Now()-s.began), time.Duration(used), seconds)
	}
}

var (
	present = rules.Latest()
	inLab   = &reprisev1.JobSpec{Project: "lab"}
	aborts  = &reprisev1.JobSpec{OnFault: reprisev1.OnFault_ON_FAULT_ABORT}
)

const stay = "\nrecv(kind='finish')"

func TestAFarBookingOutlivesShortOutagesAndRestarts(t *testing.T) {
	tell(t, present, func(s *story) {
		job := s.start("ada", "book('p/0', 3600, at=AT(259200))"+stay, aborts)
		s.Fail("p/0")
		s.pass(7)
		s.start("bob", "book('p/0', 60, at=AT(1000))"+stay, aborts)
		s.wantCalendar("p/0", "granted 2 1000-1060", "granted 1 259200-262800")
		s.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 2)
		s.pass(1)
		s.wantCalendar("p/0", "granted 2 1000-1060", "granted 1 259200-262800")
		if faults := s.Jobs[job].Faults; len(faults) > 0 {
			t.Errorf("the job is in the scopes %v", faults)
		}
	})
}

func TestALastingOutageTakesWindowsAsItReachesThem(t *testing.T) {
	tell(t, present, func(s *story) {
		for range 4 {
			s.start("ada", "run(book('p/0', 20), 'x')"+stay, aborts)
		}
		s.Fail("p/0")
		s.pass(30)
		// The freed time must not draw the rest of the queue into the outage.
		s.wantCalendar("p/0", "freed 0 0-40", "granted 3 40-60", "granted 4 60-80")
		s.Restore("p/0")
		s.pass(1)
		s.wantCalendar("p/0", "granted 3 30-50", "granted 4 60-80")
		s.pass(20)
		s.wantCalendar("p/0", "granted 4 50-70")
	})
}

func TestAStatedOutageRevokesItsSpanAndAnEarlyReturnGivesTheRestBack(t *testing.T) {
	tell(t, present, func(s *story) {
		s.setQuota(300)
		job := s.start("ada", "w = [book('p/0', 100, at=AT(t)) for t in (10, 500, 5000)]\nrevoked = recv(kind='fault').value.revoked\n"+
			"down = run(w[1], 'x').error\nsleep(40)\nreturn len(revoked), down, run(w[0], 'x').ok, T(refresh(w[0]).start), T(refresh(w[0]).end)", inLab)
		s.failFor(1000, "p/0")
		s.pass(30)
		s.wantCalendar("p/0", "revoked 1 10-110", "down 0 30-1000", "revoked 1 500-600", "granted 1 5000-5100")
		s.wantUsed(100)
		s.Restore("p/0")
		s.pass(1)
		s.wantCalendar("p/0", "granted 1 30-110", "granted 1 500-600", "granted 1 5000-5100")
		s.wantUsed(280)
		s.pass(12)
		s.wantResult(job, "[2 revoked true 30 110]")
	})
}

func TestAnOutageForGoodGivesNothingBack(t *testing.T) {
	tell(t, present, func(s *story) {
		s.start("ada", "book('p/0', 100)\nbook('p/0', 100, at=AT(5000))"+stay, nil)
		s.Report(&journalpb.DevicesDown{Devices: []string{"p/0"}, ForGood: true})
		s.pass(1)
		s.Restore("p/0")
		s.pass(1)
		s.wantCalendar("p/0", "freed 0 0-100", "freed 0 5000-5100")
	})
}

const yearAndABug = "for _ in range(52): book('p/0', 7 * 86400)\nsleep(5)\nreturn 1 // 0"

func TestAFailedJobsTimeGoesToThoseWhoWaitAndThoseWhoCome(t *testing.T) {
	tell(t, present, func(s *story) {
		// Only stated times leave no gaps, and a year of those takes an operator's leave.
		s.Control(&journalpb.Control{Kind: &journalpb.Control_Allotment{Allotment: &journalpb.Allotment{Name: "ada", Stated: int64(365 * day)}}})
		s.start("ada", "end = None\nfor _ in range(52): end = book('p/0', 7 * 86400, at=end).end\nsleep(5)\nreturn 1 // 0", nil)
		s.pass(2)
		waiter := s.start("bob", "w = book('p/0', 10)\nrun(w, 'x')\nreturn T(w.start) // 86400, T(now()), T(refresh(w).end)", nil)
		s.start("bob", "run(book('p/0', 10, movable=False), 'x')", nil)
		s.start("bob", "book('p/0', 10)"+stay, nil)
		s.pass(6)
		s.wantResult(waiter, "[364 6 16]")
		newcomer := s.start("cy", "return [T(book('p/0', 10).start)]", nil)
		apart := s.start("cy", "return [T(book('p/0', 10).start) // 86400]", &reprisev1.JobSpec{NoFreedTime: true})
		s.pass(0.2)
		s.wantResult(newcomer, "[8]")
		s.wantResult(apart, "[364]")
		s.wantHeirs(uint64(waiter), uint64(newcomer))
	})
}

func TestAWindowStaysIfItsPartHasPlannedAroundIt(t *testing.T) {
	tell(t, present, func(s *story) {
		s.start("ada", "book('p/0', 100)\nsleep(1)", nil)
		s.start("bob", "w = book('p/0', 10)\nbook('p/1', 10, at=w.start)\nrun(w, 'x')", nil)
		s.start("cy", "run(book('p/0', 20), 'x')"+stay, nil)
		s.pass(3)
		s.wantCalendar("p/0", "granted 3 1-21", "granted 2 100-110")
	})
}

func TestRefundedQuotaMakesAnHeirOnlyOfWhoeverNeedsIt(t *testing.T) {
	tell(t, present, func(s *story) {
		s.setQuota(100)
		s.start("ada", "book('p/0', 80)\nreturn 1 // 0", inLab)
		s.pass(0.2)
		s.wantUsed(0)
		s.start("bob", "book('p/1', 15)"+stay, inLab)
		apart := s.start("bob", "return [book('p/1', 15).error]", &reprisev1.JobSpec{Project: "lab", NoFreedTime: true})
		heir := s.start("bob", "book('p/1', 15)"+stay, inLab)
		s.wantResult(apart, "[quota]")
		s.wantHeirs(uint64(heir))
		s.wantUsed(30)
	})
}

func TestAWindowThatPassesWhileItsDeviceIsDownCostsNothing(t *testing.T) {
	tell(t, present, func(s *story) {
		s.setQuota(100)
		s.start("ada", "book('p/0', 5)"+stay, inLab)
		s.Fail("p/0")
		late := s.start("bob", "w = book('p/0', 10)\nreturn T(w.start), T(w.end)", inLab)
		s.pass(20)
		s.wantUsed(0)
		s.Restore("p/0")
		s.pass(1)
		s.wantResult(late, "[20 30]")
	})
}

func TestTheHolderGetsTheRestOfItsWindowAheadOfTheQueue(t *testing.T) {
	const again = "\nreturn w.device, T(w.start), T(w.end)"
	for name, c := range map[string]struct{ lines, args, want string }{
		"books again":        {lines: "book('p/0', 60)\nrecv(kind='fault')\nw = book('p/0', 60)" + again, want: "[p/0 13 60]"},
		"releases and books": {lines: "w = book('p/0', 60)\nrecv(kind='fault')\nrelease(w)\nw = book('p/0', 60)" + again, want: "[p/0 13 60]"},
		"books the domain":   {lines: "book('quantum', 60)\nrecv(kind='fault')\nw = book('quantum', 60)" + again, want: "[p/0 13 60]"},
		"states the time":    {lines: "book('p/0', 59, at=AT(1))\nrecv(kind='fault')\nw = book('p/0', 59, at=AT(1))" + again, want: "[p/0 13 60]"},
		"needs all of it":    {lines: "book('p/0', 60)\nrecv(kind='fault')\nw = book('p/0', 60, at_least=60)\nreturn [w.end - w.start + 0.5]", want: "[60]"},
		"keeps its handle":   {lines: "w = book('p/0', 60)\nrecv(kind='fault')\nwhile not run(w, 'x').ok: sleep(0.1)\nw = refresh(w)" + again, want: "[p/0 13 60]"},
		"is restarted": {
			lines: "w = book('quantum', 60)\nif T(now()) < 5:\n  recv(kind='fault')\n  fail('lost')" + again, args: `{"restarts": 3}`, want: "[p/0 13 60]",
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, present, func(s *story) {
				holder := s.start("ada", c.lines, &reprisev1.JobSpec{ArgsJson: c.args})
				for _, device := range []string{"p/0", "p/1", "q/0"} {
					s.start("bob", "run(book('"+device+"', 600), 'x')"+stay, nil)
				}
				s.pass(9.7)
				s.Fail("p/0")
				s.pass(3)
				s.Restore("p/0")
				s.pass(2)
				s.wantResult(holder, c.want)
			})
		})
	}
}

func TestADomainRequestLeavesADeviceThatStaysDown(t *testing.T) {
	const lines = "book('quantum', 3600)\nrecv(kind='fault')\nw = book('quantum', 3600)\nreturn w.device, T(now()), T(w.start)"
	for busyFor, want := range map[int]string{1: "[q/0 2 2]", 30: "[q/0 17 30]"} {
		t.Run(fmt.Sprint(busyFor), func(t *testing.T) {
			tell(t, present, func(s *story) {
				job := s.start("ada", lines, nil)
				s.start("bob", fmt.Sprintf("book('q/0', %d)", busyFor)+stay, nil)
				s.pass(2)
				s.Fail("p/0", "p/1")
				s.pass(25)
				s.wantResult(job, want)
			})
		})
	}
}

func TestADomainRequestTakesTheFirstDeviceToReturn(t *testing.T) {
	tell(t, present, func(s *story) {
		s.Fail("p/0", "p/1")
		s.Fail("q/0")
		job := s.start("ada", "w = book('quantum', 60)\nreturn w.device, T(now())", nil)
		s.pass(1.2)
		s.Restore("q/0")
		s.pass(3)
		s.wantResult(job, "[q/0 1]")
	})
}

func TestAnAgentRestartCostsAWindowOnlyTheTimeThatItsPredecessorMayUse(t *testing.T) {
	tell(t, present, func(s *story) {
		s.start("ada", "book('p/0', 60)"+stay, nil)
		s.start("bob", "run(book('p/0', 20), 'x')"+stay, nil)
		s.pass(10)
		s.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 2)
		s.pass(0.3)
		s.wantCalendar("p/0", "freed 0 10-15", "granted 1 15-60", "granted 2 60-80")
	})
}

func TestDevicesAreBookedTogetherOrNotAtAll(t *testing.T) {
	tell(t, present, func(s *story) {
		s.start("ada", "book('p/0', 20)\nbook('a/0', 20, at=AT(25))\nbook('p/0', 20, at=AT(50))"+stay, nil)
		const both = "\nreturn [T(w.start) for w in ws] + [w.device for w in ws]"
		pair := s.start("bob", "ws = book(['p/0', 'a/0'], 10)"+both, nil)
		s.wantResult(pair, "[70 70 p/0 a/0]")
		three := s.start("bob", "ws = book(['quantum', 'quantum', 'p/1'], 10)"+both, nil)
		s.wantResult(three, "[20 20 20 p/0 q/0 p/1]")

		s.setQuota(15)
		refused := s.start("bob", "tries = [book(['p/1', 'a/0'], 5, at=AT(30)), book(['analog', 'analog'], 5), book(['p/1', 'q/0'], 10)]\n"+
			"sleep(0.3)\nreturn [w.error for ws in tries for w in ws]", inLab)
		s.pass(0.2)
		s.wantCalendar("p/1")
		s.pass(0.3)
		s.wantResult(refused, "[time_taken time_taken no_such_device no_such_device quota quota]")

		s.Fail("p/1")
		dodging, waiting := s.start("cy", "ws = book(['quantum', 'analog'], 2)"+both, nil), s.start("cy", "ws = book(['a/0', 'p/1'], 2)"+both, nil)
		s.pass(3)
		s.wantResult(dodging, "[0 0 q/0 a/0]")
		s.Restore("p/1")
		s.pass(1)
		s.wantResult(waiting, "[4 4 a/0 p/1]")
	})
}

func TestBadListsOfDevicesAreRefused(t *testing.T) {
	tell(t, present, func(s *story) {
		for call, want := range map[string]string{
			"book([], 1)": "from 1 to 16, not 0", "book(['p/0', 'p/0'], 1)": "names p/0 twice", "book(['p/0', 7], 1)": "must be a string",
			"book(['p/0'], 1, wait=False)": "leave out wait", "book(['quantum'] * 17, 1)": "not 17",
		} {
			if job := s.start("ada", call, nil); !strings.Contains(s.Jobs[job].Error, want) {
				t.Errorf("%s: %q", call, s.Jobs[job].Error)
			}
		}
	})
}

func TestAnUpgradeFreesWhatTheFirstRulesStranded(t *testing.T) {
	tell(t, rules.Set{}, func(s *story) {
		s.start("ada", yearAndABug, nil)
		s.pass(7)
		waiter := s.start("bob", "run(book('p/0', 10), 'x')\nreturn [T(now())]", nil)
		s.Fail("p/1")
		joiner := s.start("bob", "return [T(book('p/1', 10).start)]", nil)
		s.pass(3)
		s.wantResult(waiter, "[]")
		s.Rules = present
		s.pass(0.5)
		s.wantCalendar("p/0", "freed 0 10-31449600")
		s.wantResult(waiter, "[10]")
		s.pass(0.5)
		s.Restore("p/1")
		newcomer := s.start("cy", "return [T(book('p/0', 10).start)]", nil)
		s.pass(0.3)
		s.wantResult(joiner, "[11]")
		s.wantResult(newcomer, "[11]")
		s.wantHeirs(uint64(waiter), uint64(newcomer))
	})
}
