package gateway

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb/historypbconnect"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

func TestJobsArePrivateUntilShared(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	ada, _ := c.researcher("ada")
	bob, _ := c.researcher("bob")
	watch := must(reprisev1connect.NewRepriseServiceClient(bob.HTTP(), c.endpoints[0]).WatchJobs(ctx, connect.NewRequest(&reprisev1.WatchJobsRequest{})))
	watch.Receive()
	job, own := submit(t, ada, echoProgram).Id, submit(t, bob, echoProgram).Id
	if watch.Receive(); len(watch.Msg().Jobs) != 1 || watch.Msg().Jobs[0].Id != own {
		t.Errorf("the watcher saw %v", watch.Msg())
	}

	const hidden = connect.CodeNotFound
	refused(t, hidden, bob, client.API.GetJob, &reprisev1.GetJobRequest{Job: job})
	refused(t, hidden, bob, client.API.Send, message(job, 1))
	refused(t, hidden, bob, client.API.Cancel, &reprisev1.CancelRequest{Job: job})
	refused(t, hidden, bob, client.API.Finish, &reprisev1.FinishRequest{Job: job})
	refused(t, hidden, bob, client.API.Share, &reprisev1.ShareRequest{Job: job, With: []string{"bob"}})
	refused(t, hidden, bob, client.API.ListFaults, &reprisev1.ListFaultsRequest{Job: job})
	refused(t, hidden, bob, client.API.ListReservations, &reprisev1.ListReservationsRequest{Job: job})
	refused(t, hidden, c.operator.As("bob"), client.API.GetJob, &reprisev1.GetJobRequest{Job: job})
	ignore := func(*reprisev1.LogsResponse) error { return nil }
	_, replayErr := bob.ReplayJob(ctx, job, nil)
	if logsErr := bob.Logs(ctx, &reprisev1.LogsRequest{Job: job}, ignore); connect.CodeOf(logsErr) != hidden || connect.CodeOf(replayErr) != hidden {
		t.Errorf("logs: %v; replay: %v", logsErr, replayErr)
	}
	if jobs := call(t, bob, client.API.ListJobs, &reprisev1.ListJobsRequest{Owner: "ada"}).Jobs; len(jobs) != 0 {
		t.Errorf("listed %v", jobs)
	}

	const denied = connect.CodePermissionDenied
	refused(t, denied, bob.As("ada"), client.API.GetJob, &reprisev1.GetJobRequest{Job: job})
	refused(t, denied, bob, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: "bob", Operator: true})
	refused(t, denied, bob, client.API.ListTokens, &reprisev1.ListTokensRequest{})
	refused(t, denied, bob, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{})
	refused(t, denied, bob, client.API.SetQuota, &reprisev1.SetQuotaRequest{})
	refused(t, denied, bob, client.API.SetShare, &reprisev1.SetShareRequest{})
	if _, err := bob.TryShares(t.Context(), &reprisev1.TrySharesRequest{}, nil); connect.CodeOf(err) != denied {
		t.Errorf("a researcher tries shares: %v", err)
	}
	refused(t, denied, bob, client.API.SetMaintenance, &reprisev1.SetMaintenanceRequest{})
	refused(t, denied, bob, client.API.ControlDevice, &reprisev1.ControlDeviceRequest{})
	refused(t, denied, bob, client.API.Checkpoint, &reprisev1.CheckpointRequest{})
	if err := bob.Logs(ctx, &reprisev1.LogsRequest{}, ignore); connect.CodeOf(err) != denied {
		t.Errorf("the grid's logs: %v", err)
	}

	call(t, ada, client.API.Share, &reprisev1.ShareRequest{Job: job, With: []string{"bob"}})
	refused(t, denied, bob, client.API.Share, &reprisev1.ShareRequest{Job: job, With: []string{"eve"}})
	// The same session name and number are two streams for two researchers.
	call(t, ada, client.API.Send, message(job, 1))
	call(t, bob, client.API.Send, message(job, 1))
	if result := finished(t, bob, job); result != "2" {
		t.Errorf("%s messages arrived", result)
	}
}

func TestHistoryIsForOperatorsAndJournalNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, _ := c.researcher("ada")
	node := func(role model.Role) *http.Client {
		credentials := must(c.ca.Credentials(pki.Identity{Node: model.NodeOf(role, 9)}))
		return &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.APIClient()}}
	}
	// A method that does not exist tells the service's own answer from a refusal at the door.
	for caller, want := range map[*http.Client]int{
		c.operator.HTTP(): http.StatusNotFound, node(model.Journal): http.StatusNotFound,
		ada.HTTP(): http.StatusForbidden, node(model.Worker): http.StatusUnauthorized,
	} {
		response := must(caller.Post(c.endpoints[0]+"/"+historypbconnect.HistoryServiceName+"/Nothing", "application/json", strings.NewReader("{}")))
		if response.Body.Close(); response.StatusCode != want {
			t.Errorf("status %d, want %d", response.StatusCode, want)
		}
	}
}

func TestRevocationReachesEveryNodeAndOpenStream(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	ada, created := c.researcher("ada")
	var streams []*connect.ServerStreamForClient[reprisev1.RepliesResponse]
	for _, endpoint := range c.endpoints {
		stream := must(reprisev1connect.NewRepriseServiceClient(ada.HTTP(), endpoint).Replies(ctx, connect.NewRequest(&reprisev1.RepliesRequest{Session: "s"})))
		if streams = append(streams, stream); !stream.Receive() {
			t.Fatal(stream.Err())
		}
	}
	call(t, c.operator, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: created.Info.Id})
	for i, stream := range streams {
		if stream.Receive() || connect.CodeOf(stream.Err()) != connect.CodeUnauthenticated {
			t.Errorf("stream %d: %v", i, stream.Err())
		}
		refused(t, connect.CodeUnauthenticated, c.client(created.Token, c.endpoints[i]), client.API.WhoAmI, &reprisev1.WhoAmIRequest{})
	}
	hash := pki.HashToken(created.Token)
	refused(t, connect.CodeAlreadyExists, c.operator, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: "ada", Hash: hash[:]})

	bootstrap := &reprisev1.RevokeTokenRequest{Id: pki.HashToken(c.token).ID()}
	refused(t, connect.CodeFailedPrecondition, c.operator, client.API.RevokeToken, bootstrap)
	successor := call(t, c.operator, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: "olga", Operator: true})
	call(t, c.client(successor.Token, c.endpoints...), client.API.RevokeToken, bootstrap)
	for _, endpoint := range c.endpoints {
		eventually(t, "the bootstrap token's end", func() bool {
			_, err := client.Call(ctx, c.client(c.token, endpoint), client.API.WhoAmI, &reprisev1.WhoAmIRequest{})
			return connect.CodeOf(err) == connect.CodeUnauthenticated
		})
	}
}

func retryHint(t *testing.T, err error) time.Duration {
	t.Helper()
	if connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Fatalf("not refused as overload: %v", err)
	}
	return must(time.ParseDuration(err.(*connect.Error).Meta().Get(client.RetryHeader) + "ms")) //nolint:errorlint // It is never wrapped.
}

func TestDoorRefusesOnlyTheResearcherWhoOverloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, ada, bob := newDoor(), access.Caller{User: "ada"}, access.Caller{User: "bob"}
		allowed := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		allowed(d.spend(ada, controls, rates[controls].burst, 0))
		hint := retryHint(t, d.spend(ada, controls, 1000, 0))
		allowed(d.spend(bob, controls, 1000, 0))
		allowed(d.spend(ada, cancels, 1000, 0))
		time.Sleep(hint)
		allowed(d.spend(ada, controls, 1000, 0))

		share := ceilings[requestBytes].researcher
		heavy := []access.Caller{ada, {User: "eve"}, {User: "max"}}
		for _, caller := range heavy {
			allowed(d.hold(caller, requestBytes, share))
			retryHint(t, d.hold(caller, requestBytes, 1))
		}
		retryHint(t, d.hold(bob, requestBytes, share))
		allowed(d.hold(bob, requestBytes, MaxRequestBytes))
		d.release(bob, requestBytes, MaxRequestBytes)
		for _, caller := range heavy {
			d.release(caller, requestBytes, share)
		}
		if len(d.held) != 0 || d.total != [loads]int{} {
			t.Errorf("still held: %v", d.held)
		}
	})
}
