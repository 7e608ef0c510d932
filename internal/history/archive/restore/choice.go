package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/journal/identity"
)

// Terms, entries and topologies compare only within one lineage. So a recovery first settles which that is, and where there are several, only the operator can.

func holds(a *historypb.StandResponse) bool { return len(a.Lanes) > 0 }

// inArchive returns the name under which the archive has a folder's lineage.
func inArchive(lineage string) string {
	return archive.LineageOf(&journalpb.ClusterName{Lineage: lineage})
}

// distinct lists what the answers that pass a test say of one thing.
func (s survey) distinct(test func(*historypb.StandResponse) bool, thing func(*historypb.StandResponse) string) (all []string) {
	for _, node := range s.those(test) {
		if said := thing(s.answers[node]); !slices.Contains(all, said) {
			all = append(all, said)
		}
	}
	return all
}

// chosen lists the lineages that the operator has named.
func (s survey) chosen() []string {
	return s.distinct(func(a *historypb.StandResponse) bool { return a.Chosen != "" }, (*historypb.StandResponse).GetChosen)
}

// choose returns the lineage that the operator has named, or else that of the logs. It is not known if there is neither.
// Beside an error, it is only good for telling whom to wait for.
func (s survey) choose() (lineage string, known bool, _ error) {
	held, chosen := s.distinct(holds, func(a *historypb.StandResponse) string { return a.Name.GetLineage() }), s.chosen()
	if len(chosen) > 1 {
		return chosen[0], true, fmt.Errorf("--lineage names both %s", strings.Join(chosen, " and "))
	} else if len(chosen) == 1 {
		if at := slices.IndexFunc(held, func(lineage string) bool { return identity.Shown(lineage) == chosen[0] }); at >= 0 {
			return held[at], true, nil
		}
		if held = slices.DeleteFunc(held, func(lineage string) bool { return inArchive(lineage) != chosen[0] }); len(held) == 0 {
			if inArchive(chosen[0]) != chosen[0] {
				return chosen[0], true, fmt.Errorf("--lineage %q is that of no folder, and is neither %s nor 16 hexadecimal digits", chosen[0], archive.Root)
			}
			return chosen[0], true, nil
		}
	}
	switch len(held) {
	case 0:
		return "", false, nil
	case 1:
		return held[0], true, nil
	}
	var listing strings.Builder
	for _, node := range s.those(holds) {
		var epoch uint64
		for _, lane := range s.answers[node].Lanes {
			epoch = max(epoch, lane.Chained)
		}
		fmt.Fprintf(&listing, "\n  %s: on %s, through epoch %d", identity.Shown(s.answers[node].Name.GetLineage()), model.NodeID(node), epoch)
	}
	return held[0], true, fmt.Errorf("the folders hold several histories; name the one to go on from with --lineage:%s", &listing)
}

// ofOneLineage has the folders of any other count as empty.
func (r *Recovery) ofOneLineage(ctx context.Context, s survey) survey {
	var known bool
	if s.lineage, known, s.doubt = s.choose(); !known {
		s.lineage, s.doubt = r.onlyArchived(ctx)
	}
	everyone := func(*historypb.StandResponse) bool { return true }
	if ids := s.distinct(everyone, func(a *historypb.StandResponse) string { return a.Name.GetId() }); len(ids) > 1 {
		s.doubt = fmt.Errorf("the nodes are of clusters with the ids %q; give every node the same configuration", ids)
	}
	if others := s.those(func(a *historypb.StandResponse) bool { return undecided(a) && a.Rewind != r.Rewind }); len(others) > 0 {
		s.doubt = fmt.Errorf("%s differs from %s in --rewind; give it to every journal node, or to none", r.Node, names(others))
	}
	if _, read := r.learnt[s.lineage]; !read {
		b, _ := r.readBackup(ctx, s.lineage) // The planner reads it again, and reports an error.
		r.learnt[s.lineage] = b.topology
	}
	s.topology = later(r.Cluster.Founding, r.learnt[s.lineage])
	for _, node := range s.those(everyone) {
		if a := s.answers[node]; !a.Blank && a.Name.GetLineage() == s.lineage {
			s.topology = later(s.topology, a.Topology)
		} else if undecided(a) {
			s.answers[node] = proto.CloneOf(a)
			s.answers[node].Lanes, s.answers[node].Origin = nil, nil
		}
	}
	return s
}

