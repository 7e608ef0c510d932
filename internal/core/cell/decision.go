package cell

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/vm"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// decide applies the grid's decisions. They need no fuel, so a job that has
// none can still be cancelled.
func (c *Cell) decide(in *model.Input) {
	var all journalpb.Decisions
	if err := proto.Unmarshal(in.Body, &all); err != nil {
		c.logRejection(&reprisev1.Rejection{Reason: reprisev1.Reason_REASON_MALFORMED})
		return
	}
	if c.live {
		c.heedSetbacks(all.Decisions)
	}
	for _, decision := range all.Decisions {
		if c.ending == nil {
			c.causedByItem(in)
		}
		if start := decision.GetStart(); start != nil && !c.live {
			c.start(start)
		}
		if !c.live || c.ending != nil {
			continue
		}
		switch d := decision.Kind.(type) {
		case *journalpb.Decision_Go:
			c.held = false
		case *journalpb.Decision_Lost:
			c.giveUpOutcomes()
			c.answerLoss(model.Time(d.Lost))
		case *journalpb.Decision_Setback:
			if c.setback == suspended {
				c.giveUpOutcomes()
			}
		case *journalpb.Decision_Granted:
			c.granted(d.Granted)
		case *journalpb.Decision_Moved:
			c.moved(d.Moved)
		case *journalpb.Decision_Shared:
			c.share(d.Shared)
		case *journalpb.Decision_Agent:
			c.agents.add(model.NodeID(d.Agent))
		case *journalpb.Decision_Succession:
			c.succeed(d.Succession)
		case *journalpb.Decision_Started:
			c.stopAwaiting(d.Started)
		case *journalpb.Decision_Orphaned:
			c.orphaned(d.Orphaned)
		case *journalpb.Decision_Missed:
			c.missed(d.Missed)
		case *journalpb.Decision_Settle:
			c.settleBills(model.Time(d.Settle))
		case *journalpb.Decision_Refused:
			c.refused(d.Refused)
		case *journalpb.Decision_Postponed:
			c.postponed(d.Postponed)
		case *journalpb.Decision_Waiting:
			c.waiting(d.Waiting)
		case *journalpb.Decision_Offer:
			c.accept(d.Offer)
		case *journalpb.Decision_Returned:
			c.deviceReturned(d.Returned)
		case *journalpb.Decision_Back:
			c.tell(&journalpb.Request{Kind: &journalpb.Request_Reopen{Reopen: d.Back}})
		case *journalpb.Decision_Survey:
			c.survey()
		case *journalpb.Decision_Fault:
			c.faulted(d.Fault)
		case *journalpb.Decision_Stop:
			c.stop(d.Stop, decision.Author)
		case *journalpb.Decision_Finish:
			c.finish(decision.Author)
		case *journalpb.Decision_Drained:
			if c.phase == draining {
				c.phase = drained
			}
		case *journalpb.Decision_Slow:
			c.slow(d.Slow)
		case *journalpb.Decision_Brake:
			c.setBrake(d.Brake)
		case *journalpb.Decision_LinkDown:
			c.linkDown(model.JobID(d.LinkDown))
		}
	}
}

func (c *Cell) start(s *journalpb.Start) {
	spec := s.Spec
	c.live, c.agents.complete = true, c.rules.IgnoresStrangeAgents()
	c.settings = settings{
		parts:      max(int(min(spec.GetParts(), model.MaxParts)), c.id.Part()+1),
		lanes:      clampLanes(s.Lanes),
		seed:       cmp.Or(spec.GetSeed(), uint64(c.id.Job())),
		millicores: int64(min(cmp.Or(spec.GetMillicores(), DefaultMillicores), MaxMillicores)),
		memoryMiB:  int64(min(cmp.Or(spec.GetMemoryMib(), DefaultMemoryMiB), MaxMemoryMiB)),
		heir:       s.Heir,
		spareTime:  spec.GetSpareTime(),
		argsJSON:   cmp.Or(spec.GetArgsJson(), "{}"),
	}
	c.allowance, c.refilled = c.earned(0, burst), c.now
	c.refillPace()
	c.usesLeft, c.held = s.MostUsed, s.Held
	c.takeLoan(s.Loan)
	c.sent, c.received = make([]uint64, c.parts), make([]uint64, c.parts)
	for _, l := range s.Links[:min(len(s.Links), noLink)] {
		c.links = append(c.links, &link{
			name: l.Name, job: model.JobID(l.Job), down: l.Job == 0,
			parts: int(max(1, min(l.Parts, model.MaxParts))), lanes: clampLanes(l.Lanes),
		})
	}
	c.logJob(&reprisev1.JobEvent{State: reprisev1.JobState_JOB_STATE_RUNNING, Author: s.Author})

	if c.program == nil {
		c.program = c.env.Programs.Get(s.Program.GetBytecode())
	}
	if fuel := int64(len(c.program.bytecode)) * decodeFuel; fuel >= vm.LongFuel {
		c.long(fuel)
	}
	err := c.program.decodeUnder(c.rules)
	if err == nil {
		c.m, err = vm.NewMachine(c.program.compiled, c.machineConfig())
	}
	if err != nil {
		c.failJob(c.mainPID(), err)
		return
	}
	c.public = spec.GetServes() != "" && len(spec.GetAllow()) > 0 && c.m.Rules().UndoesFailedCalls()
	pid := c.mainPID()
	main := &process{pid: pid, parent: pid, name: "main"}
	c.m.StartTopLevel(c.seedOf(pid)).MoveTo(&main.thread)
	c.admit(main)
}

func clampLanes(lanes uint32) int { return int(max(1, min(lanes, model.MaxLanes))) }

func (c *Cell) stop(state reprisev1.JobState, author *reprisev1.Author) {
	reason := reprisev1.Reason_REASON_JOB_ENDED
	switch state {
	case reprisev1.JobState_JOB_STATE_SUCCEEDED:
		reason = noReason
	case reprisev1.JobState_JOB_STATE_CANCELLED:
		reason = reprisev1.Reason_REASON_CANCELLED
	}
	c.end(ending{state: state, reason: reason, author: author})
}
