package config

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/reprise-grid/reprise/internal/node/founding"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

func found(dir string) (*Cluster, error) {
	c := &Cluster{Lanes: 1, Replicas: 1, Workers: 2, Journals: []Journal{{Name: "journal-1", API: "j1:7400", Mesh: "j1:7401"}}}
	return c, Create(dir, c, nil, founding.NewRight())
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestFoundingReplacesNothing(t *testing.T) {
	for name, refused := range map[string]bool{
		"client.json": true, "credentials/ca.key": true, "data/journal-1/wal/segment": true, "data/results.csv": false,
	} {
		path := filepath.Join(t.TempDir(), name)
		must(t, os.MkdirAll(filepath.Dir(path), 0o700))
		must(t, os.WriteFile(path, []byte("the only copy"), 0o600))
		_, err := found(path[:len(path)-len(name)])
		if kept, _ := os.ReadFile(path); (err != nil) != refused || string(kept) != "the only copy" {
			t.Errorf("beside %s: error %v, and it holds %.20q", name, err, kept)
		}
	}
}

func TestAnInterruptedFoundingCanBeRepeated(t *testing.T) {
	dir := t.TempDir()
	obstacle := filepath.Join(dir, "credentials", "worker-2.key")
	c, err := found(dir)
	must(t, err)
	must(t, os.Rename(c.Path(), filepath.Join(dir, draftName)))
	must(t, os.Remove(obstacle))
	must(t, os.Mkdir(obstacle, 0o700))
	if _, err := found(dir); err == nil {
		t.Fatal("it did not fail halfway")
	}
	must(t, os.Remove(obstacle))
	_, err = found(dir)
	must(t, err)
	must(t, os.Remove(c.Path()))
	if _, err := found(dir); err == nil {
		t.Error("a founding that was finished counts as interrupted")
	}
}

func TestAnInterruptedReplacementEndsWithTheNewAuthority(t *testing.T) {
	for name, interrupt := range map[string]func(c *Cluster, old []byte) error{
		"without its key":         func(c *Cluster, _ []byte) error { return os.Remove(c.credential(nextAuthorityKey)) },
		"with half of its key":    func(c *Cluster, _ []byte) error { return os.Truncate(c.credential(nextAuthorityKey), 40) },
		"without its certificate": func(c *Cluster, old []byte) error { return os.WriteFile(c.credential("ca.crt"), old, 0o600) },
	} {
		c, err := found(t.TempDir())
		must(t, err)
		old, err := c.Authority()
		must(t, err)
		must(t, c.TakeAuthorityStep(TrustNew))
		must(t, interrupt(c, old.Cert))
		for step := TrustNew; step != DistrustOld; {
			step, _, err = c.NextAuthorityStep()
			must(t, err)
			must(t, c.TakeAuthorityStep(step))
		}
		now, err := c.Authority()
		must(t, err)
		if _, err := c.NodeCredentials(ID("journal-1")); err != nil || pki.ShareAuthority(now.Cert, old.Cert) || !bytes.Equal(now.Cert, now.Alone()) {
			t.Errorf("%s: the old authority is still trusted, or the node does not fit: %v", name, err)
		}
	}
}
