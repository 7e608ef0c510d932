package archive

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// The first two releases left their archives unnamed, so a recovery that is also the upgrade gives one its own name.
func TestAnArchiveThatARecoveryNamedTellsTheRootThatItHasEnded(t *testing.T) {
	location, root, heir := t.TempDir(), new(owner), &owner{lineage: "0123456789abcdef"}
	a, err := Open(location)
	noError(t, err)
	defer a.Close()
	noError(t, a.Begin(t.Context(), root.Name(), &historypb.Origin{Founded: true}))
	noError(t, a.ensureMessage(t.Context(), prefixOf(heir.lineage)+originKey, &historypb.Origin{Lineage: Root, Ended: []string{Root}}, new(historypb.Origin)))
	noError(t, os.Remove(filepath.Join(location, ownerKey)))
	for _, state := range []string{"unnamed", "named"} {
		for _, asker := range []*owner{root, {id: "another"}} {
			if said := Testify(t.Context(), location, asker, 1); slices.Contains(said.Ended, Root) != (asker == root) {
				t.Errorf("%s, it tells the cluster %q that %v have ended", state, asker.id, said.Ended)
			}
		}
		_, err := a.name(t.Context(), heir.Name())
		noError(t, err)
	}
}
