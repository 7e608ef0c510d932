package keeper

import (
	"errors"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/history/archive"
)

func TestOnlyWhatEveryTryHasLackedForLongIsGivenUp(t *testing.T) {
	var (
		lacking shortfall
		now     = time.Now()
	)
	for i, try := range []struct {
		err     error
		givenUp archive.Shortfall
	}{
		{archive.Shortfall("a"), ""}, {archive.Shortfall("b"), ""}, {errors.New("no mount"), ""}, {archive.Shortfall("b"), ""}, {archive.Shortfall("b"), "b"},
	} {
		if err := lacking.note(try.err, now); !errors.Is(err, try.err) {
			t.Errorf("try %d: %v", i, err)
		}
		if now = now.Add(lossPatience / 2); lacking.givenUp(now) != try.givenUp {
			t.Errorf("after try %d, %q is given up", i, lacking.givenUp(now))
		}
	}
}
