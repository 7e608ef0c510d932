package bench

import (
	"context"
	"encoding/json"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	remote "github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/lab/bench/check"
	"github.com/reprise-grid/reprise/internal/lab/bench/load"
	"github.com/reprise-grid/reprise/internal/lab/bench/traffic"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
	"github.com/reprise-grid/reprise/test/tier"
)

// TestSmallWorkload runs small.json with its node faults on real processes. It
// then falsifies the evidence in one way after another, and demands that the right check fails.
func TestSmallWorkload(t *testing.T) {
	tier.RealClock(t)
	w, err := workload.Load("../../../workloads/small.json", 1)
	if err != nil {
		t.Fatal(err)
	}
	w.SetDuration(7)
	r := &run{Options: &Options{Workload: w, Binary: os.Args[0], ReplayWorker: []string{"replay-worker"}, NodeFaults: true, Progress: t.Output()}}
	if r.cluster, err = openCluster(t.Context(), r.Options, t.TempDir()); err != nil {
		t.Fatal(err)
	}
	defer r.cluster.close()
	if err := r.offer(t.Context()); err != nil {
		t.Fatal(err, r.cluster.casualties())
	}
	report, err := r.judge(t.Context())
	if err != nil {
		t.Fatal(err, r.cluster.casualties())
	}
	if err := report.WriteText(t.Output()); err != nil || report.ChecksFailed > 0 || report.MissingReplies > 0 || len(report.NodeFaults) != 2 {
		t.Fatal("the run failed", err)
	}
	checkKeys(t, report)
	checkStages(t, report)
	if kill := report.NodeFaults[1]; kill.RouteP99MS <= 0 || !strings.HasPrefix(kill.Role, "leader of lane 0") {
		t.Errorf("the kill is reported as %+v", kill)
	}

	honest := r.evidence
	for _, p := range plants(t.Context(), r) {
		r.evidence = honest
		r.evidence.Outcome = new(*honest.Outcome)
		p.plant(&r.evidence)
		verdict, err := check.Run(t.Context(), &r.evidence)
		if err != nil {
			t.Fatal(err)
		}
		found := verdict.Results[p.check-1].Examples
		if !slices.ContainsFunc(found, func(example string) bool { return strings.Contains(example, p.finding) }) {
			t.Errorf("%s: check %d found %q, want %q", p.name, p.check, found, p.finding)
		}
	}
}

func checkKeys(t *testing.T, report *Report) {
	text, err := json.Marshal(report)
	var figures map[string]any
	if err != nil || json.Unmarshal(text, &figures) != nil || figures["checks_failed"] != 0.0 {
		t.Fatalf("the report is %s: %v", text, err)
	}
	for _, key := range strings.Fields(`messages_per_s inputs_per_s telemetry_per_s route_p99_ms worst_5s_route_p99_ms outside_scope_p99_ms
		longest_stall_ms system_cores device_idle_share replay_speedup job_replay_ms peak_memory_mb stamped_share journal_bytes_per_s`) {
		if value, _ := figures[key].(float64); value <= 0 {
			t.Errorf("%s is %v", key, figures[key])
		}
	}
	for _, work := range []Work{report.WorkPerS, report.WorkPerMessage} {
		if slices.ContainsFunc(work.counts(), func(count *float64) bool { return *count <= 0 }) {
			t.Errorf("some work was not counted: %+v", work)
		}
	}
}

type plant struct {
	name    string
	check   check.Check
	finding string
	plant   func(*check.Evidence)
}

