package restore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// mostGrowth is how far the old cluster may go on between the first node of a rehearsal and the last.
const mostGrowth = time.Hour

// Options describe the restore of one journal node. Every journal node of the new
// cluster is restored with the same From, Archive and Topology.
type Options struct {
	// From is the old cluster's archive.
	From string
	// Lineage is the history in it to go on from. It is needed if there are several.
	Lineage string
	// Archive is the new cluster's own. It must be empty when the first node is restored.
	Archive string
	// Setting is that archive as the configuration has it.
	Setting string
	// Topology is the one that the new cluster is configured with.
	Topology *journalpb.Topology
	// Added are the journal nodes in its configuration that are no founders. They begin only with the replicas of founders that were removed.
	Added []*journalpb.JournalNode
	Node  model.NodeID
	// Cluster is the id in its configuration.
	Cluster string
	// FirstToken is the hash of the first operator's token in its configuration.
	FirstToken []byte
	// Dir is the node's data folder, which must hold no journal. FS, if set, is used in its place.
	Dir string
	FS  disk.FS
	// Rand, if set, is what the new lineage is drawn from.
	Rand io.Reader
	// AuthoritySince is when the new cluster's authority was made. One from before the history's end may have issued
	// the old cluster's certificates, so what that cluster refused stays refused, unless the two have different ids.
	AuthoritySince time.Time
	// Partial allows an archive that lacks segments, or has inputs that cannot be restored.
	Partial bool
	// Copy gives the new archive its own copy of the history. Otherwise the new cluster goes on reading From.
	Copy bool
	// CopyFor, if set, is how long that may take before the rest is left to the new cluster, if its rules allow that.
	CopyFor time.Duration
	// CopyLater leaves all of the copy to the new cluster, if its rules allow that. It is for a restore without Copy.
	CopyLater bool
	// Finalize puts the newest rules in force, even if the history and the configuration have the last release's.
	Finalize bool
	// Log, if set, is used in place of the default.
	Log *slog.Logger
}

// End says where a restored history is verified through. Later inputs of the old cluster are lost, but for the unverified.
type End struct {
	Epoch model.Epoch
	Time  time.Time
	Hash  model.Hash
	// Losses is nil if the history is whole up to there.
	Losses *Losses
	// Unverified is nil unless a stalled lane held the hashes back, and the history goes on after them.
	Unverified *Unverified
	// GivenUp is nil unless the archive has much more of some lanes than can be restored.
	GivenUp *GivenUp
	// Unfiled is nil unless scripts' files were only on a lane that lost all its replicas.
	Unfiled *Unfiled
	// StandIns names the journal nodes that hold replicas, and are no founders.
	StandIns string
	// Copying says that the new cluster has yet to finish its copy of the history.
	Copying bool
	// Rules are those under which it goes on.
	Rules rules.Set
}

// Node restores one journal node.
func Node(ctx context.Context, o Options) (End, error) {
	if o.Archive == "" {
		return End{}, errors.New("a restored cluster needs an archive of its own, which records where its earlier history is; set one")
	}
	if err := cmp.Or(archive.CheckLocation(o.From), archive.CheckLocation(o.Archive)); err != nil {
		return End{}, err
	}
	o.Log = cmp.Or(o.Log, slog.Default())
	if o.FS == nil {
		dir, err := disk.OpenDir(o.Dir)
		if err != nil {
			return End{}, err
		}
		defer dir.Close()
		o.FS = dir
	}
	if held, err := o.FS.List(wal.Dir); len(held) > 0 || err != nil {
		return End{}, errors.Join(fmt.Errorf("%s already holds a journal; restore into a new folder", o.Dir), err)
	}
	ctx = store.Steady(ctx)
	own, err := archive.Open(o.Archive)
	if err != nil {
		return End{}, err
	}
	defer own.Close()
	begun, err := own.UnfinishedRestore(ctx, o.From, o.Lineage, o.Node, mostGrowth)
	if errors.Is(err, archive.ErrUsed) {
		return End{}, fmt.Errorf("%w. For a new restore, set a new `archive` in the configuration, and restore every journal node; "+
			"to add %s to the earlier one, start it with an empty folder", err, o.Node)
	} else if err != nil {
		return End{}, err
	}
	if err := o.FS.RemoveAll(staging); err != nil {
		return End{}, err
	}
	record, err := identity.Anew(identity.Config{Self: o.Node, Disk: o.FS, ID: o.Cluster, Founding: o.Topology, Archive: o.Setting, Log: o.Log})
	if err != nil {
		return End{}, err
	}
	end, err := o.prepare(ctx, own, begun)
	if err := errors.Join(err, Finish(o.FS, record)); err != nil {
		return End{}, err
	}
	return end, own.NoteRestored(ctx, o.Node)
}

