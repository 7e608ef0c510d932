package node

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestARevocationIsUnarchivedUntilARoundAfterItSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &notices{rounds: make(chan chan struct{})}
		var rounds sync.WaitGroup
		defer rounds.Wait()
		round := func(takes time.Duration, failure error) {
			rounds.Go(func() {
				defer close(<-n.rounds)
				n.post(func() error {
					time.Sleep(takes)
					return failure
				})
			})
			n.awaitRound()
		}
		if round(0, errors.New("the archive is down")); !n.Unarchived() {
			t.Error("a round that has failed confirms it")
		}
		if round(archiveWait+time.Second, nil); n.Unarchived() {
			t.Error("a slow round does not confirm it")
		}
		if alone := new(notices); alone.Unarchived() {
			t.Error("a cluster without an archive does not confirm it")
		}
	})
}

func TestARevocationWaitsWhileTheArchiveMakesProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := new(notices)
		n.asked.Add(1)
		var round sync.WaitGroup
		defer round.Wait()
		round.Go(func() {
			n.post(func() error {
				for range 20 {
					time.Sleep(time.Second)
					n.progress.Add(1)
				}
				return nil
			})
		})
		if n.Unarchived() {
			t.Error("a long round does not confirm it")
		}
	})
}
