package grid

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/tidwall/btree"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// The grid charges each owner fixed prices for what it keeps on their behalf. An owner may hold no more than is
// then left of the room, so one alone gets half, and there is always some for those who hold less.
//
// The charges are blind. A job that fits only because a fault has made room becomes that fault's heir.

// These prices are about what a journal node spends, in its two grids and its catalog. They are part of the semantics.
const (
	jobBytes    = 2048
	partBytes   = 512
	nameBytes   = 96
	windowBytes = 800
	faultBytes  = 1024
	// spanBytes is for a stretch of freed time.
	spanBytes = 128
	billBytes = 96
	// stretchBytes is for each refunded stretch of a window that has many.
	stretchBytes = 32

	// defaultRoom holds until a journal node has said what it has.
	defaultRoom = 2 << 30
)

// accounts are those of all owners.
type accounts struct {
	room int64
	// sum has their bytes and freed bytes together.
	sum     account
	byOwner btree.Map[string, *account]
}

type account struct {
	sum               *account
	bytes, freedBytes int64
	leftovers         []*journalpb.GridCharge
	freed             []*journalpb.GridCharge // their faults are overlay
	// lookedUntil is the time up to which it has spent its lookups for joint bookings.
	lookedUntil model.Time
	// stated is the length of the windows that it holds at stated times.
	stated model.Time
}

func (as *accounts) of(owner string) *account {
	a, known := as.byOwner.Get(owner)
	if !known {
		a = &account{sum: &as.sum}
		as.byOwner.Set(owner, a)
	}
	return a
}

func (a *account) add(bytes int64) { a.bytes, a.sum.bytes = a.bytes+bytes, a.sum.bytes+bytes }
func (a *account) addFreed(bytes int64) {
	a.freedBytes, a.sum.freedBytes = a.freedBytes+bytes, a.sum.freedBytes+bytes
}

// slack is negative if the owner would hold more than is left, after a further charge.
func (as *accounts) slack(a *account, charge int64) int64 {
	return cmp.Or(as.room, defaultRoom) - as.sum.bytes - a.bytes - 2*charge
}

// findRoom reports whether a charge for a job fits, and notes the job if not.
func (g *Grid) findRoom(id model.JobID, a *account, charge int64) bool {
	fits := !g.Rules().CountsBytes() || g.accounts.slack(a, charge) >= 0
	if !fits {
		g.out.crowded = append(g.out.crowded, id)
	}
	return fits
}

func (g *Grid) setRoom(bytes int64) reprisev1.Reason {
	if bytes <= 0 {
		return reprisev1.Reason_REASON_MALFORMED
	}
	g.accounts.room = bytes
	return accepted
}

func priceOf(spec *reprisev1.JobSpec) int64 {
	return int64(jobBytes+partBytes*partCount(spec)) + priceOfNames(spec.Allow) + priceOfNames(spec.Links) +
		priceOfNames(spec.SharedWith) + priceOfNames(spec.ReadableBy) + priceOfTags(spec.Tags)
}

func priceOfNames(names []string) (bytes int64) {
	for _, name := range names {
		bytes += int64(nameBytes + len(name))
	}
	return bytes
}

// checkRoom is for a job that has yet to be admitted.
func (g *Grid) checkRoom(j *job, price int64) *refusal {
	if !g.findRoom(j.id, g.accounts.of(j.info.Owner), price) {
		return refuse(reprisev1.Reason_REASON_LIMIT, "the jobs and windows of %s fill their share of the grid's memory; "+
			"submit again when some have ended, or ask for a higher node_memory_mib on the journal nodes", j.info.Owner)
	}
	return nil
}

// closeAccount takes back the charge for a job that has ended.
func (g *Grid) closeAccount(j *job) {
	price := priceOf(j.info.Spec)
	j.account.add(-price)
	if endsByFault(j.verdict) {
		g.noteFreed(j, j.firstTerminator(), price, g.now()+retention)
	}
}

