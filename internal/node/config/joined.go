package config

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/platform/replace"
)

const (
	// joinedEnding is that of the key of a node that has joined by token. It has no certificate's file.
	joinedEnding = "joined"
	// unnamedKey holds that key until the cluster has answered, so that an interrupted joining takes no second name.
	unnamedKey = "joining.key"
)

func joinedFile(id model.NodeID) string { return id.String() + "." + joinedEnding }

// ForJoiners returns the file that they get.
func (c *Cluster) ForJoiners() (string, error) {
	theirs := *c
	theirs.Credentials, theirs.Data, theirs.OperatorTokenHash = credentialsFolder, dataFolder, ""
	text, err := toml.Marshal(theirs)
	return string(text), err
}

// Join returns the node whose folder dir is. If there is none yet, it makes a key, and asks for that to be let in.
func Join(dir string, ask func(key []byte) (*reprisev1.JoinResponse, error)) (*Cluster, model.NodeID, error) {
	c := &Cluster{dir: dir, Credentials: credentialsFolder}
	err := disk.MakeDir(c.Resolve(c.Credentials))
	if err == nil {
		err = c.alone(func() error { return c.join(ask) })
	}
	if err == nil {
		c, err = Load(c.Path())
	}
	if err != nil {
		return nil, 0, err
	}
	joined := c.issued(joinedEnding)
	if len(joined) != 1 {
		return nil, 0, fmt.Errorf("%s has a %s, and is not the folder of one node that has joined; name another with --dir", filepath.Clean(dir), FileName)
	}
	return c, joined[0], nil
}

func (c *Cluster) join(ask func(key []byte) (*reprisev1.JoinResponse, error)) error {
	key, err := c.readOwnKey(unnamedKey)
	if _, absent := os.Stat(c.Path()); absent == nil && errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		if key, err = pki.NewOwnKey(); err == nil {
			err = replace.File(c.credential(unnamedKey), key.PEM, 0o600)
		}
	}
	if err != nil {
		return err
	}
	answer, err := ask(key.ID)
	if err != nil {
		return err
	}
	id, err := model.ParseNode(answer.Node)
	if err == nil {
		err = replace.Files(
			replace.Content{Name: c.credential(authorityName + ".crt"), Data: []byte(answer.Authorities), Mode: 0o644},
			replace.Content{Name: c.Path(), Data: []byte(answer.Settings), Mode: 0o644},
		)
	}
	if err != nil {
		return err
	}
	return replace.Rename(c.credential(unnamedKey), c.credential(joinedFile(id)))
}

func (c *Cluster) readOwnKey(name string) (*pki.OwnKey, error) {
	text, err := os.ReadFile(c.credential(name))
	if err != nil {
		return nil, err
	}
	return pki.ParseOwnKey(text)
}

// nodePair returns what a node shows to others.
func (c *Cluster) nodePair(id model.NodeID) (pki.Pair, error) {
	switch key, err := c.readOwnKey(joinedFile(id)); {
	case errors.Is(err, fs.ErrNotExist):
		return c.readPair(id.String())
	case err != nil:
		return pki.Pair{}, err
	default:
		return key.Certify(id)
	}
}

// ReplaceOwnKey gives a node that has joined another.
func (c *Cluster) ReplaceOwnKey(id model.NodeID, key *pki.OwnKey) error {
	return replace.File(c.credential(joinedFile(id)), key.PEM, 0o600)
}

// FollowAuthorities replaces ca.crt by one that [pki.Follows] it, and ignores any other. It reports whether the two are of one cluster.
func (c *Cluster) FollowAuthorities(offered []byte) (related bool, _ error) {
	path := c.credential(authorityName + ".crt")
	trusted, err := os.ReadFile(path)
	if err != nil || bytes.Equal(trusted, offered) || !pki.Follows(trusted, offered) {
		return pki.ShareAuthority(trusted, offered) || pki.Follows(offered, trusted), err
	}
	return true, replace.File(path, offered, 0o644)
}
