package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/gateway/tail"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// slowJudge knows job 1, and judges job 2 once it is told how.
type slowJudge struct {
	verdict chan error
	heard   atomic.Bool
}

func (j *slowJudge) knows(_, job uint64, _ model.Epoch) bool { return job == 1 || j.heard.Load() }

func (j *slowJudge) sift(ctx context.Context, _ uint64, replies []*reprisev1.Reply) (_ []*reprisev1.Reply, err error) {
	select {
	case err = <-j.verdict:
	case <-ctx.Done():
	}
	if j.heard.Store(errors.Is(err, errHeard)); j.heard.Load() {
		return replies, nil
	}
	return nil, err
}

func TestAReplyThatAwaitsAVerdictIsNeitherLostNorInTheWay(t *testing.T) {
	for name, c := range map[string]struct {
		bytes   int
		verdict error
		want    string
	}{
		"heard":              {0, errHeard, "[1 2 3] through 90"},
		"not heard":          {0, nil, "[] through 60"},
		"unreadable":         {0, refuse(connect.CodeDataLoss, "damaged"), "unavailable"},
		"a flood":            {heldBytes, errHeard, "overflow"},
		"a stranger's flood": {heldBytes, nil, "[] through 60"},
	} {
		synctest.Test(t, func(t *testing.T) {
			j := &slowJudge{verdict: make(chan error)}
			s := newSieve(t.Context(), j, 7, (*exchange)(nil), make(chan struct{}, 1))
			pass := func(job, number uint64) string {
				payload := &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: make([]byte, c.bytes)}}
				passed, err := s.pass([]*reprisev1.Reply{{Job: job, Number: number, Epoch: 59 + number, Payload: payload}})
				if errors.Is(err, tail.ErrOverflow) {
					return "overflow"
				} else if err != nil {
					return connect.CodeOf(err).String()
				}
				var numbers []uint64
				for _, reply := range passed {
					numbers = append(numbers, reply.Number)
				}
				return fmt.Sprint(numbers, " through ", s.vouch(90))
			}
			if got := pass(2, 1) + ", " + pass(2, 2) + ", " + pass(1, 9); got != "[] through 59, [] through 59, [9] through 59" {
				t.Errorf("%s: before the verdict: %s", name, got)
			}
			j.verdict <- c.verdict
			synctest.Wait()
			if got := pass(2, 3); got != c.want {
				t.Errorf("%s: got %s, want %s", name, got, c.want)
			}
		})
	}
}
