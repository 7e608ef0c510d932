package grid_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Nobody asks the identity provider about someone who never calls again.
func TestTheScheduleOfSomeoneWhoHasLeftStops(t *testing.T) {
	const day = 24 * time.Hour
	hash := make([]byte, sha256.Size)
	logIn := func(id string, at time.Duration) model.Input {
		return control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Login{Login: &journalpb.LoginStep{
			Token:  &journalpb.Token{Id: id, User: "ada", Hash: hash, Expires: int64(at + time.Hour), Login: &journalpb.Login{Revision: 1, Confirmed: 1}},
			Person: &journalpb.Person{User: "ada", Issuer: "campus", Subject: "1"},
		}}})
	}
	plain := control(journalSource, &journalpb.Control{Kind: &journalpb.Control_GrantToken{GrantToken: &journalpb.Token{Id: "plain", User: "ada", Hash: hash}}})
	logOut := control(journalSource, &journalpb.Control{Kind: &journalpb.Control_RevokeToken{RevokeToken: "a"}})
	for name, c := range map[string]struct {
		submittedBy string
		then        []model.Input
		away        time.Duration
		runs        bool
	}{
		"she has left":               {"a", nil, 40 * day, false},
		"she is on leave":            {"a", nil, 29 * day, true},
		"she has logged out":         {"a", []model.Input{logOut}, 29 * day, true},
		"she has logged in again":    {"a", []model.Input{logIn("b", 39*day)}, 40 * day, true},
		"a plain token submitted it": {"plain", nil, 40 * day, true},
	} {
		var daily journalpb.Control
		must(t, proto.Unmarshal(planned("ada", &reprisev1.JobSpec{Schedule: new(reprisev1.Timetable)}).Body, &daily))
		times := daily.GetSubmit().Plan.Times
		times.Seconds, times.Minutes, times.Hours = 1, 1, 1
		daily.Author = &reprisev1.Author{User: "ada", TokenId: c.submittedBy}
		p := newPlanner(t)
		p.step(logIn("a", 0))
		p.step(plain, control(journalSource, &daily))
		p.step(c.then...)
		p.after(model.Time(c.away))
		if p.step(); len(p.started()) > 0 != c.runs {
			t.Errorf("%s, and her schedule has started %v", name, p.started())
		}
	}
}
