package gateway

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"

	"golang.org/x/time/rate"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history/ahead"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/test/knownbug"
	"github.com/reprise-grid/reprise/test/tier"
)

// Each job is changed by an input of its own. Here its owner's rate cuts that off, and in a large study, the request's time.
func TestAHoldOfAStudyIsWholeOrAbsent(t *testing.T) {
	knownbug.Fails(t, "of the study's 6 jobs are on hold")
	c, ctx := startCluster(t), t.Context()
	ada, _ := c.researcher("ada")
	var study []uint64
	for range 5 {
		study = append(study, submit(t, ada, echoProgram).Id)
	}
	last := must(ada.Submit(ctx, &reprisev1.SubmitRequest{Source: echoProgram, Spec: &reprisev1.JobSpec{After: study}})).Id
	study = append(study, last)
	g := c.gateways[0]
	g.door.mu.Lock()
	g.door.allowanceNamed("ada").buckets[controls] = rate.NewLimiter(0, 3)
	g.door.mu.Unlock()
	_, _ = g.amend(access.AsHolder(ctx, &journalpb.Token{User: "ada"}), &reprisev1.AmendJobRequest{Job: last, Hold: new(true)}) // To refuse it would be right.
	held := 0
	for _, id := range study {
		if must(c.operator.Job(ctx, id)).Spec.Hold {
			held++
		}
	}
	if held != 0 && held != len(study) {
		t.Errorf("%d of the study's %d jobs are on hold", held, len(study))
	}
}

// firstMessages is a history in which each cell has had the first message of a session.
type firstMessages struct{ ahead.Saved }

func firstMessage(cell model.CellID) *model.Input {
	return &model.Input{Kind: model.KindClient, Cell: cell, Source: model.SessionAddress(1), Seq: 1, Epoch: 1}
}

func (firstMessages) Tape(_ context.Context, cell model.CellID, _, _ model.Epoch, yield func([]byte) error) error {
	return yield(firstMessage(cell).Append(nil))
}

// A lane names one cell that it has forgotten, and the gateway looks up only that one before it offers the rest again.
func TestALateRetryToManyEndedJobsTakesFewRounds(t *testing.T) {
	knownbug.Fails(t, "it was offered [0-9]+ times")
	tier.RealClock(t)
	const jobs, lane = 20, 1
	self := model.NodeOf(model.Journal, 1)
	node := must(live.Start(live.Config{TLS: must(must(pki.NewAuthority()).Credentials(pki.Identity{Node: self})), Log: slog.New(slog.DiscardHandler)}))
	defer node.Close()
	var rounds atomic.Uint64
	node.Spawn(actor.LanePort(lane), func(env actor.Env) actor.Actor {
		var latest uint64
		return simnet.Func(func(from actor.Addr, msg any) {
			if offer, is := msg.(*meshpb.Offer); is {
				for in := range model.Inputs(offer.Inputs) {
					if offer.Id > latest {
						latest = offer.Id
						rounds.Add(1)
					}
					env.Send(from, &meshpb.OfferReply{Id: offer.Id, Status: meshpb.OfferReply_STATUS_FORGOTTEN, Epoch: 2, ForgottenCell: uint64(in.Cell)})
					break
				}
			}
		})
	})
	alone := &journalpb.LaneConfig{Replicas: []uint32{uint32(self)}}
	topology := &journalpb.Topology{Version: 1, Semantics: model.Semantics, Nodes: []*journalpb.JournalNode{{Id: uint32(self)}}, Lanes: []*journalpb.LaneConfig{alone, alone}}
	g := &Gateway{door: newDoor(), known: newKnownJobs(), history: firstMessages{}, uplink: uplink.Start(node, topology, func() {})}
	ctx, inputs, left := access.AsHolder(t.Context(), &journalpb.Token{User: "ada"}), map[model.LaneID][]byte{}, new(leftovers)
	for job := range model.JobID(jobs) {
		inputs[lane] = firstMessage(model.CellOf(job+1, 0, 1)).Append(inputs[lane])
	}
	if saved, err := g.saveRecalling(ctx, g.offer(ctx, inputs, left), inputs, left); err != nil || !saved.Repeated {
		t.Fatalf("the retry gets %+v, %v", saved, err)
	} else if rounds.Load() > 2 {
		t.Errorf("it was offered %d times, for %d jobs", rounds.Load(), jobs)
	}
}
