package live

import (
	"fmt"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// outdatedFor outlasts the pauses of a refused peer that still runs.
const outdatedFor = 10 * time.Second

// checkProtocol refuses a peer of a release that cannot run beside this one, once its certificate has named it.
func (l *link) checkProtocol() error {
	n, peer := l.peer.node, l.identity.Node
	if l.state.NegotiatedProtocol == pki.StandbyProtocol {
		return nil
	}
	if slices.Contains(pki.SpokenProtocols, l.state.NegotiatedProtocol) {
		n.outdated.Delete(peer)
		return nil
	}
	n.outdated.Store(peer, n.uptime())
	return fmt.Errorf("%s runs an earlier release, which does not speak %s; stop it, and start it with this release", peer, pki.MeshProtocol)
}

// Outdated lists the peers that have lately been refused for running an earlier release.
func (n *Node) Outdated() (peers []model.NodeID) {
	for peer, at := range n.outdated.Range {
		if n.uptime()-at.(time.Duration) < outdatedFor {
			peers = append(peers, peer.(model.NodeID))
		}
	}
	slices.Sort(peers)
	return peers
}
