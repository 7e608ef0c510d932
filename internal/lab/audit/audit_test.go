package audit

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/lab/audit/faults"
	"github.com/reprise-grid/reprise/internal/lab/audit/judge"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/lab/audit/trials"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/test/tier"
)

// small has something of every scenario but that of full disks, which needs root.
var small = Scenario{
	Name: "small", Size: load.Size{Slots: 6, Messages: 100, Results: 20, Holders: 20, Windows: 5, Idlers: 20, Bulk: 40_000},
	Hold: time.Second, Revoked: 100, Records: 700, MemoryMiB: 2048, Flood: 500,
	Faults: []string{
		"outage", "revoke:leader", "isolate:leader", "pause:provider", "cut-link:data-leader", "stall-telemetry", "forget-rolled-back", "wipe-workers",
		"overlapping-outages", "flip:follower", "blink:data-leader", "kill:provider", "restart-clocks-ahead", "clocks-ahead", "cut-workers:data-leader",
		"gone-in-power-cut", "cut-peers:data-leader", "kill-zone",
	},
	Hostile: slices.DeleteFunc(slices.Clone(trials.Programs), func(p trials.Program) bool {
		return !p.Starved && !slices.Contains([]string{"recursion", "huge_repeat", "cyclic_value", "colliding_keys", "hoard", "large_result"}, p.Name)
	}),
}

// TestAudit audits a cluster of real processes. It then plants one bug after another
// in what the cluster showed, and demands that the right check fires.
func TestAudit(t *testing.T) {
	tier.RealClock(t)
	r := &run{Options: &Options{
		Scenario: small, Seed: uint64(rand.Uint32()), Shape: local.Shape{CheckpointEvery: 5 * time.Second},
		Dir: t.TempDir(), Binary: os.Args[0], WhatIfs: 2, Progress: t.Output(),
	}}
	defer r.cluster.close()
	if err := r.cluster.open(t.Context(), r.Options); err != nil {
		t.Fatal(err)
	}
	if err := r.exercise(t.Context()); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "history.json.gz")
	if err := r.recorder.Trace().Save(path); err != nil {
		t.Fatal(err)
	}
	saved, err := trace.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	report := NewReport(saved)
	if err := report.WriteText(t.Output()); err != nil {
		t.Fatal(err)
	}
	for _, result := range report.Results {
		// How long things took is reported, but says more about this machine than about the code.
		if result.Check != trace.Timing && (result.Violations > 0 || result.Compared == 0) {
			t.Fatalf("the check %q failed", result.Check)
		}
	}

	for _, p := range append(plants, plantsInCluster(t.Context(), r)...) {
		planted := shallowCopy(saved)
		p.plant(planted)
		found := judge.Judge(planted).Result(p.check).Examples
		if !slices.ContainsFunc(found, func(example string) bool { return strings.Contains(example, p.finding) }) {
			t.Errorf("%s: the check %q found %q, want %q", p.name, p.check, found, p.finding)
		}
	}
}

