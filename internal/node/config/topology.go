package config

import (
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/platform/usertext"
)

// Topology returns the one that the cluster was founded with.
func (c *Cluster) Topology() *journalpb.Topology {
	founding, _ := rules.For(c.Semantics) // The first seal of an unknown version stops the node.
	topology := lane.FirstTopology(c.journalNodes(false), c.Lanes, c.Replicas, founding, c.foundingZones()...)
	// A later release must not take its own version for the cluster's.
	topology.Semantics = max(c.Semantics, 1)
	return topology
}

// AddedJournals lists the journal nodes that have joined since, less those removed.
func (c *Cluster) AddedJournals() []*journalpb.JournalNode {
	members := c.Nodes()
	return slices.DeleteFunc(c.journalNodes(true), func(node *journalpb.JournalNode) bool { return !slices.Contains(members, model.NodeID(node.Id)) })
}

func (c *Cluster) journalNodes(added bool) (nodes []*journalpb.JournalNode) {
	for _, j := range c.Journals {
		if j.Added == added {
			nodes = append(nodes, &journalpb.JournalNode{Id: uint32(ID(j.Name)), MeshAddress: j.Mesh, ApiAddress: j.API})
		}
	}
	return nodes
}

// MeshAddresses says where to look for journal nodes, any of which knows the latest topology.
func (c *Cluster) MeshAddresses() map[model.NodeID]string {
	addresses := map[model.NodeID]string{}
	for _, j := range c.Journals {
		addresses[ID(j.Name)] = j.Mesh
	}
	return addresses
}

// issued lists the nodes that have a credentials file with one of those endings, in order.
func (c *Cluster) issued(endings ...string) (nodes []model.NodeID) {
	files, _ := os.ReadDir(c.Resolve(c.Credentials)) // Without the folder, there are none.
	for _, file := range files {
		name, ending, _ := strings.Cut(file.Name(), ".")
		if id, err := model.ParseNode(name); err == nil && slices.Contains(endings, ending) {
			nodes = append(nodes, id)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// Nodes lists the nodes that the file names, the workers added since and the runners, less
// those removed, journal nodes first.
func (c *Cluster) Nodes() (nodes []model.NodeID) {
	for _, j := range c.Journals {
		nodes = append(nodes, ID(j.Name))
	}
	for i := range c.Workers {
		nodes = append(nodes, model.NodeOf(model.Worker, i+1))
	}
	for _, id := range c.issued("crt") {
		if id.Role() == model.Worker && id.Number() > c.Workers || id.Role() == model.Runner {
			nodes = append(nodes, id)
		}
	}
	for _, a := range c.Agents {
		nodes = append(nodes, ID(a.Name))
	}
	removed := c.issued(removedEnding)
	return slices.DeleteFunc(nodes, func(id model.NodeID) bool { return slices.Contains(removed, id) })
}

// Knows reports whether the file names a node, or the folder has its certificate.
func (c *Cluster) Knows(id model.NodeID) bool {
	return slices.Contains(c.Nodes(), id) || slices.Contains(c.issued("crt"), id)
}

// NextName returns a name of that role that has never had credentials from this folder.
func (c *Cluster) NextName(role model.Role) model.NodeID {
	last := 0
	for _, id := range slices.Concat(c.Nodes(), c.issued("crt", removedEnding)) {
		if id.Role() == role {
			last = max(last, id.Number())
		}
	}
	return model.NodeOf(role, last+1)
}

// AddJournal issues the credentials of a journal node that will join, and appends
// it to the file, whose other lines stay as they are. It does neither if another command has just done so.
func (c *Cluster) AddJournal(j Journal) error {
	j.Added = true
	return c.alone(func() error {
		now, err := Load(c.Path())
		if err != nil {
			return err
		}
		if c.Journals = now.Journals; slices.Contains(c.Journals, j) {
			return nil
		}
		return c.appendJournal(j)
	})
}

func (c *Cluster) appendJournal(j Journal) error {
	grown := *c
	grown.Journals = append(slices.Clip(c.Journals), j)
	if err := grown.validate(); err != nil {
		return err
	}
	host, _, _ := net.SplitHostPort(j.API)
	if err := c.issue(pki.Identity{Node: ID(j.Name)}, host); err != nil {
		return err
	}
	table, err := toml.Marshal(map[string][]Journal{"journal": {j}})
	if err != nil {
		return err
	}
	c.Journals = grown.Journals
	return usertext.Append(c.Path(), "\n"+string(table))
}

// AddAgent issues the credentials of an agent with simulated devices, and appends it to the file.
func (c *Cluster) AddAgent(a Agent, provider string) error {
	table, err := toml.Marshal(map[string][]Agent{"agent": {a}})
	if err != nil {
		return err
	}
	if err := c.Issue(pki.Identity{Node: ID(a.Name), Provider: provider}); err != nil {
		return err
	}
	c.Agents = append(c.Agents, a)
	return c.alone(func() error { return usertext.Append(c.Path(), "\n"+string(table)) })
}

// removedEnding marks, in the credentials folder, a name that cannot be used again.
const removedEnding = "removed"

// Retire deletes a removed node's credentials, and leaves a mark in their place.
func (c *Cluster) Retire(id model.NodeID) error {
	return c.alone(func() error { return c.retire(id) })
}

func (c *Cluster) retire(id model.NodeID) error {
	if err := disk.WritePath(c.credential(id.String()+"."+removedEnding), nil, 0o644); err != nil {
		return err
	}
	for _, name := range filesOf(id) {
		if !strings.HasPrefix(name, id.String()) {
			continue
		}
		if err := os.Remove(filepath.Join(c.Resolve(c.Credentials), name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// filesOf lists all in the credentials folder that a node may read.
func filesOf(id model.NodeID) []string {
	if id.Role() == model.Journal {
		return append(CredentialFiles(id), plainKeyFiles(id)...)
	}
	return append(CredentialFiles(id), joinedFile(id))
}

// CredentialFiles lists what a node's machine needs of the credentials folder.
func CredentialFiles(id model.NodeID) []string {
	name := id.String()
	files := []string{authorityName + ".crt", name + ".crt", name + ".key"}
	if id.Role() == model.Journal {
		files = append(files, name+apiSuffix+".crt", keysFile(id))
	}
	return files
}
