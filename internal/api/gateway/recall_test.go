package gateway

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history/ahead"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/test/tier"
)

// firstMessages is a history in which each cell has had the first message of a session.
type firstMessages struct {
	ahead.Saved
	// left is how many more reads succeed.
	left atomic.Int64
}

func firstMessage(cell model.CellID) *model.Input {
	return &model.Input{Kind: model.KindClient, Cell: cell, Source: model.SessionAddress(1), Seq: 1, Epoch: 1}
}

func (h *firstMessages) SparseTape(_ context.Context, cell model.CellID, from, _ model.Epoch, yield func([]byte) error) error {
	if h.left.Add(-1) < 0 {
		return context.DeadlineExceeded
	} else if from > 1 {
		return nil
	}
	return yield(firstMessage(cell).Append(nil))
}

// beforeLane returns a gateway whose lane 1 answers each offer by its first input, and the count of those offers.
func beforeLane(t *testing.T, answer func(*model.Input) *meshpb.OfferReply) (*Gateway, *atomic.Uint64) {
	tier.RealClock(t)
	self := model.NodeOf(model.Journal, 1)
	node := must(live.Start(live.Config{TLS: must(must(pki.NewAuthority()).Credentials(pki.Identity{Node: self})), Log: slog.New(slog.DiscardHandler)}))
	t.Cleanup(func() { node.Close() })
	var rounds atomic.Uint64
	node.Spawn(actor.LanePort(1), func(env actor.Env) actor.Actor {
		var latest uint64
		return simnet.Func(func(from actor.Addr, msg any) {
			if offer, is := msg.(*meshpb.Offer); is {
				for in := range model.Inputs(offer.Inputs) {
					if offer.Id > latest {
						latest = offer.Id
						rounds.Add(1)
					}
					reply := answer(in)
					reply.Id = offer.Id
					env.Send(from, reply)
					break
				}
			}
		})
	})
	alone := &journalpb.LaneConfig{Replicas: []uint32{uint32(self)}}
	topology := &journalpb.Topology{Version: 1, Semantics: model.Semantics, Nodes: []*journalpb.JournalNode{{Id: uint32(self)}}, Lanes: []*journalpb.LaneConfig{alone, alone}}
	return &Gateway{door: newDoor(), known: newKnownJobs(), recalls: newRecalls(), uplink: uplink.Start(node, topology, func() {})}, &rounds
}

func firstMessagesTo(jobs model.JobID) (all pieces) {
	for job := range jobs {
		all.add(firstMessage(model.CellOf(job+1, 0, 1)))
	}
	return all
}

func TestALateRetryToManyEndedJobsTakesFewRounds(t *testing.T) {
	const jobs = 20
	g, rounds := beforeLane(t, func(in *model.Input) *meshpb.OfferReply {
		return &meshpb.OfferReply{Status: meshpb.OfferReply_STATUS_FORGOTTEN, Epoch: 2, ForgottenCell: uint64(in.Cell)}
	})
	history := new(firstMessages)
	history.left.Store(jobs)
	g.history = history
	if saved, err := g.save(access.AsHolder(t.Context(), &journalpb.Token{User: "ada"}), firstMessagesTo(jobs)); err != nil || !saved.Repeated {
		t.Fatalf("the retry gets %+v, %v", saved, err)
	} else if rounds.Load() > 2 {
		t.Errorf("it was offered %d times, for %d jobs", rounds.Load(), jobs)
	}
}

// Each attempt has time for ten reads, while the present moves on.
func TestEachRetryKeepsWhatTheLastHasSearched(t *testing.T) {
	for name, test := range map[string]struct {
		jobs    model.JobID
		highest uint64
		present model.Epoch
	}{
		"many repeats":      {50, 1, 100},
		"many new messages": {50, 2, 100},
		"one long history":  {1, 2, 49 * recallStep},
		"an old repeat":     {1, 1, 1000 * recallStep},
	} {
		history := new(firstMessages)
		g := &Gateway{known: newKnownJobs(), recalls: newRecalls(), history: history}
		for attempt := model.Epoch(1); ; attempt++ {
			history.left.Store(10)
			streams := g.streamsOf(firstMessagesTo(test.jobs)[0].inputs[1], func(model.CellID) bool { return true })
			for _, s := range streams {
				s.needed, s.highest, s.through = true, test.highest, test.present+attempt
			}
			err := g.recall(t.Context(), time.Now().Add(time.Hour), streams)
			if err == nil && !slices.ContainsFunc(streams, func(s *doubted) bool { return s.read.last != 1 }) {
				break
			} else if err == nil || attempt == 5 {
				t.Fatalf("%s: attempt %d gets %v", name, attempt, err)
			}
		}
	}
}

func TestOneLanesRefusalTurnsAwayNoOtherMessage(t *testing.T) {
	g, _ := beforeLane(t, func(*model.Input) *meshpb.OfferReply {
		return &meshpb.OfferReply{Status: meshpb.OfferReply_STATUS_BUSY, Gap: 1}
	})
	ctx := access.AsHolder(t.Context(), &journalpb.Token{User: "ada"})
	if _, err := g.save(ctx, firstMessagesTo(1)); hintOf(err) < producer.RetryAfter {
		t.Errorf("a busy lane's messages get %v", err)
	} else if until := g.door.allowanceNamed("ada").refusedUntil; !until.IsZero() {
		t.Errorf("all her messages are turned away until %v", until)
	}
}
