package script

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/script/record"
)

const (
	// waitMethod is GetJob, once the job has ended or the timeout has passed.
	waitMethod = "Wait"
	// downloadMethod makes another job's file one of the script's own.
	downloadMethod = "Download"
	// A stream gets this long at one node before another is asked too.
	streamTime = time.Minute
)

// harmlessTwice has the methods that start no work. Only those are open to a script that may have made its requests in lost history.
var harmlessTwice = strings.Fields(`
	GetJob ListJobs WatchJobs Logs Replies ReadReplies ReadMetric GetSource GetScript ListCommands ListFaults
	ListDevices DescribeDevice ListReservations GetCluster GetHorizon GetVersion WhoAmI
	ListUsage ListNodeUsage ListShares TryShares ListTokens ReplayJob ExportJob ExportTelemetry Inspect Why Diff WhatIf
	Cancel Share KeepFiles Checkpoint`)

// outside answers what a script asks of the cluster beyond its own sessions.
type outside struct {
	link        *link
	connections *connections
	// scratch is as for spool.
	scratch string
	// setBack says that the script may have made requests in history that was lost.
	setBack bool
}

func (o *outside) answer(ctx context.Context, asked *request) ([]byte, error) {
	// Nothing may rest on an answer that a crash could still take back, or come from an incarnation that has been replaced.
	saved, err := o.link.confirm(ctx, message{})
	if err != nil {
		return nil, err
	}
	var answer any
	switch asked.Op {
	case record.OpCall:
		answer, err = o.call(ctx, asked)
	case record.OpAmend:
		change := new(reprisev1.AmendJobRequest)
		if err := protojson.Unmarshal(asked.Body, change); err != nil {
			return refusal(connect.CodeInvalidArgument, "%v", err), nil
		}
		change.Job = o.link.job
		_, err = o.link.api.Amend(ctx, change)
	case record.OpPoll:
		answer, err = o.poll(ctx, asked)
	case record.OpSend:
		answer = o.connections.newSender(asked, saved.epoch)
	case record.OpReceive:
		answer, err = o.connections.receive(ctx, asked)
	default:
		err = fmt.Errorf("the script's client asked for %q, which this build does not know", asked.Op)
	}
	if refused, isRefusal := errors.AsType[*connect.Error](err); isRefusal && ctx.Err() == nil && !endsIncarnation(err) {
		return refusal(refused.Code(), "%s", refused.Message()), nil
	}
	return encode(answer), err
}

// endsIncarnation reports whether an error is about the one who asks, and so is no answer to the script.
func endsIncarnation(err error) bool {
	return errors.Is(err, client.ErrRecovered) || connect.CodeOf(err) == connect.CodeUnauthenticated
}

// call returns the responses of a method of the API.
func (o *outside) call(ctx context.Context, asked *request) ([]json.RawMessage, error) {
	if asked.Name == waitMethod {
		patience, cancel := asked.within(ctx, 0)
		defer cancel()
		job, err := waitOrLook(ctx, patience, o.link.api, asked.Job)
		if err != nil {
			return nil, err
		}
		return []json.RawMessage{jsonOf(&reprisev1.GetJobResponse{Job: job})}, nil
	}
	if asked.Name == downloadMethod {
		return nil, o.download(ctx, asked)
	}
	method, found := reflect.TypeFor[client.API]().MethodByName(asked.Name)
	if !found {
		return nil, connect.NewError(connect.CodeUnimplemented, fmt.Errorf("a script cannot call %s", asked.Name))
	}
	if o.setBack && !slices.Contains(harmlessTwice, asked.Name) {
		return nil, fmt.Errorf("a recovery or restore has set job %d back, so what it now asks for (%s) may have run; "+
			"if that may run again, use `reprise confirm %d --allow-repeats`", o.link.job, asked.Name, o.link.job)
	}
	field, _ := method.Type.In(1).Elem().FieldByName("Msg")
	message := reflect.New(field.Type.Elem())
	if err := protojson.Unmarshal(asked.Body, message.Interface().(proto.Message)); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	var expected time.Duration
	if !method.Type.Out(0).Implements(reflect.TypeFor[connect.AnyResponse]()) {
		expected = streamTime
	}
	responses, err := client.CallSlow(ctx, o.link.api, expected,
		func(api client.API, ctx context.Context, from *connect.Request[struct{}]) (*connect.Response[[]json.RawMessage], error) {
			responses, err := invoke(ctx, reflect.ValueOf(api).MethodByName(asked.Name), message, from.Header())
			return connect.NewResponse(&responses), err
		}, new(struct{}))
	if err != nil {
		return nil, err
	}
	return *responses, nil
}

