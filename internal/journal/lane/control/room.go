package control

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

// shortage says why some new jobs must wait for long, or is empty. Nothing of this is journaled: a submission that waits has not reached the lane.
func (in *intake) shortage() string { return cmp.Or(in.workersShortage(), in.journalShortage(0)) }

func (in *intake) workersShortage() string {
	held := in.standby.cellBytes()
	if held <= in.room || in.room == 0 {
		return ""
	}
	return fmt.Sprintf("jobs hold %d MiB, and the workers have room for %d MiB if one is lost; "+
		"owners who hold a fair share start more when others end, or with more workers or a higher node_memory_mib", held>>20, in.room>>20)
}

func (in *intake) journalShortage(coming int64) string {
	held, room := in.live.Total+coming, in.memoryBytes/liveJobsOf
	if held <= room || room == 0 {
		return ""
	}
	return fmt.Sprintf("the specs and parts of live jobs take %d MiB in each journal node, which has room for %d MiB; "+
		"owners who hold much of that start more when others end, or with a higher node_memory_mib", held>>20, room>>20)
}

func (in *intake) tick(drained []uint32) {
	usable := in.roster.Usable(drained)
	in.room, in.crowding = usable.Room(in.lanes), usable.Crowding(in.lanes)
	in.rushes.tick(usable.Cores(in.lanes), in.log.Env.Uptime())
	in.follow()
}

// follow keeps the starts that sound lanes have run from counting for as long as another is down.
func (in *intake) follow() {
	if in.stall.Note(in.log.Ledger.Seal); in.stall.Lasts() {
		in.ran = max(in.ran, in.standby.ran())
	}
}

func (in *intake) congested() bool {
	return in.standby.congestion == InMemory || in.standby.congestion == OnDisk && in.ran+FarBehind < in.log.Ledger.Seal.Epoch
}

// Refusal implements admission.Room.
func (in *intake) Refusal(s *journalpb.Submit) *meshpb.OfferReply {
	if in.congested() {
		return &meshpb.OfferReply{
			Status: meshpb.OfferReply_STATUS_BUSY,
			Detail: "no job can start until every lane has a majority and two workers again; `reprise cluster` names what is missing",
		}
	}
	if reason := in.noRoomToStart(s); reason != "" {
		return &meshpb.OfferReply{Status: meshpb.OfferReply_STATUS_BUSY, NoRoom: true, Detail: reason}
	}
	return nil
}

// Charge implements admission.Room.
func (in *intake) Charge(s *journalpb.Submit) {
	if in.charge(s); in.rushes.begins(s, in.log.Env.Uptime()) {
		tellGrid(in.log, in.writer, &journalpb.Control{Kind: &journalpb.Control_Overload{Overload: &journalpb.Overload{Owners: []string{s.Owner}}}})
	}
}

// Starters goes from the grid host to its own replica, with the owners for whom the grid may start jobs by itself.
type Starters []string

// full returns those whose submissions would have to wait. The grid is told, since its own starts pass no leader.
func (in *intake) full(owners Starters) []string {
	return slices.DeleteFunc(owners, func(owner string) bool {
		return !in.congested() && in.noRoomToStart(&journalpb.Submit{Owner: owner}) == ""
	})
}

func (in *intake) noRoomToStart(s *journalpb.Submit) string {
	cost, owner := in.price(s), s.Owner
	in.release(max(in.log.Ledger.Seal.Chained, in.ran), in.log.Env.Uptime())
	if slices.Contains(in.crowding, owner) {
		return fmt.Sprintf("the busy jobs of %s already get under a hundredth of a core each; more start when some of them end, or with more workers", owner)
	}
	if shortage := in.workersShortage(); shortage != "" && !in.roster.UnderShare(owner, in.standby.cellBytes(), in.room) {
		return shortage
	}
	if shortage := in.journalShortage(in.jobs.Total); shortage != "" && !in.live.Little(owner, in.jobs.Of(owner)+cost.job, in.memoryBytes/liveJobsOf) {
		return shortage
	}
	// Only an owner's first start may pass the bound. One that asks often would otherwise keep it passed, and all others out.
	starting := in.starts.Total
	if in.starts.Of(owner) > 0 {
		starting += cost.starts
	}
	if room := in.memoryBytes / startsOf; room > 0 && starting > room && !in.starts.Little(owner, cost.starts, room) {
		return fmt.Sprintf("%d MiB of programs and arguments, counted for each part, would be on their way to the workers, and a journal node has room for %d MiB; "+
			"more follow once those have started. If that lasts, `reprise cluster` names what is missing", starting>>20, room>>20)
	}
	// An owner's first job of a burst goes by the workers' reports alone, however large it is.
	if in.room > 0 && in.standby.cellBytes()+in.cells.Total > in.room && in.cells.Of(owner) > 0 && !in.cells.Little(owner, cost.cells, in.room) {
		return fmt.Sprintf("jobs that are just starting may take %d MiB, beside the %d MiB of the others, and the workers have room for %d MiB if one is lost; "+
			"more start once those have been weighed", in.cells.Total>>20, in.standby.cellBytes()>>20, in.room>>20)
	}
	return ""
}
