package restore_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

func TestARestoreThatWouldLeaveNoOperatorAsksForANewToken(t *testing.T) {
	t.Parallel()
	old, behind := newCluster(t, local.Shape{Archive: "archive", Lanes: 1, Workers: 2}), t.TempDir()
	old.Start(old.Nodes()...)
	awaitArchived(t, old, 1)
	old.Stop(old.Nodes()...)
	first, err := pki.ParseTokenHash(old.OperatorTokenHash)
	if err != nil || os.CopyFS(behind, os.DirFS(old.ArchiveLocation())) != nil {
		t.Fatal("cannot copy the archive", err)
	}
	old.Start(old.Nodes()...)
	if _, err := client.Call(t.Context(), old.Client, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: "olga", Operator: true}); err != nil {
		t.Fatal(err)
	} else if _, err := client.Call(t.Context(), old.Client, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: first.ID()}); err != nil {
		t.Fatal(err)
	}
	// Only the notice is archived in time.
	historytest.Eventually(t, "the notice", func() bool {
		notices, _ := filepath.Glob(filepath.Join(old.ArchiveLocation(), "notices-*", "token-"+first.ID()))
		if len(notices) == 0 {
			return false
		}
		return os.CopyFS(filepath.Join(behind, "notices-0"), os.DirFS(filepath.Dir(notices[0]))) == nil
	})
	o := restore.Options{From: behind, Archive: filepath.Join(t.TempDir(), "new"), Topology: old.Topology(), Node: old.Nodes()[0], Dir: t.TempDir(), Cluster: old.ID}
	for _, hash := range []pki.TokenHash{first, pki.HashToken("new")} {
		o.FirstToken = hash[:]
		if _, err := restore.Node(t.Context(), o); hash == first && (err == nil || !strings.Contains(err.Error(), "operator_token_hash")) || hash != first && err != nil {
			t.Errorf("with the old token: %t; %v", hash == first, err)
		}
	}
}
