package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/reshape"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// A machine that joins gives one journal node joinWait to answer, and all of them joinPatience.
const joinWait, joinPatience = 10 * time.Second, time.Minute

// AskToJoin shows a join token to the cluster whose authority the token's file names, and to no other.
func AskToJoin(ctx context.Context, token client.Config, key []byte) (*reprisev1.JoinResponse, error) {
	api, err := client.New(token)
	if err != nil {
		return nil, err
	}
	defer api.Close()
	for began := time.Now(); ; history.Sleep(ctx, askWait) {
		strangers := true
		for _, endpoint := range api.Endpoints() {
			var answer *connect.Response[reprisev1.JoinResponse]
			once, cancel := context.WithTimeout(ctx, joinWait)
			answer, err = reprisev1connect.NewJoinServiceClient(api.HTTP(), strings.TrimRight(endpoint, "/")).Join(once, connect.NewRequest(&reprisev1.JoinRequest{Key: key}))
			if cancel(); err == nil {
				return answer.Msg, nil
			}
			if code := connect.CodeOf(err); code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied || code == connect.CodeFailedPrecondition {
				return nil, err
			}
			strangers = strangers && operator.Untrusted(err)
		}
		if strangers || ctx.Err() != nil || time.Since(began) > joinPatience {
			return nil, fmt.Errorf("no journal node of the token's cluster has let this machine in: %w", err)
		}
	}
}

// holdOwnKey keeps a second process from running a node that has joined, as Slurm would start one from a shared folder, with other data.
// A file system that has no locks keeps no node from starting.
func holdOwnKey(cluster *config.Cluster, credentials *pki.Credentials) (release func(), _ error) {
	if folder := cluster.Resolve(cluster.Credentials); credentials.Summary().JoinedKey != nil {
		if release, err := announce(context.Background(), folder); err == nil {
			return release, nil
		} else if errors.Is(err, syscall.EAGAIN) {
			return nil, fmt.Errorf("%s already runs with the key in %s; stop it, or join as another node with another --dir", credentials.Node, folder)
		}
	}
	return func() {}, nil
}

// renewOwnKey keeps a next key ready for a node that has joined, and saves it once the cluster lists it.
// Until then it is only in memory, so no earlier copy of the disk has it.
func (k *keyring) renewOwnKey() (err error) {
	own, next := k.credentials.Summary().JoinedKey, k.nextKey.Load()
	switch {
	case own == nil:
	case next == nil || bytes.Equal(next.ID, own):
		next, err = pki.NewOwnKey()
		k.nextKey.Store(next)
	case reshape.JoinedAs(k.topology(), next.ID) == k.credentials.Node:
		err = k.cluster.ReplaceOwnKey(k.credentials.Node, next)
	}
	return err
}

// followAuthorities saves the latest that a journal node has offered.
func (k *keyring) followAuthorities() (err error) {
	if offered := k.offered.Load(); offered != nil {
		if _, err = k.cluster.FollowAuthorities(*offered); err == nil {
			k.offered.CompareAndSwap(offered, nil)
		}
	}
	return err
}
