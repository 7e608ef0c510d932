package client

import (
	"context"
	"errors"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// cellJobShift is where a cell's id has its job's.
const cellJobShift = 18

// errAllCalled ends the search of a log.
var errAllCalled = errors.New("every link has been called")

// services returns those that a job has called in some epochs. It may have given them the session's address.
func (s *Session) services(ctx context.Context, job, from, through uint64) ([]uint64, error) {
	caller, err := s.client.Job(ctx, job)
	if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodePermissionDenied {
		return nil, nil
	} else if err != nil || len(caller.GetSpec().GetLinks()) == 0 {
		return nil, err
	}
	called := map[uint64]bool{}
	request := &reprisev1.LogsRequest{Job: job, FromEpoch: from, ThroughEpoch: through, Kinds: []string{"sent"}}
	err = s.client.Logs(ctx, request, func(response *reprisev1.LogsResponse) error {
		for _, block := range response.Blocks {
			for _, record := range block.Records {
				// A service is older than its callers, which tells a call from an answer.
				if to := record.GetSent().GetCell() >> cellJobShift; to != 0 && to < job {
					called[to] = true
				}
			}
		}
		if len(called) == len(caller.Spec.Links) {
			return errAllCalled
		}
		return nil
	})
	if errors.Is(err, errAllCalled) {
		err = nil
	}
	return slices.Sorted(maps.Keys(called)), err
}
