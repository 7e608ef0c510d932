package reshape

import (
	"fmt"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// revoke only ever refuses more, whatever the order of requests. It is complete once every node that is up has heard of it.
func (p *plan) revoke(request *reprisev1.RevokeCertificates) error {
	id, err := p.member(request.GetNode())
	if err != nil {
		return err
	}
	if err := request.EndingBefore.CheckValid(); err != nil {
		return fmt.Errorf("ending_before: %w", err)
	}
	revokeAtLeast(p.next, &journalpb.Revocation{Node: uint32(id), EndingBefore: request.EndingBefore.Seconds})
	for _, node := range p.status.Nodes {
		if node.Up && node.Node != id.String() && node.TopologyVersion < p.next.Version {
			p.await("%s has yet to hear of it", node.Node)
		}
	}
	return nil
}
