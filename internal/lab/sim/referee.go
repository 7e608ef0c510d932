package sim

import (
	"context"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/history/referee"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// promptReferee holds a real hearing, in no simulated time, on the entries that are committed so far.
type promptReferee struct {
	world *world
	env   actor.Env
}

// summonReferee starts one only where it may be needed, since each actor draws on the seed.
func (w *world) summonReferee(to actor.Addr, msg any) {
	if answer, _ := msg.(*meshpb.Audited); len(answer.GetUnknown()) > 0 {
		w.net.Node(to.Node).Spawn(actor.PortReferee, func(env actor.Env) actor.Actor { return promptReferee{w, env} })
	}
}

func (r promptReferee) Receive(_ actor.Addr, msg any) {
	appeal, ledgers := msg.(*lane.Appeal), r.world.journal.ledgers
	if r.world.net.Now() < r.world.refereesAt || slices.ContainsFunc(appeal.Sends, func(s lane.Send) bool {
		return int(s.Cell.Lane()) >= len(ledgers) || s.Epoch > min(ledgers[0].Chained, ledgers[s.Cell.Lane()].Verified)
	}) {
		return
	}
	p, hearing := emptyPast(r.world), referee.NewHearing(appeal, referee.NewSeen())
	p.fromStart = true
	if !r.world.unreadable {
		p.readLanes()
		if err := hearing.Read(context.Background(), records.New(uncached{&source{past: p}})); err != nil {
			r.world.violated(Replay, "a referee cannot read the records: %v", err)
		}
	}
	r.env.Send(appeal.From, hearing.Answer())
}

func (promptReferee) Flush() {}

// uncached has every block derived again, since asking a cache would run the simulation.
type uncached struct{ *source }

func (uncached) Blocks(_ context.Context, digests []model.CellDigest, _ int) ([][]byte, error) {
	return make([][]byte, len(digests)), nil
}