func plants(ctx context.Context, r *run) []plant {
	return []plant{
		{"a lost input", check.Delivery, "was offered", inJobs(func(j *load.Job) { j.Offered.Inputs++ })},
		{"a changed payload", check.Delivery, "was offered", inJobs(func(j *load.Job) { j.Offered.Proof++ })},
		{"a rejection without a valid reason", check.Delivery, "no ground", inRecords(func(r *reprisev1.Record) {
			if rejection := r.GetRejection(); rejection != nil {
				rejection.Reason = reprisev1.Reason_REASON_MAILBOX_FULL
			}
		})},
		{"a wrong digest", check.Answers, "digest", inResults(func(t *traffic.Tally) { t.Digest++ })},
		{"a lost hop", check.Answers, "its inputs cause", inResults(func(t *traffic.Tally) { t.Count-- })},
		{"a log in another order", check.Order, "chain", inBlocks(swapSteps)},
		{"a gap in telemetry", check.Order, "gap", inBlocks(func(b *reprisev1.Block) {
			b.Records = slices.DeleteFunc(b.Records, func(r *reprisev1.Record) bool { return b.Epoch%2 == 0 && isStep(r) })
		})},
		{"wrong telemetry", check.Order, "telemetry record", inRecords(func(r *reprisev1.Record) {
			if isStep(r) {
				r.GetTelemetry().Ints[1]++
			}
		})},
		{"a scope that is too small", check.Containment, "leaves out", inRecords(func(r *reprisev1.Record) {
			// Cut down to nothing, a lapse would pass for a fault that leaves out jobs, and stand in for the others.
			if fault := r.GetFault(); fault != nil && fault.Reason != reprisev1.Reason_REASON_AGENT_SILENT {
				fault.Affected = fault.Affected[:len(fault.Affected)/2]
			}
		})},
		{"a scope that leaves out the holders of far windows", check.Containment, "does not reach it later", inRecords(func(r *reprisev1.Record) {
			if event := r.GetReservation(); event != nil {
				if event.Start += int64(time.Hour); event.Kind != reprisev1.ReservationEvent_KIND_GRANTED && event.Kind != reprisev1.ReservationEvent_KIND_MOVED {
					event.Kind = reprisev1.ReservationEvent_KIND_UNSPECIFIED
				}
			}
			if fault := r.GetFault(); fault != nil {
				fault.Affected = slices.DeleteFunc(fault.Affected, func(a *reprisev1.Affected) bool { return a.Action == reprisev1.Action_ACTION_NOTIFY })
			}
		})},
		{"a scope that leaves out a group's members", check.Containment, "of a group", inRecords(func(r *reprisev1.Record) {
			if change := r.GetScope(); change.GetAffected().GetThroughJob() != 0 {
				change.Affected = nil
			}
		})},
		{"a scope that takes in the service", check.Containment, "no rule", inRecords(func(r *reprisev1.Record) {
			// A lapse has its own plant. With this one, its other findings would take up all the examples.
			if fault := r.GetFault(); fault != nil && fault.Reason != reprisev1.Reason_REASON_AGENT_SILENT {
				fault.Affected = append(fault.Affected, &reprisev1.Affected{Job: 1, Action: reprisev1.Action_ACTION_NOTIFY})
			}
		})},
		{"a lapse that lists the service", check.Containment, "uses none of its devices", withLapses(func(f *reprisev1.Fault) {
			f.Affected = []*reprisev1.Affected{{Job: 1}}
		})},
		{"a lapse that nothing explains", check.Containment, "has no cause", func(e *check.Evidence) {
			withLapses(func(*reprisev1.Fault) {})(e)
			e.NodeFaults, e.Outcome.Turns = false, nil
		}},
		{"an outsider that is told", check.Containment, "were told", inResults(func(t *traffic.Tally) { t.Told++ })},
		{"a delivery after termination", check.Containment, "had a delivery", inBlocks(func(b *reprisev1.Block) {
			if b.Job != 0 {
				b.Epoch += 1 << 20
			}
		})},
		{"overlapping windows", check.Devices, "overlaps", inRecords(func(r *reprisev1.Record) {
			if event := r.GetReservation(); event.GetId()%2 == 1 {
				event.Start, event.End = event.Start+1, event.End+1
			}
		})},
		{"a short window", check.Devices, "whole", inRecords(func(r *reprisev1.Record) {
			if event := r.GetReservation(); event != nil {
				event.End--
			}
		})},
		{"a window that moves too far", check.Devices, "overlaps", inRecords(func(r *reprisev1.Record) {
			if event := r.GetReservation(); event.GetKind() == reprisev1.ReservationEvent_KIND_MOVED {
				event.Start, event.End = event.Start-2e9, event.End-2e9
			}
		})},
		{"idle devices", check.Devices, "idle", func(e *check.Evidence) { e.NodeFaults, e.Outcome.Idle = false, e.Outcome.Results/19 }},
		{"another hash", check.Replay, "diverged", func(e *check.Evidence) {
			r.replayGrid(ctx, falseHash{remote.Dial(r.cluster.api.HTTP(), r.cluster.api.Endpoints()), model.Epoch(e.Grid.From + 20)})
		}},
	}
}

