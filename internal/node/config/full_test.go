package config

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// wantNoRoom runs a change while no file can grow beyond a size.
func wantNoRoom(t *testing.T, size int, change func() error) {
	t.Helper()
	var before syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &before))
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: uint64(size), Max: before.Max}))
	err := change()
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &before))
	if !errors.Is(err, syscall.EFBIG) {
		t.Fatalf("with room for %d bytes: got %v", size, err)
	}
}

func TestAFullDiskLeavesTheFolderAsItWas(t *testing.T) {
	// The limit holds for a whole process, so the test gets its own.
	if os.Getenv("CONFIG_FULL_DISK") == "" {
		alone := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		alone.Env = append(os.Environ(), "CONFIG_FULL_DISK=1")
		if output, err := alone.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	c, err := found(t.TempDir())
	must(t, err)
	id := model.NodeOf(model.Journal, 1)
	pair, err := c.readPair(id.String())
	must(t, err)
	before := c.CredentialsText(id)
	for _, room := range []int{0, len(pair.Key) + 20} {
		wantNoRoom(t, room, func() error {
			_, err := c.Renew(id)
			return err
		})
		if !bytes.Equal(c.CredentialsText(id), before) {
			t.Errorf("a renewal with room for %d bytes changed the credentials", room)
		}
	}

	// The comment makes the file longer than a certificate.
	text, err := os.ReadFile(c.Path())
	must(t, err)
	text = append(text, strings.Repeat("#", 4096)+"\n"...)
	must(t, os.WriteFile(c.Path(), text, 0o600))
	add := func() error { return c.AddJournal(Journal{Name: "journal-2", API: "j2:7400", Mesh: "j2:7401"}) }
	wantNoRoom(t, len(text)+20, add)
	if after, _ := os.ReadFile(c.Path()); !bytes.Equal(after, text) {
		t.Errorf("the file now ends in %q", after[len(text):])
	}
	must(t, add())
}

func TestARenewedKeyKeepsItsModeAndItsLink(t *testing.T) {
	c, err := found(t.TempDir())
	must(t, err)
	link, key := c.credential("journal-1.key"), filepath.Join(t.TempDir(), "key")
	must(t, errors.Join(os.Rename(link, key), os.Symlink(key, link), os.Chmod(key, 0o640)))
	_, err = c.Renew()
	must(t, err)
	_, err = c.NodeCredentials(model.NodeOf(model.Journal, 1))
	must(t, err)
	_, err = os.Readlink(link)
	must(t, err)
	if info, err := os.Stat(key); err != nil || info.Mode() != 0o640 {
		t.Errorf("got %v, %v", info, err)
	}
}
