package config

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/sealed"
	"github.com/reprise-grid/reprise/internal/platform/replace"
)

// keysFile takes the place of plainKeyFiles on a journal machine, whose node seals it.
func keysFile(id model.NodeID) string { return id.String() + ".keys" }

// plainKeyFiles stay in the operator's folder. Earlier releases had them copied to the machine.
func plainKeyFiles(id model.NodeID) []string {
	return []string{id.String() + apiSuffix + ".key", signingKeyFile}
}

func (c *Cluster) has(name string) bool {
	_, err := os.Stat(c.credential(name))
	return !errors.Is(err, fs.ErrNotExist)
}

// Box returns a journal node's sealed keys, and the pads that it keeps for others.
func (c *Cluster) Box(id model.NodeID) *sealed.Box {
	return sealed.New(id, c.credential(keysFile(id)), c.credential(id.String()+".pads"))
}

// UsesBox reports whether a node needs its box for its keys, and whether the folder has one of them in a plain file all the same.
func (c *Cluster) UsesBox(id model.NodeID) (uses, exposed bool) {
	api, signing := c.has(plainKeyFiles(id)[0]), c.has(signingKeyFile)
	return c.has(keysFile(id)) && (!api || !signing), api || signing
}

// Keys returns a journal node's. On a machine, its box comes before the plain files of an earlier release, since new keys are handed out only there.
// The operator's folder, which has the authority's key, fills the boxes from its plain files.
func (c *Cluster) Keys(id model.NodeID, box *sealed.Box) (sealed.Keys, error) {
	keys, err := box.Open()
	unusable := errors.Is(err, fs.ErrNotExist) || errors.Is(err, sealed.ErrLocked)
	if needed, _ := c.UsesBox(id); !needed && (unusable || c.has(authorityName+".key")) {
		return c.plainKeys(id)
	}
	return keys, err
}

func (c *Cluster) plainKeys(id model.NodeID) (sealed.Keys, error) {
	var texts []string
	for _, name := range plainKeyFiles(id) {
		text, err := os.ReadFile(c.credential(name))
		if err != nil {
			return sealed.Keys{}, fmt.Errorf("cannot read the keys of %s, which on its machine are in %s: %w", id, keysFile(id), err)
		}
		texts = append(texts, string(text))
	}
	cert, _ := c.APICertificate(id) // Whoever uses the key reports that.
	return sealed.Keys{API: string(keyFor(cert, []byte(texts[0]))), Signing: texts[1]}, nil
}

// HadLatestKeys reports whether the folder has made no keys for a journal node since it gave that status.
func (c *Cluster) HadLatestKeys(said *reprisev1.NodeStatus) bool {
	signing, err1 := c.SigningKey()
	latest, err2 := c.NodeCredentials(ID(said.Node))
	return errors.Join(err1, err2) == nil && latest.Summary().Ends.Equal(said.CertificateEndsAt.AsTime()) && ed25519.PublicKey(said.ClusterKey).Equal(signing.Public())
}

// packKeys writes the file of keys for the machine of each journal node among these.
func (c *Cluster) packKeys(nodes ...model.NodeID) error {
	var files []replace.Content
	for _, id := range nodes {
		if id.Role() != model.Journal {
			continue
		}
		keys, err := c.plainKeys(id)
		if err != nil {
			return err
		}
		files = append(files, replace.Content{Name: c.credential(keysFile(id)), Data: keys.File(), Mode: 0o600})
	}
	return replace.Files(files...)
}
