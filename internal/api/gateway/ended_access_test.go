package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
)

// protocols are those by which every method can be called.
var protocols = map[string]connect.ClientOption{
	"Connect": connect.WithClientOptions(), "JSON": connect.WithProtoJSON(), "gRPC": connect.WithGRPC(), "gRPC-Web": connect.WithGRPCWeb(),
}

const (
	// The watched job comes to hold this word only once Bob's access has ended.
	laterWord = "classified"
	// His own job has this name and replies with it, after all changes of the other.
	lastWord = "sentinel"

	countingProgram = `
def main(args):
    count = 0
    asker = recv().origin
    emit("e", 1)
    m = recv()
    reply(asker, m.value)
    emit(m.value, 1)
    print(m.value)
    while recv().kind != "finish":
        count += 1
    return [count, m.value]
`
)

// An endedAccess is Bob's, to a job of Ada's.
type endedAccess struct {
	*testCluster
	ada, bob *client.Client
	token    *reprisev1.CreateTokenResponse
	job      uint64
	revoked  bool
}

var endsOfAccess = map[string]func(*endedAccess){
	"a token is revoked": func(e *endedAccess) {
		e.revoked = true
		call(e.t, e.operator, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: e.token.Info.Id})
	},
	"a user is revoked": func(e *endedAccess) {
		e.revoked = true
		call(e.t, e.operator, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{User: "bob"})
	},
	"a name is unshared": func(e *endedAccess) {
		must(e.ada.Amend(e.t.Context(), &reprisev1.AmendJobRequest{Job: e.job, Unshare: []string{"bob"}}))
	},
}

func TestNoMethodOutlastsItsCallersAccessByAnyRoute(t *testing.T) {
	t.Parallel()
	for name, end := range endsOfAccess {
		t.Run(name, func(t *testing.T) {
			e := &endedAccess{testCluster: startCluster(t)}
			e.ada, _ = e.researcher("ada")
			e.bob, e.token = e.researcher("bob")
			e.job = must(e.ada.Submit(t.Context(), &reprisev1.SubmitRequest{Source: countingProgram, Spec: &reprisev1.JobSpec{SharedWith: []string{"bob"}}})).Id
			e.awaitAtEveryNode(false)
			e.tell(e.bob, e.job, "public")
			awaitStreams := e.openStreams()
			carl, _ := e.researcher("carl")
			carriers := map[string]func(*reprisev1.JobCall) connect.Code{
				"his batch": e.batch(e.bob, ""), "another's batch": e.batch(carl, e.token.Token),
				"his pipe": e.pipe(e.bob, ""), "another's pipe": e.pipe(carl, e.token.Token),
			}

			end(e)
			e.awaitAtEveryNode(true)
			e.tell(e.ada, e.job, laterWord)
			must(e.ada.Amend(t.Context(), &reprisev1.AmendJobRequest{Job: e.job, Tags: map[string]string{"k": laterWord}}))
			e.tryEveryMethod()
			for route, carry := range carriers {
				e.tryEveryCall(route, carry)
			}
			call(t, e.ada, client.API.Finish, &reprisev1.FinishRequest{Job: e.job})
			if got := must(e.ada.Wait(t.Context(), e.job)).Result.GetJson(); got != `[0,"`+laterWord+`"]` {
				t.Errorf("the job returned %s", got)
			}
			e.tryEveryMethod()
			if !e.revoked {
				e.tell(e.bob, must(e.bob.Submit(t.Context(), &reprisev1.SubmitRequest{Source: echoProgram, Spec: &reprisev1.JobSpec{Name: lastWord}})).Id, lastWord)
			}
			awaitStreams()
		})
	}
}

func (e *endedAccess) tell(as *client.Client, job uint64, word string) {
	request := message(job, 1)
	request.Messages[0].Payload, request.Messages[0].WantReply = jsonPayload(`"`+word+`"`), true
	call(e.t, as, client.API.Send, request)
}

func (e *endedAccess) awaitAtEveryNode(shut bool) {
	for i, endpoint := range e.endpoints {
		eventually(e.t, "a node to hear of Bob's access", func() bool {
			_, err := reprisev1connect.NewRepriseServiceClient(e.bob.HTTP(), endpoint).GetJob(e.t.Context(), connect.NewRequest(&reprisev1.GetJobRequest{Job: e.job}))
			unshared := e.gateways[i].known.get(access.Caller{User: "bob"}, e.job) == nil
			return shut && isShut(err) && (e.revoked || unshared) || !shut && err == nil
		})
	}
}

// eachRoute goes through the methods and protocols, at the nodes in turn.
func (e *endedAccess) eachRoute(try func(route, callers string, method protoreflect.MethodDescriptor, ask asker)) {
	turn := 0
	eachMethod(func(method protoreflect.MethodDescriptor) {
		for protocol, option := range protocols {
			turn++
			right, endpoint := rights[string(method.Name())], e.endpoints[turn%len(e.endpoints)]
			try(fmt.Sprint(method.Name(), " by ", protocol), right.callers, method, func(ctx context.Context, follows bool, wantsMore func(string) bool) error {
				request := requestOf(method, strings.ReplaceAll(right.request, "JOB", fmt.Sprint(e.job)))
				if follows {
					setFollow(request)
				}
				return eachAnswer(ctx, e.bob.HTTP(), endpoint, method, request, wantsMore, option)
			})
		}
	})
}

type asker func(ctx context.Context, follows bool, wantsMore func(string) bool) error

func setFollow(request *dynamicpb.Message) {
	if field := request.Descriptor().Fields().ByName("follow"); field != nil {
		request.Set(field, protoreflect.ValueOfBool(true))
	}
}

