package gateway

import (
	"context"
	"errors"
	"math"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/history/horizon"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// storeAnswersWithin bounds a question to the archive that an answer can do without.
const storeAnswersWithin = 500 * time.Millisecond

// ServeHorizon lets operators move the horizon, unless the collector is nil. It comes before Serve.
func (g *Gateway) ServeHorizon(collector *horizon.Collector) {
	if g.collector = collector; collector != nil {
		collector.Lenders, g.outbox = g.lenders, newOutbox()
	}
}

// Horizon returns the journal's, or nil if it has never been set.
func (g *Gateway) Horizon(ctx context.Context) (*journalpb.GridHorizon, error) {
	answer, err := g.askHorizon(ctx)
	return answer.GetHorizon(), err
}

func (g *Gateway) askHorizon(ctx context.Context) (*journalpb.Answer, error) {
	return g.uplink.Query(ctx, &journalpb.Query{Kind: &journalpb.Query_Horizon{Horizon: true}})
}

func describeHorizon(h *journalpb.GridHorizon) *reprisev1.Horizon {
	described := &reprisev1.Horizon{Collecting: h.GetCollectedEpoch() < h.GetChangedEpoch()}
	if at := h.GetAt(); at != nil {
		described.Epoch, described.Time, described.Hash = at.Epoch, timestamppb.New(time.Unix(0, at.Time)), at.Hash
	}
	if h.GetRetention() != 0 {
		described.Retention = durationpb.New(time.Duration(h.Retention))
	}
	return described
}

// GetHorizon says where the history begins, and how long it is kept.
func (g *Gateway) GetHorizon(ctx context.Context, _ *connect.Request[reprisev1.GetHorizonRequest]) (*connect.Response[reprisev1.GetHorizonResponse], error) {
	h, err := g.Horizon(ctx)
	described := describeHorizon(h)
	described.Versioned = h != nil && !described.Collecting && g.keepsVersions(ctx)
	return respond(&reprisev1.GetHorizonResponse{Horizon: described}, err)
}

func (g *Gateway) mayDeleteHistory(ctx context.Context) error {
	if err := operatorOnly(ctx, "delete history"); err != nil {
		return err
	} else if g.collector == nil {
		return refuse(connect.CodeFailedPrecondition, "the cluster has no archive, where the horizon and the jobs on hold are kept; set `archive` in its configuration")
	}
	return g.needHorizonRules()
}

// mustHaveConditions refuses a move that could never be collected. An archive that is only down does not stop one.
func (g *Gateway) mustHaveConditions(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeAnswersWithin)
	defer cancel()
	if kept := g.collector.Archive; kept.TakesFiles(ctx) == nil {
		if err := kept.CheckConditions(ctx); errors.Is(err, store.ErrUnconditional) {
			return connect.NewError(connect.CodeFailedPrecondition, err)
		}
	}
	return nil
}

func (g *Gateway) needHorizonRules() error {
	if !rules.Of(model.Seal{Semantics: g.uplink.Topology().Semantics}).HasHorizon() {
		return refuse(connect.CodeFailedPrecondition, "holds and the horizon need semantics 4; an operator can switch with `reprise cluster semantics`")
	}
	return nil
}

