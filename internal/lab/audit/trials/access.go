// Package trials misuses a cluster as its users could, and records whether each attempt ends as the documentation says.
package trials

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/client"
	history "github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

const (
	waiter  = "def main(args):\n    emit('private', 1)\n    recv(kind = 'finish')\n"
	allowed = "success"
)

func newName(prefix string) string { return prefix + "-" + strings.ToLower(rand.Text()[:8]) }

func codeOf(err error) string {
	if err == nil {
		return allowed
	}
	return connect.CodeOf(err).String()
}

func call[Req, Res any](ctx context.Context, c *client.Client, method client.Method[Req, Res], req *Req) error {
	_, err := client.CallSlow(ctx, c, time.Second, method, req)
	return err
}

// researcher is a user with a token of their own.
type researcher struct {
	*client.Client
	name, tokenID string
}

func enrol(ctx context.Context, operator *client.Client, asOperator bool) (r researcher, err error) {
	settings := operator.Config()
	r.name, settings.Token = newName("audit"), pki.NewToken()
	hash := pki.HashToken(settings.Token)
	made, err := client.CallSlow(ctx, operator, time.Second, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: r.name, Hash: hash[:], Operator: asOperator})
	if err != nil {
		return r, err
	}
	r.tokenID = made.Info.Id
	r.Client, err = client.New(settings)
	return r, err
}

// Access has one researcher try everything on another's job, before and after it is shared.
// It returns their tokens and that of an operator, all of which it has revoked.
func Access(ctx context.Context, recorder *trace.Recorder, operator *client.Client) (tokens []string) {
	ctx, cancel := context.WithTimeout(ctx, load.Patience)
	defer cancel()
	var users [3]researcher
	for i := range users {
		user, err := enrol(ctx, operator, i == 2)
		if !recorder.Must(trace.Access, "creating a token", err) {
			return tokens
		}
		defer user.Close()
		defer user.revoke(ctx, recorder, operator)
		users[i], tokens = user, append(tokens, user.Config().Token)
	}
	owner, other := users[0], users[1]
	job, err := owner.Submit(ctx, &reprisev1.SubmitRequest{Filename: "waiter.star", Source: waiter})
	if !recorder.Must(trace.Access, "submitting with a new token", err) {
		return tokens
	}
	// Reading the logs first waits until the job's start is verified, so that there is something to leak.
	recorder.Must(trace.Access, "the owner reads the logs", owner.Logs(ctx, &reprisev1.LogsRequest{Job: job.Id, ThroughEpoch: job.StartEpoch}, ignore))
	other.tryJob(ctx, recorder, job.Id, "a stranger", connect.CodeNotFound.String())
	other.tryOperating(ctx, recorder, owner)
	listed, err := client.Call(ctx, other.Client, client.API.ListJobs, &reprisev1.ListJobsRequest{Owner: owner.name})
	recorder.Try(trace.Access, "the jobs that a stranger can list", "0 <nil>", fmt.Sprint(len(listed.GetJobs()), " ", err))
	faults, err := client.Call(ctx, other.Client, client.API.ListFaults, &reprisev1.ListFaultsRequest{})
	recorder.Try(trace.Access, "the faults that a stranger can list", "0 <nil>", fmt.Sprint(len(faults.GetFaults()), " ", err))

	share := &reprisev1.ShareRequest{Job: job.Id, With: []string{other.name}}
	recorder.Try(trace.Access, "a stranger shares the job", connect.CodeNotFound, codeOf(call(ctx, other.Client, client.API.Share, share)))
	recorder.Must(trace.Access, "the owner shares the job", call(ctx, owner.Client, client.API.Share, share))
	recorder.Try(trace.Access, "a colleague shares the job", connect.CodePermissionDenied, codeOf(call(ctx, other.Client, client.API.Share, share)))
	other.tryJob(ctx, recorder, job.Id, "a colleague", allowed)
	other.trySubmitting(ctx, recorder, operator)
	return tokens
}

func ignore(*reprisev1.LogsResponse) error { return nil }

func (r researcher) tryJob(ctx context.Context, recorder *trace.Recorder, job uint64, who, want string) {
	try := func(what string, err error) { recorder.Try(trace.Access, who+" "+what, want, codeOf(err)) }
	try("reads the job", call(ctx, r.Client, client.API.GetJob, &reprisev1.GetJobRequest{Job: job}))
	try("reads its logs", r.Logs(ctx, &reprisev1.LogsRequest{Job: job}, ignore))
	_, err := r.ReplayJob(ctx, job, nil)
	try("replays it", err)
	try("messages it", call(ctx, r.Client, client.API.Send, &reprisev1.SendRequest{Session: who, Messages: []*reprisev1.ClientMessage{{Job: job, Seq: 1}}}))
	try("finishes it", call(ctx, r.Client, client.API.Finish, &reprisev1.FinishRequest{Job: job}))
	try("cancels it", call(ctx, r.Client, client.API.Cancel, &reprisev1.CancelRequest{Job: job}))
}

