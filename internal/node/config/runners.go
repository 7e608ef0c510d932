package config

import (
	"os"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// firstWithRunners is the semantics of the first release that had any.
const firstWithRunners = 4

// AddFirstRunner issues the credentials of one if an earlier release founded the cluster, it has never had any, and the authority's key is here.
func (c *Cluster) AddFirstRunner() error {
	first := model.NodeOf(model.Runner, 1)
	if _, err := c.Authority(); err == nil && c.Semantics < firstWithRunners && c.NextName(model.Runner) == first {
		return c.Issue(pki.Identity{Node: first})
	}
	return nil
}

// ClientWith returns a client that trusts the cluster's authority as it is now.
func (c *Cluster) ClientWith(token string, endpoints []string) (*client.Client, error) {
	authority, err := os.ReadFile(c.credential(authorityName + ".crt"))
	if err != nil {
		return nil, err
	}
	return client.New(client.Config{Endpoints: endpoints, CA: string(authority), Token: token})
}