// MoveHorizon moves it forward to a checkpoint, or says what that would delete.
func (g *Gateway) MoveHorizon(ctx context.Context, r *connect.Request[reprisev1.MoveHorizonRequest]) (*connect.Response[reprisev1.MoveHorizonResponse], error) {
	if err := g.mayDeleteHistory(ctx); err != nil {
		return nil, err
	}
	present, err := g.askHorizon(ctx)
	if err != nil {
		return nil, err
	}
	// A slow attempt must not delete more than a prompt one.
	through, at := model.Epoch(r.Msg.GetEpoch()), model.Time(math.MaxInt64)
	switch when := r.Msg.GetTime(); {
	case r.Msg.To == nil:
		return nil, invalid("the request is empty; set epoch or time")
	case uint64(through) > present.Epoch || when.AsTime().After(g.uplink.Jobs.Now()):
		return nil, invalid("the horizon cannot be in the future; the cluster is at epoch %d, and %s", present.Epoch, g.uplink.Jobs.Now().UTC().Format(time.RFC3339))
	case when != nil:
		through, at = model.Epoch(present.Epoch), model.Time(when.AsTime().Sub(time.Unix(0, 0))) // Sub does not overflow.
	}
	from := present.Horizon.GetAt().GetEpoch()
	g.collector.Source.CatchUp(ctx) // The caller may have its checkpoint from a replica that is ahead of this node's.
	to, err := horizon.Latest(ctx, g.collector.Source, model.Epoch(from), through, at)
	if err != nil || to == nil {
		return respond(&reprisev1.MoveHorizonResponse{Horizon: describeHorizon(present.Horizon)}, err)
	} else if r.Msg.DryRun {
		endTurn(ctx)
		preview, err := g.collector.Preview(ctx, from, to.Epoch, model.Epoch(present.Epoch))
		if err == nil {
			preview.Horizon = describeHorizon(&journalpb.GridHorizon{At: to, Retention: present.Horizon.GetRetention()})
			preview.Horizon.Versioned = g.keepsVersions(ctx)
		}
		return respond(preview, err)
	} else if err := g.mustHaveConditions(ctx); err != nil {
		return nil, err
	} else if !r.Msg.VersionsMayStay && g.keepsVersions(ctx) {
		return nil, versionsWouldStay()
	} else if _, err := g.RepeatMove(ctx, from); err != nil {
		return nil, refuse(connect.CodeUnavailable, "the horizon cannot move until this node knows where the archive has it: %v", err)
	} else if err := g.control(ctx, &journalpb.Control{Kind: &journalpb.Control_Horizon{Horizon: to}}); err != nil {
		return nil, err
	}
	moved, err := g.Horizon(ctx)
	return respond(&reprisev1.MoveHorizonResponse{Horizon: describeHorizon(moved)}, err)
}

// SetRetention says how long history is kept.
func (g *Gateway) SetRetention(ctx context.Context, r *connect.Request[reprisev1.SetRetentionRequest]) (*connect.Response[reprisev1.SetRetentionResponse], error) {
	retention := &journalpb.Retention{Period: int64(r.Msg.Retention.AsDuration())}
	if err := g.mayDeleteHistory(ctx); err != nil {
		return nil, err
	} else if r.Msg.Retention != nil && retention.Period < int64(time.Second) {
		return nil, invalid("retention must be at least a second; leave it out to keep everything")
	} else if r.Msg.Retention != nil && !r.Msg.VersionsMayStay && g.keepsVersions(ctx) {
		return nil, versionsWouldStay()
	}
	control := &journalpb.Control{Replaces: r.Msg.Replaces, Kind: &journalpb.Control_Retention{Retention: retention}}
	return respond(new(reprisev1.SetRetentionResponse), g.replace(ctx, "", grid.RetentionName, retention, control))
}

// Retain moves the horizon as far as the retention allows, if that gains a step.
func (g *Gateway) Retain(ctx context.Context, h *journalpb.GridHorizon) error {
	// Each move copies the running jobs' inputs, and reads every claim on a file.
	step := min(h.Retention/16, int64(24*time.Hour))
	epoch, now := g.uplink.Jobs.Seal()
	if h.Retention == 0 || int64(now)-h.Retention < h.At.GetTime()+step {
		return nil
	}
	// An old archive may have been restored for jobs that are past the retention by now. Its operator gets a step's time to say so.
	if wait, err := g.collector.Archive.RestoreWait(ctx, time.Duration(step)); wait > 0 || err != nil {
		return err
	}
	to, err := horizon.Latest(ctx, g.history, model.Epoch(h.At.GetEpoch()), model.Epoch(epoch), now-model.Time(h.Retention))
	if to.GetTime() < h.At.GetTime()+step {
		return err
	}
	to.ByRetention = true
	return g.controlAsNode(ctx, &journalpb.Control{Kind: &journalpb.Control_Horizon{Horizon: to}})
}

// RepeatMove journals the horizon of the archive's record, if a rewind, a recovery or a restore has given that move up, and before that any lost holds.
// It comes before every other move, and before anything is collected, since no hold can follow those.
func (g *Gateway) RepeatMove(ctx context.Context, journaled uint64) (wasBehind bool, _ error) {
	if err := g.collector.Read(ctx); err != nil {
		return false, err
	} else if err := g.heedAmendments(ctx); err != nil || journaled >= g.collector.Known().GetEpoch() {
		return false, err
	}
	return true, g.repeatMove(ctx)
}

