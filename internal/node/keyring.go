package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/sealed"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

const (
	// reloadEvery is how often a node looks for new files in the credentials folder.
	reloadEvery = time.Second
	// lockedAfter this long without its sealed keys, a node logs what it waits for.
	lockedAfter = 5 * time.Second
)

// keyring keeps a node's credentials as its files have them. While those do not fit together, it keeps the last that did.
type keyring struct {
	cluster     *config.Cluster
	credentials *pki.Credentials
	members     atomic.Pointer[access.Members]
	// trouble is what is wrong with files that are no longer being written.
	trouble atomic.Pointer[error]

	// These are a journal node's. signing is nil while its keys are locked.
	signing  atomic.Pointer[ed25519.PrivateKey]
	pads     sealed.Asker
	isSealed atomic.Bool

	// These are of a node that has joined by token.
	nextKey atomic.Pointer[pki.OwnKey]
	offered atomic.Pointer[[]byte]
}

func (k *keyring) load() error {
	next, err := k.cluster.NodeCredentials(k.credentials.Node)
	if err == nil && next.Node.Role() == model.Journal {
		err = k.loadForClients(next)
	}
	// A locked node may need its new certificate to be given a pad.
	if err != nil && !errors.Is(err, sealed.ErrLocked) {
		return err
	}
	return cmp.Or(k.credentials.Replace(next), err)
}

// loadForClients loads the two keys that clients trust.
func (k *keyring) loadForClients(next *pki.Credentials) error {
	certificate, err := k.cluster.APICertificate(next.Node)
	if err != nil {
		return err
	}
	keys, err := k.cluster.Keys(next.Node, k.pads.Box)
	if err != nil {
		return err
	}
	signing, err := pki.ParseSigningKey([]byte(keys.Signing))
	if err = cmp.Or(next.UseAPI(pki.Pair{Cert: certificate, Key: []byte(keys.API)}), err); err == nil {
		k.signing.Store(&signing)
	}
	return err
}

// keepCredentials loads the rest of a node's credentials, and follows their files until stop is called.
func keepCredentials(cluster *config.Cluster, credentials *pki.Credentials, log *slog.Logger) (_ *keyring, stop func(), _ error) {
	k := &keyring{cluster: cluster, credentials: credentials, pads: sealed.Asker{Box: cluster.Box(credentials.Node), Credentials: credentials}}
	seen := cluster.CredentialsText(credentials.Node)
	failure := k.load()
	if failure != nil && !errors.Is(failure, sealed.ErrLocked) {
		return nil, nil, failure
	} else if err := k.renewOwnKey(); err != nil {
		return nil, nil, err
	}
	release, err := holdOwnKey(cluster, credentials)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		k.follow(ctx, seen, failure, log)
	}()
	warning := time.AfterFunc(lockedAfter, func() {
		if k.locked() {
			log.Warn(sealed.ErrLocked.Error())
		}
	})
	return k, func() { warning.Stop(); cancel(); <-stopped; release() }, nil
}

func (k *keyring) follow(ctx context.Context, seen []byte, failure error, log *slog.Logger) {
	for {
		pause := reloadEvery
		if k.locked() {
			pause = askAgain
		}
		if history.Sleep(ctx, pause); ctx.Err() != nil {
			return
		}
		trouble := errors.Join(k.seal(ctx), k.renewOwnKey(), k.followAuthorities())
		text := k.cluster.CredentialsText(k.credentials.Node)
		changed := !bytes.Equal(text, seen)
		if seen = text; changed || failure != nil {
			if failure = k.load(); failure == nil {
				log.Info("loaded new credentials")
			}
		}
		if errors.Is(failure, sealed.ErrLocked) {
			trouble = failure
		} else if failure != nil {
			trouble = fmt.Errorf("it keeps its former credentials, and could not start with those in its folder: %w", failure)
		}
		if failure == nil || !changed {
			k.trouble.Store(&trouble)
		}
	}
}

// seal keeps a journal node's box current.
func (k *keyring) seal(ctx context.Context) error {
	self, topology := k.credentials.Node, k.topology()
	if self.Role() != model.Journal || topology == nil {
		return nil
	}
	boxed, exposed := k.cluster.UsesBox(self)
	if !boxed {
		k.isSealed.Store(false)
		return k.pads.Box.Forget(topology)
	}
	addresses := map[model.NodeID]string{}
	for _, journal := range k.cluster.Journals {
		addresses[config.ID(journal.Name)] = journal.API
	}
	for _, journal := range topology.Nodes {
		addresses[model.NodeID(journal.Id)] = journal.ApiAddress
	}
	for node, address := range addresses {
		if node != self && !k.members.Load().Removed(node) {
			k.pads.Ask(ctx, node, address)
		}
	}
	isSealed, err := k.pads.Box.Seal(topology)
	k.isSealed.Store(isSealed && !exposed)
	return errors.Join(err, k.pads.Box.Forget(topology))
}

// erase leaves a folder alone if its keys are also in plain files, as the operator's are.
func (k *keyring) erase() error {
	if boxed, _ := k.cluster.UsesBox(k.credentials.Node); !boxed {
		return nil
	}
	return k.pads.Box.Erase()
}

// goBy has the credentials accept and refuse nodes as these members do.
func (k *keyring) goBy(members *access.Members) {
	k.members.Store(members)
	k.credentials.Refuse(members.Revoked)
	k.credentials.Admit(members.Joined)
}

// topology is nil until the node has read its own.
func (k *keyring) topology() *journalpb.Topology {
	if members := k.members.Load(); members != nil {
		return members.Topology()
	}
	return nil
}

func (k *keyring) locked() bool {
	return k.credentials.Node.Role() == model.Journal && k.signing.Load() == nil
}

func (k *keyring) signingKey() ed25519.PrivateKey {
	if k.locked() {
		return nil
	}
	return *k.signing.Load()
}

// Describe implements monitor.Keys.
func (k *keyring) Describe(status *reprisev1.NodeStatus) {
	status.KeysSealed, status.Ready = k.isSealed.Load(), status.Ready && !k.locked()
	if key := k.signing.Load(); key != nil {
		status.ClusterKey = key.Public().(ed25519.PublicKey)
	}
	if next := k.nextKey.Load(); next != nil {
		status.NextKey = next.ID
	}
	if err := k.trouble.Load(); err != nil && *err != nil {
		status.Problems = append(status.Problems, fmt.Sprintf("%s: %v", status.Node, *err))
	}
}

// Offer implements monitor.Keys.
func (k *keyring) Offer(authorities []byte) {
	if k.credentials.Summary().JoinedKey != nil {
		k.offered.Store(&authorities)
	}
}
