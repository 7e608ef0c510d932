// Package founding begins a cluster, by a right that its creator holds once.
//
// Empty data folders look the same before a founding and after a loss, so no node founds by itself. The right lies in
// the first operator's client.json, and passes through three stages:
//
//  1. Granted. It holds a key, from which the cluster's id is derived, and the names that have been issued.
//  2. Spent, once every founder has shown an empty folder and an archive without a history. It then names those
//     folders and a random lineage, and is good for no others. That is durable before any node acts.
//  3. Gone, once every lane has begun, or a founder, a worker or the user's account has shown another founding.
package founding

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/replace"
)

// Right is the content of "founding" in a client.json.
type Right struct {
	Key string `json:"key"`
	// Original is the file that it was granted to. A copy that can reach that file goes by it.
	Original string `json:"original"`
	// Local says that the command which created the folder starts the nodes too, and founds the cluster.
	Local bool `json:"local,omitempty"`
	// Names has the number of the last name that was issued, by role.
	Names map[string]int `json:"names"`
	// Lineage and Folders are set once it is spent.
	Lineage string   `json:"lineage,omitempty"`
	Folders []string `json:"folders,omitempty"`
}

// NewRight draws the key of a new cluster.
func NewRight() *Right { return &Right{Key: rand.Text(), Names: map[string]int{}} }

// ClusterID returns the id of the one cluster that a key can found.
func ClusterID(key string) string {
	sum := sha256.Sum256([]byte("reprise founding " + key))
	return base32.StdEncoding.EncodeToString(sum[:])[:26]
}

// GrantTo puts the right into a configuration that will be saved at path, for a cluster with those nodes.
func (r *Right) GrantTo(config *client.Config, path string, nodes []model.NodeID) (err error) {
	for _, id := range nodes {
		r.note(id)
	}
	if r.Original, err = filepath.Abs(path); err == nil {
		config.Founding, err = json.Marshal(r)
	}
	return err
}

func (r *Right) note(id model.NodeID) {
	r.Names[id.Role().String()] = max(r.Names[id.Role().String()], id.Number())
}

// lastNames leaves out the journal nodes, which every topology lists.
func (r *Right) lastNames() (names []uint32) {
	for _, role := range []model.Role{model.Worker, model.Agent, model.Runner} {
		if last := r.Names[role.String()]; last > 0 {
			names = append(names, uint32(model.NodeOf(role, last)))
		}
	}
	return names
}

func rightIn(config client.Config, path string) (*Right, error) {
	if config.Founding == nil {
		return nil, nil
	}
	right := &Right{Names: map[string]int{}}
	if err := json.Unmarshal(config.Founding, right); err != nil || right.Key == "" || right.Names == nil {
		return nil, fmt.Errorf(`"founding" in %s is damaged; if the cluster has been founded, delete it, and otherwise run `+"`reprise init`"+` again`, path)
	}
	return right, nil
}

// Held returns the right that a client.json has, or nil, and the file in which that is kept up to date.
func Held(path string) (_ *Right, keptIn string, _ error) {
	config, err := client.LoadConfig(path)
	if err != nil {
		return nil, path, err
	}
	right, err := rightIn(config, path)
	if right == nil {
		return nil, path, err
	}
	original, err := client.LoadConfig(right.Original)
	if err != nil || original.Token != config.Token && !original.ClusterKey.Equal(config.ClusterKey) {
		return right, path, nil //nolint:nilerr // The file has been moved, or copied to another machine.
	}
	keptIn = right.Original
	right, err = rightIn(original, keptIn)
	return right, keptIn, err
}

// update replaces a file's right, unless it has none, while no other command does. It returns the right that the file then has.
func update(path string, change func(*Right) *Right) (right *Right, err error) {
	// Saving replaces the file, which would leave the target of a link as it was.
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return nil, err
	}
	err = disk.WhileLocked(filepath.Dir(path), func() error {
		config, err := client.LoadConfig(path)
		if err != nil {
			return err
		}
		if right, err = rightIn(config, path); right == nil {
			return err
		}
		if config.Founding, right = nil, change(right); right != nil {
			if config.Founding, err = json.Marshal(right); err != nil {
				return err
			}
		}
		text, err := json.MarshalIndent(config, "", "  ")
		if err != nil {
			return err
		}
		return replace.File(path, append(text, '\n'), 0o600)
	})
	if err != nil {
		return nil, fmt.Errorf("the right to found the cluster is in %s, which must be writable until that is done: %w", path, err)
	}
	return right, nil
}

// GiveUp ends the right that a client.json has, if any.
func GiveUp(path string) error {
	right, keptIn, err := Held(path)
	gone := func(*Right) *Right { return nil }
	if right != nil {
		right.keepReceipt()
		_, err = update(keptIn, gone)
	}
	if err == nil && keptIn != path {
		_, err = update(path, gone)
	}
	return err
}

// ErrFounded refuses what may only come before a founding.
var ErrFounded = errors.New("the cluster has been founded")

// Reserve has the founding claim so many names from least on, or after any that it claims already, and returns the first.
func Reserve(path string, least model.NodeID, count int) (model.NodeID, error) {
	right, keptIn, err := Held(path)
	if right != nil {
		right, err = update(keptIn, func(r *Right) *Right {
			if least = max(least, model.NodeOf(least.Role(), r.Names[least.Role().String()]+1)); r.Lineage == "" {
				r.note(least + model.NodeID(count) - 1)
			}
			return r
		})
	}
	if errors.Is(err, os.ErrNotExist) || err == nil && (right == nil || right.Lineage != "") {
		err = ErrFounded
	}
	return least, err
}
