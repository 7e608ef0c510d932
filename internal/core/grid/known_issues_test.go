package grid_test

import (
	"crypto/sha256"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/test/knownbug"
)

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
