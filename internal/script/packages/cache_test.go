package packages

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
)

func TestAnEntryIsWholeWhileItIsUsed(t *testing.T) {
	c, cutShort := cache{folder: t.TempDir()}, errors.New("cut short")
	var (
		users sync.WaitGroup
		fills atomic.Int32
	)
	for n := range 8 {
		users.Go(func() {
			for range 20 {
				e, err := c.use(t.Context(), fmt.Sprint(n%2), func(folder string) error {
					if err := os.Mkdir(filepath.Join(folder, "first"), 0o700); err != nil {
						return err
					} else if fills.Add(1)%3 == 0 {
						return cutShort
					}
					return os.Mkdir(filepath.Join(folder, "last"), 0o700)
				})
				if errors.Is(err, cutShort) {
					continue
				} else if err != nil {
					t.Error(err)
					return
				}
				c.trim(0)
				if _, err := os.Stat(filepath.Join(e.folder, "last")); err != nil {
					t.Error(err)
				}
				e.close()
				c.trim(0)
			}
		})
	}
	users.Wait()
	c.trim(0)
	if left, _ := os.ReadDir(c.folder); len(left) > 0 {
		t.Errorf("%v stay", left)
	}
}

func TestAMessageHasNoAddress(t *testing.T) {
	said := "Using CPython\nerror: Failed to fetch: `https://host/secret/a-1-py3-none-any.whl?token=secret`\n  cause: 503 for url (https://me:secret@host/secret/)\n"
	if got, want := (tool{}).message(said), "Failed to fetch: `a-1-py3-none-any.whl`: 503 for url (…)"; got != want {
		t.Errorf("got %q", got)
	}
}
