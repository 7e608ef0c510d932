package node

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// reloadEvery is how often a node looks for new files in the credentials folder.
const reloadEvery = time.Second

// keyring keeps a node's credentials as its files have them. While those do not fit together, it keeps the last that did.
type keyring struct {
	cluster     *config.Cluster
	credentials *pki.Credentials
	signing     atomic.Pointer[ed25519.PrivateKey]
	// unusable is what is wrong with files that are no longer being written.
	unusable atomic.Pointer[error]
}

func (k *keyring) load() error {
	id := k.credentials.Node
	next, err := k.cluster.NodeCredentials(id)
	if err != nil {
		return err
	}
	if id.Role() == model.Journal {
		api, err := k.cluster.APICertificate(id)
		if err == nil {
			err = next.UseAPI(api)
		}
		if err != nil {
			return err
		}
		key, err := k.cluster.SigningKey()
		if err != nil {
			return err
		}
		k.signing.Store(&key)
	}
	return k.credentials.Replace(next)
}

// keepCredentials loads the rest of a node's credentials, and follows their files until the context ends.
func keepCredentials(ctx context.Context, cluster *config.Cluster, credentials *pki.Credentials, log *slog.Logger) (*keyring, error) {
	k := &keyring{cluster: cluster, credentials: credentials}
	seen := cluster.CredentialsText(credentials.Node)
	if err := k.load(); err != nil {
		return nil, err
	}
	go func() {
		var failure error
		for history.Sleep(ctx, reloadEvery); ctx.Err() == nil; history.Sleep(ctx, reloadEvery) {
			text := cluster.CredentialsText(credentials.Node)
			changed := !bytes.Equal(text, seen)
			if seen = text; !changed && failure == nil {
				continue
			}
			if failure = k.load(); failure == nil {
				log.Info("loaded new credentials")
			}
			if failure == nil || !changed {
				k.unusable.Store(new(failure))
			}
		}
	}()
	return k, nil
}

func (k *keyring) signingKey() ed25519.PrivateKey { return *k.signing.Load() }

func (k *keyring) problem() string {
	if err := k.unusable.Load(); err != nil && *err != nil {
		return fmt.Sprintf("it keeps its former credentials, and could not start with those in its folder: %v", *err)
	}
	return ""
}