// prepare leaves the node's log ready for Finish. begun is the plan of the nodes that came before, if any did.
func (o Options) prepare(ctx context.Context, own *archive.Archive, begun *historypb.RecoveryPlan) (End, error) {
	from, err := o.open(ctx, begun.GetOrigin())
	if err != nil {
		return End{}, err
	}
	defer from.Close()
	if err := from.checkEnds(ctx, o.Partial); err != nil {
		return End{}, err
	}
	lacks, err := o.inventory(ctx, from.Archive(), from.At)
	if err != nil {
		return End{}, err
	}
	overhangs := begun.GetOverhangs()
	if begun == nil {
		overhangs, err = from.overhangs(ctx, o.Partial, o.Log)
	} else {
		err = from.follow(ctx, begun)
	}
	if err != nil {
		return End{}, suggestPartial(err, o.Partial)
	}
	end, err := from.end(ctx)
	if err != nil {
		return End{}, err
	}
	end.Unverified = unverifiedIn(overhangs)
	if end.GivenUp = givenUp(from.Cut, end); begun == nil && !o.Partial {
		if err := from.checkKeepsInputs(ctx, end.GivenUp, overhangs); err != nil {
			return End{}, suggestPartial(err, o.Partial)
		}
	}
	if end.Unfiled, err = from.unfiled(ctx, overhangs); err != nil {
		return End{}, err
	}
	wanted, err := o.plan(ctx, from, begun, overhangs, end.Time)
	if err != nil {
		return End{}, err
	}
	if wanted.Origin.LostObjects = lacks.Objects; begun != nil {
		wanted.Origin.LostObjects = begun.Origin.LostObjects
	}
	revoked, err := from.Archive().Revocations(ctx)
	if err == nil && begun == nil {
		err = from.checkOperators(ctx, append([][]byte{o.FirstToken}, wanted.Origin.FirstTokens...), revoked)
	}
	if err != nil {
		return End{}, err
	}
	plan, err := own.BeginRestore(ctx, o.Cluster, wanted)
	if err != nil {
		return End{}, err
	}
	if err := own.InheritRevocations(ctx, o.noticesScope(), revoked); err != nil {
		return End{}, err
	} else if err := own.InheritAmendments(ctx, from.Archive()); err != nil {
		return End{}, err
	}
	builder := from.rebuilder(plan, o.Node)
	gap, err := builder.writeHistory(ctx, o.Partial)
	if err != nil {
		return End{}, suggestPartial(err, o.Partial)
	}
	if o.Copy || o.CopyLater && rules.InForce(plan.Topology).CopiesWhileServing() {
		if end.Copying, err = o.copyHistory(ctx, plan); errors.Is(err, archive.ErrOvertaken) {
			return End{}, fmt.Errorf("%w; set a new `archive`, and restore again", err)
		} else if err != nil {
			return End{}, err
		}
	}
	for _, node := range o.Added {
		if slices.ContainsFunc(plan.Topology.Lanes, func(l *journalpb.LaneConfig) bool { return slices.Contains(l.Replicas, node.Id) }) {
			end.StandIns = strings.TrimSpace(end.StandIns + " " + model.NodeID(node.Id).String())
		}
	}
	end.Losses, end.Rules = from.losses(ctx, gap, lacks), rules.InForce(plan.Topology)
	return end, stage(o.FS, plan, func(log *wal.Log) (bool, error) { return false, builder.writeLog(ctx, log) })
}

// inventory returns what an archive has lost of its jobs, if the operator has accepted that.
func (o Options) inventory(ctx context.Context, kept *archive.Archive, at *historypb.Origin) (archive.Lacks, error) {
	lacks, err := kept.Inventory(ctx, at.Extent)
	if err == nil && !o.Partial {
		err = lacks.Err()
	}
	return lacks, suggestPartial(err, o.Partial)
}

// copyHistory reports whether it has left the rest of the copy to the cluster.
func (o Options) copyHistory(ctx context.Context, plan *historypb.RecoveryPlan) (left bool, _ error) {
	heir, err := archive.OpenLineage(o.Archive, plan.Lineage)
	if err != nil {
		return false, err
	}
	defer heir.Close()
	if !o.Copy {
		o.CopyFor = time.Nanosecond
	}
	if o.CopyFor == 0 || !rules.InForce(plan.Topology).CopiesWhileServing() {
		return false, heir.CopyHistory(ctx)
	} else if debt, err := heir.Debt(ctx); debt != nil || err != nil { // Another node has had its try.
		return debt != nil, err
	}
	limited, cancel := context.WithTimeout(ctx, o.CopyFor)
	defer cancel()
	if err := heir.CopyHistory(limited); err == nil || limited.Err() == nil {
		return false, err
	}
	return true, heir.OweCopy(ctx)
}

