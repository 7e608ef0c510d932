package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/local"
)

const (
	heldMiB = 24
	// renewer keeps arrays of 1 MiB. Each message makes as many anew as it says, and is answered with a sum over all.
	renewer = `
def main(args):
    held = [word.stream(131072, i << 20) for i in range(args["mib"])]
    made = len(held)
    while True:
        m = recv()
        for i in range(m.value):
            held[i] = word.stream(131072, made << 20)
            made += 1
        reply(m.origin, sum([array[77] % 1000003 for array in held]))
`
)

func (u user) bytesIn(pattern string) (total int64) {
	folders, _ := filepath.Glob(filepath.Join(u.dir, pattern))
	for _, folder := range folders {
		_ = filepath.WalkDir(folder, func(_ string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				if info, err := entry.Info(); err == nil {
					total += info.Size()
				}
			}
			return nil
		})
	}
	return total
}

func TestLargeStateIsStoredOnceAndOutlivesItsNodes(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.upArchivingAtOnce("1s")
	cluster := must(local.Open(filepath.Join(u.dir, ".reprise")))(t)
	packsOf := func(node int) string {
		return must(filepath.Rel(u.dir, filepath.Join(cluster.DataDir(model.NodeOf(model.Journal, node)), "packs")))(t)
	}
	job := u.json("submit", u.write("renewer.star", renewer), "--args", `{"mib": `+strconv.Itoa(heldMiB)+`}`).text("job")
	renew := func(u user, arrays int) string { return u.ok("send", job, strconv.Itoa(arrays), "--reply") }
	// await keeps the cluster busy, so that it takes checkpoints, until every lane has passed its present epoch in that respect.
	await := func(respect string) {
		now := u.json("cluster").number("epoch")
		u.eventually(respect+" passes the present", func() bool {
			renew(u, 0)
			status := u.json("cluster")
			return status.number("lanes.0."+respect) > now && status.number("lanes.1."+respect) > now
		})
	}
	keep := func() {
		u.ok("checkpoint")
		await("checkpoint_epoch")
		await("archived_epoch")
	}
	renew(u, 0)
	keep()
	listed := func() int64 { return int64(u.json("checkpoint", "--list").number("checkpoints.#")) }
	before, archived := listed(), u.bytesIn(".reprise/archive/lineage-*/packs-1")
	keep()
	keep()
	if added, more := u.bytesIn(".reprise/archive/lineage-*/packs-1")-archived, listed()-before; archived < heldMiB<<20 || more < 2 || added > more*heldMiB<<20/100 {
		t.Errorf("the archive holds %d bytes of the state, and %d more checkpoints of it add %d", archived, more, added)
	}
	if logged := u.json("cluster").number("lanes.1.bytes"); logged > heldMiB<<20/10 {
		t.Errorf("the lane has ordered %.0f bytes", logged)
	}

	// State that is cheap to make again is stored only until the next checkpoints.
	for range 3 {
		renew(u, heldMiB/3)
		await("checkpoint_epoch")
	}
	want := renew(u, 1)
	keep()
	if added := u.bytesIn(".reprise/archive/lineage-*/packs-1") - archived; added > 3*heldMiB<<20/4 {
		t.Errorf("the archive has gained %d bytes, so passing checkpoints are among them", added)
	}
	u.eventually("the replicas delete what they no longer need", func() bool {
		renew(u, 0)
		return u.bytesIn(packsOf(1)) < 5*heldMiB<<20/4 && u.bytesIn(packsOf(2)) < 5*heldMiB<<20/4
	})

	// The logs no longer reach back to the job's start. One disk is wiped, and the other two nodes are replaced.
	u.eventually("the logs are compacted", func() bool {
		return !slices.Contains(u.json("cluster").pluck("nodes.0.replicas", "first_index"), "1")
	})
	wiped := model.NodeOf(model.Journal, 3)
	must(0, cluster.Kill(wiped))(t)
	must(0, os.RemoveAll(cluster.DataDir(wiped)))(t)
	u.ok("up", "--detach")
	u.eventually("the wiped replica is repaired", func() bool { return u.bytesIn(packsOf(3)) >= heldMiB<<20 })
	u.change("replace", "journal-1")
	u.change("replace", "journal-2")
	u.ok("down")
	must(0, os.RemoveAll(filepath.Join(u.dir, packsOf(3))))(t)
	u.ok("up", "--detach")
	if got := renew(u, 0); got != want {
		t.Errorf("after the moves the job answers %s, not %s", got, want)
	}
	u.json("replay").replayed()
	u.ok("down")

	u.ok("replay", "--archive", ".reprise/archive")
	u.ok("restore", "--from", ".reprise/archive", "--dir", "drill")
	t.Cleanup(func() { u.ok("down", "--dir", "drill") })
	u.ok("up", "--detach", "--dir", "drill")
	drill := u.with("REPRISE_CONFIG", "drill/client.json")
	if got := renew(drill, 0); got != want {
		t.Errorf("after a restore the job answers %s, not %s", got, want)
	}
	drill.json("replay", job).replayed()
}
