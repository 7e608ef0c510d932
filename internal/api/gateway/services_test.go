package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/ahead"
)

func TestASharedServicesDirectReplyReachesASession(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, bob := c.operator.As("ada"), c.operator.As("bob")
	must(bob.Submit(t.Context(), &reprisev1.SubmitRequest{
		Source: "def main(args):\n    m = recv()\n    reply(m.value, 1)\n    reply(m.origin, 2)\n    recv()\n",
		Spec:   &reprisev1.JobSpec{Serves: "s", Allow: []string{"ada"}, SharedWith: []string{"ada"}},
	}))
	job := must(ada.Submit(t.Context(), &reprisev1.SubmitRequest{
		Source: "def main(args):\n    m = recv()\n    reply(m.origin, call('s', m.origin))\n    recv()\n",
		Spec:   &reprisev1.JobSpec{Links: []string{"s"}},
	}))
	replies := make(chan *reprisev1.Reply, 2)
	session := must(ada.OpenSession(t.Context(), func(r *reprisev1.Reply) { replies <- r }))
	defer session.Close()
	if err := session.Send(t.Context(), client.Message{Job: job.Id, WantReply: true}); err != nil {
		t.Fatal(err)
	}
	eventually(t, "a reply", func() bool { return len(replies) > 0 })
	if (<-replies).Job == job.Id {
		select {
		case <-replies:
		case <-time.After(5 * time.Second):
			t.Error("only the job's own reply came")
		}
	}
}

// It replies "early" to the address in its arguments. At each message or call, it replies again, and calls the service that they name.
const talker = `
def main(args):
    reply(args["address"], "early " + args["name"])
    while True:
        m = recv()
        reply(args["address"], args["name"])
        if args["calls"]:
            call(args["calls"], None)
        reply(m.origin)
`

// onUnbrokenStreams plays a scenario that reads raw streams of replies, and returns the error of one that ended.
// A node that stalls ends them as unavailable, and a reopened one lacks the replies in between, an intruder's too.
// So the scenario then starts over. It has to run to its end once, and a check that fails in any attempt fails the test.
func onUnbrokenStreams(t *testing.T, scenario func(*testing.T) error) {
	t.Helper()
	var ended error
	for range 8 {
		if !t.Run("attempt", func(t *testing.T) { ended = scenario(t) }) || connect.CodeOf(ended) != connect.CodeUnavailable {
			break
		}
		t.Log(ended)
	}
	if ended != nil {
		t.Fatal(ended)
	}
}

func endOf(stream *connect.ServerStreamForClient[reprisev1.RepliesResponse]) error {
	return cmp.Or(stream.Err(), io.EOF)
}

func TestEveryKindOfClientHearsTheSameJobsAndNoOthers(t *testing.T) {
	t.Parallel()
	onUnbrokenStreams(t, hearOnlyWhatWasAskedOrCalled)
}