// noticesScope is the one in which the restored nodes will look.
func (o Options) noticesScope() string {
	var first pki.TokenHash
	copy(first[:], o.FirstToken)
	return cmp.Or(o.Cluster, first.String())
}

// open reads the old archive as the first node saw it, if this is a later one, since it may still be growing.
func (o Options) open(ctx context.Context, seen *historypb.Origin) (*source, error) {
	if seen == nil && o.Partial {
		return salvage(ctx, o.From, o.Lineage, o.FS)
	}
	from, err := openSource(ctx, o.From, cmp.Or(seen, &historypb.Origin{Lineage: o.Lineage}), o.FS)
	if archive.IsLoss(err) || errors.Is(err, archive.ErrEmpty) {
		err = cmp.Or(archive.SweptByHeir(ctx, o.From, o.Lineage), err)
	}
	return from, suggestPartial(err, o.Partial)
}

func (o Options) plan(ctx context.Context, from *source, begun *historypb.RecoveryPlan, overhangs []*historypb.Overhang, endTime time.Time) (*historypb.RecoveryPlan, error) {
	plan := &historypb.RecoveryPlan{Term: 1, Lineage: archive.NewLineage(cmp.Or(o.Rand, rand.Reader)), Parent: o.Lineage, Parties: []uint32{uint32(o.Node)}, Overhangs: overhangs}
	err := from.plan(ctx, plan, withLanes(o.Topology, len(from.Topology.Lanes)))
	if err == nil && o.AuthoritySince.Before(endTime) && !from.Archive().IsOfAnother(ctx, o.Cluster) {
		// A cluster that still runs may post more after the first node's turn.
		refusing := begun.GetTopology()
		if begun == nil {
			refusing, err = from.refusing(ctx)
		}
		if err == nil {
			inheritRefusals(plan.Topology, refusing)
			err = checkWanted(plan.Topology, o.Node)
		}
		inheritZones(plan.Topology, from.Topology)
	}
	if err != nil {
		return nil, err
	}
	topology, origin := plan.Topology, plan.Origin
	if topology.Semantics = max(topology.Semantics, begun.GetTopology().GetSemantics()); o.Finalize {
		topology.Semantics = rules.Latest().Version()
	}
	origin.Archive = from.Archive().Location()
	// Adding a node does not change every machine's copy of the configuration, so the first node's counts.
	if begun != nil {
		replaceRemoved(topology, slices.DeleteFunc(slices.Clone(begun.Topology.Nodes), func(node *journalpb.JournalNode) bool {
			return slices.ContainsFunc(o.Topology.Nodes, func(founder *journalpb.JournalNode) bool { return founder.Id == node.Id })
		}))
		origin.FirstTokens = begun.Origin.FirstTokens
		return plan, nil
	}
	replaceRemoved(topology, o.Added)
	// The token that is still configured is left out, so that editing the configuration still ends it.
	hash, _, err := from.Archive().FirstToken(ctx)
	if hash != nil && !bytes.Equal(hash, o.FirstToken) {
		origin.FirstTokens = append(origin.FirstTokens, hash)
	}
	return plan, err
}

// withLanes gives a founding topology at least so many lanes, since a configuration does not count those that were added later.
func withLanes(founding *journalpb.Topology, count int) *journalpb.Topology {
	if len(founding.Lanes) >= count {
		return founding
	}
	wider := lane.FirstTopology(founding.Nodes, count-1, len(founding.Lanes[model.ControlLane].Replicas), rules.InForce(founding), founding.Zones...)
	grown := proto.CloneOf(founding)
	grown.Lanes = append(grown.Lanes, wider.Lanes[len(grown.Lanes):]...)
	return grown
}

// checkEnds fails if some lane lacks its last segments, unless partial is set.
func (s *source) checkEnds(ctx context.Context, partial bool) (err error) {
	if !partial {
		err = cmp.Or(s.Archive().CheckEnds(ctx), s.Cut.Lag)
	}
	if errors.Is(err, archive.ErrPartial) {
		return fmt.Errorf("%w. To restore only through epoch %d, add --partial", err, s.End)
	}
	return err
}

// end says where the archive's verified history ends.
func (s *source) end(ctx context.Context) (End, error) {
	hashes, err := s.Source().Hashes(ctx, s.End, s.End)
	if err != nil {
		return End{}, err
	}
	times, err := s.Source().Times(ctx, s.End, s.End)
	if err != nil {
		return End{}, err
	}
	return End{Epoch: s.End, Time: time.Unix(0, int64(times[0])), Hash: hashes[0]}, nil
}