// chargeForfeit must come before a piece of a window becomes spare. One that touches no other freed time takes room of its own.
func (g *Grid) chargeForfeit(r *reservation, freed spans.Span) {
	if !g.Rules().CountsBytes() {
		return
	}
	j := r.part.job
	if failure, failed := g.failures.Get(j.id); failed {
		failure.Until = max(failure.Until, int64(r.End))
	}
	if freed.Length() > 0 && r.device.voided.Next(freed.Start-1) > freed.End {
		g.leaveOver(j.account, spanBytes, freed.End)
	}
}

// leaveOver charges an owner until some time. That is rounded up by at most a quarter of the wait, so the list stays short.
func (g *Grid) leaveOver(a *account, bytes int64, until model.Time) {
	step := max(model.Time(1)<<bits.Len64(uint64(max(until-g.now(), 0)/8)), 1<<bits.Len64(uint64(sweepInterval)))
	end := int64(until - until%step + step)
	at, found := slices.BinarySearchFunc(a.leftovers, end, func(c *journalpb.GridCharge, end int64) int { return cmp.Compare(c.Until, end) })
	if !found {
		a.leftovers = slices.Insert(a.leftovers, at, &journalpb.GridCharge{Until: end})
	}
	a.leftovers[at].Bytes += bytes
	a.add(bytes)
}

// noteFreed remembers the room that a fault has made, for as long as it would have been taken.
func (g *Grid) noteFreed(j *job, fault uint64, bytes int64, until model.Time) {
	if !g.Rules().CountsBytes() {
		return
	}
	a := j.account
	if n := len(a.freed); n == 0 || a.freed[n-1].Job != uint64(j.id) {
		a.freed = append(a.freed, &journalpb.GridCharge{Job: uint64(j.id)})
	}
	last := a.freed[len(a.freed)-1]
	last.Bytes, last.Until, last.Faults = last.Bytes+bytes, max(last.Until, int64(until)), withFault(last.Faults, fault)
	a.addFreed(bytes)
	if f, known := g.faults.Get(fault); known {
		g.markFreedRoom(f)
	}
}

func (g *Grid) markFreedRoom(f *fault) {
	if g.Rules().TellsOfFreedRoom() && !f.info.FreedRoom {
		f.info.FreedRoom = true
		g.touchFault(f)
	}
}

// withFault adds a fault, unless it is 0, to a sorted set.
func withFault(faults []uint64, fault uint64) []uint64 {
	if at, known := slices.BinarySearch(faults, fault); !known && fault != 0 {
		return slices.Insert(faults, at, fault)
	}
	return faults
}

// drawFreed follows a charge. As far as that would not have fitted without the room that faults have
// made, it uses that room up, and makes the job their heir. Its owner's comes first, which counts twice.
func (g *Grid) drawFreed(j *job) {
	as := &g.accounts
	lacking := func() int64 { return as.sum.freedBytes + j.account.freedBytes - as.slack(j.account, 0) }
	if as.sum.freedBytes == 0 || lacking() <= 0 {
		return
	}
	draw := func(_ string, a *account) bool {
		for len(a.freed) > 0 && lacking() > 0 {
			last := a.freed[len(a.freed)-1]
			amount := min(last.Bytes, lacking())
			for _, fault := range last.Faults {
				g.widenScope(fault, j, nil, true)
			}
			a.addFreed(-amount)
			if last.Bytes -= amount; last.Bytes == 0 {
				a.freed = a.freed[:len(a.freed)-1]
			}
		}
		return lacking() > 0
	}
	if draw("", j.account) {
		as.byOwner.Scan(draw)
	}
}

// sweep drops the charges whose time has passed, and the accounts that are empty.
func (as *accounts) sweep(now model.Time) {
	lapse := func(charges []*journalpb.GridCharge, add func(int64)) []*journalpb.GridCharge {
		return slices.DeleteFunc(charges, func(c *journalpb.GridCharge) bool {
			over := model.Time(c.Until) <= now
			if over {
				add(-c.Bytes)
			}
			return over
		})
	}
	for _, owner := range as.byOwner.Keys() {
		a := as.of(owner)
		if a.leftovers, a.freed = lapse(a.leftovers, a.add), lapse(a.freed, a.addFreed); a.bytes == 0 && a.freedBytes == 0 && a.lookedUntil <= now {
			as.byOwner.Delete(owner)
		}
	}
}
