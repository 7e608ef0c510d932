// Package sealed keeps the keys that clients trust useless on the disk of a journal machine that has left the cluster.
//
// Clients may be offline, or never hear of a removal, so they cannot be the ones to refuse such a key. Instead a node
// stores those keys only encrypted, once for each of its partners, under a random pad that only that partner stores.
// To start, it asks for any one pad. A partner gives it only to a member, and erases it when the node is removed,
// together with what the removed node's own pads could open.
package sealed

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/replace"
	"github.com/reprise-grid/reprise/internal/platform/usertext"
)

// ErrLocked says that no partner has given its pad yet.
var ErrLocked = errors.New("its keys are sealed, so it serves no client until a journal node that can open them is up; " +
	"if none can return, copy its .keys file from the cluster's folder again")

// Keys are those of a node's API port and of evidence, in PEM.
type Keys struct {
	API     string `json:"api,omitempty"`
	Signing string `json:"signing,omitempty"`
}

// File returns a file of keys as the operator hands it out, which is not yet sealed.
func (k Keys) File() []byte { return stored{Keys: k}.encode() }

// stored is the content of a file. That of keys has Keys, or them encrypted for each partner. That of pads has one for each asker.
type stored struct {
	Keys
	ByNode map[string][]byte `json:"by_node,omitempty"`
}

func (s stored) encode() []byte {
	text, _ := json.Marshal(s) // Strings and bytes cannot fail.
	return append(text, '\n')
}

func read(path string) (stored, error) {
	s := stored{ByNode: map[string][]byte{}}
	text, err := usertext.ReadFile(path)
	if err == nil && (json.Unmarshal([]byte(text), &s) != nil || s.ByNode == nil) {
		err = fmt.Errorf("%s is damaged", path)
	}
	return s, err
}

// overwriting blanks the blocks of a file once change has replaced or deleted it, as far as its file system writes in place.
func overwriting(path string, change func() error) error {
	old, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return change()
	}
	defer old.Close()
	info, err := old.Stat()
	if err = errors.Join(err, change()); err != nil || hasOtherNames(info) {
		return err
	}
	_, err = old.Write(make([]byte, info.Size()))
	return errors.Join(err, old.Sync())
}

func hasOtherNames(info fs.FileInfo) bool {
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && stat.Nlink > 1
}

func (s stored) write(path string) error {
	return overwriting(path, func() error { return replace.File(path, s.encode(), 0o600) })
}

type pad [32]byte

func (p pad) cipher() cipher.AEAD {
	block, _ := aes.NewCipher(p[:]) // Neither fails for a key of this size.
	gcm, _ := cipher.NewGCMWithRandomNonce(block)
	return gcm
}

func (p pad) open(encrypted []byte) (keys Keys, ok bool) {
	text, err := p.cipher().Open(nil, nil, encrypted, nil)
	ok = err == nil && json.Unmarshal(text, &keys) == nil
	return keys, ok
}

// Box is one journal node's two files. It is safe for concurrent use.
type Box struct {
	self               model.NodeID
	keysPath, padsPath string

	mu sync.Mutex
	// given are the pads that partners keep for this node. They never reach its disk.
	given map[string]pad
	// keys are those of the file whose content was opened. They outlast a partner that has lost its pads.
	keys   Keys
	opened []byte
}

// New touches no file.
func New(self model.NodeID, keysPath, padsPath string) *Box {
	return &Box{self: self, keysPath: keysPath, padsPath: padsPath, given: map[string]pad{}}
}

// Open returns the keys that the file holds now, or ErrLocked.
func (b *Box) Open() (Keys, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, err := b.open(); err != nil {
		return Keys{}, err
	}
	return b.keys, nil
}

func (b *Box) open() (stored, error) {
	file, err := read(b.keysPath)
	if err != nil || bytes.Equal(file.encode(), b.opened) {
		return file, err
	}
	keys, ok := file.Keys, file.Keys != Keys{}
	for partner, pad := range b.given {
		if !ok {
			keys, ok = pad.open(file.ByNode[partner])
		}
	}
	if !ok {
		return file, ErrLocked
	}
	b.keys, b.opened = keys, file.encode()
	return file, nil
}

// Seal brings the file of keys up to date with a topology and the pads given so far, and reports whether it is sealed.
func (b *Box) Seal(topology *journalpb.Topology) (bool, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	file, err := b.open()
	locked := errors.Is(err, ErrLocked)
	if err != nil && !locked {
		return false, err
	}
	next := stored{ByNode: withoutRemoved(file.ByNode, topology)}
	if !locked {
		b.encrypt(next.ByNode, topology)
		// Keys are first sealed when every majority could open them.
		if runsAlone(topology, b.self) || file.Keys != (Keys{}) && majorityWithout(topology, next.ByNode) {
			next = stored{Keys: b.keys}
		}
	}
	if text := next.encode(); !bytes.Equal(text, file.encode()) {
		if err := next.write(b.keysPath); err != nil {
			return false, fmt.Errorf("it cannot seal its keys; let it write its credentials folder: %w", err)
		} else if !locked {
			b.opened = text
		}
	}
	return next.Keys == Keys{}, nil
}

// encrypt adds what each partner's pad opens. Once partners suffice, it drops what other nodes could.
func (b *Box) encrypt(byNode map[string][]byte, topology *journalpb.Topology) {
	ofPartners := map[string][]byte{}
	for _, partner := range partners(topology, b.self) {
		if pad, given := b.given[partner]; given {
			if _, fits := pad.open(byNode[partner]); !fits {
				byNode[partner] = pad.cipher().Seal(nil, nil, b.keys.File(), nil)
			}
			ofPartners[partner] = byNode[partner]
		}
	}
	if !majorityWithout(topology, ofPartners) {
		for _, other := range others(topology, b.self) {
			if !slices.Contains(partners(topology, b.self), other) {
				delete(byNode, other)
			}
		}
	}
}

func withoutRemoved(byNode map[string][]byte, topology *journalpb.Topology) map[string][]byte {
	byNode = maps.Clone(byNode)
	for _, id := range topology.Removed {
		delete(byNode, model.NodeID(id).String())
	}
	return byNode
}

// Erase empties both files.
func (b *Box) Erase() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return errors.Join(stored{}.write(b.keysPath), stored{}.write(b.padsPath))
}
