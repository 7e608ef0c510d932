package config

import (
	"crypto/ed25519"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// ClientFileName is the first operator's client configuration, beside the cluster's.
const ClientFileName = "client.json"

// ClientPath returns where the first operator's client configuration is.
func (c *Cluster) ClientPath() string { return filepath.Join(c.dir, ClientFileName) }

// Found makes a new cluster in dir: its file, every node's credentials, and an
// operator's client configuration. providers names each agent's provider.
func Found(dir string, c *Cluster, providers []string) error {
	c.dir, c.Credentials, c.Data = dir, "credentials", "data"
	if _, err := os.Stat(c.Path()); err == nil {
		return fmt.Errorf("%s already exists; choose another folder", c.Path())
	}
	c.Semantics = model.Semantics
	token := pki.NewToken()
	c.OperatorTokenHash = pki.HashToken(token).String()
	if err := c.validate(); err != nil {
		return err
	}
	if err := disk.MakeDir(c.Resolve(c.Credentials)); err != nil {
		return err
	}
	clientConfig, err := c.makeKeys()
	if err != nil {
		return err
	}
	if err := c.issueAll(providers); err != nil {
		return err
	}
	clientConfig.Token = token
	for _, j := range c.Journals {
		clientConfig.Endpoints = append(clientConfig.Endpoints, "https://"+j.API)
	}
	if err := clientConfig.Save(c.ClientPath()); err != nil {
		return err
	}
	// The file comes last, so that a folder that has it has everything.
	return c.Save()
}

func (c *Cluster) makeKeys() (config client.Config, err error) {
	authority, err := pki.NewAuthority()
	if err != nil {
		return config, err
	}
	if err := c.writePair(authorityName, authority.Pair); err != nil {
		return config, err
	}
	text, err := pki.NewSigningKey()
	if err != nil {
		return config, err
	}
	if err := disk.WritePath(c.credential(signingKeyFile), text, 0o600); err != nil {
		return config, err
	}
	key, err := c.SigningKey()
	if err != nil {
		return config, err
	}
	return client.Config{CA: string(authority.Cert), ClusterKey: key.Public().(ed25519.PublicKey)}, nil
}

func (c *Cluster) issueAll(providers []string) error {
	for _, j := range c.Journals {
		host, _, _ := net.SplitHostPort(j.API)
		if err := c.Issue(pki.Identity{Node: ID(j.Name)}, host); err != nil {
			return err
		}
	}
	for i := range c.Workers {
		if err := c.Issue(pki.Identity{Node: model.NodeOf(model.Worker, i+1)}); err != nil {
			return err
		}
	}
	for i, a := range c.Agents {
		if err := c.Issue(pki.Identity{Node: ID(a.Name), Provider: providers[i]}); err != nil {
			return err
		}
	}
	return nil
}