// in keeps the answers of the nodes that have entered a plan's lineage.
func (s survey) in(plan *historypb.RecoveryPlan) survey {
	s.topology, s.answers = plan.Topology, maps.Clone(s.answers)
	maps.DeleteFunc(s.answers, func(_ uint32, a *historypb.StandResponse) bool { return a.Name.GetLineage() != plan.Lineage })
	return s
}

var errNothingLeft = errors.New("no node has a log to go on from, and no archive holds a verified epoch; check the nodes' data folders and any --lineage, or found a new cluster")

// onlyArchived returns the lineage that nodes without logs go on from.
func (r *Recovery) onlyArchived(ctx context.Context) (string, error) {
	if r.Archive == "" {
		return "", errNothingLeft
	}
	kept, at, err := archive.OpenAt(ctx, r.Archive, nil)
	if err != nil {
		return "", err
	}
	if r.Cluster.ID == "" && r.FirstToken != nil {
		err = kept.CheckFirstToken(ctx, r.FirstToken)
	}
	return at.Lineage, errors.Join(err, kept.Close())
}

// inFolders undoes inArchive. An earlier release's cluster and its drill both have the root of their archives, but differ in their folders.
func (r *Recovery) inFolders(ctx context.Context, lineage string) (string, error) {
	if lineage != archive.Root {
		return lineage, nil
	}
	kept, err := archive.Open(r.Archive)
	if err != nil {
		return "", err
	}
	defer kept.Close()
	return kept.RootName(ctx)
}

// checkNoRival has the operator choose if the archive holds a history that the logs' lineage never knew, as when they missed a recovery.
func (r *Recovery) checkNoRival(ctx context.Context, s survey) error {
	if r.Archive == "" || r.Rewind || len(s.chosen()) > 0 {
		return nil
	}
	kept, err := archive.Open(r.Archive)
	if err != nil {
		return err
	}
	defer kept.Close()
	all, err := kept.Lineages(ctx)
	if err != nil {
		return err
	}
	line := []string{inArchive(s.lineage)}
	for origin := s.origin(); origin != nil; origin = origin.Before {
		line = append(line, cmp.Or(origin.Lineage, archive.Root))
	}
	for i := 0; i < len(line); i++ {
		if at := slices.IndexFunc(all, func(l archive.Lineage) bool { return l.ID == line[i] }); at >= 0 && !slices.Contains(line, all[at].Parent) {
			line = append(line, all[at].Parent)
		}
	}
	var rivals strings.Builder
	for _, l := range all {
		if l.Leaf && !slices.Contains(line, l.ID) {
			fmt.Fprint(&rivals, "\n  ", l)
		}
	}
	if rivals.Len() > 0 {
		return fmt.Errorf("the folders are of lineage %s, and the archive has other histories; name the one to go on from with --lineage:%s", identity.Shown(s.lineage), &rivals)
	}
	return nil
}

// origin returns what the lineage goes on from, if any node knows.
func (s survey) origin() *historypb.Origin {
	for _, node := range s.those(func(a *historypb.StandResponse) bool { return a.Origin != nil }) {
		return s.answers[node].Origin
	}
	return nil
}

// brokenOff returns a plan that a node took part in, and that other nodes carried out before all were stopped,
// if no lane has run since and no better log has turned up.
func (s survey) brokenOff(own *historypb.StandResponse) *historypb.RecoveryPlan {
	for _, node := range s.those(func(a *historypb.StandResponse) bool { return holds(a) && a.LastPlan != nil }) {
		plan := s.answers[node].LastPlan
		isNews := func(a *historypb.StandResponse) bool {
			if a.Name.GetLineage() != plan.Lineage {
				return !wasSeen(plan, a)
			}
			return slices.ContainsFunc(slices.Collect(maps.Values(a.Lanes)), resumed(plan))
		}
		s.topology = plan.Topology
		if holds(own) && own.Name.GetLineage() == plan.Parent && s.obstacle() == "" && len(s.chosen())+len(s.those(isNews)) == 0 {
			return plan
		}
	}
	return nil
}
