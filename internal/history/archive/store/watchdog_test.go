package store

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestALongCallToAFolderThatAnswersSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &watchdog{folder: t.TempDir()}
		noError(t, w.do(t.Context(), func() error {
			time.Sleep(5 * time.Minute)
			return nil
		}))
	})
}

func TestALongCallToAFolderThatTakesOneAtATimeSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncTime = 25 * time.Second
		// The probe waits behind the call. A real one that blocks would stop the fake clock, so the call counts its beats.
		w := &watchdog{folder: t.TempDir(), probing: true}
		synced := make(chan struct{})
		err := w.do(t.Context(), func() error {
			defer close(synced)
			for range syncTime / beat {
				time.Sleep(beat)
				w.mu.Lock()
				w.beats++
				w.mu.Unlock()
			}
			return nil
		})
		<-synced
		if err != nil {
			t.Errorf("a sound server's sync of %v failed: %v", syncTime, err)
		}
	})
}

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAFolderAnswersAgainThoughItsFirstProbeNeverReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, remounted := &watchdog{probing: true}, time.Now().Add(30*time.Second)
		go w.probe(func(string) {
			if time.Now().Before(remounted) {
				<-t.Context().Done()
			}
		}, mountTable)
		for _, want := range []error{ErrHung, nil} {
			time.Sleep(25 * time.Second)
			if err := w.try(t.Context(), func() error { return nil }); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}

func TestAFolderThatHangsForADayHoldsFewThreadsAndIsFoundWhenRemounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, remounted := &watchdog{probing: true}, time.Now().Add(24*time.Hour)
		var held atomic.Int64
		go w.probe(func(string) {
			if time.Now().Before(remounted) {
				held.Add(1)
				<-t.Context().Done()
			}
		}, func() string { return fmt.Sprint(time.Now().Before(remounted)) })
		time.Sleep(24*time.Hour + (rarestBeats+1)*beat)
		if err := w.try(t.Context(), func() error { return nil }); err != nil || held.Load() > 16 {
			t.Errorf("%d threads are held, and a call gives %v", held.Load(), err)
		}
	})
}

func TestAnAwaitedReadGivesUpOnAFolderAsSoonAsOnABucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, back, began := &watchdog{probing: true}, make(chan struct{}), time.Now()
		defer time.Sleep(beat)
		defer close(back)
		go w.probe(func(string) { <-back }, mountTable)
		err := w.try(Awaited(t.Context()), func() error {
			<-back
			return nil
		})
		if took := time.Since(began); !errors.Is(err, ErrHung) || took > answerWithin+beat {
			t.Errorf("got %v after %v", err, took)
		}
	})
}
