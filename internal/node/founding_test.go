package node_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb/journalpbconnect"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/founding"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/test/knownbug"
	"github.com/reprise-grid/reprise/test/tier"
)

// unfounded returns a cluster that only the test can found. No node runs.
func unfounded(t *testing.T, archive string) *nodetest.Cluster {
	tier.RealClock(t)
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2, Archive: archive})
	c.Unfounded = true
	return c
}

// elsewhere copies the first client.json as to another machine, from which the original cannot be reached.
func elsewhere(t *testing.T, c *nodetest.Cluster) string {
	text, err := os.ReadFile(c.ClientPath())
	must(t, err)
	path := filepath.Join(t.TempDir(), "client.json")
	must(t, os.WriteFile(path, []byte(strings.Replace(string(text), c.ClientPath(), path+".gone", 1)), 0o600))
	return path
}

func foundAndRun(t *testing.T, c *nodetest.Cluster) {
	c.Start(c.Nodes()...)
	must(t, c.Found(t.Context(), c.ClientPath()))
	c.Wait(c.Submit(returnsOne, nil))
}

func wantNoJob(t *testing.T, c *nodetest.Cluster) error {
	t.Helper()
	_, err := c.Client.RetryingFor(4*time.Second).Submit(t.Context(), &reprisev1.SubmitRequest{Source: returnsOne})
	if err == nil {
		t.Fatal("an empty cluster has taken a job")
	}
	return err
}

func wantErrorWith(t *testing.T, text string, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("the error is %v, and should say %q", err, text)
	}
}

func TestNodesFoundNothingByThemselves(t *testing.T) {
	c := unfounded(t, "archive")
	c.Start(c.Nodes()...)
	wantErrorWith(t, "`reprise cluster wait` founds it", wantNoJob(t, c))
	if status, err := (operator.Cluster{API: c.Client}).Status(t.Context()); !strings.Contains(status.String(), "`reprise cluster wait` founds it") {
		t.Errorf("the status is %v; error %v", status, err)
	}
	if _, err := os.Stat(c.Resolve("archive/cluster")); err == nil {
		t.Error("a node has claimed the archive")
	}
	// The first operator's token is not the right.
	request := &journalpb.FoundRequest{Key: c.Client.Config().Token, Step: journalpb.FoundRequest_STEP_BEGIN, Lineage: "0123456789abcdef"}
	_, err := journalpbconnect.NewFoundingServiceClient(c.Client.HTTP(), c.Client.Endpoints()[0]).Found(t.Context(), connect.NewRequest(request))
	if connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("a founding without the key gave: %v", err)
	}
	must(t, c.Found(t.Context(), c.ClientPath()))
	c.Wait(c.Submit(returnsOne, nil))
}

// Nothing outlasts the data folders on the nodes' machines, as in containers, and a script runs `cluster wait` at each start.
func TestEmptyFoldersOnEveryNodeFoundNoSecondCluster(t *testing.T) {
	t.Parallel()
	for _, archive := range []string{"", "young", "unmounted", "unreadable"} {
		t.Run("archive="+archive, func(t *testing.T) {
			c := unfounded(t, archive)
			backup := filepath.Join(t.TempDir(), "client.json")
			granted, err := client.LoadConfig(c.ClientPath())
			must(t, err)
			must(t, granted.Save(backup))
			foundAndRun(t, c)
			c.Stop(c.Nodes()...)
			hidden := strings.HasPrefix(archive, "un")
			if hidden {
				must(t, os.Rename(c.ArchiveLocation(), c.Resolve("hidden")))
			}
			if archive == "unreadable" {
				must(t, os.WriteFile(c.ArchiveLocation(), nil, 0o600))
			}
			c.Data += "-mistyped"
			for _, path := range []string{c.ClientPath(), backup} {
				c.Start(c.Nodes()...)
				must(t, c.Found(t.Context(), path))
				_ = wantNoJob(t, c)
				c.Stop(c.Nodes()...)
			}
			if c.Data = strings.TrimSuffix(c.Data, "-mistyped"); hidden {
				must(t, os.RemoveAll(c.ArchiveLocation()))
				must(t, os.Rename(c.Resolve("hidden"), c.ArchiveLocation()))
			}
			c.Start(c.Nodes()...)
			if job := c.Wait(c.Submit(returnsOne, nil)); job.Id == 1 {
				t.Error("the cluster has lost its first job")
			}
		})
	}
}

