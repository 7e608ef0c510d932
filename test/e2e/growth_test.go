package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/test/knownbug"
	"github.com/reprise-grid/reprise/test/tier"
)

// grownFromOne returns the operator of a cluster that has grown from one journal node to three, and a copy of its folder from before.
func grownFromOne(t *testing.T, flags ...string) (u user, image string) {
	u = newUser(t)
	t.Cleanup(func() { u.ok("down") })
	u.ok(append([]string{"up", "--detach", "--journals", "1", "--lanes", "1", "--workers", "2", "--providers", "alpha"}, flags...)...)
	u.ok("down")
	image = filepath.Join(u.dir, "image")
	u.must(os.CopyFS(image, os.DirFS(filepath.Join(u.dir, ".reprise"))))
	u.ok("up", "--detach")
	u.change("add-journal")
	u.change("add-journal")
	for _, lane := range []string{"0", "1"} {
		u.change("replicas", lane, "journal-1", "journal-2", "journal-3")
	}
	u.write("one.star", "def main(args): return 1")
	u.ok("submit", "one.star", "--wait")
	return u, image
}

// Nothing that reaches the copy is newer than it, so it cannot differ from a cluster that never grew.
func TestAnOldCopyOfAGrownClustersFounderRefusesAClientAsOld(t *testing.T) {
	tier.RealClock(t)
	knownbug.Fails(t, `the copy has taken a job`)
	u, image := grownFromOne(t)
	u.ok("down")
	u.wantNoJobFrom(image)
}

func (u user) wantNoJobFrom(image string) {
	u.Cleanup(func() { u.ok("down", "--dir", image) })
	if u.command(u.Context(), "up", "--detach", "--dir", image).Run() == nil &&
		u.command(u.Context(), "submit", "one.star", "--config", filepath.Join(image, "client.json")).Run() == nil {
		u.Error("the copy has taken a job")
	}
}

// hideSegments takes away those that an archive was given after some time.
func (u user) hideSegments(archive string, after time.Time) (putBack func()) {
	hidden := map[string]string{}
	for _, name := range must(filepath.Glob(filepath.Join(archive, "lineage-*", "lane-*", "*")))(u.T) {
		if must(os.Stat(name))(u.T).ModTime().After(after) {
			hidden[name] = filepath.Join(u.TempDir(), "hidden")
			u.must(os.Rename(name, hidden[name]))
		}
	}
	u.Logf("%d objects are hidden", len(hidden))
	return func() {
		for name, aside := range hidden {
			u.must(os.Rename(aside, name))
		}
	}
}

func TestTheArchiveStopsAnOldCopyOfAGrownClustersFounder(t *testing.T) {
	t.Parallel()
	archive := t.TempDir()
	u, image := grownFromOne(t, "--archive", archive)
	u.eventually("the archive has word of the growth", func() bool {
		posted, _ := filepath.Glob(filepath.Join(archive, "notices-*", "growth_*-*3"))
		return len(posted) > 0
	})
	u.ok("down")
	// Only that word is to tell. A later segment, which a slow run has by now, would hold the copy back before it judged the word.
	putBack := u.hideSegments(archive, must(os.Stat(image))(t).ModTime())
	u.wantNoJobFrom(image)
	u.ok("down", "--dir", image)
	u.fails("its disk is an old copy", "node", "journal-1", "--cluster", filepath.Join(image, "reprise.toml"))
	putBack()
	u.ok("up", "--detach")
	u.ok("submit", "one.star", "--wait")
}

func TestAnOldCopyOfAGrownClustersFounderIsFoundOut(t *testing.T) {
	t.Parallel()
	u, image := grownFromOne(t)
	folder := filepath.Join(u.dir, ".reprise")

	// Word that is not the cluster's own stops nothing.
	knowing, err := client.LoadConfig(filepath.Join(folder, "client.json"))
	u.must(err)
	forged := knowing
	const three, nine = "EAM", "EAk" // how the word begins for so many journal nodes
	u.contains(knowing.Growth, three)
	forged.Growth = nine + strings.TrimPrefix(knowing.Growth, three)
	u.must(forged.Save(filepath.Join(u.dir, "forged.json")))
	u.ok("submit", "one.star", "--wait", "--config", "forged.json")
	u.ok("down")

	founder := config.ID("journal-1")
	for _, witness := range []string{"a client", "an agent"} {
		copied := u
		copied.dir = t.TempDir()
		u.must(os.CopyFS(filepath.Join(copied.dir, ".reprise"), os.DirFS(image)))
		cluster := copied.cluster()
		t.Cleanup(func() { copied.ok("down") })
		agent := cluster.DataDir(config.ID("agent-1"))
		copied.ok("up", "--detach") // Nothing on that machine can tell.
		if witness == "a client" {
			knowing.Endpoints = knowing.Endpoints[:1]
			api, err := client.New(knowing)
			u.must(err)
			defer api.Close()
			if _, err := api.API().Submit(t.Context(), connect.NewRequest(&reprisev1.SubmitRequest{Source: u.read("one.star")})); err == nil {
				t.Error("the copy takes a job from a client that knows better")
			}
		} else {
			u.must(cluster.StopNode(config.ID("agent-1")))
			u.must(os.RemoveAll(agent))
			u.must(os.CopyFS(agent, os.DirFS(filepath.Join(folder, "data", "agent-1"))))
			u.must(cluster.StartNode(config.ID("agent-1")))
		}
		u.eventually(witness+" stops the copy", func() bool { return cluster.PID(founder) == 0 })
		copied.ok("down")
		copied.fails("its disk is an old copy", "node", "journal-1", "--cluster", ".reprise/reprise.toml")
	}

	u.must(os.RemoveAll(u.cluster().DataDir(founder)))
	u.ok("up", "--detach")
	u.json("jobs").is("jobs.#", 2)
}
