package cell_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestACellSettlesNoWindowThatMayYetBeStarved(t *testing.T) {
	t.Run("its agent closes it", func(t *testing.T) { testSettling(t, true) })
	t.Run("its agent is gone", func(t *testing.T) { testSettling(t, false) })
}

func testSettling(t *testing.T, closed bool) {
	const source = "def work():\n    run(book('p/0', 5), 'x')\ndef main(args):\n    spawn(work, domain='quantum')\n    sleep(1000)"
	l, end := newLane(t), origin+model.Time(5*time.Second)
	lastRequest := func() *journalpb.Request {
		l.mark(time.Second)
		l.run()
		var all journalpb.Requests
		must(t, proto.Unmarshal(l.crossings[len(l.crossings)-1].Body, &all))
		return all.Requests[len(all.Requests)-1]
	}
	settled := func() model.Time {
		l.mark(0)
		l.decide(job1, &journalpb.Decision{Kind: &journalpb.Decision_Settle{Settle: int64(end + 1)}})
		return model.Time(lastRequest().GetSettled())
	}
	l.mark(0)
	l.decide(job1, startOf(t, source, nil))
	id := lastRequest().GetBook().GetId()
	l.mark(0)
	l.decide(job1, &journalpb.Decision{Kind: &journalpb.Decision_Granted{Granted: &journalpb.Granted{
		Id: id, Device: "p/0", Domain: reprisev1.Domain_DOMAIN_QUANTUM, Agent: uint32(agent), Start: int64(origin), End: int64(end),
	}}})
	l.mark(10 * time.Second)
	if got := settled(); got != end {
		t.Errorf("before its agent has closed the window, the cell settles up to %v, want %v", got, end)
	}
	if closed {
		l.results(job1, model.Item{Flags: model.FlagClosed, Reservation: id, Payload: model.Idleness{Command: 1, Since: origin}.Pack()})
		if request := lastRequest(); request.GetStarved().GetId() != id {
			t.Errorf("the cell asks %v, want a refund of window %d", request, id)
		}
	} else {
		l.mark(time.Minute)
		l.mark(10 * time.Minute)
		l.run()
	}
	if got := settled(); got != end+1 {
		t.Errorf("afterwards it settles up to %v, want %v", got, end+1)
	}
}
