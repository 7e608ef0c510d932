package reshape

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Joiner is a machine that has shown a valid token.
type Joiner struct {
	Role model.Role
	Key  []byte
	// Token is the id of the one that it has shown, if that is to be kept.
	Token string
}

func hasKey(node *journalpb.JoinedNode, key []byte) bool {
	return slices.ContainsFunc(node.Keys, func(own []byte) bool { return bytes.Equal(own, key) })
}

// JoinedAs returns the node that has joined with a key, or 0.
func JoinedAs(topology *journalpb.Topology, key []byte) model.NodeID {
	for _, node := range topology.GetJoined() {
		if hasKey(node, key) {
			return model.NodeID(node.Node)
		}
	}
	return 0
}

// RemovedWith returns a removed node that had joined by a token, or 0. Its machine may still have that token.
func RemovedWith(topology *journalpb.Topology, token string) model.NodeID {
	for _, node := range topology.GetJoined() {
		if token != "" && node.TokenId == token && slices.Contains(topology.Removed, node.Node) {
			return model.NodeID(node.Node)
		}
	}
	return 0
}

// Join returns the topology that gives each new key a name that was never used, or nil if no key is new. status must list the names.
func Join(current *journalpb.Topology, status *reprisev1.GetClusterResponse, joiners []Joiner) *journalpb.Topology {
	next, last := proto.CloneOf(current), LastNames(current, status)
	for _, j := range joiners {
		if JoinedAs(next, j.Key) == 0 && RemovedWith(current, j.Token) == 0 {
			last[j.Role] = model.NodeOf(j.Role, last[j.Role].Number()+1)
			next.Joined = append(next.Joined, &journalpb.JoinedNode{Node: uint32(last[j.Role]), Keys: [][]byte{j.Key}, TokenId: j.Token})
		}
	}
	if next.Version++; len(next.Joined) == len(current.Joined) {
		return nil
	}
	return next
}

// renewKeys lists both keys of a node until it uses the new one, so that it is let in wherever the renewal is interrupted.
func (p *plan) renewKeys(wanted map[string][]byte) error {
	for _, joined := range p.next.Joined {
		switch key, said := wanted[name(joined.Node)], p.node(joined.Node); {
		case len(key) == 0:
		case bytes.Equal(said.GetJoinedKey(), key) && hasKey(joined, key):
			joined.Keys = [][]byte{key}
		case !said.GetUp():
			p.await("%s must be up to take its new key", name(joined.Node))
		case !bytes.Equal(said.NextKey, key):
			return fmt.Errorf("%s has restarted meanwhile; renew it again", said.Node)
		default:
			if JoinedAs(p.next, key) == 0 && hasKey(joined, said.JoinedKey) {
				joined.Keys = [][]byte{said.JoinedKey, key}
			}
			p.await("%s has yet to take its new key", said.Node)
		}
	}
	return nil
}
