package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestALateCopyOfAShareUndoesNoUnshare(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	job := submit(t, c.operator, echoProgram)
	share := &reprisev1.ShareRequest{Job: job.Id, With: []string{"bob"}, Revision: new(job.Revision)}
	call(t, c.operator, client.API.Share, share)
	call(t, c.operator, client.API.Share, share)
	must(c.operator.Amend(ctx, &reprisev1.AmendJobRequest{Job: job.Id, Unshare: []string{"bob"}}))
	refused(t, connect.CodeFailedPrecondition, c.operator, client.API.Share, share)

	// Without a revision, it has waited at a node that was paused.
	g := c.gateways[0]
	waiting := &exchange{door: g.door, began: time.Now()}
	g.pauses.mu.Lock()
	g.pauses.pulsedAt = waiting.began.Add(-shortestPause)
	g.pauses.mu.Unlock()
	late := context.WithValue(access.AsHolder(ctx, &journalpb.Token{User: job.Owner, Operator: true}), exchangeKey{}, waiting)
	if _, err := g.Share(late, connect.NewRequest(&reprisev1.ShareRequest{Job: job.Id, With: share.With})); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("after a pause, the answer is %v", err)
	}
	if with := must(c.operator.Job(ctx, job.Id)).Spec.SharedWith; len(with) > 0 {
		t.Errorf("it is shared with %v again", with)
	}
}

func TestALateCopyOfARevocationSparesANewToken(t *testing.T) {
	c := startCluster(t)
	c.researcher("ada")
	revoke := &reprisev1.RevokeTokenRequest{User: "ada"}
	revoke.Replaces = call(t, c.operator, client.API.GetVersion, &reprisev1.GetVersionRequest{Change: &reprisev1.GetVersionRequest_Revoke{Revoke: revoke}}).Version
	call(t, c.operator, client.API.RevokeToken, revoke)
	c.researcher("bob")
	call(t, c.operator, client.API.RevokeToken, revoke)
	ada, _ := c.researcher("ada")
	refused(t, connect.CodeFailedPrecondition, c.operator, client.API.RevokeToken, revoke)
	call(t, ada, client.API.WhoAmI, &reprisev1.WhoAmIRequest{})
}

func TestALateCopyOfAPauseOfRepairsUndoesNoLaterChange(t *testing.T) {
	c := startCluster(t)
	change := func(lasts time.Duration, from uint64) *reprisev1.ChangeTopologyResponse {
		return call(t, c.operator, client.API.ChangeTopology, &reprisev1.ChangeTopologyRequest{
			Change: &reprisev1.ChangeTopologyRequest_PauseRepair{PauseRepair: durationpb.New(lasts)}, FromVersion: &from,
		})
	}
	var version, pausedFrom uint64
	for _, lasts := range []time.Duration{time.Hour, 0} {
		eventually(t, "the change", func() bool {
			response := change(lasts, version)
			if lasts > 0 && response.TopologyVersion != version && !response.Stale {
				pausedFrom = version
			}
			version = response.TopologyVersion
			return response.Pending == ""
		})
	}
	if late := change(time.Hour, pausedFrom); pausedFrom == 0 || late.TopologyVersion != version || late.Pending == "" {
		t.Errorf("from version %d of %d, the answer is %v", pausedFrom, version, late)
	}
}

func TestOnlyARequestThatMayHaveWaitedThroughAPauseIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(pulseEvery)
		defer stop()
		arrive := func() context.Context { return context.WithValue(ctx, exchangeKey{}, &exchange{began: time.Now()}) }
		running, paused, early := watchPauses(ctx), &pauses{pulsedAt: time.Now()}, arrive()
		time.Sleep(time.Minute)
		if running.refuseHeldUp(early) != nil || paused.refuseHeldUp(early) == nil || paused.refuseHeldUp(arrive()) == nil {
			t.Error("a pause is not told from a wait")
		}
		for range backlogTime / pulseEvery {
			time.Sleep(pulseEvery)
			paused.pulse()
		}
		if paused.refuseHeldUp(arrive()) != nil || paused.refuseHeldUp(early) == nil {
			t.Error("a new request is not told from an old one")
		}
	})
}
