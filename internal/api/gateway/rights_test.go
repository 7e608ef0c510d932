package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/files"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// Each kind of caller has a letter: one with no token (n), a join token (j), a maintainer (m), the script of another of
// the owner's jobs (t), a stranger (s), a reader (r), a collaborator (c), the owner (a) and an operator (o).
const (
	everyCaller = "njmtsrcao"
	researchers = "srcao"
	readers     = "rcao"
	owners      = "ao"
	staff       = "mo"
	ofTheJob    = `{"job": JOB}`
)

// rights has, for every method, who may send it a request. JOB stands for a running job of the owner's.
var rights = map[string]struct{ callers, request string }{
	"GetProvider": {everyCaller, `{}`}, "LogIn": {everyCaller, `{}`}, "LogOut": {everyCaller, `{}`},
	"Join": {"j", `{}`},

	"WhoAmI": {"mt" + researchers, `{}`}, "GetCluster": {"mt" + researchers, `{}`}, "ListDevices": {"mt" + researchers, `{}`},
	"DescribeDevice": {"mt" + researchers, `{}`}, "ListUsage": {"mt" + researchers, `{}`}, "ListShares": {"mt" + researchers, `{}`},
	"ChangeJobs": {"mt" + researchers, `{}`}, "GetHorizon": {"m" + researchers, `{}`},
	"Submit": {researchers, `{}`}, "ListJobs": {researchers, `{}`}, "WatchJobs": {researchers, `{}`},
	"SearchJobs": {researchers, `{}`}, "GetCalendar": {researchers, `{}`}, "WhatIf": {researchers, `{}`},

	"GetJob": {readers, ofTheJob}, "Logs": {readers, ofTheJob}, "GetSource": {readers, ofTheJob}, "ListFaults": {readers, ofTheJob},
	"ReplayJob": {readers, ofTheJob}, "ExportJob": {readers, ofTheJob}, "ExportTelemetry": {readers, ofTheJob}, "Inspect": {readers, ofTheJob},
	"GetScript": {readers, ofTheJob}, "ListCommands": {readers, ofTheJob}, "Rerun": {readers, ofTheJob},
	"GetTimeline": {readers, ofTheJob}, "ListEvents": {readers, ofTheJob}, "ListReservations": {"m" + readers, ofTheJob},
	"Why": {readers, `{"job": JOB, "what": "end"}`}, "Diff": {readers, `{"job": JOB, "otherJob": JOB}`},
	"ReadMetric": {readers, `{"jobs": [JOB], "name": "e"}`}, "Continue": {readers, `{"rerun": {"job": JOB}}`},
	"Replies": {readers, `{"session": "s", "jobs": [JOB]}`},
	// It shows only replies to the caller's own sessions, and passes over jobs that they may not hear.
	"ReadReplies": {"t" + researchers, `{"sessions": ["s"], "throughNow": true}`},

	"Send":     {"c" + owners, `{"session": "s", "messages": [{"job": JOB, "seq": 1, "payload": {"json": "1"}}]}`},
	"AmendJob": {"c" + owners, `{"job": JOB, "tags": {"k": "v"}}`},
	"Cancel":   {"mc" + owners, ofTheJob}, "Finish": {"c" + owners, ofTheJob}, "ConfirmJob": {"c" + owners, ofTheJob},
	"Share": {owners, `{"job": JOB, "with": ["carl"]}`}, "RetryArray": {"a", ofTheJob}, "ReleaseJob": {"c" + owners, ofTheJob},
	"StartHelper": {"a", ofTheJob},
	"KeepFiles":   {"c" + owners, ofTheJob}, // This job is no script, so it takes files from nobody.

	"ListTokens": {staff, `{}`}, "RevokeToken": {staff, `{}`}, "Checkpoint": {staff, `{}`}, "ChangeTopology": {staff, `{}`},
	"DeclareLost": {staff, `{}`}, "ListNodeUsage": {staff, `{}`}, "ControlDevice": {staff, `{}`}, "SetMaintenance": {staff, `{}`},
	"SetQuota": {staff, `{}`}, "SetShare": {staff, `{}`}, "GetVersion": {staff, `{}`},
	"CreateToken": {"o", `{}`}, "MoveHorizon": {"o", `{"dryRun": true}`}, "SetRetention": {"o", `{}`}, "TryShares": {"o", `{}`},
}

