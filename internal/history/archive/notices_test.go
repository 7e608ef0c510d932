package archive

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/bearer"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

func TestOnlyTheNoticesOfLapsedTokensAreDeleted(t *testing.T) {
	ours, folder := &owner{id: "ours"}, t.TempDir()
	ours.start(t, folder, model.ControlLane).awaitCompacted(t)
	kept, err := Open(folder)
	noError(t, err)
	defer kept.Close()
	noError(t, kept.Board(ours, "").Post(t.Context(), Notices{Tokens: []*journalpb.Token{
		{Id: "lasting"}, {Id: "expired", Expires: time.Now().UnixNano()}, {Id: "lapsed", Expires: time.Now().Add(-bearer.Retention - time.Hour).UnixNano()},
	}}))
	left, err := kept.Board(ours, "").Read(t.Context())
	if noError(t, err); len(left.Tokens) != 2 || left.Tokens[0].Id == "lapsed" || left.Tokens[1].Id == "lapsed" {
		t.Errorf("the archive has %v", left.Tokens)
	}
}
