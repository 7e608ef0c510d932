package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/signon/signontest"
	"github.com/reprise-grid/reprise/internal/cli/login"
	"github.com/reprise-grid/reprise/internal/core/bearer"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

func everySecond() *reprisev1.SubmitRequest {
	times := &reprisev1.Timetable{Cron: "* * * * * *", TimeZone: "UTC", Overlap: true}
	return &reprisev1.SubmitRequest{Source: "def main(args): return 1", Spec: &reprisev1.JobSpec{Schedule: times}}
}

func TestAPlainTokenHasALoginsProjectsOnlyWhileThatIsValid(t *testing.T) {
	c, ctx := startCampus(t, time.Hour), t.Context()
	ada := c.logIn("ada", "chem")
	plain := c.client(call(t, c.operator, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: "ada"}).Token, c.endpoints...)
	shared := must(c.operator.Submit(ctx, &reprisev1.SubmitRequest{Source: echoProgram, Spec: &reprisev1.JobSpec{ReadableBy: []string{"project:chemistry"}}}))
	charging := func() *reprisev1.SubmitRequest {
		return &reprisev1.SubmitRequest{Source: echoProgram, Spec: &reprisev1.JobSpec{Project: "chemistry"}}
	}
	must(plain.Job(ctx, shared.Id))
	must(plain.Submit(ctx, charging()))

	must(client.CallSignOn(ctx, ada, client.SignOn.LogOut, &reprisev1.LogOutRequest{Token: ada.Config().Token}))
	refused(t, connect.CodeNotFound, plain, client.API.GetJob, &reprisev1.GetJobRequest{Job: shared.Id})
	refused(t, connect.CodePermissionDenied, plain, client.API.Submit, charging())

	quota := &reprisev1.Quota{Project: "chemistry", Members: []string{"ada"}, Allowance: durationpb.New(time.Hour)}
	call(t, c.operator, client.API.SetQuota, &reprisev1.SetQuotaRequest{Quota: quota})
	must(plain.Job(ctx, shared.Id))
	must(plain.Submit(ctx, charging()))
}

func TestTheLastLogoutTakesAProjectsResultsFromWaitingJobs(t *testing.T) {
	c, ctx := startCampus(t, time.Hour), t.Context()
	ada, bob := c.logIn("ada", "chem"), c.logIn("bob", "chem")
	plain, _ := c.researcher("ada")
	shared := must(c.operator.Submit(ctx, &reprisev1.SubmitRequest{Source: echoProgram, Spec: &reprisev1.JobSpec{ReadableBy: []string{"project:chemistry"}}}))
	waiting := func(by *client.Client) uint64 {
		return must(by.Submit(ctx, &reprisev1.SubmitRequest{Source: "def main(args): return 1", Spec: &reprisev1.JobSpec{After: []uint64{shared.Id}, AfterAny: true}})).Id
	}
	want := map[uint64]reprisev1.JobState{
		waiting(ada): reprisev1.JobState_JOB_STATE_REFUSED, waiting(plain): reprisev1.JobState_JOB_STATE_REFUSED, waiting(bob): reprisev1.JobState_JOB_STATE_SUCCEEDED,
	}
	c.logIn("bob", "chem")
	for _, api := range []*client.Client{ada, bob} {
		must(client.CallSignOn(ctx, api, client.SignOn.LogOut, &reprisev1.LogOutRequest{Token: api.Config().Token}))
	}
	call(t, c.operator, client.API.Cancel, &reprisev1.CancelRequest{Job: shared.Id})
	for job, state := range want {
		if got := must(c.operator.Wait(ctx, job)).State; got != state {
			t.Errorf("job %d is %v, want %v", job, got, state)
		}
	}
}

// Nor does any other project pay, so a member cannot escape a quota by logging out.
func TestASilentLeaversPlainTokenChargesNoProject(t *testing.T) {
	c := startCampus(t, time.Hour)
	ada := c.logIn("ada", "chem")
	plain, _ := c.researcher("ada")
	limit := func(members ...string) {
		quota := &reprisev1.Quota{Project: "chemistry", Members: members, Allowance: durationpb.New(time.Hour)}
		call(t, c.operator, client.API.SetQuota, &reprisev1.SetQuotaRequest{Quota: quota})
	}
	wantPayer := func(want string) {
		t.Helper()
		if got := submit(t, plain, echoProgram).Spec.Project; got != want {
			t.Errorf("her job is charged to %q, want %q", got, want)
		}
	}
	must(client.CallSignOn(t.Context(), ada, client.SignOn.LogOut, &reprisev1.LogOutRequest{Token: ada.Config().Token}))
	wantPayer("")
	limit()
	for _, project := range []string{"", "ada", "chemistry"} {
		refused(t, connect.CodePermissionDenied, plain, client.API.Submit, &reprisev1.SubmitRequest{Source: echoProgram, Spec: &reprisev1.JobSpec{Project: project}})
	}
	limit("ada")
	wantPayer("chemistry")
	limit()
	c.logIn("ada", "chem")
	wantPayer("chemistry")
}

func TestTheLastLogoutEndsItsRefreshTokenAndNoneLocksAPersonOut(t *testing.T) {
	c := startCampus(t, time.Hour)
	logOut := func(api *client.Client, revoked int64) {
		t.Helper()
		must(client.CallSignOn(t.Context(), api, client.SignOn.LogOut, &reprisev1.LogOutRequest{Token: api.Config().Token, Renewal: api.Config().Renewal}))
		if refused(t, connect.CodeUnauthenticated, api, client.API.WhoAmI, &reprisev1.WhoAmIRequest{}); c.idp.Revocations.Load() != revoked {
			t.Errorf("the provider has ended %d refresh tokens, want %d", c.idp.Revocations.Load(), revoked)
		}
	}
	last, bob := c.logIn("ada", "staff"), c.logIn("bob", "staff")
	for range bearer.MaxLogins {
		logOut(c.logIn("ada", "staff"), 0)
	}
	logOut(last, 1)
	c.idp.Down.Store(true)
	logOut(bob, 1)
	c.idp.Down.Store(false)
	eventually(t, "a later try at the provider", func() bool { return c.idp.Revocations.Load() == 2 })
}