// placeScript makes a job's token valid at the first gateway, as if a runner had the job.
func (c *testCluster) placeScript(job uint64, owner string) *client.Client {
	secret := pki.HashToken("secret")
	c.gateways[0].tokens.AcceptJobs(func(context.Context) (*journalpb.Placements, error) {
		return &journalpb.Placements{
			Runners: []*journalpb.HostingRunner{{Offer: &journalpb.RunnerOffer{Node: 1, SecretHash: secret[:]}}},
			Scripts: []*journalpb.HostedScript{{Job: job, Owner: owner, Runner: 1}},
		}, nil
	})
	return c.client(pki.JobToken(job, "secret"), c.endpoints[0])
}

// firstAnswer returns the error of a call, or of a stream that fails before its first message.
func firstAnswer(ctx context.Context, over *http.Client, endpoint string, method protoreflect.MethodDescriptor, text string) error {
	return eachAnswer(ctx, over, endpoint, method, requestOf(method, text), func(string) bool { return false })
}

func requestOf(method protoreflect.MethodDescriptor, text string) *dynamicpb.Message {
	request := dynamicpb.NewMessage(method.Input())
	must(0, protojson.Unmarshal([]byte(text), request))
	return request
}

// eachAnswer shows a method's answers, as text, while more are wanted.
func eachAnswer(ctx context.Context, over *http.Client, endpoint string, method protoreflect.MethodDescriptor, request *dynamicpb.Message,
	wantsMore func(string) bool, options ...connect.ClientOption,
) error {
	api := connect.NewClient[dynamicpb.Message, dynamicpb.Message](over, fmt.Sprint(endpoint, "/", method.Parent().FullName(), "/", method.Name()),
		connect.WithClientOptions(options...), connect.WithResponseInitializer(func(_ connect.Spec, message any) error {
			*message.(*dynamicpb.Message) = *dynamicpb.NewMessage(method.Output())
			return nil
		}))
	if !method.IsStreamingServer() {
		response, err := api.CallUnary(ctx, connect.NewRequest(request))
		if err == nil {
			wantsMore(response.Msg.String())
		}
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := api.CallServerStream(ctx, connect.NewRequest(request))
	if err != nil {
		return err
	}
	for stream.Receive() && wantsMore(stream.Msg().String()) {
	}
	return stream.Err()
}

// isShut reports whether a call was refused for lack of access.
func isShut(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied || code == connect.CodeNotFound && strings.Contains(err.Error(), "may see")
}

func eachMethod(try func(protoreflect.MethodDescriptor)) {
	protoregistry.GlobalFiles.RangeFilesByPackage("reprise.v1", func(file protoreflect.FileDescriptor) bool {
		for s := range file.Services().Len() {
			for methods, m := file.Services().Get(s).Methods(), 0; m < methods.Len(); m++ {
				try(methods.Get(m))
			}
		}
		return true
	})
}

// closedInGrace has the methods that an operator's login loses, with their requests in rights, while the identity provider is down.
var closedInGrace = []string{"CreateToken", "SetQuota", "SetShare", "Share"}

func TestALoginInGraceLosesJustTheMethodsThatGiveAccess(t *testing.T) {
	c := startCampus(t, time.Second)
	olga := c.logIn("olga", "admins")
	c.idp.Down.Store(true)
	time.Sleep(time.Second)
	eachMethod(func(method protoreflect.MethodDescriptor) {
		name, job := string(method.Name()), submit(t, c.operator, echoProgram).Id
		var err error
		eventually(t, "an answer to "+name, func() bool {
			err = firstAnswer(t.Context(), olga.HTTP(), c.endpoints[0], method, strings.ReplaceAll(rights[name].request, "JOB", fmt.Sprint(job)))
			return connect.CodeOf(err) != connect.CodeUnavailable && connect.CodeOf(err) != connect.CodeUnauthenticated
		})
		if strings.Contains(fmt.Sprint(err), "provider was down") != slices.Contains(closedInGrace, name) {
			t.Errorf("%s: %v", name, err)
		}
	})
	refused(t, connect.CodePermissionDenied, olga, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{User: "eve", FreeName: true})
	refused(t, connect.CodePermissionDenied, olga, client.API.AmendJob, &reprisev1.AmendJobRequest{Job: 1, ReadableBy: []string{"eve"}})
}

func TestEveryMethodIsOpenToJustItsCallers(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	holder := func(request *reprisev1.CreateTokenRequest) *http.Client {
		return c.client(call(t, c.operator, client.API.CreateToken, request).Token, c.endpoints[0]).HTTP()
	}
	ada, _ := c.researcher("ada")
	callers := map[rune]*http.Client{
		'n': c.client("", c.endpoints[0]).HTTP(), 't': c.placeScript(submit(t, ada, echoProgram).Id, "ada").HTTP(), 'a': ada.HTTP(), 'o': c.operator.HTTP(),
		'j': holder(&reprisev1.CreateTokenRequest{User: "site", Joins: "worker", ExpiresAt: timestamppb.New(time.Now().Add(time.Hour))}),
		'm': holder(&reprisev1.CreateTokenRequest{User: "mia", Maintainer: true}), 's': holder(&reprisev1.CreateTokenRequest{User: "sam"}),
		'r': holder(&reprisev1.CreateTokenRequest{User: "rita"}), 'c': holder(&reprisev1.CreateTokenRequest{User: "carl"}),
	}
	c.gateways[0].ServeJoins("")
	c.gateways[0].ServeFiles(files.Open(files.Config{Disk: disk.NewMem(1), Log: slog.Default()}))
	unmet := maps.Clone(rights)
	try := func(method protoreflect.MethodDescriptor) {
		right, listed := rights[string(method.Name())]
		if delete(unmet, string(method.Name())); !listed {
			t.Errorf("say who may call %s", method.Name())
			return
		}
		spec := &reprisev1.JobSpec{SharedWith: []string{"carl"}, ReadableBy: []string{"rita"}}
		job := must(ada.Submit(t.Context(), &reprisev1.SubmitRequest{Source: echoProgram, Spec: spec})).Id
		for _, caller := range everyCaller {
			var err error
			eventually(t, "an answer to "+string(method.Name()), func() bool {
				err = firstAnswer(t.Context(), callers[caller], c.endpoints[0], method, strings.ReplaceAll(right.request, "JOB", fmt.Sprint(job)))
				return connect.CodeOf(err) != connect.CodeUnavailable
			})
			if isShut(err) == strings.ContainsRune(right.callers, caller) {
				t.Errorf("%s by %c: %v", method.Name(), caller, err)
			}
		}
	}
	eachMethod(try)
	if len(unmet) > 0 {
		t.Errorf("there are no methods %v", slices.Collect(maps.Keys(unmet)))
	}
}

func TestAScriptReadsNoTracebackOfAJobThatIsSharedWithItsOwner(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, _ := c.researcher("ada")
	bob, _ := c.researcher("bob")
	script := c.placeScript(submit(t, ada, echoProgram).Id, "ada")
	for name, owner := range map[string]*client.Client{"ada": ada, "bob": bob} {
		failing := &reprisev1.SubmitRequest{Source: fmt.Sprintf("def main(args): fail('secret of %s')", name), Spec: &reprisev1.JobSpec{ReadableBy: []string{"ada"}}}
		must(owner.Wait(t.Context(), must(owner.Submit(t.Context(), failing)).Id))
	}
	if seen := call(t, ada, client.API.ListFaults, new(reprisev1.ListFaultsRequest)).String(); !strings.Contains(seen, "secret of bob") {
		t.Errorf("its owner sees %s", seen)
	}
	if seen := call(t, script, client.API.ListFaults, new(reprisev1.ListFaultsRequest)).String(); !strings.Contains(seen, "secret of ada") || strings.Contains(seen, "secret of bob") {
		t.Errorf("the script sees %s", seen)
	}
}
