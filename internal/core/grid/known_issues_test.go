package grid_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/test/knownbug"
)

// Nobody asks the identity provider about someone who never calls again.
func TestTheScheduleOfSomeoneWhoHasLeftStops(t *testing.T) {
	knownbug.Fails(t, "her schedule still starts jobs")
	var daily journalpb.Control
	must(t, proto.Unmarshal(planned("ada", &reprisev1.JobSpec{Schedule: new(reprisev1.Timetable)}).Body, &daily))
	times := daily.GetSubmit().Plan.Times
	times.Seconds, times.Minutes, times.Hours = 1, 1, 1
	p := newPlanner(t)
	p.step(control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Login{Login: &journalpb.LoginStep{
		Token:  &journalpb.Token{Id: "a", User: "ada", Hash: make([]byte, sha256.Size), Expires: int64(time.Hour), Login: &journalpb.Login{Revision: 1, Confirmed: 1}},
		Person: &journalpb.Person{User: "ada", Issuer: "campus", Subject: "1"},
	}}}), control(journalSource, &daily))
	p.after(model.Time(40 * 24 * time.Hour))
	if p.step(); len(p.started()) > 0 {
		t.Error("40 days after her last login, her schedule still starts jobs")
	}
}
