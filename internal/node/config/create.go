package config

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/node/founding"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/platform/replace"
)

// ClientFileName is the first operator's client configuration, beside the cluster's.
const ClientFileName = "client.json"

const credentialsFolder, dataFolder = "credentials", "data"

// draftName is that of the cluster's file while its folder is being made. It shows that the keys beside it were never used.
const draftName = FileName + ".founding"

// ClientPath returns where the first operator's client configuration is.
func (c *Cluster) ClientPath() string { return filepath.Join(c.dir, ClientFileName) }

// Create makes a new cluster's folder: its file, every node's credentials, and an operator's
// client configuration, which gets the right to found it. providers names each agent's provider.
func Create(dir string, c *Cluster, providers []string, right *founding.Right) error {
	c.dir, c.Credentials, c.Data = dir, credentialsFolder, dataFolder
	if err := c.checkVacant(); err != nil {
		return err
	}
	c.ID, c.Semantics = founding.ClusterID(right.Key), model.Semantics
	token := pki.NewToken()
	c.OperatorTokenHash = pki.HashToken(token).String()
	if err := cmp.Or(c.validate(), c.checkArchive()); err != nil {
		return err
	}
	if err := c.checkDistinct(providers); err != nil {
		return err
	}
	if err := disk.MakeDir(c.Resolve(c.Credentials)); err != nil {
		return err
	}
	return c.alone(func() error { return c.writeFolder(token, providers, right) })
}

func (c *Cluster) writeFolder(token string, providers []string, right *founding.Right) error {
	// Another command may have made one meanwhile.
	if err := c.checkVacant(); err != nil {
		return err
	}
	draft := *c
	draft.file = draftName
	if err := draft.Save(); err != nil {
		return err
	}
	clientConfig, err := c.makeKeys()
	if err != nil {
		return err
	}
	if err := c.issueAll(providers); err != nil {
		return err
	}
	clientConfig.Token, clientConfig.User = token, access.BootstrapUser
	for _, j := range c.Journals {
		clientConfig.Endpoints = append(clientConfig.Endpoints, "https://"+j.API)
	}
	if err := right.GrantTo(&clientConfig, c.ClientPath(), c.Nodes()); err != nil {
		return err
	}
	if err := clientConfig.Save(c.ClientPath()); err != nil {
		return err
	}
	// The file comes last, so that a folder that has it has everything.
	return replace.Rename(draft.Path(), c.Path())
}

// checkDistinct is only for a new cluster, since the file goes on to list removed nodes, whose addresses are free again.
func (c *Cluster) checkDistinct(providers []string) error {
	holders := map[string]string{}
	for _, j := range c.Journals {
		for _, address := range []string{j.API, j.Mesh} {
			if holder, taken := holders[strings.ToLower(address)]; taken {
				return fmt.Errorf("%s and %s would both listen at %s; each takes its port and the next", holder, j.Name, address)
			}
			holders[strings.ToLower(address)] = j.Name
		}
	}
	for i, provider := range providers {
		if provider == "" || strings.Contains(provider, "/") || slices.Contains(providers[:i], provider) {
			return fmt.Errorf(`the provider %q needs a name without "/", used once`, provider)
		}
	}
	return nil
}

// checkArchive refuses a location that no node could open, or that does not mean what it says.
func (c *Cluster) checkArchive() error {
	if c.Archive == "" {
		return nil
	}
	kept, err := archive.Open(c.ArchiveLocation())
	if err != nil {
		return err
	}
	return cmp.Or(kept.Close(), archive.CheckLocation(c.Archive))
}

// checkVacant refuses a folder that has any part of a cluster, since its keys and its token may be the only copies.
func (c *Cluster) checkVacant() error {
	exists := func(path string) bool {
		_, err := os.Lstat(path)
		return err == nil
	}
	if exists(c.Path()) {
		return fmt.Errorf("%s already exists; choose another folder", c.Path())
	}
	var found []string
	for _, id := range c.NodesWithData() {
		found = append(found, c.DataDir(id))
	}
	if !exists(filepath.Join(c.dir, draftName)) {
		if keys, _ := os.ReadDir(c.Resolve(c.Credentials)); len(keys) > 0 {
			found = append(found, c.Resolve(c.Credentials))
		}
		if exists(c.ClientPath()) {
			found = append(found, c.ClientPath())
		}
	}
	if len(found) > 0 {
		return fmt.Errorf("%s is missing, but a new cluster would replace %s; put that file back, or choose another folder", c.Path(), found[len(found)-1])
	}
	return nil
}

// NodesWithData lists the nodes that have a folder among the cluster's data.
func (c *Cluster) NodesWithData() (nodes []model.NodeID) {
	folders, _ := os.ReadDir(c.Resolve(c.Data)) // Without the folder, there are none.
	for _, folder := range folders {
		if id, err := model.ParseNode(folder.Name()); err == nil {
			nodes = append(nodes, id)
		}
	}
	return nodes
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
		if err := c.issue(pki.Identity{Node: ID(j.Name)}, host); err != nil {
			return err
		}
	}
	for role, count := range map[model.Role]int{model.Worker: c.Workers, model.Runner: c.FirstRunners} {
		for i := range count {
			if err := c.issue(pki.Identity{Node: model.NodeOf(role, i+1)}); err != nil {
				return err
			}
		}
	}
	for i, a := range c.Agents {
		if err := c.issue(pki.Identity{Node: ID(a.Name), Provider: providers[i]}); err != nil {
			return err
		}
	}
	return nil
}
