package gateway

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/test/knownbug"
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

// It replies 0 to the address in its arguments, if it has one, and then 1 to each that it is called with.
const directService = `
def main(args):
    if args:
        reply(args["address"], 0)
    while True:
        m = recv()
        reply(m.value, 1)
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

func TestAServiceThatNoAskedJobHasCalledCannotReplyToASession(t *testing.T) {
	t.Parallel()
	onUnbrokenStreams(t, hearOnlyTheCalledService)
}

func hearOnlyTheCalledService(t *testing.T) error {
	c := startCluster(t)
	ada, _ := c.researcher("ada")
	bob, _ := c.researcher("bob")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	replies := make(chan *reprisev1.Reply, 16)
	session := must(ada.OpenSession(ctx, func(r *reprisev1.Reply) { replies <- r }))
	defer session.Close()
	listen := func(tell bool) *connect.ServerStreamForClient[reprisev1.RepliesResponse] {
		return must(ada.API().Replies(ctx, connect.NewRequest(&reprisev1.RepliesRequest{Session: session.Name(), TellWithheld: tell})))
	}
	told, plain := listen(true), listen(false)
	if !told.Receive() {
		return endOf(told)
	} else if !plain.Receive() {
		return endOf(plain)
	}
	intrusion := fmt.Sprintf(`{"address": %d}`, told.Msg().Address)
	serve := func(name, args string, with ...string) uint64 {
		spec := &reprisev1.JobSpec{Serves: name, Allow: []string{"ada"}, SharedWith: with, ArgsJson: args}
		return must(bob.Submit(ctx, &reprisev1.SubmitRequest{Source: directService, Spec: spec})).Id
	}
	called, hidden := serve("called", "", "ada"), serve("hidden", intrusion)
	linked := serve("linked", intrusion, "ada")
	job := must(ada.Submit(ctx, &reprisev1.SubmitRequest{
		Source: "def main(args):\n    while True:\n        m = recv()\n        call('called', m.origin)\n        reply(m.origin, 2)\n",
		Spec:   &reprisev1.JobSpec{Links: []string{"called", "hidden", "linked"}},
	})).Id
	// In the second round, an intruder replies after the job has been asked.
	for round := range 2 {
		stranger := serve(fmt.Sprint("stranger", round), intrusion, "ada")
		for named := false; !named; {
			if !told.Receive() {
				return endOf(told)
			}
			for _, w := range told.Msg().Withheld {
				if named = named || w.Job == stranger; w.Job == hidden {
					t.Error("a job that is not shared is named")
				}
			}
		}
		if err := session.Send(ctx, client.Message{Job: job, WantReply: true}); err != nil {
			t.Fatal(err)
		}
		eventually(t, "two replies", func() bool { return len(replies) >= 2 })
		if a, b := <-replies, <-replies; min(a.Job, b.Job) != called || max(a.Job, b.Job) != job {
			t.Errorf("%v and %v came; job %d is only linked", a, b, linked)
		}
	}
	if session.Close(); len(replies) > 0 {
		t.Errorf("%v came too", <-replies)
	}
	for own := map[uint64]bool{}; len(own) < 2; {
		if !plain.Receive() {
			return endOf(plain)
		} else if len(plain.Msg().Withheld) > 0 || len(plain.Msg().Replies) == 0 {
			t.Fatalf("a stream that did not ask gets %v", plain.Msg())
		}
		for _, reply := range plain.Msg().Replies {
			if reply.Job == job {
				own[reply.Number] = true
			} else if reply.Job != called {
				t.Errorf("a stream that did not ask gets %v", reply)
			}
		}
	}
	return nil
}

// Clients of the first two releases read such a stream, and no service's log.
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

func TestAPlainStreamBringsNoReplyOfAServiceThatWasNeverCalled(t *testing.T) {
	knownbug.Fails(t, `an intruder's reply came`)
	c := startCluster(t)
	ada, bob := c.operator.As("ada"), c.operator.As("bob")
	session := must(ada.OpenSession(t.Context(), func(*reprisev1.Reply) {}))
	defer session.Close()
	intruder := must(bob.Submit(t.Context(), &reprisev1.SubmitRequest{
		Source: "def main(args):\n    address = recv().value\n    while True:\n        reply(address)\n        sleep(0.1)\n",
		Spec:   &reprisev1.JobSpec{Serves: "linked", Allow: []string{"ada"}, SharedWith: []string{"ada"}},
	})).Id
	job := must(ada.Submit(t.Context(), &reprisev1.SubmitRequest{
		Source: "def main(args):\n    while True:\n        recv()\n", Spec: &reprisev1.JobSpec{Links: []string{"linked"}},
	})).Id
	if err := session.Send(t.Context(), client.Message{Job: job, WantReply: true}); err != nil {
		t.Fatal(err)
	}
	bobs := must(bob.OpenSession(t.Context(), func(*reprisev1.Reply) {}))
	defer bobs.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) { // A stall may end a stream.
		plain, err := ada.API().Replies(ctx, connect.NewRequest(&reprisev1.RepliesRequest{Session: session.Name()}))
		if err != nil || !plain.Receive() {
			continue
		}
		address := &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: fmt.Sprint(plain.Msg().Address)}}
		if err := bobs.Send(t.Context(), client.Message{Job: intruder, Payload: address}); err != nil {
			t.Fatal(err)
		}
		if plain.Receive() {
			t.Fatalf("an intruder's reply came: %v", plain.Msg())
		}
	}
}
