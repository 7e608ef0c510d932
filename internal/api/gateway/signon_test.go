package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/signon"
	"github.com/reprise-grid/reprise/internal/api/signon/signontest"
	"github.com/reprise-grid/reprise/internal/cli/login"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/test/tier"
)

// campus is a cluster with an identity provider.
type campus struct {
	*testCluster
	idp     *signontest.Provider
	logPath string
}

func startCampus(t *testing.T, lifetime time.Duration) campus {
	tier.RealClock(t)
	t.Parallel()
	idp, log := signontest.Start(t), must(os.Create(filepath.Join(t.TempDir(), "log")))
	t.Cleanup(func() { _ = log.Close() })
	provider := signon.New(signon.Settings{
		Issuer: idp.Issuer, ClientID: signontest.ClientID, Researchers: []string{"staff"}, Maintainers: []string{"it"}, Operators: []string{"admins"},
		Projects: map[string][]string{"chemistry": {"chem"}},
	}, lifetime, 0)
	return campus{startClusterWith(t, provider, slog.New(slog.NewTextHandler(log, nil))), idp, log.Name()}
}

// identity returns a request to log in, and the configuration that it would make valid.
func (c campus) identity(clientID string, person signontest.Person) (*reprisev1.LogInRequest, client.Config) {
	c.idp.Set(person)
	provider := c.provider.Describe()
	provider.ClientId = clientID
	request := must(login.Identity(c.t.Context(), provider, login.Options{
		Browser: true, Tell: c.t.Logf, Open: func(link string) { signontest.Visit(c.t.Context(), link, person.Subject) },
	}))
	config := client.Config{Endpoints: c.endpoints, CA: string(c.ca.Cert), Token: pki.NewToken(), Renewal: pki.NewRenewalKey()}
	hash := pki.HashToken(config.Token)
	request.Hash, request.Renewal = hash[:], config.Renewal
	return request, config
}

func (c campus) trade(request *reprisev1.LogInRequest, _ client.Config) error {
	_, err := client.CallSignOn(c.t.Context(), c.client("", c.endpoints...), client.SignOn.LogIn, request)
	return err
}

func (c campus) logIn(name string, groups ...string) *client.Client {
	request, config := c.identity(signontest.ClientID, signontest.Person{Subject: name, Name: name, Groups: groups})
	return must(client.New(must(config, c.trade(request, config))))
}

func whoIs(ctx context.Context, c *client.Client) (*reprisev1.WhoAmIResponse, error) {
	return client.Call(ctx, c, client.API.WhoAmI, &reprisev1.WhoAmIRequest{})
}

// watching returns the end of a stream.
func watching(ctx context.Context, c *client.Client) <-chan error {
	ended := make(chan error, 1)
	go func() { ended <- c.WatchJobs(ctx, 0, func(*reprisev1.WatchJobsResponse) error { return nil }) }()
	return ended
}

func wantExpired(t *testing.T, err error) {
	t.Helper()
	if connect.CodeOf(err) != connect.CodeUnauthenticated || !strings.Contains(err.Error(), "expired") {
		t.Errorf("got %v, want an expiry", err)
	}
}