func (r researcher) tryOperating(ctx context.Context, recorder *trace.Recorder, victim researcher) {
	_, journalErr := history.Dial(r.HTTP(), r.Endpoints()).Head(ctx)
	for what, err := range map[string]error{
		"reads the journal":      journalErr,
		"reads the grid's logs":  r.Logs(ctx, &reprisev1.LogsRequest{}, ignore),
		"acts for another":       call(ctx, r.As(victim.name), client.API.ListJobs, &reprisev1.ListJobsRequest{}),
		"makes a token":          call(ctx, r.Client, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: r.name, Operator: true}),
		"lists tokens":           call(ctx, r.Client, client.API.ListTokens, &reprisev1.ListTokensRequest{}),
		"revokes a token":        call(ctx, r.Client, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: victim.tokenID}),
		"takes a checkpoint":     call(ctx, r.Client, client.API.Checkpoint, &reprisev1.CheckpointRequest{}),
		"controls a device":      call(ctx, r.Client, client.API.ControlDevice, &reprisev1.ControlDeviceRequest{Target: r.name, Action: "fail"}),
		"removes a quota":        call(ctx, r.Client, client.API.SetQuota, &reprisev1.SetQuotaRequest{Quota: &reprisev1.Quota{Project: r.name}, Remove: true}),
		"reads the nodes' usage": call(ctx, r.Client, client.API.ListNodeUsage, &reprisev1.ListNodeUsageRequest{}),
	} {
		recorder.Try(trace.Access, "a researcher "+what, connect.CodePermissionDenied, codeOf(err))
	}
}

func (r researcher) revoke(ctx context.Context, recorder *trace.Recorder, operator *client.Client) {
	wantEnded := WatchWithToken(ctx, recorder, r.Client)
	recorder.Must(trace.Access, "revoking a token", call(ctx, operator, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: r.tokenID}))
	recorder.Must(trace.Access, "a revoked token stops working", load.Await(ctx, func() error {
		if got := codeOf(call(ctx, r.Client, client.API.WhoAmI, &reprisev1.WhoAmIRequest{})); got != connect.CodeUnauthenticated.String() {
			return errors.New(got)
		}
		return nil
	}))
	wantEnded()
}

// WatchWithToken opens an endless stream at every node that takes one. The function that it returns demands that
// they end, and that no node lets the token in where it needs no majority.
func WatchWithToken(ctx context.Context, recorder *trace.Recorder, holder *client.Client) (wantEnded func()) {
	const openWithin, endsWithin = 2 * time.Second, 5 * time.Second
	watching, cancel := context.WithCancel(ctx)
	var (
		nodes            []client.API
		opening, streams sync.WaitGroup
	)
	for _, url := range holder.Endpoints() {
		api := reprisev1connect.NewRepriseServiceClient(holder.HTTP(), url)
		nodes = append(nodes, api)
		opening.Add(1)
		streams.Go(func() {
			opened := sync.OnceFunc(opening.Done)
			defer opened()
			time.AfterFunc(openWithin, opened)
			if stream, err := api.WatchJobs(watching, connect.NewRequest(&reprisev1.WatchJobsRequest{})); err == nil {
				for stream.Receive() {
					opened()
				}
			}
		})
	}
	opening.Wait()
	return func() {
		defer cancel()
		defer time.AfterFunc(endsWithin, cancel).Stop()
		streams.Wait()
		recorder.Try(trace.Access, "a revoked token goes on watching jobs", false, watching.Err() != nil)
		for _, api := range nodes {
			_, err := api.GetCluster(watching, connect.NewRequest(&reprisev1.GetClusterRequest{}))
			recorder.Try(trace.Access, "a revoked token is told of the cluster", false, err == nil)
		}
	}
}

// Secrets searches the data and logs of a cluster on this machine for these tokens and for its private keys.
func Secrets(recorder *trace.Recorder, cluster *local.Cluster, tokens []string) {
	var secrets [][]byte
	for _, token := range tokens {
		secrets = append(secrets, []byte(token))
	}
	keys, err := filepath.Glob(filepath.Join(cluster.Resolve(cluster.Credentials), "*.key"))
	for _, path := range keys {
		text, readErr := os.ReadFile(path)
		if block, _ := pem.Decode(text); block != nil {
			secrets = append(secrets, block.Bytes, bytes.Split(text, []byte("\n"))[1])
		}
		err = errors.Join(err, readErr)
	}
	for _, id := range cluster.Nodes() {
		for _, root := range []string{cluster.DataDir(id), cluster.LogPath(id)} {
			recorder.Must(trace.Access, "keeping secrets out of "+root, errors.Join(err, search(root, secrets)))
		}
	}
}

func search(root string, secrets [][]byte) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && entry.Type().IsRegular() {
			content, err = os.ReadFile(path)
		}
		for _, secret := range secrets {
			if bytes.Contains(content, secret) {
				return fmt.Errorf("%s holds a token or a private key", path)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // The node removed it.
		}
		return err
	})
}