func hearOnlyWhatWasAskedOrCalled(t *testing.T) error {
	c := startCluster(t)
	ada, token := c.researcher("ada")
	bob, _ := c.researcher("bob")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	listen := func(node int, jobs ...uint64) *connect.ServerStreamForClient[reprisev1.RepliesResponse] {
		return must(c.client(token.Token, c.endpoints[node]).API().Replies(ctx, connect.NewRequest(&reprisev1.RepliesRequest{Session: "heard", Jobs: jobs})))
	}
	first := listen(0)
	if !first.Receive() {
		return endOf(first)
	}
	start := func(owner *client.Client, name, calls string, spec *reprisev1.JobSpec) uint64 {
		spec.Allow, spec.ArgsJson = []string{"*"}, fmt.Sprintf(`{"address": %d, "name": %q, "calls": %q}`, first.Msg().Address, name, calls)
		return must(owner.Submit(ctx, &reprisev1.SubmitRequest{Source: talker, Spec: spec})).Id
	}
	// prod has a job reply, by a message of another session.
	prod := func(owner *client.Client, job uint64) (epoch uint64) {
		request := &reprisev1.SendRequest{Session: rand.Text(), WaitMs: 30_000, Messages: []*reprisev1.ClientMessage{{Job: job, Seq: 1, WantReply: true}}}
		return must(client.CallSlow(ctx, owner, time.Second, client.API.Send, request)).Replies[0].Epoch
	}
	shared := []string{"ada"}
	start(bob, "far", "", &reprisev1.JobSpec{Serves: "far", SharedWith: shared})
	start(bob, "unshared", "far", &reprisev1.JobSpec{Serves: "unshared", Links: []string{"far"}})
	start(bob, "the named job's", "", &reprisev1.JobSpec{Serves: "other"})
	linked := start(bob, "linked", "", &reprisev1.JobSpec{Serves: "linked", SharedWith: shared})
	hidden := start(bob, "hidden", "", &reprisev1.JobSpec{Serves: "hidden"})
	stranger := start(bob, "stranger", "", &reprisev1.JobSpec{Serves: "stranger", SharedWith: shared})
	asked := start(ada, "asked", "unshared", &reprisev1.JobSpec{Links: []string{"unshared", "linked", "hidden"}})
	third := start(ada, "third", "linked", &reprisev1.JobSpec{Links: []string{"linked"}})
	named := start(ada, "named", "other", &reprisev1.JobSpec{Links: []string{"other"}})
	after := prod(ada, third)
	must(c.gateways[0].history.Await(ctx, model.Epoch(after)+1))
	if refusal := listen(0, hidden); refusal.Receive() || connect.CodeOf(refusal.Err()) != connect.CodeNotFound {
		t.Errorf("naming another's job gives %v", refusal.Err())
	}

	replies := make(chan *reprisev1.Reply, 64)
	session := must(ada.ResumeSession(ctx, "heard", func(r *reprisev1.Reply) { replies <- r }, named))
	defer session.Close()
	streams := []*connect.ServerStreamForClient[reprisev1.RepliesResponse]{listen(0, named), listen(1, named), listen(2, named)}
	for _, stream := range streams {
		if !stream.Receive() {
			return endOf(stream)
		}
	}
	var want []string
	var through uint64
	for range 2 { // In the second round, the others reply after the job has been asked.
		prod(ada, third)
		prod(bob, linked)
		prod(bob, hidden)
		prod(bob, stranger)
		if err := session.Send(ctx, client.Message{Job: asked}); err != nil {
			t.Fatal(err)
		}
		prod(ada, asked)
		through = prod(ada, named)
		want = append(want, "asked", "unshared", "far", "asked", "unshared", "far", "named", "the named job's")
	}
	expect := func(who string, got []*reprisev1.Reply, want ...string) {
		var names []string
		for _, reply := range got {
			names = append(names, strings.Trim(reply.Payload.GetJson(), `"`))
		}
		if slices.Sort(names); !slices.Equal(names, slices.Sorted(slices.Values(want))) {
			t.Errorf("%s hears %q, want %q", who, names, want)
		}
	}
	for node, stream := range streams {
		got := map[[2]uint64]*reprisev1.Reply{}
		for len(got) < len(want) {
			if !stream.Receive() {
				return endOf(stream)
			}
			for _, reply := range stream.Msg().Replies {
				if reply.Epoch > after {
					got[[2]uint64{reply.Job, reply.Number}] = reply
				}
			}
		}
		expect(fmt.Sprint("the stream at node ", node), slices.Collect(maps.Values(got)), want...)
	}
	want = append(want, "early asked", "early named")
	for _, endpoint := range c.endpoints {
		request := &reprisev1.ReadRepliesRequest{Sessions: []string{"heard"}, ThroughEpoch: through, Jobs: []*reprisev1.ReadRepliesRequest_Job{{Id: asked}, {Id: named}, {Id: hidden}}}
		var got []*reprisev1.Reply
		read := must(c.client(token.Token, endpoint).API().ReadReplies(ctx, connect.NewRequest(request)))
		for read.Receive() {
			got = append(got, read.Msg().Replies...)
		}
		if read.Err() != nil {
			return read.Err()
		}
		expect("a reader of the logs", got, want...)
	}
	eventually(t, "the session's replies", func() bool { return len(replies) >= len(want) })
	session.Close()
	var got []*reprisev1.Reply
	for len(replies) > 0 {
		got = append(got, <-replies)
	}
	expect("the session", got, want...)
	return nil
}