// withLapses follows each grant with a fault which says that its job has lost time.
func withLapses(change func(*reprisev1.Fault)) func(*check.Evidence) {
	return inBlocks(func(b *reprisev1.Block) {
		for _, r := range b.Records {
			if e := r.GetReservation(); b.Job == 0 && e.GetKind() == reprisev1.ReservationEvent_KIND_GRANTED {
				f := &reprisev1.Fault{
					Id: math.MaxUint64, Reason: reprisev1.Reason_REASON_AGENT_SILENT, Devices: []string{e.Device}, Affected: []*reprisev1.Affected{{Job: e.Job}},
				}
				change(f)
				b.Records = append(b.Records, &reprisev1.Record{Kind: &reprisev1.Record_Fault{Fault: f}})
			}
		}
	})
}

func inJobs(change func(*load.Job)) func(*check.Evidence) {
	return func(e *check.Evidence) {
		e.Outcome.Jobs = slices.Clone(e.Outcome.Jobs)
		for i, job := range e.Outcome.Jobs {
			e.Outcome.Jobs[i] = new(*job)
			change(e.Outcome.Jobs[i])
		}
	}
}

func inResults(change func(*traffic.Tally)) func(*check.Evidence) {
	return inJobs(func(job *load.Job) {
		if tally, err := traffic.ParseTally(job.Result); err == nil {
			change(&tally)
			text, _ := json.Marshal(tally)
			job.Result = &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: string(text)}}
		}
	})
}

func inBlocks(change func(*reprisev1.Block)) func(*check.Evidence) {
	return func(e *check.Evidence) {
		logs := e.Logs
		e.Logs = func(ctx context.Context, req *reprisev1.LogsRequest, yield func(*reprisev1.LogsResponse) error) error {
			return logs(ctx, req, func(response *reprisev1.LogsResponse) error {
				for _, block := range response.Blocks {
					change(block)
				}
				return yield(response)
			})
		}
	}
}

func inRecords(change func(*reprisev1.Record)) func(*check.Evidence) {
	return inBlocks(func(block *reprisev1.Block) {
		for _, record := range block.Records {
			change(record)
		}
	})
}

func isStep(r *reprisev1.Record) bool { return r.GetTelemetry().GetName() == traffic.StepTelemetry }

// swapSteps exchanges a block's first two deliveries, each with its telemetry.
func swapSteps(b *reprisev1.Block) {
	if r := b.Records; len(r) >= 4 && isStep(r[1]) && isStep(r[3]) {
		r[0], r[1], r[2], r[3] = r[2], r[3], r[0], r[1]
	}
}

// falseHash is a history in which one epoch's saved hash is wrong.
type falseHash struct {
	history.Source
	epoch model.Epoch
}

func (f falseHash) Hashes(ctx context.Context, from, through model.Epoch) ([]model.Hash, error) {
	hashes, err := f.Source.Hashes(ctx, from, through)
	if err == nil && from <= f.epoch && f.epoch <= through {
		hashes[f.epoch-from][0]++
	}
	return hashes, err
}
