package operator

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// AwaitAuthority waits until every node that is up trusts an authority, and with issued, shows only certificates of it.
func (c Cluster) AwaitAuthority(ctx context.Context, name string, issued bool) error {
	return c.until(ctx, func() (string, error) {
		status, err := c.Status(ctx)
		var behind []string
		for _, node := range status.GetNodes() {
			if lacks := lacking(node, name, issued); node.Up && lacks != "" {
				behind = append(behind, fmt.Sprintf("%s %s", node.Node, lacks))
			}
		}
		return strings.Join(behind, "\n"), err
	})
}

func lacking(node *reprisev1.NodeStatus, authority string, issued bool) string {
	switch {
	case len(node.TrustedAuthorities) == 0:
		return "does not say whom it trusts; upgrade it"
	case !slices.Contains(node.TrustedAuthorities, authority):
		return "does not trust the new authority; copy ca.crt to it"
	case issued && !slices.Equal(node.IssuingAuthorities, []string{authority}):
		return "still shows a certificate of the old authority; copy its new files to it"
	}
	return ""
}
