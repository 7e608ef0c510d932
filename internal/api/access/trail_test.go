package access

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFloodIsCountedAndHidesNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flood = 50_000
		var log bytes.Buffer
		ctx, stop := context.WithCancel(t.Context())
		trail := NewTrail(ctx, slog.New(slog.NewTextHandler(&log, nil)))
		long := errors.New(strings.Repeat("x", 1<<16))
		for i := range flood {
			trail.Note(Event{What: "refused", From: fmt.Sprint(i)}, long)
			trail.Note(Event{What: "read", User: "olga", Job: uint64(1 + i/(flood-1))}, nil)
		}
		stop()
		synctest.Wait()
		text := log.String()
		if len(text) > 400*ownLines || !strings.Contains(text, fmt.Sprint("more_times=", flood-ownLines)) || strings.Count(text, "olga") != 2 {
			t.Errorf("the log has %d bytes, and ends %s", len(text), text[len(text)-500:])
		}
	})
}

func TestNoFloodHidesWhoseJobsWereRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		ctx, stop := context.WithCancel(t.Context())
		trail := NewTrail(ctx, slog.New(slog.NewTextHandler(&log, nil)))
		for i := range 2 * allLines {
			trail.Note(Event{What: "refused", User: fmt.Sprint("user", i%30)}, fmt.Errorf("there is no job %d", i))
		}
		for job := range uint64(ownLines) {
			trail.Note(Event{What: "read", User: "user0", Job: 1 + job, Owner: "ada"}, nil)
		}
		trail.Note(Event{What: "read", User: "user0", Job: 1 + ownLines, Owner: "grace"}, nil)
		stop()
		synctest.Wait()
		if text := log.String(); strings.Count(text, "owner=ada") != ownLines || !strings.Contains(text, "user=user0 owner=grace more_times=1") {
			t.Errorf("the log ends %s", text[len(text)-500:])
		}
	})
}

func TestReadsThatHadNoLineAreStillNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		ctx, stop := context.WithCancel(t.Context())
		trail := NewTrail(ctx, slog.New(slog.NewTextHandler(&log, nil)))
		for job := range uint64(100_000) {
			trail.Note(Event{What: "read", User: "olga", Job: 1 + job, Owner: "ada"}, nil)
		}
		stop()
		synctest.Wait()
		for _, want := range []string{"job=1000\n", `jobs="[1001 1002 `, ` 21000]"`, `more_jobs_within="[21001 100000]"`} {
			if !strings.Contains(log.String(), want) || log.Len() > 300_000 {
				t.Errorf("the log of %d bytes should have %s", log.Len(), want)
			}
		}
	})
}

// A node that crashes writes no more.
func TestAReadIsNamedWithinSecondsAndItsRepeatsAreNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "log")
		log, err := os.Create(path)
		if err != nil {
			t.Fatal(err)
		}
		defer log.Close()
		trail := NewTrail(t.Context(), slog.New(slog.NewTextHandler(log, nil)))
		for round := range 3 {
			for job := range uint64(ownLines + 1) {
				trail.Note(Event{What: "read", User: "olga", Job: 1 + job, Owner: "ada"}, nil)
			}
			time.Sleep(newsAfter)
			synctest.Wait()
			if text, _ := os.ReadFile(path); bytes.Count(text, []byte("jobs=[1001]")) != 1 || bytes.Count(text, []byte("more_times")) != 1 {
				t.Errorf("after round %d, the log ends %s", round, text[len(text)-300:])
			}
		}
	})
}