func TestAServiceIsHeardFromItsFirstCallOnHoweverLongAgo(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	service := must(c.operator.Submit(t.Context(), &reprisev1.SubmitRequest{Source: echoProgram, Spec: &reprisev1.JobSpec{Serves: "s", Parts: 2}}))
	caller := must(c.operator.Submit(t.Context(), &reprisev1.SubmitRequest{
		Source: "def main(args):\n    sleep(0.2)\n    call('s', None, key = 1)\n    sleep(1)\n", Spec: &reprisev1.JobSpec{Links: []string{"s"}},
	}))
	end := must(c.operator.Wait(t.Context(), caller.Id)).EndEpoch
	var called uint64
	if err := c.operator.Logs(t.Context(), &reprisev1.LogsRequest{Job: service.Id, ThroughEpoch: end, Kinds: []string{"delivery"}}, func(r *reprisev1.LogsResponse) error {
		for _, block := range r.Blocks {
			called = block.Epoch
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	var replies []*reprisev1.Reply
	for epoch := service.StartEpoch; epoch <= end; epoch++ {
		replies = append(replies, &reprisev1.Reply{Job: service.Id, Epoch: epoch})
	}
	for node, some := range [][]*reprisev1.Reply{replies, replies[len(replies)-1:]} {
		g := c.gateways[node]
		heard, err := g.newHearing([]uint64{caller.Id}).sift(c.asOperator(g), model.SessionAddress(4), some)
		if from := max(called, some[0].Epoch); err != nil || len(heard) != int(end-from+1) || heard[0].Epoch != from {
			t.Errorf("the call was in epoch %d, and these are heard: %v, %v", called, heard, err)
		}
	}
}

func TestAPlainStreamBringsTheRepliesOfServicesThatAnAskedJobLeadsTo(t *testing.T) {
	t.Parallel()
	onUnbrokenStreams(t, hearAChainOfServices)
}

func hearAChainOfServices(t *testing.T) error {
	c := startCluster(t)
	ada, _ := c.researcher("ada")
	bob, _ := c.researcher("bob")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	session := must(ada.OpenSession(ctx, func(*reprisev1.Reply) {}))
	defer session.Close()
	plain := must(ada.API().Replies(ctx, connect.NewRequest(&reprisev1.RepliesRequest{Session: session.Name()})))
	if !plain.Receive() {
		return endOf(plain)
	}
	serving := map[string]uint64{}
	serve := func(name, source string, links ...string) uint64 {
		spec := &reprisev1.JobSpec{Serves: name, Replaces: serving[name], Allow: []string{"ada"}, SharedWith: []string{"ada"}, Links: links}
		serving[name] = must(bob.Submit(ctx, &reprisev1.SubmitRequest{Source: source, Spec: spec})).Id
		return serving[name]
	}
	submit := func(source, link string) uint64 {
		return must(ada.Submit(ctx, &reprisev1.SubmitRequest{Source: source, Spec: &reprisev1.JobSpec{Links: []string{link}}})).Id
	}
	// Two intruders keep replying. One has given up a name that the asked job links to, and only another job links to the other.
	intruder := fmt.Sprintf("def main(args):\n    while True:\n        reply(%d)\n        sleep(0.02)\n", plain.Msg().Address)
	serve("near", intruder)
	serve("other", intruder)
	submit("def main(args):\n    recv()\n", "other")
	far := serve("far", "def main(args):\n    m = recv()\n    reply(m.origin)\n    sleep(0.5)\n    reply(m.value, 1)\n    recv()\n")
	near := serve("near", "def main(args):\n    m = recv()\n    reply(m.value, 1)\n    call('far', m.value)\n    reply(m.origin)\n    recv()\n", "far")
	job := submit("def main(args):\n    call('near', recv().origin)\n", "near") // It ends before the far service replies.
	if err := session.Send(ctx, client.Message{Job: job, WantReply: true}); err != nil {
		t.Fatal(err)
	}
	for heard := map[uint64]bool{}; !heard[near] || !heard[far]; {
		if !plain.Receive() {
			return fmt.Errorf("of services %d and %d, only %v were heard: %w", near, far, heard, endOf(plain))
		}
		for _, reply := range plain.Msg().Replies {
			if heard[reply.Job] = true; reply.Job != near && reply.Job != far {
				t.Fatalf("an intruder's reply came: %v", reply)
			}
		}
	}
	return nil
}

// A lane forgets idle sessions, and a deposed leader may never have known one.
func TestASessionThatNoLaneVouchesForIsFoundInTheJournal(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	g, job := c.gateways[0], submit(t, c.operator, echoProgram)
	ctx, reply := c.asOperator(g), []*reprisev1.Reply{{Job: job.Id, Epoch: job.StartEpoch + 5000}}
	g.history = writtenAt{g.history, model.SessionAddress(4), model.Epoch(job.StartEpoch)}
	for session, want := range map[uint64]int{model.SessionAddress(4): 1, model.SessionAddress(8): 0} {
		if heard, err := g.newHearing(nil).sift(ctx, session, reply); len(heard) != want || err != nil {
			t.Errorf("session %x hears %v: %v", session, heard, err)
		}
	}
}

// writtenAt is a history whose only input is a session's message in one epoch.
type writtenAt struct {
	ahead.Saved
	session uint64
	epoch   model.Epoch
}

func (h writtenAt) SparseTape(_ context.Context, cell model.CellID, from, through model.Epoch, yield func([]byte) error) error {
	if h.epoch < from || h.epoch > through {
		return nil
	}
	return yield((&model.Input{Kind: model.KindClient, Cell: cell, Source: h.session, Seq: 1}).Append(nil))
}