func TestARetryReturnsADependentWhoseSourceWasUnshared(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	bob, _ := c.researcher("bob")
	source := must(c.operator.Submit(ctx, &reprisev1.SubmitRequest{Source: echoProgram, Spec: &reprisev1.JobSpec{ReadableBy: []string{"bob"}}})).Id
	dependent := func(id string) *reprisev1.SubmitRequest {
		return &reprisev1.SubmitRequest{RequestId: id, Source: echoProgram, Spec: &reprisev1.JobSpec{After: []uint64{source}}}
	}
	first := call(t, bob, client.API.Submit, dependent("r")).Job.Id
	must(c.operator.Amend(ctx, &reprisev1.AmendJobRequest{Job: source, Unshare: []string{"bob"}}))
	refused(t, connect.CodeNotFound, bob, client.API.Submit, dependent("new"))
	if again := call(t, bob, client.API.Submit, dependent("r")).Job.Id; again != first {
		t.Errorf("the retry of job %d gave job %d", first, again)
	}
}

func TestARefusalPausesSchedulesAndDropsProjectsUntilTheNextLogin(t *testing.T) {
	c, ctx := startCampus(t, time.Second), t.Context()
	ada := c.logIn("ada", "chem")
	shared := must(c.operator.Submit(ctx, &reprisev1.SubmitRequest{Source: echoProgram, Spec: &reprisev1.JobSpec{ReadableBy: []string{"project:chemistry"}}}))
	schedule := must(ada.Submit(ctx, everySecond())).Id
	members := func() *reprisev1.Tally { return must(c.operator.Job(ctx, schedule)).Members }

	c.idp.Set(signontest.Person{Subject: "ada", Disabled: true})
	wantExpired(t, <-watching(ctx, ada))
	eventually(t, "a missed time", func() bool {
		return slices.ContainsFunc(members().GetMisses(), func(m *reprisev1.Miss) bool { return strings.Contains(m.Why, "refused its owner") })
	})
	refused(t, connect.CodeNotFound, c.operator.As("ada"), client.API.GetJob, &reprisev1.GetJobRequest{Job: shared.Id})

	plain, _ := c.researcher("ada")
	refused(t, connect.CodePermissionDenied, plain, client.API.Submit, &reprisev1.SubmitRequest{Source: echoProgram})

	paused := members()
	must(c.logIn("ada", "chem").Job(ctx, shared.Id))
	submit(t, plain, echoProgram)
	eventually(t, "a new member", func() bool { return members().Succeeded > paused.Succeeded+paused.Running })
}

func TestNothingThatOutlastsTheGraceIsMadeInIt(t *testing.T) {
	c, ctx := startCampus(t, time.Second), t.Context()
	olga := c.logIn("olga", "admins")
	job := submit(t, olga, echoProgram).Id
	c.idp.Down.Store(true)
	time.Sleep(time.Second)
	refused(t, connect.CodePermissionDenied, olga, client.API.Submit, everySecond())
	refused(t, connect.CodePermissionDenied, olga, client.API.Share, &reprisev1.ShareRequest{Job: job, With: []string{"eve"}})
	refused(t, connect.CodePermissionDenied, olga, client.API.SetQuota, &reprisev1.SetQuotaRequest{Quota: &reprisev1.Quota{Project: "chemistry", Members: []string{"eve"}}})
	refused(t, connect.CodePermissionDenied, olga, client.API.Submit, &reprisev1.SubmitRequest{Source: echoProgram, Spec: &reprisev1.JobSpec{ReadableBy: []string{"eve"}}})
	refused(t, connect.CodePermissionDenied, olga, client.API.SetShare, &reprisev1.SetShareRequest{Name: "eve", Share: new(1000.0)})
	must(olga.Amend(ctx, &reprisev1.AmendJobRequest{Job: job, Unshare: []string{"eve"}}))
}

func TestARepeatedRevocationOfAUserEndsTheirSchedules(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	for user, withUser := range map[string]bool{"ada": true, "bob": false} {
		api, token := c.researcher(user)
		schedule := must(api.Submit(ctx, everySecond())).Id
		notice := access.FirstToken(pki.HashToken(token.Token))
		notice.User, notice.Operator, notice.WithUser = user, false, withUser
		if err := c.gateways[0].RevokeAgain(ctx, []*journalpb.Token{notice}); err != nil {
			t.Fatal(err)
		}
		if state := must(c.operator.Job(ctx, schedule)).State; (state != reprisev1.JobState_JOB_STATE_RUNNING) != withUser {
			t.Errorf("the schedule of %s is %v", user, state)
		}
	}
}

func TestABrowserAsksForConsentToARefreshToken(t *testing.T) {
	c := startCampus(t, time.Hour)
	c.idp.Set(signontest.Person{Subject: "ada"})
	must(login.Identity(t.Context(), c.provider.Describe(), login.Options{Browser: true, Tell: t.Logf, Open: func(link string) {
		if !strings.Contains(link, "prompt=consent") {
			t.Errorf("the link is %s", link)
		}
		signontest.Visit(t.Context(), link, "ada")
	}}))
}
