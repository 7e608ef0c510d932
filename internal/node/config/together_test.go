package config

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

const operators = 8

// together has all operators read the folder, and then change it at once. It returns how many succeeded.
func together(t *testing.T, path string, change func(*Cluster) error) int {
	t.Helper()
	var (
		running sync.WaitGroup
		errs    [operators]error
		start   = make(chan struct{})
	)
	for i := range errs {
		c, err := Load(path)
		must(t, err)
		running.Go(func() {
			<-start
			errs[i] = change(c)
		})
	}
	close(start)
	running.Wait()
	t.Log(errors.Join(errs[:]...))
	return len(slices.DeleteFunc(errs[:], func(err error) bool { return err != nil }))
}

func TestOperatorsWhoActAtOnceLeaveASoundFolder(t *testing.T) {
	for name, test := range map[string]struct {
		change  func(*Cluster) error
		succeed int
	}{
		"add a journal node": {func(c *Cluster) error {
			return c.AddJournal(Journal{Name: "journal-2", API: "j2:7400", Mesh: "j2:7401"})
		}, operators},
		"add an agent": {func(c *Cluster) error {
			return c.Issue(pki.Identity{Node: model.NodeOf(model.Agent, 1), Provider: "acme"})
		}, 1},
		"renew": {func(c *Cluster) error {
			_, err := c.Renew()
			return err
		}, operators},
		"replace the signing key": {(*Cluster).ReplaceSigningKey, operators},
		"replace the authority":   {func(c *Cluster) error { return c.TakeAuthorityStep(TrustNew) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c, err := found(t.TempDir())
			must(t, err)
			if got := together(t, c.Path(), test.change); got != test.succeed {
				t.Errorf("%d succeeded, want %d", got, test.succeed)
			}
			c, err = Load(c.Path())
			must(t, err)
			for _, id := range c.issued("crt") {
				_, err := c.NodeCredentials(id)
				must(t, err)
			}
			key, err := c.SigningKey()
			must(t, err)
			settings, err := client.LoadConfig(c.ClientPath())
			must(t, err)
			if !key.Public().(ed25519.PublicKey).Equal(settings.ClusterKey) {
				t.Error("the client's configuration has another key than the one that signs")
			}
		})
	}
}

func TestOnlyOneOfSeveralFoundsACluster(t *testing.T) {
	other, err := found(t.TempDir())
	must(t, err)
	dir := t.TempDir()
	if got := together(t, other.Path(), func(*Cluster) error {
		_, err := found(dir)
		return err
	}); got != 1 {
		t.Errorf("%d clusters were founded in one folder", got)
	}
}