func (g *Gateway) repeatMove(ctx context.Context) error {
	own, err := horizon.Own(ctx, g.collector.Archive, g.collector.Source)
	if own.GetEpoch() == 0 || g.needHorizonRules() != nil {
		return err
	}
	// The holds that the move respected may have been given up too, and cannot follow it.
	for _, kept := range own.Jobs {
		if len(kept.Cells) == 0 || kept.EndEpoch == 0 || kept.EndEpoch > own.Epoch {
			continue
		} else if err := g.repeatHold(ctx, kept.Id, own.Epoch); err != nil && !errors.Is(err, history.ErrDamaged) {
			return err
		}
	}
	to := &journalpb.HorizonMove{Epoch: own.Epoch, Time: own.Time, Hash: own.Hash}
	return g.controlAsNode(ctx, &journalpb.Control{Kind: &journalpb.Control_Horizon{Horizon: to}})
}

// repeatHold holds a job that would expire by an epoch. It leaves out members, as a record lists each that it keeps.
func (g *Gateway) repeatHold(ctx context.Context, id, epoch uint64) error {
	answer, err := g.collector.Catalog(ctx, &journalpb.Query{Kind: &journalpb.Query_Job{Job: id}}, model.Epoch(g.uplink.Jobs.Epoch()))
	if err != nil || len(answer.Jobs) == 0 || !grid.Expired(answer.Jobs[0], epoch) {
		return err
	}
	hold := grid.AmendmentOf(answer.Jobs[0], &reprisev1.AmendJobRequest{Hold: new(true)})
	return g.controlAsNode(ctx, &journalpb.Control{Kind: &journalpb.Control_Amendment{Amendment: hold}})
}

// NoteCollected journals that all has been deleted that had expired by a change of the horizon.
func (g *Gateway) NoteCollected(ctx context.Context, changed uint64) error {
	return g.controlAsNode(ctx, &journalpb.Control{Kind: &journalpb.Control_Collected{Collected: changed}})
}

// AskForCheckpoint is Checkpoint for the node itself.
func (g *Gateway) AskForCheckpoint(ctx context.Context) error {
	_, err := uplink.AskLeader[*meshpb.Sealed](ctx, g.uplink, model.ControlLane, &meshpb.TakeCheckpoint{})
	return err
}

// markExpired replaces each job that has expired with a copy that says so. The horizon must be no newer than the jobs.
func (g *Gateway) markExpired(jobs []*reprisev1.Job, journaled uint64) {
	var known *historypb.Horizon
	if g.collector != nil {
		known = g.collector.Known()
	}
	for i, job := range jobs {
		if horizon.Expired(job, journaled, known) {
			jobs[i] = proto.CloneOf(job)
			jobs[i].Expired = true
		}
	}
}

// unlessExpired passes on a job whose history is about to be read.
func unlessExpired(job *reprisev1.Job, err error) (*reprisev1.Job, error) {
	if job.GetExpired() {
		return nil, refuse(connect.CodeFailedPrecondition,
			"job %d %w: it ended before the cluster's horizon, and was not on hold; `reprise status %[1]d` still shows its result", job.Id, history.ErrExpired)
	}
	return job, err
}

// mustBeKept is unlessExpired for a log or a file. Those of a script stay for as long as one of the caller's live jobs continues it.
func (g *Gateway) mustBeKept(ctx context.Context, job *reprisev1.Job) error {
	_, expired := unlessExpired(job, nil)
	if expired == nil || !job.ArgsOmitted && record.ManifestOf(job.Spec) == nil {
		return expired
	}
	lenders, err := g.lenders(ctx, func(query *journalpb.Query) (*journalpb.Answer, error) {
		if query.GetJob() != job.Id { // which the caller may read
			query.Viewer = access.CallerOf(ctx).Viewer()
		}
		return g.catalogFor(ctx, query, g.uplink.Jobs.Epoch())
	})
	if err != nil || lenders[job.Id] {
		return err
	}
	return expired
}

func versionsWouldStay() error {
	return refuse(connect.CodeFailedPrecondition, "the archive's bucket keeps versions, so deleting would erase nothing; "+
		"give it a rule that expires noncurrent versions, or accept that they stay, and then add --versions-may-stay")
}

// keepsVersions reports to an operator whether the store holds on to what the horizon deletes.
func (g *Gateway) keepsVersions(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, storeAnswersWithin)
	defer cancel()
	return g.collector != nil && access.CallerOf(ctx).Operator && g.collector.Archive.Versioned(ctx)
}
