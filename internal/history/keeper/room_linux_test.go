package keeper_test

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/test/tier"
)

// Its state is larger than a ration.
const hoarder = `
def main(args):
    kept, count = [None] * 48, 0
    while True:
        m = recv()
        if m.kind == "finish":
            return count
        kept[count % len(kept)] = m.value
        count += 1
`

func TestFullDisksRecoverUnaidedOnceTheArchiveIsBack(t *testing.T) {
	tier.RealClock(t)
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1})
	c.Archive = filepath.Join(t.TempDir(), "archive")
	journals := c.Nodes()[:len(c.Journals)]
	for _, id := range journals {
		must(t, os.MkdirAll(c.DataDir(id), 0o700))
		if err := unix.Mount("tmpfs", c.DataDir(id), "tmpfs", 0, "size=448m"); err != nil {
			t.Skip("small disks take the right to mount: ", err)
		}
		t.Cleanup(func() { must(t, unix.Unmount(c.DataDir(id), unix.MNT_DETACH)) })
	}
	c.Start(c.Nodes()...)
	defer c.Stop(c.Nodes()...)
	full := func() (count int) {
		for _, id := range journals {
			var disk unix.Statfs_t
			if must(t, unix.Statfs(c.DataDir(id), &disk)); disk.Bavail*uint64(disk.Bsize) < wal.DefaultReserveBytes {
				count++
			}
		}
		return count
	}
	historytest.Eventually(t, "the archive's name", func() bool {
		_, err := os.Stat(filepath.Join(c.Archive, "cluster"))
		return err == nil
	})
	must(t, os.Rename(c.Archive, c.Archive+".away"))
	must(t, os.WriteFile(c.Archive, nil, 0o600))

	job := c.Submit(hoarder, &reprisev1.JobSpec{MemoryMib: 128})
	session, err := c.Client.OpenSession(t.Context(), nil)
	must(t, err)
	defer session.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	const messages = 300 // More than the disks hold.
	sent := make(chan error, 1)
	go func() {
		var err error
		for noise, n := make([]byte, 800<<10), 0; n < messages && err == nil; n++ {
			_, _ = rand.Read(noise)
			payload := &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: noise}}
			err = session.Send(ctx, client.Message{Job: job.Id, Payload: payload})
		}
		sent <- err
	}()
	historytest.Eventually(t, "most disks to fill", func() bool { return full() > len(journals)/2 })
	select {
	case err := <-sent:
		t.Fatalf("full disks did not hold the sender up: %v", err)
	case <-time.After(3 * time.Second):
	}

	must(t, os.Remove(c.Archive))
	must(t, os.Rename(c.Archive+".away", c.Archive))
	mended := time.Now()
	historytest.Eventually(t, "every disk to have room", func() bool { return full() == 0 })
	t.Logf("there was room after %v", time.Since(mended))
	must(t, <-sent)
	_, err = c.Client.Finish(ctx, job.Id)
	must(t, err)
	if job = c.Wait(job); job.GetResult().GetJson() != "300" {
		t.Errorf("got %v", job)
	}
}
