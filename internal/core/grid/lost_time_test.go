package grid_test

import (
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestAWindowLongerThanTheStatedAllowanceIsTakenBackAtAStatedTime(t *testing.T) {
	p, cell := newPlanner(t), model.CellOf(1, 0, lanes)
	p.step(agentStart(agentSource(1, 0), "p", 1), submit("ada", "", program, nil))
	p.step(requests(cell, book(1, "p/0", 2*grid.DefaultStated)))
	p.after(1000*ms, agentStart(agentSource(1, 1), "p", 1))
	rest := book(2, "p/0", 2*grid.DefaultStated-20_000*ms)
	rest.GetBook().At, rest.GetBook().Resume = int64(p.now+10_000*ms), &journalpb.Resume{Id: 1}
	p.apply(requests(cell, rest))
	p.want("granted from", decisionsOf(t, p.seal(10 * ms).Decisions[0])[0].GetGranted().GetStart(), rest.GetBook().At)
}

// Each job fails, and is refunded its window. The last one needs all of the quota.
func TestABookingThatNeedsVeryOldRefundsIsTheHeirOfTheirFaults(t *testing.T) {
	const jobs, batch, length = 21_000, 200, 100 * ms
	d := newDriver()
	d.apply(agentStart(agentSource(1, 0), "p", 2),
		control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Quota{Quota: &journalpb.Quota{Project: "ada", Allowance: int64(jobs * length)}}}))
	for id := model.JobID(1); id <= jobs; id++ {
		cell := model.CellOf(id, 0, lanes)
		d.apply(submit("ada", "", program, nil), requests(cell, book(1, "p/0", length)), crashes(uint64(id)), requests(cell, ended(stateFailed, nil)))
		if id%batch == 0 {
			d.seal(100 * ms)
		}
	}
	d.seal(3_600_000 * ms)
	d.reload(t)
	d.apply(submit("ada", "", program, nil), requests(model.CellOf(jobs+1, 0, lanes), book(1, "p/1", jobs*length)))
	outcome := d.seal(10 * ms)
	known := slices.DeleteFunc(outcome.Faults, func(f *reprisev1.Fault) bool { return !slices.Contains(f.Heirs, jobs+1) })
	if heirOf := len(known) + len(outcome.LateHeirs); heirOf != jobs {
		t.Errorf("it is the heir of %d faults, not %d", heirOf, jobs)
	}
}

// Her window works for a second, and waits 20 for a successor.
func TestAWaitThatIsRefundedCountsAsNoUse(t *testing.T) {
	log := play(t, `> agent 1 agent_start{provider:"p" devices{name:"p/0" domain:DOMAIN_QUANTUM} terms{}}; submit ada
> cell 1 book{id:1 device:"p/0" duration:60s}
> 1s
> agent 1 handover{devices:"p/0" through:1s windows{cell:1 id:1 next_command:2 idle_since:1s}}
> 20s
> agent 1.1 agent_start{provider:"p" devices{name:"p/0" domain:DOMAIN_QUANTUM} terms{}}
> cell 1 release{ids:1}
> cell 1 book{id:2 device:"p/0" duration:1s queued{since:21s}}
`, true)
	use, err := time.ParseDuration(regexp.MustCompile(`researcher_use=(\S+)`).FindStringSubmatch(log)[1])
	if must(t, err); use > 2*time.Second {
		t.Errorf("her use is %v", use)
	}
}