func (o *outside) download(ctx context.Context, asked *request) error {
	var sha256 string
	if err := json.Unmarshal(asked.Body, &sha256); err != nil {
		return err
	} else if err := asked.spool(o.scratch, func(to io.Writer) error { return o.link.api.Download(ctx, asked.Job, sha256, to) }); err != nil {
		return err
	}
	return asked.hashFile(ctx)
}

// waitOrLook returns a job once it has ended, or as it is when the patience has.
func waitOrLook(ctx, patience context.Context, api *client.Client, id uint64) (*reprisev1.Job, error) {
	job, err := api.Wait(patience, id)
	if err != nil && patience.Err() != nil {
		return api.Job(ctx, id)
	}
	return job, err
}

// invoke calls a method of one node's client.API, and reads all its responses.
func invoke(ctx context.Context, method, message reflect.Value, header http.Header) ([]json.RawMessage, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := reflect.New(method.Type().In(1).Elem())
	request.Elem().FieldByName("Msg").Set(message)
	maps.Copy(request.Interface().(connect.AnyRequest).Header(), header)
	results := method.Call([]reflect.Value{reflect.ValueOf(ctx), request})
	if err, failed := results[1].Interface().(error); failed {
		return nil, err
	}
	if single, isSingle := results[0].Interface().(connect.AnyResponse); isSingle {
		return []json.RawMessage{jsonOf(single.Any().(proto.Message))}, nil
	}
	stream := results[0].Interface().(interface {
		Receive() bool
		Err() error
		Close() error
	})
	defer stream.Close()
	defer cancel() // or Close would wait for the rest
	responses := []json.RawMessage{}
	// An answer that is cut here is over the record's limit too.
	for size := 0; size <= maxAnswerBytes && stream.Receive(); size += len(responses[len(responses)-1]) {
		responses = append(responses, encode(jsonOf(results[0].MethodByName("Msg").Call(nil)[0].Interface().(proto.Message))))
	}
	return responses, stream.Err()
}

// poll reads a batch of another job from its log.
func (o *outside) poll(ctx context.Context, asked *request) (seen progress, err error) {
	read := func(ctx context.Context, request *reprisev1.LogsRequest) (*batch, error) {
		b := newBatch()
		return b, followReplies(ctx, o.link.api, request, func(tag int64, reply string) bool {
			if tag == asked.Batch {
				b.add(reply)
			}
			return b.complete
		})
	}
	patience, cancel := asked.within(ctx, 0)
	defer cancel()
	b, err := read(patience, &reprisev1.LogsRequest{Job: asked.Job, Follow: true})
	if !b.complete && (err == nil || patience.Err() != nil) {
		var job *reprisev1.Job
		if job, err = o.link.api.Job(ctx, asked.Job); err != nil {
			return seen, err
		}
		if b, err = read(ctx, &reprisev1.LogsRequest{Job: asked.Job, ThroughEpoch: job.EndEpoch}); client.Final(job.State) {
			seen.Ended = jsonOf(job)
		}
	}
	seen.Replies, seen.Complete, seen.New = len(b.replies), b.complete, b.replies
	return seen, err
}
