package store

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestASteadyContextNeverReachesAMountPoint(t *testing.T) {
	location := filepath.Join(t.TempDir(), "archive")
	s, err := Open(location)
	noError(t, err)
	ctx := Steady(t.Context())
	noError(t, errors.Join(s.Make(ctx), s.Create(ctx, "files/a", []byte("a"))))
	noError(t, errors.Join(os.Rename(location, location+"-away"), os.Mkdir(location, 0o700)))
	_, listing := s.List(ctx, "files/")
	for call, err := range []error{listing, s.Read(ctx, "files/a", io.Discard), s.Write(ctx, "files/b", Bytes(nil)), s.Delete(ctx, "files/a")} {
		if !errors.Is(err, ErrRemounted) {
			t.Errorf("call %d: %v", call, err)
		}
	}
	noError(t, errors.Join(os.Remove(location), os.Rename(location+"-away", location), s.Read(ctx, "files/a", io.Discard)))
}
