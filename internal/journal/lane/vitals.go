package lane

import (
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/stall"
)

// troubleLife is how long a copy's word holds. It is renewed each second.
const troubleLife = 3 * time.Second

// vitals is what every replica keeps of the lane's progress, so that a new leader can tell how long it has stood still.
type vitals struct {
	board stall.Board
	// troubles has the latest of each node's copies.
	troubles map[copyID]trouble
}

type copyID struct {
	shard int
	node  model.NodeID
}

type trouble struct {
	cause string
	at    time.Duration
}

// tick is called each second.
func (v *vitals) tick(l *Lane) { v.board.Note(l.env.Uptime(), l.marks()...) }

// receive reports whether msg was about the health of a node.
func (v *vitals) receive(l *Lane, from actor.Addr, msg any) bool {
	m, ok := msg.(*meshpb.Trouble)
	if ok && int(m.Shard) < l.ID.Shards() {
		if v.troubles == nil {
			v.troubles = map[copyID]trouble{}
		}
		v.troubles[copyID{int(m.Shard), from.Node}] = trouble{m.Cause, l.env.Uptime()}
	}
	return ok
}

func (l *Lane) marks() []stall.Mark {
	return []stall.Mark{{What: "its epoch", At: uint64(l.ledger.Seal.Epoch)}, {What: "its verification", At: uint64(l.ledger.Verified)}}
}
