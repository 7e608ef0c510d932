package lane

import (
	"cmp"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A claim is remembered for between one and two times claimMemory, or until twice maxClaims more have come.
	claimMemory = time.Second
	maxClaims   = 1 << 17
	// A copy is tardy once it has seconded tardyAfter claims in a row over promptWithin late, and until it is prompt again.
	// It may be too quick to be replaced, and would then cost every command that long, and every short window its commands.
	promptWithin, tardyAfter = 50 * time.Millisecond, 3
	// Every hop of a route waits for a twin. So none waits for one that has been tardy within tardyFor, or whose reports are
	// behindBy late, which shows in all of a slow worker's shards at once. A prompt one's are up to one report and one epoch late.
	tardyFor, behindBy = 2 * time.Second, 150 * time.Millisecond
)

// claims are the marks of what copies wait to send. A leader only matches them, so losing them costs no more than time.
type claims struct {
	recent, older map[uint64]firstClaim
	turnAt        time.Duration
	// Until hurryUntil, a shard's twin is on the path of what it sends.
	hurryUntil [model.ShardsPerLane]time.Duration
	delays     [model.ShardsPerLane]delays
	// alone names the worker of a shard, if any, whose twins are all much further from the leader.
	alone [model.ShardsPerLane]model.NodeID
}

// claim names the copy that makes one.
type claim struct {
	node    model.NodeID
	session uint64
}

// firstClaim is the first for a mark.
type firstClaim struct {
	claim
	at       time.Duration
	seconded bool
}

// delays counts the times in a row that one copy has kept another waiting. The last wait, prompt or not, ended at until.
type delays struct {
	by    claim
	count int
	until time.Duration
}

// note counts overlapping waits as one, so that a single pause makes no copy tardy.
func (d *delays) note(by claim, since, now time.Duration) {
	switch {
	case now-since <= promptWithin:
		*d = delays{until: now}
	case by != d.by:
		*d = delays{by, 1, now}
	case since >= d.until:
		d.count, d.until = d.count+1, now
	}
}

// second notes a claim, and returns an earlier one from another worker, if there is one.
func (c *claims) second(shard int, mark uint64, by claim, now time.Duration) (earlier claim, found bool) {
	if now >= c.turnAt || len(c.recent) >= maxClaims {
		c.older, c.recent, c.turnAt = c.recent, map[uint64]firstClaim{}, now+claimMemory
	}
	first := cmp.Or(c.recent[mark], c.older[mark], firstClaim{claim: by, at: now})
	if found = first.node != by.node; !found {
		first.claim = by
	} else if !first.seconded {
		first.seconded = true
		c.delays[shard].note(by, first.at, now)
	}
	c.recent[mark] = first
	return first.claim, found
}

// seconded reports whether two workers have lately claimed a mark.
func (c *claims) seconded(mark uint64) bool { return c.recent[mark].seconded || c.older[mark].seconded }

// claimed tells each copy which of its claims another has made too.
func (l *leader) claimed(from actor.Addr, m *meshpb.Claims) {
	l.checks.claims.hurryUntil[m.Shard] = l.env.Uptime() + claimMemory
	by := claim{from.Node, m.Session}
	answer := l.standingOf(int(m.Shard), by)
	var firsts []claim
	news := map[claim]*meshpb.Seconded{}
	for _, mark := range m.Marks {
		if first, found := l.checks.claims.second(int(m.Shard), mark, by, l.env.Uptime()); found {
			if news[first] == nil {
				firsts, news[first] = append(firsts, first), l.standingOf(int(m.Shard), first)
			}
			answer.Marks, news[first].Marks = append(answer.Marks, mark), append(news[first].Marks, mark)
		}
	}
	for _, first := range firsts {
		l.env.Send(actor.Addr{Node: first.node, Port: from.Port}, news[first])
	}
	l.env.Send(from, answer)
}

// standingOf says how a copy compares with the others of its shard.
func (l *leader) standingOf(shard int, of claim) *meshpb.Seconded {
	agreed := l.verifier.shards[shard]
	standing := &meshpb.Seconded{Session: of.session, Disputed: agreed.Disputed != nil || agreed.Lost(of.session)}
	own := agreed.Find(of.node)
	if own == nil || own.Session != of.session {
		return standing
	}
	var twin model.Epoch
	late := l.checks.claims.delays[shard]
	for _, run := range agreed.Standing() {
		if run != own {
			twin = max(twin, run.At)
			standing.TwinTardy = standing.TwinTardy || late.count >= tardyAfter && late.by == claim{run.Node, run.Session}
		}
	}
	// A new leader may have yet to hear from a twin, which has reached at least what is agreed.
	behind := own.At - min(own.At, max(twin, agreed.Agreed))
	standing.Compared, standing.TwinLag = uint64(own.Compared(agreed)), int64(behind)*int64(cmp.Or(l.Epoch, DefaultEpoch))
	// A copy that saves a checkpoint reports late, though it claims promptly.
	ago := l.env.Uptime() - late.until
	prompt := late.count == 0 && ago <= promptWithin
	standing.TwinBehind = standing.TwinTardy && ago < tardyFor || time.Duration(standing.TwinLag) >= behindBy && !prompt ||
		l.checks.claims.alone[shard] == of.node
	return standing
}

// settledBy returns how far a worker's word counts, that its copy has had every crossing stamped. A wrong
// copy may have left one out, and the right ones' would come too late once their epoch had settled.
func (d *dataDuties) settledBy(shard int, node model.NodeID, said model.Epoch) model.Epoch {
	agreed := d.verifier.shards[shard]
	if run := agreed.Find(node); run != nil {
		return min(said, run.Compared(agreed))
	}
	return 0
}
