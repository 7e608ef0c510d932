package operator

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// AwaitAuthority waits until the nodes that are up trust an authority, and with issued, show only certificates of it.
// Whoever has stolen a key can say for ever that its node lacks them. So once patience has run out, only a majority of
// each lane, which does the refusing, must be ready. It returns what the other nodes lack.
func (c Cluster) AwaitAuthority(ctx context.Context, name string, issued bool, patience time.Duration) (behind []string, err error) {
	giveUp := time.Now().Add(patience)
	err = c.Until(ctx, func() (string, error) {
		status, err := c.Status(ctx)
		var enough bool
		if behind, enough = behindAuthority(status, name, issued); enough && !time.Now().Before(giveUp) {
			return "", err
		}
		return strings.Join(behind, "\n"), err
	})
	return behind, err
}

// behindAuthority says what the nodes that are up lack, and whether every lane has a majority without those.
func behindAuthority(status *reprisev1.GetClusterResponse, name string, issued bool) (behind []string, enough bool) {
	for _, node := range status.GetNodes() {
		if lacks := lacking(node, name, issued); node.Up && lacks != "" {
			behind = append(behind, node.Node+" "+lacks)
		}
	}
	return behind, !stopsALane(status, func(node *reprisev1.NodeStatus) bool { return lacking(node, name, issued) != "" })
}

// stopsALane reports whether cutting some nodes off would leave one of their lanes without a majority.
func stopsALane(status *reprisev1.GetClusterResponse, isCut func(*reprisev1.NodeStatus) bool) bool {
	return slices.ContainsFunc(status.GetLanes(), func(lane *reprisev1.LaneStatus) bool {
		left, cut := 0, 0
		for _, node := range status.Nodes {
			if !node.Up || !slices.Contains(lane.WantedReplicas, node.Node) {
				continue
			} else if isCut(node) {
				cut++
			} else {
				left++
			}
		}
		return cut > 0 && 2*left <= len(lane.WantedReplicas)
	})
}

func lacking(node *reprisev1.NodeStatus, authority string, issued bool) string {
	switch trusts := slices.Contains(node.TrustedAuthorities, authority); {
	case !trusts && len(node.JoinedKey) > 0:
		return "has yet to take the new authority from a journal node"
	case !trusts:
		return "does not trust the new authority; copy ca.crt to it"
	case issued && len(node.JoinedKey) == 0 && !slices.Equal(node.IssuingAuthorities, []string{authority}):
		return "still shows a certificate of the old authority; copy its new files to it"
	}
	return ""
}

// NextKeys returns, by name, the key that each node which has joined by token would take next. That of one which is down is nil.
func (c Cluster) NextKeys(ctx context.Context) (map[string][]byte, error) {
	status, err := c.Status(ctx)
	keys := map[string][]byte{}
	for _, node := range status.GetNodes() {
		if len(node.JoinedKey) > 0 && node.Up {
			keys[node.Node] = node.NextKey
		} else if len(node.JoinedKey) > 0 {
			keys[node.Node] = nil
		}
	}
	return keys, err
}

// RenewKeys has nodes take those keys.
func (c Cluster) RenewKeys(ctx context.Context, next map[string][]byte) error {
	if len(next) == 0 {
		return nil
	}
	return c.Change(ctx, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_RenewKeys{RenewKeys: &reprisev1.RenewKeys{NextKeys: next}}})
}

// Revoke refuses a node's certificates that end before its new one. It does so first, since the node's status is written by whoever has its key.
// With patience, it spares a journal node without which a lane would stop until that shows the new one, and at the end waits for the status to agree.
func (c Cluster) Revoke(ctx context.Context, node string, ends time.Time, patient bool) error {
	showsOld := func(n *reprisev1.NodeStatus) bool {
		return n.Node == node && n.Up && n.CertificateEndsAt.AsTime().Before(ends)
	}
	waitWhile := func(holds func(*reprisev1.GetClusterResponse) bool, reason string) error {
		if !patient {
			return nil
		}
		return c.Until(ctx, func() (string, error) {
			if status, err := c.Status(ctx); err != nil || !holds(status) {
				return "", err
			}
			return fmt.Sprintf(reason, node), nil
		})
	}
	if err := waitWhile(func(status *reprisev1.GetClusterResponse) bool { return stopsALane(status, showsOld) },
		"the old key is NOT yet refused, as a lane has no majority without %s; copy its new files to it, or use --no-wait and accept the stop"); err != nil {
		return err
	}
	revoke := &reprisev1.RevokeCertificates{Node: node, EndingBefore: timestamppb.New(ends)}
	if err := c.Change(ctx, &reprisev1.ChangeTopologyRequest{Change: &reprisev1.ChangeTopologyRequest_Revoke{Revoke: revoke}}); err != nil {
		return err
	}
	return waitWhile(func(status *reprisev1.GetClusterResponse) bool { return slices.ContainsFunc(status.Nodes, showsOld) },
		"the old key of %s is refused, and the status has yet to show that")
}

// addReplacedKeys adds the problem that only the operator's file can show: no node hears of a new key until it is copied.
func addReplacedKeys(status *reprisev1.GetClusterResponse, former []ed25519.PublicKey) {
	for _, node := range status.GetNodes() {
		if node.Up && slices.ContainsFunc(former, func(key ed25519.PublicKey) bool { return bytes.Equal(key, node.ClusterKey) }) {
			problem := fmt.Sprintf("%s still signs with a key that has been replaced; copy %[1]s.keys to it", node.Node)
			status.Problems, status.Causes = append(status.Problems, problem), append(status.Causes, &reprisev1.ProblemGroup{Cause: problem})
		}
	}
}
