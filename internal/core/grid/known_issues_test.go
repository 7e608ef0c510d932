package grid_test

import (
	"crypto/sha256"
	"regexp"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// Her window works for a second, and waits 20 for a successor.
func TestAWaitThatIsRefundedCountsAsNoUse(t *testing.T) {
	knownbug.Fails(t, "her use is 2[01]")
	log := play(t, `> agent 1 agent_start{provider:"p" devices{name:"p/0" domain:DOMAIN_QUANTUM} terms{}}; submit ada
> cell 1 book{id:1 device:"p/0" duration:60s}
> 1s
> agent 1 handover{devices:"p/0" through:1s windows{cell:1 id:1 next_command:2 idle_since:1s}}
> 20s
> agent 1.1 agent_start{provider:"p" devices{name:"p/0" domain:DOMAIN_QUANTUM} terms{}}
> cell 1 release{ids:1}
> cell 1 book{id:2 device:"p/0" duration:1s queued{since:21s}}
`, false)
	use, err := time.ParseDuration(regexp.MustCompile(`researcher_use=(\S+)`).FindStringSubmatch(log)[1])
	if must(t, err); use > 2*time.Second {
		t.Errorf("her use is %v", use)
	}
}

// Ada's request cannot start before her quota's next period, so Bob's is the next to be served.
func TestAPlaceInTheQueueCountsNoRequestThatWaitsForQuota(t *testing.T) {
	knownbug.Fails(t, "his place is 2")
	c := newThrong(t, 1)
	c.seal(second)
	c.apply(quota("ada", hour, 24*hour))
	for _, owner := range []string{"cy", "ada", "bob"} {
		c.apply(submit(owner, "", program, new(reprisev1.JobSpec)))
	}
	c.apply(requests(model.CellOf(1, 0, lanes), book(1, "p/0", hour)), requests(model.CellOf(2, 0, lanes), bookAt(1, 10*hour, hour)))
	for job := model.JobID(2); job <= 3; job++ {
		c.apply(requests(model.CellOf(job, 0, lanes), joins(queued(2, "p/0", hour, c.now))))
		c.seal(second)
	}
	if hers, his := c.job(2).Queue, c.job(3).Queue; !hers.GetAtQuota() || his == nil {
		t.Fatalf("the places are %v and %v", hers, his)
	} else if his.Place != 1 {
		t.Errorf("his place is %d", his.Place)
	}
}

// Her identity provider has removed her on the first day, and nothing asks it.
func TestALeaversScheduleStopsWithinAWeek(t *testing.T) {
	knownbug.Fails(t, "her schedule has started")
	var daily journalpb.Control
	must(t, proto.Unmarshal(planned("ada", &reprisev1.JobSpec{Schedule: new(reprisev1.Timetable)}).Body, &daily))
	times := daily.GetSubmit().Plan.Times
	times.Seconds, times.Minutes, times.Hours = 1, 1, 1
	daily.Author = &reprisev1.Author{User: "ada", TokenId: "a"}
	p := newPlanner(t)
	p.step(control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Login{Login: &journalpb.LoginStep{
		Token:  &journalpb.Token{Id: "a", User: "ada", Hash: make([]byte, sha256.Size), Expires: int64(hour), Login: &journalpb.Login{Revision: 1, Confirmed: 1}},
		Person: &journalpb.Person{User: "ada", Issuer: "campus", Subject: "1"},
	}}}))
	p.step(control(journalSource, &daily))
	p.after(8 * 24 * hour)
	if p.step(); len(p.started()) > 0 {
		t.Errorf("her schedule has started %v", p.started())
	}
}
