package gateway

import (
	"context"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

func endedJob(id, revision uint64, sharedWith ...string) *reprisev1.Job {
	return &reprisev1.Job{
		Id: id, Parent: 1, Owner: "ada", Revision: revision, State: reprisev1.JobState_JOB_STATE_SUCCEEDED, Spec: &reprisev1.JobSpec{SharedWith: sharedWith},
	}
}

func TestAFloodOfEndedJobsStaysKnownWhileItsRepliesAreKept(t *testing.T) {
	t.Parallel()
	const jobs = 50_000
	k := newKnownJobs()
	for id := range uint64(jobs) {
		k.take(&meshpb.GridUpdate{Epoch: 1 + id, Jobs: []*reprisev1.Job{endedJob(2+id, 0, "bob")}, Amended: []uint64{2 * jobs}}, false)
	}
	for id := range uint64(jobs) {
		if k.get(access.Caller{User: "bob"}, 2+id) == nil {
			t.Fatalf("job %d needs a look-up", 2+id)
		}
	}
}

func TestAnEndedJobIsLookedUpOnceItMayHaveBeenUnshared(t *testing.T) {
	t.Parallel()
	shared, unshared, bob := []*reprisev1.Job{endedJob(2, 0, "bob")}, []*reprisev1.Job{endedJob(2, 1)}, access.Caller{User: "bob"}
	for name, change := range map[string]func(*knownJobs){
		"in the grid":    func(k *knownJobs) { k.take(&meshpb.GridUpdate{Epoch: 6, Jobs: unshared}, false) },
		"in the catalog": func(k *knownJobs) { k.take(&meshpb.GridUpdate{Epoch: 6, Amended: []uint64{2}}, false) },
		"with its array": func(k *knownJobs) { k.take(&meshpb.GridUpdate{Epoch: 6, Amended: []uint64{1}}, false) },
		"as it ended":    func(k *knownJobs) { k.take(&meshpb.GridUpdate{Epoch: 6, Jobs: shared, Amended: []uint64{1}}, false) },
		"in a gap":       func(k *knownJobs) { k.take(&meshpb.GridUpdate{Epoch: 7}, true) },
		"during a look-up": func(k *knownJobs) {
			k.take(&meshpb.GridUpdate{Epoch: 6, Jobs: unshared}, false)
			k.noteAsOf(shared[0], 6)
		},
		"before many others": func(k *knownJobs) {
			for i := range uint64(2 * amendedJobs) {
				k.take(&meshpb.GridUpdate{Epoch: 6 + i, Amended: []uint64{2 + i}}, false)
			}
		},
	} {
		k := newKnownJobs()
		if k.take(&meshpb.GridUpdate{Epoch: 5, Jobs: shared}, false); k.get(bob, 2) == nil {
			t.Fatal("the job is not known to be shared")
		}
		if change(k); k.get(bob, 2) != nil {
			t.Errorf("a job that was unshared %s passes for shared", name)
		}
	}
}

func TestLateMessagesAndRepliesOfASharedJobNeedNoLookUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, _ := c.researcher("ada")
	_, token := c.researcher("bob")
	g, bob := c.gateways[0], c.client(token.Token, c.endpoints[0])
	// A look-up leaves a new outline. A node that a busy machine has held up rightly makes one.
	eventually(t, "a message and a reply to pass without a look-up", func() bool {
		job := must(ada.Submit(t.Context(), &reprisev1.SubmitRequest{Source: echoProgram, Spec: &reprisev1.JobSpec{SharedWith: []string{"bob"}}}))
		first := message(job.Id, 1)
		first.Messages[0].WantReply = true
		call(t, bob, client.API.Send, first)
		finished(t, ada, job.Id)
		eventually(t, "the node to hear of the end", func() bool { return g.known.followed.Load() >= must(ada.Job(t.Context(), job.Id)).EndEpoch })
		before := g.known.peek(job.Id)

		call(t, bob, client.API.Send, message(job.Id, 2))
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		stream := must(bob.API().Replies(ctx, connect.NewRequest(&reprisev1.RepliesRequest{
			Session: first.Session, Written: []uint64{job.Id}, Resume: true, AfterEpoch: job.StartEpoch - 1,
		})))
		for stream.Receive() {
			if len(stream.Msg().Replies) > 0 {
				return g.known.peek(job.Id) == before
			}
		}
		return false
	})
}
