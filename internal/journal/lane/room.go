package lane

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// Live jobs may take one part in liveJobsOf of a journal node's memory. Starts get one in startsOf, since
// a node may hold each about eight times on its way: from three grid hosts, in the log, and for two copies.
const liveJobsOf, startsOf = 5, 32

// cellBytes returns the memory that one copy of every cell takes.
func (c *controlDuties) cellBytes() (held int64) {
	for lane := range c.reports {
		held += int64(c.report(lane).GetCellBytes())
	}
	return held
}

// shortage says why some new jobs must wait for long, or is empty. Nothing of this is journaled: a submission that waits has not reached the lane.
func (c *controlDuties) shortage() string { return cmp.Or(c.workersShortage(), c.journalShortage(0)) }

func (c *controlDuties) workersShortage() string {
	held := c.cellBytes()
	if held <= c.room || c.room == 0 {
		return ""
	}
	return fmt.Sprintf("jobs hold %d MiB, and the workers have room for %d MiB if one is lost; "+
		"owners who hold a fair share start more when others end, or with more workers or a higher node_memory_mib", held>>20, c.room>>20)
}

func (c *controlDuties) journalShortage(coming int64) string {
	held, room := c.intake.live.Total+coming, c.MemoryBytes/liveJobsOf
	if held <= room || room == 0 {
		return ""
	}
	return fmt.Sprintf("the specs and parts of live jobs take %d MiB in each journal node, which has room for %d MiB; "+
		"owners who hold much of that start more when others end, or with a higher node_memory_mib", held>>20, room>>20)
}

// noRoomFor says why an offer must wait for room, or is empty.
func (l *leader) noRoomFor(inputs []byte) string {
	if c, isControl := l.duties.(*controlDuties); isControl {
		if submit := submissionIn(inputs); submit != nil {
			return c.noRoomToStart(submit)
		}
	}
	return ""
}

// takeRoom charges the submissions of an offer whose turn has come. If the room has gone while it was held, it refuses the offer.
func (l *leader) takeRoom(h heldOffer) bool {
	c, isControl := l.duties.(*controlDuties)
	if !isControl || h.queue != requests {
		return true
	}
	for submit := range submissions(h.offer.Inputs) {
		if reason := c.noRoomToStart(submit); reason != "" {
			l.env.Send(h.from, &meshpb.OfferReply{Id: h.offer.Id, Status: meshpb.OfferReply_STATUS_BUSY, NoRoom: true, Detail: reason})
			return false
		}
		c.charge(submit)
	}
	return true
}

func (c *controlDuties) noRoomToStart(s *journalpb.Submit) string {
	in, cost, owner := &c.intake, c.price(s), s.Owner
	in.release(c.ledger.Seal.Chained, c.env.Uptime())
	if slices.Contains(c.crowding, owner) {
		return fmt.Sprintf("the busy jobs of %s already get under a hundredth of a core each; more start when some of them end, or with more workers", owner)
	}
	if shortage := c.workersShortage(); shortage != "" && !c.roster.UnderShare(owner, c.cellBytes(), c.room) {
		return shortage
	}
	if shortage := c.journalShortage(in.jobs.Total); shortage != "" && !in.live.Little(owner, in.jobs.Of(owner)+cost.job, c.MemoryBytes/liveJobsOf) {
		return shortage
	}
	// Only an owner's first start may pass the bound. One that asks often would otherwise keep it passed, and all others out.
	starting := in.starts.Total
	if in.starts.Of(owner) > 0 {
		starting += cost.starts
	}
	if room := c.MemoryBytes / startsOf; room > 0 && starting > room && !in.starts.Little(owner, cost.starts, room) {
		return fmt.Sprintf("%d MiB of programs and arguments, counted for each part, would be on their way to the workers, and a journal node has room for %d MiB; "+
			"more follow once those have started. If that lasts, `reprise cluster` names what is missing", starting>>20, room>>20)
	}
	// An owner's first job of a burst goes by the workers' reports alone, however large it is.
	if c.room > 0 && c.cellBytes()+in.cells.Total > c.room && in.cells.Of(owner) > 0 && !in.cells.Little(owner, cost.cells, c.room) {
		return fmt.Sprintf("jobs that are just starting may take %d MiB, beside the %d MiB of the others, and the workers have room for %d MiB if one is lost; "+
			"more start once those have been weighed", in.cells.Total>>20, c.cellBytes()>>20, c.room>>20)
	}
	return ""
}