func (e *endedAccess) mustBeInnocent(route, answer string) {
	if strings.Contains(answer, laterWord) {
		e.t.Errorf("%s gave %s", route, answer)
	}
}

// openStreams returns once each stream has answered or ended. The function then awaits its end, or the last word.
func (e *endedAccess) openStreams() (await func()) {
	ctx, stop := context.WithTimeout(e.t.Context(), 3*time.Minute)
	var open sync.WaitGroup
	e.eachRoute(func(route, callers string, method protoreflect.MethodDescriptor, ask asker) {
		if !method.IsStreamingServer() || !strings.Contains(callers, "c") {
			return
		}
		heard := make(chan struct{})
		hear := sync.OnceFunc(func() { close(heard) })
		open.Go(func() {
			defer hear()
			err := ask(ctx, true, func(answer string) bool {
				hear()
				e.mustBeInnocent(route, answer)
				return !strings.Contains(answer, lastWord)
			})
			if e.mustBeInnocent(route, fmt.Sprint(err)); ctx.Err() != nil {
				e.t.Errorf("%s stayed open", route)
			}
		})
		<-heard
	})
	return func() { open.Wait(); stop() }
}

func (e *endedAccess) tryEveryMethod() {
	e.eachRoute(func(route, callers string, method protoreflect.MethodDescriptor, ask asker) {
		if callers == everyCaller || method.Name() == "Join" {
			return
		}
		var err error
		eventually(e.t, "an answer to "+route, func() bool {
			err = ask(e.t.Context(), false, func(answer string) bool {
				e.mustBeInnocent(route, answer)
				return false
			})
			return connect.CodeOf(err) != connect.CodeUnavailable
		})
		if e.mustBeInnocent(route, fmt.Sprint(err)); isShut(err) == (!e.revoked && strings.Contains(callers, "s")) {
			e.t.Errorf("%s: %v", route, err)
		}
	})
}

func (e *endedAccess) tryEveryCall(route string, carry func(*reprisev1.JobCall) connect.Code) {
	calls := []*reprisev1.JobCall{
		{Kind: &reprisev1.JobCall_Send{Send: message(e.job, 2)}},
		{Kind: &reprisev1.JobCall_Finish{Finish: &reprisev1.FinishRequest{Job: e.job}}},
		{Kind: &reprisev1.JobCall_Cancel{Cancel: &reprisev1.CancelRequest{Job: e.job}}},
		{Kind: &reprisev1.JobCall_Submit{Submit: &reprisev1.SubmitRequest{Source: echoProgram}}},
	}
	if kinds := calls[0].ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields().Len(); kinds != len(calls) {
		e.t.Fatalf("a batch has %d kinds of call", kinds)
	}
	for _, c := range calls {
		// A pipe may have ended with its token.
		refusals := []connect.Code{connect.CodeUnauthenticated, connect.CodeNotFound, connect.CodePermissionDenied, connect.CodeAborted}
		if c.GetSubmit() != nil && !e.revoked {
			continue
		} else if code := carry(c); !slices.Contains(refusals, code) || code == connect.CodeAborted && !e.revoked {
			e.t.Errorf("%s answers %v to %v", route, code, c)
		}
	}
}

func carried(c *reprisev1.JobCall, token string) *reprisev1.ChangeJobsRequest {
	if token != "" {
		c.Authorization = "Bearer " + token
	}
	return &reprisev1.ChangeJobsRequest{Calls: []*reprisev1.JobCall{c}}
}

func (e *endedAccess) batch(as *client.Client, token string) func(*reprisev1.JobCall) connect.Code {
	return func(c *reprisev1.JobCall) connect.Code { return e.batchCode(as, carried(c, token)) }
}

// pipe opens one at once.
func (e *endedAccess) pipe(as *client.Client, token string) func(*reprisev1.JobCall) connect.Code {
	requests, responses := e.openPipe(as)
	return func(c *reprisev1.JobCall) connect.Code {
		return pipeCode(requests, responses, carried(c, token), connect.CodeAborted)
	}
}

func TestAStreamsAnswerIsJudgedAsItLeaves(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]error{"a name is unshared": errUnshared, "a token is revoked": access.ErrRevoked} {
		t.Run(name, func(t *testing.T) { judgeALaterAnswer(t, endsOfAccess[name], want) })
	}
}

func judgeALaterAnswer(t *testing.T, endAccess func(*endedAccess), want error) {
	c := startCluster(t)
	ada, _ := c.researcher("ada")
	bob, token := c.researcher("bob")
	e := &endedAccess{testCluster: c, ada: ada, bob: bob, token: token}
	e.job = must(ada.Submit(t.Context(), &reprisev1.SubmitRequest{Source: echoProgram, Spec: &reprisev1.JobSpec{ReadableBy: []string{"bob"}}})).Id
	e.awaitAtEveryNode(false)
	g := c.gateways[0]
	ctx, done, err := g.tokens.Identify(t.Context(), http.Header{"Authorization": {"Bearer " + token.Token}}, false)
	must(0, err)
	defer done()
	ctx, end := newCall(ctx)
	defer end(nil)
	// This stands for a call that was let in, and whose lease has not yet run out.
	ctx.Value(relianceKey{}).(*reliance).jobs = map[uint64]bool{e.job: true}
	err = answerJudge{g}.WrapStreamingHandler(func(_ context.Context, stream connect.StreamingHandlerConn) error {
		must(0, stream.Send(nil))
		endAccess(e)
		e.awaitAtEveryNode(true)
		return stream.Send(nil)
	})(ctx, nowhere{})
	if !errors.Is(err, want) {
		t.Errorf("the later answer met %v", err)
	}
}

type nowhere struct{ connect.StreamingHandlerConn }

func (nowhere) Send(any) error { return nil }
