// Package upgrade judges how far a cluster has come from the last release to this one. It only computes.
//
// Nodes of both run side by side under the last release's rules, until one journaled switch turns this release's on.
package upgrade

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/overview"
)

// ErrDown may be true only of one survey, which a node that is starting has missed.
var ErrDown = errors.New("down, and may come back with the earlier release")

// ErrUnfinalized is why this release does not run beside nodes of the last one that still keep the rules of the one before.
var ErrUnfinalized = errors.New("the cluster's upgrade to the last release is not known to be finalized, so this release cannot run beside its nodes; " +
	"run that release on every node, and its `reprise cluster finalize`, or else stop every node and agent, and start them all with this one")

// Obstacle says why a cluster's nodes cannot be restarted with this release one at a time, or returns nil.
func Obstacle(status *reprisev1.GetClusterResponse) error {
	oldest, nodes := rules.Oldest().Version(), status.GetNodes()
	isJournal := func(node *reprisev1.NodeStatus) bool { return overview.Role(node) == model.Journal }
	if at := slices.IndexFunc(nodes, func(node *reprisev1.NodeStatus) bool { return lags(node, oldest) && isJournal(node) }); at >= 0 {
		return fmt.Errorf("%s runs the earlier release %s, which this one cannot work beside; to upgrade, stop every node and agent, and then start them all",
			nodes[at].Node, nodes[at].Release)
	}
	if status.GetSemantics() < oldest && slices.ContainsFunc(nodes, func(node *reprisev1.NodeStatus) bool { return lags(node, model.Semantics) && isJournal(node) }) {
		return ErrUnfinalized
	}
	return nil
}

// Stranded says which agents would lose the cluster once its journal nodes had this release, or returns nil.
func Stranded(status *reprisev1.GetClusterResponse) error {
	old := those(status, func(node *reprisev1.NodeStatus) bool { return lags(node, rules.Oldest().Version()) && isAgent(node) })
	if len(old) == 0 {
		return nil
	}
	return fmt.Errorf("these agents run a release that this one cannot work beside; first restart each with this one, between its windows: %s", list(old))
}

// Finalize returns the topology that makes the switch. Once that is made, there is none, and pending says what is still awaited.
// status must list the nodes, and unheard are the members that it lacks.
func Finalize(current *journalpb.Topology, status *reprisev1.GetClusterResponse, unheard []model.NodeID, request *reprisev1.FinalizeUpgrade) (next *journalpb.Topology, pending string, err error) {
	if current.Semantics >= model.Semantics {
		return nil, unaware(current, status), nil
	}
	if err := Refusal(status, unheard, request.GetIgnoreDown()); err != nil {
		return nil, "", err
	}
	next = proto.CloneOf(current)
	next.Version, next.Semantics = next.Version+1, model.Semantics
	return next, "", nil
}

// unaware names the journal nodes whose gateways may still serve under the old rules.
func unaware(current *journalpb.Topology, status *reprisev1.GetClusterResponse) string {
	names := those(status, func(node *reprisev1.NodeStatus) bool {
		return node.Up && overview.Role(node) == model.Journal && node.TopologyVersion < current.Version
	})
	if len(names) == 0 {
		return ""
	}
	return "the switch has yet to reach " + overview.NodeList(names)
}

// Refusal names the nodes that stand in the way of the switch, if any do.
func Refusal(status *reprisev1.GetClusterResponse, unheard []model.NodeID, ignoreDown bool) error {
	old := those(status, func(node *reprisev1.NodeStatus) bool { return lags(node, model.Semantics) && !isAgent(node) })
	down := those(status, missed)
	for _, id := range unheard {
		down = append(down, id.String())
	}
	var reasons []string
	if len(old) > 0 {
		reasons = append(reasons, "These nodes run an earlier release; restart each with this one: "+list(old))
	}
	if len(down) > 0 && !ignoreDown {
		const advice = "start or remove each, or pass --ignore-down if they will be upgraded before they start"
		reasons = append(reasons, fmt.Sprintf("These nodes are %v; %s: %s", ErrDown, advice, list(down)))
	}
	if len(reasons) == 0 {
		return nil
	}
	return refusal{"the upgrade cannot be finalized yet. " + strings.Join(reasons, ". "), len(old) == 0}
}

type refusal struct {
	text     string
	onlyDown bool
}

func (r refusal) Error() string { return r.text }

func (r refusal) Is(target error) bool { return r.onlyDown && target == ErrDown }

// missed reports whether the switch must wait for a node that is down. What it last said proves nothing, since a node stops
// in order to go back. Runners that joined by token come and go, so only one that was last heard with the old release counts.
func missed(node *reprisev1.NodeStatus) bool {
	if node.Up || isAgent(node) {
		return false
	}
	passing := overview.Role(node) == model.Runner && len(node.JoinedKey) > 0
	return !passing || node.Semantics != 0 && node.Semantics < model.Semantics
}

// Warnings says what an upgrade still lacks. A status without nodes shows only that it is not finalized.
func Warnings(status *reprisev1.GetClusterResponse) (warnings []string) {
	if status.Semantics < model.Semantics {
		next := "once every journal node, worker and runner has this release,"
		if old := those(status, func(node *reprisev1.NodeStatus) bool { return lags(node, model.Semantics) && !isAgent(node) }); len(old) > 0 {
			next = "upgrade " + list(old) + ", and then"
		}
		warnings = append(warnings, fmt.Sprintf("the upgrade is not finalized, so the rules and formats of semantics %d are off; %s run `reprise cluster finalize`",
			model.Semantics, next))
	}
	if old := those(status, func(node *reprisev1.NodeStatus) bool { return lags(node, model.Semantics) && isAgent(node) }); len(old) > 0 {
		warnings = append(warnings, "agents of an earlier release still run; restart each with this one, between its windows: "+list(old))
	}
	return warnings
}

// Problems names the nodes that have been started with the old release after the switch, and had nothing to stop at.
func Problems(status *reprisev1.GetClusterResponse) (problems []string) {
	for _, name := range those(status, func(node *reprisev1.NodeStatus) bool { return lags(node, status.Semantics) && !isAgent(node) }) {
		problems = append(problems, TooOld(name).Error())
	}
	return problems
}

// TooOld is what a node of the old release is told after the switch.
func TooOld(node string) error {
	return fmt.Errorf("%s runs an earlier release, and the cluster's upgrade has been finalized; stop it, and start it with the new release", node)
}

func lags(node *reprisev1.NodeStatus, semantics uint32) bool {
	return node.Up && node.Semantics < semantics
}

func isAgent(node *reprisev1.NodeStatus) bool { return overview.Role(node) == model.Agent }

func those(status *reprisev1.GetClusterResponse, are func(*reprisev1.NodeStatus) bool) (names []string) {
	for _, node := range status.Nodes {
		if are(node) {
			names = append(names, node.Node)
		}
	}
	return names
}

// mostNamed nodes are each named in full.
const mostNamed = 20

func list(names []string) string {
	if len(names) > mostNamed {
		return overview.NodeList(names)
	}
	return strings.Join(slices.Compact(names), ", ")
}