func TestALoginLastsWhileItsProviderVouchesOrIsDown(t *testing.T) {
	c, ctx := startCampus(t, time.Second), t.Context()
	ada := c.logIn("ada", "staff")
	job, stream := submit(t, ada, echoProgram), watching(ctx, ada)
	plain := call(t, c.operator, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: "cron", ExpiresAt: timestamppb.New(time.Now().Add(time.Second))})
	wantExpired(t, <-watching(ctx, c.client(plain.Token, c.endpoints...)))
	eventually(t, "an open stream's renewal", func() bool { return c.idp.Refreshes.Load() > 0 })

	var sharers sync.WaitGroup
	enough := c.idp.Refreshes.Load() + 3
	for i := range 9 {
		config := ada.Config()
		config.Endpoints, config.Pinned = c.endpoints[i%3:][:1], true
		sharers.Go(func() {
			for own := must(client.New(config)); c.idp.Refreshes.Load() < enough; time.Sleep(20 * time.Millisecond) {
				if _, err := whoIs(ctx, own); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	sharers.Wait()

	olga := c.logIn("olga", "admins")
	c.idp.Down.Store(true)
	for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(100 * time.Millisecond) {
		must(whoIs(ctx, ada))
	}
	refused(t, connect.CodePermissionDenied, olga, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: "spare", Operator: true})
	c.idp.Down.Store(false)

	c.idp.Set(signontest.Person{Subject: "ada", Name: "ada", Groups: []string{"admins"}})
	eventually(t, "a new role", func() bool { return must(whoIs(ctx, ada)).Operator })
	if len(stream) > 0 || c.idp.Reuses.Load() > 0 {
		t.Fatalf("%d streams have ended, and %d refresh tokens were used again", len(stream), c.idp.Reuses.Load())
	}
	c.idp.Set(signontest.Person{Subject: "ada", Disabled: true})
	wantExpired(t, <-stream)
	if state := must(c.operator.Job(ctx, job.Id)).State; state != reprisev1.JobState_JOB_STATE_RUNNING {
		t.Errorf("her job is %v", state)
	}

	// Only the right key renews a token, also one that has expired.
	grace := c.logIn("grace", "staff")
	wantExpired(t, <-watching(ctx, grace.WithToken(grace.Config().Token+"+"+pki.NewRenewalKey())))
	must(whoIs(ctx, grace))
	must(client.CallSignOn(ctx, grace, client.SignOn.LogOut, &reprisev1.LogOutRequest{Token: grace.Config().Token}))
	if err := <-watching(ctx, grace); !strings.Contains(err.Error(), "revoked") {
		t.Errorf("after logging out: %v", err)
	}
}

func TestGroupsGiveRolesAndProjects(t *testing.T) {
	c, ctx := startCampus(t, time.Hour), t.Context()
	ada, grace, eve, mia := c.logIn("ada", "chem"), c.logIn("grace", "chem"), c.logIn("eve", "staff"), c.logIn("mia", "it", "chem")
	job := call(t, ada, client.API.Submit, &reprisev1.SubmitRequest{
		RequestId: "r", Source: echoProgram, Spec: &reprisev1.JobSpec{Project: "chemistry", ReadableBy: []string{"project:chemistry", "mia"}},
	}).Job

	t.Run("a project's members read what is shared with it, and the log says so", func(t *testing.T) {
		if read := must(grace.Job(ctx, job.Id)); read.State != reprisev1.JobState_JOB_STATE_RUNNING {
			t.Errorf("the job is %v", read)
		}
		refused(t, connect.CodeNotFound, eve, client.API.GetJob, &reprisev1.GetJobRequest{Job: job.Id})
		refused(t, connect.CodeUnauthenticated, eve.WithToken("secret"), client.API.ListJobs, &reprisev1.ListJobsRequest{})
		must(ada.Job(ctx, job.Id))
		must(c.operator.As("ada").Source(ctx, job.Id))
		call(t, c.operator, client.API.ListJobs, &reprisev1.ListJobsRequest{})
		log := must(os.ReadFile(c.logPath))
		for line, wanted := range map[string]bool{
			`read" user=grace .* method=GetJob from=127.0.0.1 owner=ada job=1`: true, `read" user=operator .* acting_for=ada method=GetSource`: true,
			`read" user=operator .* method=ListJobs`: true, `refused" user=eve .* method=GetJob .*no job 1`: true, `refused" method=ListJobs`: true,
			`user=ada`: false, `secret|rps_|renew_`: false,
		} {
			if regexp.MustCompile(line).Match(log) != wanted {
				t.Errorf("%s should be logged: %v\n%s", line, wanted, log)
			}
		}
	})

	t.Run("some identities get no token", func(t *testing.T) {
		staff := []string{"staff"}
		for _, person := range []signontest.Person{
			{Subject: "guest", Name: "guest"}, {Subject: "x", Name: "ada", Groups: staff},
			{Subject: "y", Name: "operator", Groups: staff}, {Subject: "y", Name: "chemistry", Groups: staff},
		} {
			if err := c.trade(c.identity(signontest.ClientID, person)); connect.CodeOf(err) != connect.CodePermissionDenied {
				t.Errorf("%v: %v", person, err)
			}
		}
		heir := signontest.Person{Subject: "z", Name: "eve", Groups: staff}
		forged, config := c.identity(signontest.ClientID, heir)
		forged.IdToken = forged.IdToken[:len(forged.IdToken)-12] + "AAAAAAAAAAAA"
		for _, err := range []error{c.trade(forged, config), c.trade(c.identity(signontest.OtherClientID, heir))} {
			if connect.CodeOf(err) != connect.CodeUnauthenticated {
				t.Errorf("a forged identity, or another client's: %v", err)
			}
		}
		// One node is asked, so that no late repeat of the request ends the heir's login.
		call(t, c.client(c.token, c.endpoints[0]), client.API.RevokeToken, &reprisev1.RevokeTokenRequest{User: "eve", FreeName: true})
		if err := c.trade(c.identity(signontest.ClientID, heir)); err != nil || connect.CodeOf(<-watching(ctx, eve)) != connect.CodeUnauthenticated {
			t.Errorf("a name that was freed: %v", err)
		}
	})

	t.Run("a name that has plain tokens goes to the one who shows such a token", func(t *testing.T) {
		plain := func(user string) string {
			return call(t, c.operator, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: user}).Token
		}
		own := plain("alan")
		for _, shown := range []string{"", plain("joan"), own} {
			request, config := c.identity(signontest.ClientID, signontest.Person{Subject: "w", Name: "alan", Groups: []string{"staff"}})
			request.PlainToken = shown
			if err := c.trade(request, config); shown == own && err != nil || shown != own && connect.CodeOf(err) != connect.CodePermissionDenied {
				t.Errorf("with his own token: %t: %v", shown == own, err)
			}
		}
	})

	t.Run("a person keeps their first name, and one that owns jobs must be freed", func(t *testing.T) {
		submit(t, c.operator.As("bob"), echoProgram)
		for _, name := range []string{"bob", "operator"} {
			request, config := c.identity(signontest.ClientID, signontest.Person{Subject: "grace", Name: name, Groups: []string{"chem"}})
			if me := must(whoIs(ctx, must(client.New(must(config, c.trade(request, config)))))); me.User != "grace" {
				t.Errorf("Grace has become %s", me.User)
			}
		}
		bob := signontest.Person{Subject: "b", Name: "bob", Groups: []string{"staff"}}
		if err := c.trade(c.identity(signontest.ClientID, bob)); connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("a name that owns a job: %v", err)
		}
		call(t, c.client(c.token, c.endpoints[0]), client.API.RevokeToken, &reprisev1.RevokeTokenRequest{User: "bob", FreeName: true})
		if err := c.trade(c.identity(signontest.ClientID, bob)); err != nil {
			t.Errorf("once it is freed: %v", err)
		}
	})

	t.Run("a maintainer has no way to a job", func(t *testing.T) {
		open := strings.Fields(`WhoAmI ListTokens RevokeToken GetCluster ChangeTopology DeclareLost Checkpoint ListNodeUsage ListDevices DescribeDevice ControlDevice
			ListReservations SetMaintenance GetVersion SetQuota ListUsage SetShare ListShares Cancel ChangeJobs GetHorizon GetProvider LogIn LogOut`)
		tried := 0
		protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
			for s := range file.Services().Len() {
				for service, m := file.Services().Get(s), 0; m < service.Methods().Len(); m++ {
					method := string(service.Methods().Get(m).Name())
					request := must(http.NewRequestWithContext(ctx, http.MethodPost, c.endpoints[0]+"/"+string(service.FullName())+"/"+method, nil))
					if _, route := c.gateways[0].mux.Handler(request); route == "/" {
						continue
					}
					status := http.StatusServiceUnavailable
					eventually(t, "an answer", func() bool {
						response := must(mia.BulkHTTP().Do(request))
						status, _ = response.StatusCode, response.Body.Close()
						return status != http.StatusServiceUnavailable
					})
					if tried++; (status != http.StatusForbidden) != (file.Package() == "reprise.v1" && slices.Contains(open, method)) {
						t.Errorf("%s: status %d", request.URL.Path, status)
					}
				}
			}
			return true
		})
		if tried < 2*len(open) {
			t.Errorf("only %d methods were tried", tried)
		}
		denied, get := connect.CodePermissionDenied, &reprisev1.GetJobRequest{Job: job.Id}
		refused(t, denied, mia.As("ada"), client.API.GetJob, get)
		refused(t, denied, mia.As("mia"), client.API.GetJob, get)
		refused(t, denied, mia, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{User: "ada"})
		quota := &reprisev1.Quota{Project: "chemistry", Allowance: durationpb.New(time.Hour)}
		call(t, mia, client.API.SetQuota, &reprisev1.SetQuotaRequest{Quota: proto.CloneOf(quota)})
		quota.Members = []string{"eve"}
		refused(t, denied, mia, client.API.SetQuota, &reprisev1.SetQuotaRequest{Quota: quota})
		inBatch := &reprisev1.JobCall{Authorization: "Bearer " + mia.Config().Token, Kind: &reprisev1.JobCall_Finish{Finish: &reprisev1.FinishRequest{Job: job.Id}}}
		if _, err := whenAvailable(t, func() (*reprisev1.JobCallResult, error) { return batches{c.gateways[0]}.callAs(ctx, inBatch, nil) }); connect.CodeOf(err) != denied {
			t.Errorf("in a batch: %v", err)
		}
		if shown := must(mia.Cancel(ctx, job.Id)); !proto.Equal(shown, &reprisev1.Job{Id: job.Id, Owner: "ada", State: shown.State, Spec: &reprisev1.JobSpec{}}) {
			t.Errorf("cancelling shows %v", shown)
		} else if by := must(ada.Wait(ctx, job.Id)).CancelledBy; by.GetUser() != "mia" {
			t.Errorf("cancelled by %v", by)
		}
	})
}
