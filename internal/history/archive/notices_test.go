package archive

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/reprise-grid/reprise/internal/core/bearer"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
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

func TestARestoredArchiveInheritsRevocations(t *testing.T) {
	open := func(cluster *owner) *Archive {
		folder := t.TempDir()
		cluster.start(t, folder, model.ControlLane).awaitCompacted(t)
		kept, err := Open(folder)
		noError(t, err)
		return kept
	}
	old, restored := &owner{id: "old"}, &owner{id: "restored"}
	from, own := open(old), open(restored)
	defer from.Close()
	defer own.Close()
	noError(t, from.Board(old, "old").Post(t.Context(), Notices{Tokens: []*journalpb.Token{{Id: "olga"}}}))
	revoked, err := from.Revocations(t.Context())
	noError(t, errors.Join(err, own.InheritRevocations(t.Context(), "restored", revoked)))
	got, err := own.Board(restored, "restored").Read(t.Context())
	if noError(t, err); len(got.Tokens) != 1 || got.Tokens[0].Id != "olga" || !got.Tokens[0].Revoked {
		t.Errorf("the archive has %v", got.Tokens)
	}
}

func TestALostNoticeOrFirstTokenIsWrittenAgain(t *testing.T) {
	ours, folder, ctx := &owner{id: "ours"}, t.TempDir(), t.Context()
	ours.start(t, folder, model.ControlLane).awaitCompacted(t)
	kept, err := Open(folder)
	noError(t, err)
	defer kept.Close()
	board, archiver := kept.Board(ours, ""), &Archiver{Archive: kept, FirstToken: []byte("hash")}
	noError(t, board.Post(ctx, Notices{Tokens: []*journalpb.Token{{Id: "olga"}}}))
	noError(t, archiver.mendFirstToken(ctx))
	for _, spoil := range []func(string) error{os.Remove, func(file string) error { return os.WriteFile(file, []byte("damaged"), 0o600) }} {
		noError(t, errors.Join(spoil(filepath.Join(folder, board.folder, "token-olga")), spoil(filepath.Join(folder, firstTokenPrefix+"1"))))
		noError(t, errors.Join(board.Mend(ctx), archiver.mendFirstToken(ctx)))
		revoked, err := kept.Revocations(ctx)
		if hash, _, unread := kept.FirstToken(ctx); len(revoked) != 1 || string(hash) != "hash" {
			t.Errorf("the archive has %v and %q: %v, %v", revoked, hash, err, unread)
		}
	}
	for hash, foreign := range map[string]bool{"hash": false, "other": true} {
		if err := kept.CheckFirstToken(ctx, []byte(hash)); errors.Is(err, errForeign) != foreign {
			t.Errorf("for the first token %q: %v", hash, err)
		}
	}
}

func TestNoticesAreWrittenReadAndMendedSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trip = 250 * time.Millisecond
		objects, release := store.NewMemory()
		defer release()
		ours, ctx := &owner{id: "ours"}, t.Context()
		kept, err := Open(objects.Location())
		noError(t, err)
		defer kept.Close()
		noError(t, kept.createMessage(ctx, ownerKey, &journalpb.ArchiveOwner{Format: rootFormat, Name: ours.Name()}, new(journalpb.ArchiveOwner)))
		var own Notices
		for i := range 40 {
			own.Tokens = append(own.Tokens, &journalpb.Token{Id: strconv.Itoa(i)})
		}
		objects.SetRoundTrip(trip)
		began, reader := time.Now(), kept.Board(ours, "")
		noError(t, kept.Board(ours, "").Post(ctx, own))
		read, err := reader.Read(ctx)
		noError(t, errors.Join(err, reader.Mend(ctx)))
		if took := time.Since(began); len(read.Tokens) != len(own.Tokens) || took > 12*trip {
			t.Errorf("%d notices are read, and all took %v", len(read.Tokens), took)
		}
	})
}
