package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/founding"
)

func TestAMachineWithTheFilesOfAnEarlierReleaseTakesUpTheKeysThatItIsHanded(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	from, to, id := t.TempDir(), t.TempDir(), config.ID("journal-1")
	grid := &config.Cluster{Lanes: 1, Replicas: 1, Workers: 2, Journals: []config.Journal{{Name: "journal-1", API: "j1:7400", Mesh: "j1:7401"}}}
	check(config.Create(from, grid, nil, founding.NewRight()))
	machine := *grid
	machine.Credentials = to
	startWith := func(files ...string) {
		t.Helper()
		for _, name := range files {
			text, err := os.ReadFile(filepath.Join(from, "credentials", name))
			check(err)
			check(os.WriteFile(filepath.Join(to, name), text, 0o600))
		}
		credentials, err := machine.NodeCredentials(id)
		check(err)
		keys, stop, err := keepCredentials(&machine, credentials, slog.New(slog.DiscardHandler))
		check(err)
		defer stop()
		latest, err := grid.SigningKey()
		if check(err); !latest.Equal(keys.signingKey()) {
			t.Errorf("once it has %v, it signs with an earlier key", files)
		}
	}
	startWith("ca.crt", "journal-1.crt", "journal-1.key", "journal-1-api.crt", "journal-1-api.key", "signing.key")
	check(grid.ReplaceSigningKey())
	startWith("journal-1.keys")
	_, err := grid.Renew()
	check(err)
	startWith(config.CredentialFiles(id)...)

	// It went back to the earlier release after its keys were sealed.
	check(machine.Box(id).Erase())
	startWith("journal-1-api.key", "signing.key")
}