// plantsInCluster need the running cluster, since they change what replay reads or a node's files.
func plantsInCluster(ctx context.Context, r *run) []plant {
	return []plant{
		{"a saved hash that replay cannot reproduce", trace.Replay, "replay of job 0", func(t *trace.Trace) {
			t.Replays = r.replayGrid(ctx, wrongHashes{r.source()}, nil)
		}},
		{"a bystander that ran differently with the fault", trace.Containment, "these changed: [", func(t *trace.Trace) {
			bystander := t.Inputs[slices.IndexFunc(t.Inputs, func(in *trace.Input) bool { return strings.HasPrefix(in.Sender, "probe") })].Job
			fault := r.chooseFaults()[0]
			t.WhatIfs = whatIf(ctx, wrongDigests{r.source(), model.JobID(bystander)}, nil, fault, fault.Epoch+50)
			if slices.ContainsFunc(t.WhatIfs, func(w trace.WhatIf) bool { return !slices.Contains(w.Breaches, bystander) }) {
				t.WhatIfs = nil // Both tests must name it.
			}
		}},
		{"a late retry that is taken for new", trace.Delivery, "a late retry of it", tried(func(recorder *trace.Recorder) {
			trials.LateRetries(ctx, recorder, r.cluster.api, func(ctx context.Context, job uint64) error { return sendHundred(ctx, r, job) })
		})},
		{"a foreign agent that is heard", trace.Access, "left in a log", tried(func(recorder *trace.Recorder) {
			trials.ForeignResults(ctx, recorder, r.cluster.api, func(ctx context.Context, in model.Input) error {
				return sendHundred(ctx, r, uint64(in.Cell.Job()))
			})
		})},
		{"a certificate that stays valid", trace.Access, "takes a revoked certificate", tried(func(recorder *trace.Recorder) {
			if credentials, err := r.cluster.NodeCredentials(r.cluster.Nodes()[0]); err == nil {
				r.stage.TryCredentials(ctx, recorder, credentials, credentials)
			}
		})},
		{"a read that outlasts its key", trace.Access, "goes on reading", tried(func(recorder *trace.Recorder) {
			if credentials, err := r.cluster.NodeCredentials(r.cluster.Nodes()[0]); err == nil {
				r.stage.FollowJournal(ctx, recorder, credentials)()
			}
		})},
		{"a key that outlasts its node", trace.Access, "lets a removed node read", tried(func(recorder *trace.Recorder) {
			if credentials, err := r.cluster.NodeCredentials(r.cluster.Nodes()[0]); err == nil {
				r.stage.TryRemoved(ctx, recorder, credentials)
			}
		})},
		{"a replica that is never replaced", trace.Recovery, "has not replaced journal-1", tried(func(recorder *trace.Recorder) {
			brief, cancel := context.WithTimeout(ctx, 3*time.Second)
			defer cancel()
			recorder.Must(trace.Recovery, "repairing", r.stage.AwaitReplaced(brief, "journal-1", 3))
		})},
		{"a stream that outlasts its token", trace.Access, "goes on watching", tried(func(recorder *trace.Recorder) {
			trials.WatchWithToken(ctx, recorder, r.cluster.api)()
		})},
		{"two copies in one zone", trace.Recovery, "cannot do without the zone", tried(func(recorder *trace.Recorder) {
			if status, err := r.cluster.api.Cluster(ctx, &reprisev1.GetClusterRequest{WithNodes: true}); err == nil {
				status.Nodes[slices.IndexFunc(status.Nodes, func(n *reprisev1.NodeStatus) bool { return n.Node == "worker-2" })].Zone = "zone-1"
				recorder.Must(trace.Recovery, "spreading", faults.CheckSpread(status))
			}
		})},
		{"a token in a log", trace.Access, "holds a token", func(t *trace.Trace) {
			token, recorder := r.cluster.api.Config().Token, trace.NewRecorder("", 0)
			if os.WriteFile(r.cluster.LogPath(r.cluster.Nodes()[0]), []byte("Bearer "+token), 0o600) == nil {
				trials.Secrets(recorder, r.cluster.Cluster, []string{token})
			}
			t.Trials = recorder.Trace().Trials
		}},
	}
}

// tried replaces a trace's trials.
func tried(trial func(*trace.Recorder)) func(*trace.Trace) {
	return func(t *trace.Trace) {
		recorder := trace.NewRecorder("", 0)
		trial(recorder)
		t.Trials = recorder.Trace().Trials
	}
}

func sendHundred(ctx context.Context, r *run, job uint64) error {
	session, err := r.cluster.api.OpenSession(ctx, nil)
	if err != nil {
		return err
	}
	defer session.Close()
	return session.Send(ctx, client.Message{Job: job, Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: "100"}}})
}

type wrongHashes struct{ history.Source }

func (s wrongHashes) Hashes(ctx context.Context, from, through model.Epoch) ([]model.Hash, error) {
	hashes, err := s.Source.Hashes(ctx, from, through)
	for i := range hashes {
		hashes[i][0]++
	}
	return hashes, err
}

type wrongDigests struct {
	history.Source
	job model.JobID
}

func (s wrongDigests) LaneDigests(ctx context.Context, lane model.LaneID, from, through model.Epoch, yield func([]model.CellDigest) error) error {
	return s.Source.LaneDigests(ctx, lane, from, through, func(digests []model.CellDigest) error {
		for i := range digests {
			if digests[i].Cell.Job() == s.job {
				digests[i].Digest[0]++
			}
		}
		return yield(digests)
	})
}
