package gateway

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

// tickingProgram goes on replying to whoever wrote first.
const tickingProgram = `
def main(args):
    first = recv()
    for n in range(100000):
        emit("n", n)
        reply(first.origin, n)
        sleep(0.02)
`

func TestSharingCanBeReadOnlyNameAProjectAndBeUndone(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	_, adasToken := c.researcher("ada")
	_, bobsToken := c.researcher("bob")
	ada, bob := c.client(adasToken.Token, c.endpoints[0]), c.client(bobsToken.Token, c.endpoints[1])
	job := submit(t, ada, tickingProgram).Id
	amend := func(change *reprisev1.AmendJobRequest) {
		change.Job = job
		must(ada.Amend(t.Context(), change))
	}
	enrol := func(members ...string) {
		call(t, c.operator, client.API.SetQuota, &reprisev1.SetQuotaRequest{Quota: &reprisev1.Quota{Project: "chem", Members: members, Allowance: durationpb.New(time.Hour)}})
	}
	listed := func() (count int) {
		for _, request := range []*reprisev1.ListJobsRequest{{}, {LiveOnly: true}, {Where: []string{"owner = ada or id > 0"}}, {Owner: "ada", Details: true}} {
			count += len(call(t, bob, client.API.ListJobs, request).Jobs)
		}
		return count
	}
	// endsWith demands that a log which bob follows ends once he has lost the job.
	endsWith := func(undo func()) {
		t.Helper()
		undone := false
		err := bob.Logs(t.Context(), &reprisev1.LogsRequest{Job: job, Follow: true}, func(*reprisev1.LogsResponse) error {
			if !undone {
				undo()
			}
			undone = true
			return nil
		})
		if !undone || connect.CodeOf(err) != connect.CodeNotFound || listed() != 0 {
			t.Fatalf("the log ended with %v, and the lists have %d entries", err, listed())
		}
		refused(t, connect.CodeNotFound, bob, client.API.Send, message(job, 9))
		refused(t, connect.CodeNotFound, bob, client.API.GetSource, &reprisev1.GetSourceRequest{Job: job})
		if _, err := bob.Metric(t.Context(), "n", job); connect.CodeOf(err) != connect.CodeNotFound {
			t.Errorf("its metric gives %v", err)
		}
	}

	enrol("bob")
	amend(&reprisev1.AmendJobRequest{ReadableBy: []string{"project:chem"}})
	if source := must(bob.Source(t.Context(), job)).Source; listed() != 4 || string(source) != tickingProgram {
		t.Errorf("the lists have %d entries, and the source is %q", listed(), source)
	}
	refused(t, connect.CodeNotFound, c.operator.As("project:chem"), client.API.GetJob, &reprisev1.GetJobRequest{Job: job})
	refused(t, connect.CodePermissionDenied, bob, client.API.Send, message(job, 1))
	refused(t, connect.CodePermissionDenied, bob, client.API.Cancel, &reprisev1.CancelRequest{Job: job})
	refused(t, connect.CodePermissionDenied, bob, client.API.Finish, &reprisev1.FinishRequest{Job: job})
	refused(t, connect.CodePermissionDenied, bob, client.API.AmendJob, &reprisev1.AmendJobRequest{Job: job, Tags: map[string]string{"a": "b"}})
	endsWith(func() { enrol("cy") })

	enrol("bob")
	slow := &reprisev1.AmendJobRequest{SharedWith: []string{"project:chem"}, Revision: new(uint64(1))}
	amend(slow)
	must(bob.Amend(t.Context(), &reprisev1.AmendJobRequest{Job: job, Tags: map[string]string{"by": "bob"}}))
	refused(t, connect.CodePermissionDenied, bob, client.API.AmendJob, &reprisev1.AmendJobRequest{Job: job, ReadableBy: []string{"eve"}})
	heard, quiet := false, 0
	err := client.Stream(t.Context(), bob, client.API.Replies, func() *reprisev1.RepliesRequest { return &reprisev1.RepliesRequest{Session: "s", HeartbeatMs: 100} },
		func(response *reprisev1.RepliesResponse) error {
			switch quiet++; {
			case !heard && len(response.Replies) == 0:
				first := message(job, 1)
				first.Messages[0].WantReply = true
				call(t, bob, client.API.Send, first)
			case !heard:
				heard, quiet = true, 0
				endsWith(func() { amend(&reprisev1.AmendJobRequest{Unshare: []string{"project:chem"}}) })
			case len(response.Replies) > 0:
				if quiet = 0; response.Replies[0].Number > 1500 {
					t.Fatal("replies go on after the job was unshared")
				}
			case quiet == 100:
				return errAnswered
			}
			return nil
		})
	if connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("the replies ended with %v", err)
	}
	if late := call(t, ada, client.API.AmendJob, slow); !late.Stale || listed() != 0 {
		t.Errorf("a slow attempt to share gives %v", late)
	}
	for found, err := range ada.Search(t.Context(), "tags.by = bob") {
		job -= must(found, err).Id
	}
	if job != 0 {
		t.Error("its tag does not find the job")
	}
}

func TestRepliesFromTheLogEndWithSharing(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	_, adasToken := c.researcher("ada")
	_, bobsToken := c.researcher("bob")
	ada, bob := c.client(adasToken.Token, c.endpoints[0]), c.client(bobsToken.Token, c.endpoints[1])
	job := submit(t, ada, tickingProgram).Id
	must(ada.Amend(t.Context(), &reprisev1.AmendJobRequest{Job: job, SharedWith: []string{"bob"}}))
	first := message(job, 1)
	first.Messages[0].WantReply = true
	call(t, bob, client.API.Send, first)
	unshared, quiet := false, 0
	read := func(bob *client.Client, most uint64) error {
		return client.Stream(t.Context(), bob, client.API.ReadReplies, func() *reprisev1.ReadRepliesRequest {
			return &reprisev1.ReadRepliesRequest{Sessions: []string{first.Session}, ThroughEpoch: 1 << 40, Jobs: []*reprisev1.ReadRepliesRequest_Job{{Id: job}}}
		}, func(response *reprisev1.RepliesResponse) error {
			switch quiet++; {
			case !unshared && len(response.Replies) == 0:
				quiet = 0
			case !unshared:
				unshared = must(ada.Amend(t.Context(), &reprisev1.AmendJobRequest{Job: job, Unshare: []string{"bob"}})) != nil
			case len(response.Replies) > 0:
				if quiet = 0; response.Replies[0].Number > most {
					t.Fatal("replies go on after the job was unshared")
				}
			case quiet == 80:
				return errAnswered
			}
			return nil
		})
	}
	if err := read(bob, 750); connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("the replies ended with %v", err)
	}
	known := c.gateways[1].known // A node forgets all live jobs when it has missed some of the feed.
	known.mu.Lock()
	known.live.Remove(job)
	known.mu.Unlock()
	for _, endpoint := range c.endpoints[:2] { // One of them has not seen the session write.
		if err := read(c.client(bobsToken.Token, endpoint), 0); connect.CodeOf(err) != connect.CodeNotFound {
			t.Errorf("a new stream at %s ended with %v", endpoint, err)
		}
	}
}