func TestACopyOfTheRightFoundsNothingOverAHistory(t *testing.T) {
	c := unfounded(t, "archive")
	early, late := elsewhere(t, c), elsewhere(t, c)
	foundAndRun(t, c)
	first := model.NodeOf(model.Journal, 1)
	c.Stop(c.Nodes()...)
	must(t, os.Rename(c.Resolve(c.Data), c.Resolve("kept")))
	c.Start(c.Nodes()...)
	wantErrorWith(t, "reprise restore", c.Found(t.Context(), early))
	c.Stop(c.Nodes()...)

	// Without the archive, one folder with a history is enough.
	c.Archive = ""
	must(t, os.RemoveAll(c.DataDir(first)))
	must(t, os.Rename(c.Resolve("kept/"+first.String()), c.DataDir(first)))
	c.Start(c.Nodes()...)
	must(t, c.Found(t.Context(), late))
	if right, _, err := founding.Held(late); right != nil || err != nil {
		t.Errorf("the copy still has the right %v; error %v", right, err)
	}
	_ = wantNoJob(t, c)
}

// wantNoSecondFounding empties some nodes' folders, and tries a copy of the right.
func wantNoSecondFounding(t *testing.T, c *nodetest.Cluster, path string, lost []model.NodeID) {
	c.Stop(c.Nodes()...)
	for _, id := range lost {
		must(t, os.RemoveAll(c.DataDir(id)))
	}
	c.Start(c.Nodes()...)
	must(t, c.Found(t.Context(), path))
	_ = wantNoJob(t, c)
}

func TestACopyOfTheRightFoundsNothingWhileAWorkerRemembers(t *testing.T) {
	c := unfounded(t, "")
	early := elsewhere(t, c)
	foundAndRun(t, c)
	wantNoSecondFounding(t, c, early, append(nodes(model.Journal, 1, 2, 3), model.NodeOf(model.Worker, 1)))
}

func TestACopyOfTheRightThatHasMetTheClusterFoundsNothing(t *testing.T) {
	c := unfounded(t, "")
	early := elsewhere(t, c)
	c.Start(c.Nodes()...)
	must(t, founding.Lapse(t.Context(), c.Client, c.ClientPath()))
	must(t, c.Found(t.Context(), c.ClientPath()))
	c.Wait(c.Submit(returnsOne, nil))
	must(t, founding.Lapse(t.Context(), c.Client, early))
	wantNoSecondFounding(t, c, early, c.Nodes())
}

func TestAnAccountFoundsAClusterOnce(t *testing.T) {
	tier.RealClock(t)
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", "")
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2})
	c.Unfounded = true
	text, err := os.ReadFile(c.ClientPath())
	must(t, err)
	fromInit := []byte(strings.Replace(string(text), `"local": true`, `"local": false`, 1))
	must(t, os.WriteFile(c.ClientPath(), fromInit, 0o600))
	foundAndRun(t, c)
	must(t, os.WriteFile(c.ClientPath(), fromInit, 0o600))
	wantNoSecondFounding(t, c, c.ClientPath(), c.Nodes())
}

func TestACopyOfTheRightFoundsNothingWhereNoTraceIsLeft(t *testing.T) {
	c := unfounded(t, "")
	knownbug.Fails(t, "an empty cluster has taken a job")
	early := elsewhere(t, c)
	foundAndRun(t, c)
	wantNoSecondFounding(t, c, early, c.Nodes())
}

