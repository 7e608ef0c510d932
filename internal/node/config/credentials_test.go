package config

import (
	"crypto/ed25519"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/platform/replace"
)

func TestANodeStartsWhereverItsRenewalIsInterrupted(t *testing.T) {
	c, err := found(t.TempDir())
	must(t, err)
	authority, err := c.Authority()
	must(t, err)
	for _, done := range []int{1, 1, 2, 1, 3} {
		old, err := c.readPair("journal-1")
		must(t, err)
		pair, err := authority.Renew(old.Cert)
		must(t, err)
		steps := c.stepsTo("journal-1", pair)
		must(t, replace.Files(steps[:min(done, len(steps))]...))
		_, err = c.NodeCredentials(ID("journal-1"))
		must(t, err)
	}
}

func TestKeysThatWereMadeAfterANodesReportAreNotTakenForSealed(t *testing.T) {
	c, err := found(t.TempDir())
	must(t, err)
	renew := func() error {
		_, err := c.Renew()
		return err
	}
	for i, change := range []func() error{renew, c.ReplaceSigningKey} {
		shown, err := c.NodeCredentials(ID("journal-1"))
		must(t, err)
		key, err := c.SigningKey()
		must(t, err)
		said := &reprisev1.NodeStatus{Node: "journal-1", CertificateEndsAt: timestamppb.New(shown.Summary().Ends), ClusterKey: key.Public().(ed25519.PublicKey)}
		before := c.HadLatestKeys(said)
		if must(t, change()); !before || c.HadLatestKeys(said) {
			t.Errorf("change %d: the keys were the latest: %v; they are: %v", i, before, c.HadLatestKeys(said))
		}
	}
}
