package access

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// jobMethods are all that a job's token may call. Those that name a job check Caller.WorksWith, and batches take only messages.
var jobMethods = []string{
	"GetJob", "Logs", "Send", "Replies", "ReadReplies", "ChangeJobs", "reprise.v1.Pipe", "KeepFiles", "reprise.v1.Files", "StartHelper", "Cancel", "AmendJob",
	"WhoAmI", "GetCluster", "ListDevices", "DescribeDevice", "ListReservations", "ListFaults", "ListUsage", "ListShares",
}

// RefuseToJob is the answer to a job's token that asks for more.
func RefuseToJob(procedure string) error {
	return connect.NewError(connect.CodePermissionDenied,
		fmt.Errorf("a script on a runner has authority over its own job alone, and cannot call %s; use `reprise run` for that", path.Base(procedure)))
}

// jobTokens checks those that runners make. One holds while the grid has its job on the runner whose secret it bears,
// and that runner has reported the turn. A report takes a certificate, so the secret alone gets no new job.
type jobTokens struct {
	load    func(context.Context) (*journalpb.Placements, error)
	loading singleflight.Group
	latest  atomic.Pointer[placed]
}

type placed struct {
	at      time.Time
	scripts map[uint64]*journalpb.HostedScript
	secrets map[uint32][]byte
}

// AcceptJobs makes jobs' tokens valid by the placements that load returns. Call it before any request is served.
func (t *Tokens) AcceptJobs(load func(context.Context) (*journalpb.Placements, error)) {
	t.jobs = &jobTokens{load: load}
	t.jobs.latest.Store(new(placed))
}

func (j *jobTokens) refresh(ctx context.Context) error {
	time.Sleep(refreshGap - time.Since(j.latest.Load().at))
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*trustAge)
	defer cancel()
	next := &placed{time.Now(), map[uint64]*journalpb.HostedScript{}, map[uint32][]byte{}}
	all, err := j.load(ctx)
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, ErrUnconfirmed)
	}
	for _, r := range all.GetRunners() {
		next.secrets[r.Offer.Node] = r.Offer.SecretHash
	}
	for _, s := range all.GetScripts() {
		if !s.Offered {
			next.scripts[s.Job] = s
		}
	}
	j.latest.Store(next)
	return nil
}

func (j *jobTokens) find(ctx context.Context, job uint64, secret pki.TokenHash) (*journalpb.HostedScript, error) {
	for asked := time.Now(); ; {
		known := j.latest.Load()
		if s := known.scripts[job]; s != nil && bytes.Equal(known.secrets[s.Runner], secret[:]) && asked.Sub(known.at) < refreshAge {
			return s, nil
		} else if known.at.After(asked) {
			return nil, connect.NewError(connect.CodeUnauthenticated, errors.New("the token's job is not placed on its runner"))
		}
		select {
		case loaded := <-j.loading.DoChan("", func() (any, error) { return nil, j.refresh(ctx) }):
			if loaded.Err != nil {
				return nil, loaded.Err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// identify is Tokens.Identify for a job's token.
func (j *jobTokens) identify(ctx context.Context, header http.Header, job uint64, secret pki.TokenHash) (context.Context, func(), error) {
	s, err := j.find(ctx, job, secret)
	if err != nil {
		return nil, nil, err
	}
	caller, err := callerOf(&grant{caller: Caller{User: s.Owner, Job: job, Helps: s.Needs.GetHelps()}, valid: context.WithoutCancel(ctx)}, header)
	if err != nil {
		return nil, nil, err
	}
	author := &reprisev1.Author{User: model.NodeID(s.Runner).String(), TokenId: fmt.Sprint("job-", job), ActingFor: s.Owner}
	ctx, end := context.WithCancelCause(withCaller(ctx, caller, author))
	watch := time.AfterFunc(trustAge, func() {
		for ; ctx.Err() == nil; time.Sleep(trustAge) {
			if _, err := j.find(ctx, job, secret); err != nil {
				end(ErrUnconfirmed) // The retry is told whether it is refused.
			}
		}
	})
	return ctx, func() { watch.Stop(); end(nil) }, nil
}
