package gateway

import (
	"errors"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
)

func hintOf(err error) time.Duration {
	refusal, coded := errors.AsType[*connect.Error](err)
	if !coded || refusal.Code() != connect.CodeResourceExhausted {
		return 0
	}
	ms, _ := strconv.Atoi(refusal.Meta().Get(RetryHeader)) // 0 if it has none
	return time.Duration(ms) * time.Millisecond
}

func TestALeadersRefusalHoldsForItsOwnerAloneAndSpacesTheRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, ada := newDoor(), access.Caller{User: "ada"}
		busy := producer.BusyError{RetryGap: 100 * time.Millisecond}
		for range 10 {
			if hint := hintOf(d.heedForStarts(ada, busy)); hint != producer.RetryAfter+time.Millisecond {
				t.Fatalf("as refusals begin, the time to retry is %v", hint)
			}
		}
		time.Sleep(longestHint)
		last := hintOf(d.heedForStarts(ada, busy))
		for range 30 {
			next := hintOf(d.mayStart(ada))
			if last < producer.RetryAfter || next != min(last+100*time.Millisecond, longestHint+time.Millisecond) {
				t.Fatalf("a time to retry of %v followed one of %v", next, last)
			}
			last = next
		}
		if err := d.mayStart(access.Caller{User: "bob"}); err != nil {
			t.Errorf("another researcher got %v", err)
		}
		if time.Sleep(producer.RetryAfter); d.mayStart(ada) != nil {
			t.Error("the refusal does not end")
		}
	})
}

func TestOnlyASubmissionThatWasNeverAcceptedIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	ada, _ := c.researcher("ada")
	first := &reprisev1.SubmitRequest{RequestId: "first", Source: "def main(args):\n    return 1\n"}
	job := call(t, ada, client.API.Submit, first).Job
	for _, g := range c.gateways {
		g.door.mu.Lock()
		g.door.allowanceOf(access.Caller{User: "ada"}).starts.until = time.Now().Add(time.Hour)
		g.door.mu.Unlock()
	}
	for _, endpoint := range c.endpoints {
		plain := reprisev1connect.NewRepriseServiceClient(ada.HTTP(), endpoint)
		attempt := func(req *reprisev1.SubmitRequest) (*connect.Response[reprisev1.SubmitResponse], error) {
			return plain.Submit(t.Context(), connect.NewRequest(req))
		}
		if again, err := attempt(first); err != nil || again.Msg.Job.Id != job.Id {
			t.Errorf("at %s the repeat of job %d got %v, %v", endpoint, job.Id, again, err)
		}
		// It would be invalid if it were compiled.
		if _, err := attempt(&reprisev1.SubmitRequest{RequestId: "second", Source: "def ("}); hintOf(err) == 0 {
			t.Errorf("at %s a new one got %v", endpoint, err)
		}
	}
}

func TestARefusalNeedsALookUpThatSucceeded(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	g := c.gateways[0]
	c.isolated.Store(uint32(g.node.ID()))
	_, err := g.unlessAccepted(t.Context(), &journalpb.Submit{Owner: "ada", RequestId: "first"}, overloaded(busyHint, producer.ErrBusy))
	if connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("a node that is cut off says %v", err)
	}
}

func TestMessagesThatAreRefusedUnreadMayHaveBeenSaved(t *testing.T) {
	err := unexamined(overloaded(time.Second, producer.ErrBusy))
	if hintOf(err) < time.Second || !strings.Contains(err.Error(), "outcome is unknown") {
		t.Errorf("got %v, with a wait of %v", err, hintOf(err))
	}
}
