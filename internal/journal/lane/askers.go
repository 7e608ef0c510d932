package lane

import (
	"time"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// askerLife outlasts the wait between a producer's questions.
const askerLife = 200 * time.Millisecond

// askers have lately looked for the leader at this replica. If it takes the lead, it tells them before they ask again.
type askers []asker

type asker struct {
	addr actor.Addr
	at   time.Duration
}

func (a *askers) note(addr actor.Addr, now time.Duration) {
	for len(*a) > 0 && now-(*a)[0].at > askerLife {
		*a = (*a)[1:]
	}
	*a = append(*a, asker{addr, now})
}

func (l *Lane) tellAskers() {
	news, told := &meshpb.Leader{Node: uint32(l.env.Self().Node), Term: l.raft.Term()}, map[actor.Addr]bool{}
	for _, a := range l.askers {
		if !told[a.addr] {
			told[a.addr] = true
			l.env.Send(a.addr, news)
		}
	}
	l.askers = nil
}