func TestAFoundingMayBeInterruptedAndRunTwiceAtOnce(t *testing.T) {
	c := unfounded(t, "archive")
	for patience := time.Millisecond; ; patience *= 2 {
		c.Start(c.Nodes()...)
		var both sync.WaitGroup
		for range 2 {
			both.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				if err := c.Found(ctx, c.ClientPath()); err != nil && (ctx.Err() == nil || patience > time.Minute) {
					t.Error(err)
				}
			})
		}
		both.Wait()
		if right, _, _ := founding.Held(c.ClientPath()); right == nil || t.Failed() {
			break
		}
		c.Stop(c.Nodes()...)
	}
	c.Wait(c.Submit(returnsOne, nil))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	must(t, operator.Cluster{API: c.Client}.AwaitHealthy(ctx))
	if lineages, _ := filepath.Glob(c.Resolve("archive/lineage-*")); len(lineages) != 1 {
		t.Errorf("the archive has %v", lineages)
	}
}

// The other nodes learn the lineage from the first, and their replicas alone would blame their disks.
func TestAFoundingThatBrokeOffSaysHowToFinishIt(t *testing.T) {
	c := unfounded(t, "")
	c.Start(c.Nodes()...)
	right, _, err := founding.Held(c.ClientPath())
	must(t, err)
	first := journalpbconnect.NewFoundingServiceClient(c.Client.HTTP(), c.Client.Endpoints()[0])
	request := &journalpb.FoundRequest{Key: right.Key}
	historytest.Eventually(t, "the first node's folder", func() bool {
		answer, err := first.Found(t.Context(), connect.NewRequest(request))
		if err == nil {
			request.Folders = []string{answer.Msg.Folder}
		}
		return err == nil
	})
	request.Step, request.Lineage = journalpb.FoundRequest_STEP_BEGIN, "0123456789abcdef"
	_, err = first.Found(t.Context(), connect.NewRequest(request))
	must(t, err)
	c.Stop(c.Nodes()...)
	c.Start(c.Nodes()...)
	historytest.Eventually(t, "the advice", func() bool {
		status, _ := operator.Cluster{API: c.Client}.Status(t.Context())
		return strings.Contains(status.String(), "`reprise cluster wait` finishes it")
	})
}

func TestTwoCopiesOfTheRightFoundOneCluster(t *testing.T) {
	c := unfounded(t, "")
	c.Start(c.Nodes()...)
	var both sync.WaitGroup
	for _, path := range []string{elsewhere(t, c), elsewhere(t, c)} {
		both.Go(func() {
			if err := c.Found(t.Context(), path); err != nil {
				t.Error(err)
			}
		})
	}
	both.Wait()
	c.Wait(c.Submit(returnsOne, nil))
	must(t, operator.Cluster{API: c.Client}.AwaitHealthy(t.Context()))
}

// foundAndDie founds the cluster, as a command that dies before it has seen the lanes begin.
func foundAndDie(t *testing.T, c *nodetest.Cluster) {
	c.Start(c.Nodes()...)
	var spent []byte
	var running sync.WaitGroup
	running.Go(func() { _ = c.Found(t.Context(), c.ClientPath()) })
	for !strings.Contains(string(spent), `"lineage"`) {
		var err error
		if spent, err = os.ReadFile(c.ClientPath()); !strings.Contains(string(spent), `"founding"`) {
			t.Fatalf("the right went without being seen as spent; error %v", err)
		}
	}
	running.Wait()
	must(t, os.WriteFile(c.ClientPath(), spent, 0o600))
}

// stopAndUndo takes folders back to just after the right was spent.
func stopAndUndo(t *testing.T, c *nodetest.Cluster, pattern string) {
	c.Stop(c.Nodes()...)
	files, _ := filepath.Glob(c.Resolve(pattern))
	for _, file := range files {
		if filepath.Base(file) != "founding" {
			must(t, os.RemoveAll(file))
		}
	}
}

// The archive has the lineage's folder, but not its origin.
func TestAFoundingThatBrokeOffInTheArchiveFinishesThere(t *testing.T) {
	c := unfounded(t, "archive")
	foundAndDie(t, c)
	stopAndUndo(t, c, "data/*/*")
	stopAndUndo(t, c, "archive/lineage-*/*")
	foundAndRun(t, c)
	if held, err := c.OpenArchive().Lineages(t.Context()); err != nil || len(held) != 1 || !held[0].Origin.GetFounded() {
		t.Errorf("the archive has %v; error %v", held, err)
	}
}

func TestASpentRightFoundsNothingOverItsOwnHistory(t *testing.T) {
	c := unfounded(t, "archive")
	c.CheckpointEvery.Duration = 300 * time.Millisecond
	foundAndDie(t, c)
	c.Submit(ticker, nil)
	historytest.Eventually(t, "the archive has a history", func() bool {
		held, err := c.OpenArchive().Lineages(t.Context())
		return err == nil && held[0].Epoch > 0
	})
	stopAndUndo(t, c, "data/*/*")
	c.Start(c.Nodes()...)
	wantErrorWith(t, "already has this founding's history", c.Found(t.Context(), c.ClientPath()))
	_ = wantNoJob(t, c)
}

func TestASpentRightIsGoodForNoOtherFolders(t *testing.T) {
	c := unfounded(t, "")
	foundAndDie(t, c)
	c.Wait(c.Submit(returnsOne, nil))
	c.Stop(c.Nodes()...)
	c.Data += "-mistyped"
	c.Start(c.Nodes()...)
	wantErrorWith(t, "spent on another data folder", c.Found(t.Context(), c.ClientPath()))
	_ = wantNoJob(t, c)
}

func TestAFoundingWaitsUntilEveryNodeSeesTheArchive(t *testing.T) {
	c := unfounded(t, "archive")
	shared, last := c.Cluster, model.NodeOf(model.Journal, 3)
	c.Start(slices.DeleteFunc(c.Nodes(), func(id model.NodeID) bool { return id == last })...)
	waitsFor := func(want string) {
		t.Helper()
		if pending, err := founding.Step(t.Context(), c.Client, c.ClientPath()); !strings.Contains(pending, want) {
			t.Fatalf("it waits for %q; error %v", pending, err)
		}
	}
	waitsFor("journal-3 is not ready")
	unmounted := *shared
	unmounted.Archive, c.Cluster = "mount-point", &unmounted
	must(t, os.Mkdir(c.ArchiveLocation(), 0o700))
	c.Start(last)
	waitsFor("journal-3 does not see the archive")
	if written, _ := os.ReadDir(c.ArchiveLocation()); len(written) > 0 {
		t.Errorf("the mount point has %v", written)
	}
	c.Stop(last)
	c.Cluster = shared
	c.Start(last)
	must(t, c.Found(t.Context(), c.ClientPath()))
	c.Wait(c.Submit(returnsOne, nil))
}

func TestANewDiskIsFilledAfterAFullStop(t *testing.T) {
	c, journals := unfounded(t, ""), nodes(model.Journal, 1, 2)
	foundAndRun(t, c)
	c.Stop(c.Nodes()...)
	must(t, os.RemoveAll(c.DataDir(journals[0])))
	c.Start(c.Nodes()...)
	historytest.Eventually(t, "the new disk is filled", func() bool {
		status, err := operator.Cluster{API: c.Client}.Status(t.Context())
		return err == nil && slices.ContainsFunc(status.Nodes, func(node *reprisev1.NodeStatus) bool {
			return config.ID(node.Node) == journals[0] && node.Ready && len(node.Problems) == 0
		})
	})
	c.Stop(journals[1])
	c.Wait(c.Submit(returnsOne, nil))
}
