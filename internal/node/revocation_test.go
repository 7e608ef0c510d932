package node_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/historypb/historypbconnect"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// ticker keeps epochs, and so checkpoints and the archive, going.
const ticker = "def main(args):\n    while True:\n        print(now())\n        sleep(0.01)\n"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func nodes(role model.Role, numbers ...int) (ids []model.NodeID) {
	for _, number := range numbers {
		ids = append(ids, model.NodeOf(role, number))
	}
	return ids
}

// way is one credential's way into journal-1.
type way struct {
	name string
	// enter returns nil if it is let in. What it then has open ends when wait returns; that is nil if nothing stays open.
	enter func(context.Context) (wait func(), _ error)
}

func follow[T any](stream *connect.ServerStreamForClient[T], err error) (func(), error) {
	if err != nil {
		return nil, err
	}
	if !stream.Receive() {
		return nil, errors.Join(errors.New("the stream has ended"), stream.Err())
	}
	return func() {
		for stream.Receive() {
			continue
		}
	}, nil
}

func readJournal(name string, over *http.Client, url string) way {
	return way{name + " reads the journal", func(ctx context.Context) (func(), error) {
		request := &historypb.ReadRequest{Topic: historypb.Topic_TOPIC_LANE, FromEpoch: 1, ThroughEpoch: 1 << 40, Carried: true}
		return follow(historypbconnect.NewHistoryServiceClient(over, url).Read(ctx, connect.NewRequest(request)))
	}}
}

func listNodes(name string, holder *client.Client) way {
	return way{name + " lists the nodes", func(ctx context.Context) (func(), error) {
		return nil, second(holder.API().GetCluster(ctx, connect.NewRequest(&reprisev1.GetClusterRequest{WithNodes: true})))
	}}
}

func declareLost(name string, holder *client.Client) way {
	return way{name + " may declare a loss", func(ctx context.Context) (func(), error) {
		// Only an operator is told that it names no node.
		if err := second(holder.API().DeclareLost(ctx, connect.NewRequest(&reprisev1.DeclareLostRequest{}))); connect.CodeOf(err) != connect.CodeFailedPrecondition {
			return nil, fmt.Errorf("it gets: %w", err)
		}
		return nil, nil
	}}
}

func second[T any](_ T, err error) error { return err }

func waysOfToken(t *testing.T, name string, holder *client.Client, isOperator bool) []way {
	job, err := holder.Submit(t.Context(), &reprisev1.SubmitRequest{Source: ticker})
	must(t, err)
	api := holder.API()
	ways := []way{
		{name + " calls", func(ctx context.Context) (func(), error) {
			return nil, second(api.GetJob(ctx, connect.NewRequest(&reprisev1.GetJobRequest{Job: job.Id})))
		}},
		{name + " follows a log", func(ctx context.Context) (func(), error) {
			return follow(api.Logs(ctx, connect.NewRequest(&reprisev1.LogsRequest{Job: job.Id, Follow: true})))
		}},
		{name + " watches jobs", func(ctx context.Context) (func(), error) {
			return follow(api.WatchJobs(ctx, connect.NewRequest(&reprisev1.WatchJobsRequest{})))
		}},
		{name + " listens for replies", func(ctx context.Context) (func(), error) {
			return follow(api.Replies(ctx, connect.NewRequest(&reprisev1.RepliesRequest{Session: "mine"})))
		}},
	}
	if isOperator {
		ways = append(ways, readJournal(name, holder.HTTP(), holder.Endpoints()[0]), listNodes(name, holder), declareLost(name, holder))
	}
	return ways
}

func waysOfKey(t *testing.T, c *nodetest.Cluster, name string, key *pki.Credentials) []way {
	ways := []way{{name + " joins the mesh", func(ctx context.Context) (func(), error) {
		mesh, err := live.Start(live.Config{TLS: key, Peers: c.MeshAddresses(), Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { mesh.Close() })
		ask := func() error {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			return second(mesh.Call(ctx, actor.Addr{Node: model.NodeOf(model.Journal, 1), Port: actor.PortMain}, &meshpb.GetTopology{}))
		}
		return func() {
			for ask() == nil {
				time.Sleep(50 * time.Millisecond)
			}
		}, ask()
	}}}
	if key.Node.Role() == model.Journal {
		transport := key.APITransport()
		t.Cleanup(transport.CloseIdleConnections)
		ways = append(ways, readJournal(name, &http.Client{Transport: transport}, "https://"+c.Journals[0].API))
	}
	return ways
}

// wantOpen enters by each way, and returns channels that close as what those have open ends.
func wantOpen(t *testing.T, ways ...way) map[string]chan struct{} {
	t.Helper()
	open := map[string]chan struct{}{}
	for _, w := range ways {
		historytest.Eventually(t, w.name, func() bool {
			ctx, cancel := context.WithCancel(t.Context())
			wait, err := w.enter(ctx)
			if err != nil || wait == nil {
				cancel()
				return err == nil
			}
			ended := make(chan struct{})
			open[w.name] = ended
			go func() {
				defer cancel()
				wait()
				close(ended)
			}()
			return true
		})
	}
	return open
}

func wantEnded(t *testing.T, open map[string]chan struct{}) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for name, ended := range open {
		select {
		case <-ended:
		case <-ctx.Done():
		}
		select {
		case <-ended:
		default:
			t.Errorf("%s, and goes on", name)
		}
	}
}

func wantShut(t *testing.T, when string, ways ...way) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	entered := make(chan string)
	for _, w := range ways {
		go func() {
			if _, err := w.enter(ctx); err != nil {
				w.name = ""
			}
			entered <- w.name
		}()
	}
	for range ways {
		if name := <-entered; name != "" {
			t.Errorf("%s, %s", when, name)
		}
	}
}

// atFirst returns a client of journal-1 alone.
func atFirst(t *testing.T, c *nodetest.Cluster, token string) *client.Client {
	settings := c.Client.Config()
	settings.Endpoints, settings.Token, settings.Pinned = []string{"https://" + c.Journals[0].API}, token, true
	holder, err := client.New(settings)
	must(t, err)
	t.Cleanup(holder.Close)
	return holder.RetryingFor(time.Minute)
}

// restoreInPlace loses every journal node's disk, and fills them from the archive once that has all so far. The other folders stay.
func restoreInPlace(t *testing.T, c *nodetest.Cluster, status func() *reprisev1.GetClusterResponse, journals []model.NodeID) {
	t.Log("restoring")
	reached := status().Epoch
	historytest.Eventually(t, "the archive", func() bool {
		return !slices.ContainsFunc(status().Lanes, func(lane *reprisev1.LaneStatus) bool { return lane.ArchivedEpoch < reached+100 })
	})
	c.Stop(c.Nodes()...)
	from := c.ArchiveLocation()
	c.Archive += "-restored"
	for _, id := range journals {
		must(t, os.RemoveAll(c.DataDir(id)))
		must(t, second(restore.Node(t.Context(), restore.Options{
			From: from, Archive: c.ArchiveLocation(), Topology: c.Topology(), Cluster: c.ID, Node: id, Dir: c.DataDir(id),
		})))
	}
}

func TestWhatIsRevokedEndsEverywhereAndStaysEnded(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2, Archive: "archive", CheckpointEvery: 300 * time.Millisecond})
	ctx, journals, workers := t.Context(), nodes(model.Journal, 1, 2, 3), nodes(model.Worker, 1, 2)
	c.Start(slices.Concat(journals, workers)...)
	grant := func(user string, isOperator bool) string {
		created, err := client.Call(ctx, c.Client, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: user, Operator: isOperator})
		must(t, err)
		return created.Token
	}
	olga := atFirst(t, c, grant("olga", true))
	cluster := operator.Cluster{API: olga}
	valid := []way{listNodes("a valid operator", olga), declareLost("a valid operator", olga)}

	var (
		ways []way
		ends []func() error
	)
	for name, token := range map[string]string{"the first operator": c.Client.Config().Token, "an operator": grant("oscar", true), "a researcher": grant("ada", false)} {
		ways = append(ways, waysOfToken(t, name, atFirst(t, c, token), name != "a researcher")...)
		ends = append(ends, func() error {
			return second(client.Call(ctx, olga, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: pki.HashToken(token).ID()}))
		})
	}
	for _, id := range slices.Concat(nodes(model.Journal, 4, 5), nodes(model.Worker, 4, 5), nodes(model.Agent, 4, 5)) {
		switch id.Role() {
		case model.Journal:
			addJournal(t, c, cluster, id)
		case model.Worker:
			must(t, c.Issue(pki.Identity{Node: id}))
		default:
			must(t, c.Issue(pki.Identity{Node: id, Provider: id.String()}))
		}
		key, err := c.NodeCredentials(id)
		must(t, err)
		if id.Number() == 5 {
			ways, ends = append(ways, waysOfKey(t, c, "the removed "+id.String(), key)...), append(ends, func() error { return cluster.Remove(ctx, id, 0) })
			continue
		}
		ways = append(ways, waysOfKey(t, c, "the revoked "+id.String(), key)...)
		ends = append(ends, func() error {
			return cluster.Revoke(ctx, id.String(), key.Summary().Ends.Add(time.Second), false)
		})
	}
	open := wantOpen(t, ways...)
	var ending errgroup.Group
	for _, end := range ends {
		ending.Go(end)
	}
	must(t, ending.Wait())
	wantEnded(t, open)
	wantShut(t, "once it is ended", ways...)

	// Each check first shows that journal-1 answers.
	check := func(when string, start ...model.NodeID) {
		t.Log(when)
		c.Start(start...)
		wantOpen(t, valid...)
		wantShut(t, when, ways...)
	}
	// The revoked spare is still a member, so a start of all waits for it.
	startTheRest := func(rest []model.NodeID) {
		c.Start(slices.Concat(rest, workers)...)
		whoAmI := func() error { return second(olga.API().WhoAmI(ctx, connect.NewRequest(&reprisev1.WhoAmIRequest{}))) }
		historytest.Eventually(t, "the advice", func() bool { return strings.Contains(fmt.Sprint(whoAmI()), "`reprise cluster lost journal-4`") })
		must(t, cluster.DeclareLost(ctx, []string{"journal-4"}))
		historytest.Eventually(t, "a majority", func() bool { return whoAmI() == nil })
	}
	restart := func(after string) {
		c.Stop(c.Nodes()...)
		check("with no majority after "+after, journals[0])
		startTheRest(journals[1:])
		check("after " + after)
	}
	restart("a restart")

	c.Stop(c.Nodes()...)
	must(t, os.Remove(filepath.Join(c.DataDir(journals[0]), "operators")))
	restart("an upgrade from a release that kept no tokens on its disk")

	c.Stop(c.Nodes()...)
	must(t, os.RemoveAll(c.DataDir(journals[0])))
	c.Start(journals[:2]...)
	wantOpen(t, valid...)
	wantShut(t, "at an empty node with no majority", slices.DeleteFunc(slices.Clone(ways), func(w way) bool { return w.name[:6] == "the re" })...)
	startTheRest(journals[2:])

	restoreInPlace(t, c, func() *reprisev1.GetClusterResponse {
		status, err := cluster.Status(ctx)
		must(t, err)
		return status
	}, journals)
	restart("a restore")
}

func TestANodeWithoutAMajorityEndsWhatTokensHaveOpen(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2})
	c.Start(c.Nodes()...)
	open := wantOpen(t, waysOfToken(t, "an operator", atFirst(t, c, c.Client.Config().Token), true)...)
	c.Stop(nodes(model.Journal, 2, 3)...)
	wantEnded(t, open)
}

func TestWorkersFollowARestoreThatKeepsTheCredentials(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Lanes: 1, Workers: 2, Archive: "archive", CheckpointEvery: 300 * time.Millisecond})
	journals := nodes(model.Journal, 1, 2, 3)
	c.Start(c.Nodes()...)
	c.Submit(ticker, nil)
	// Each start takes a term, so the workers witness a later one than a restore begins with.
	for range 2 {
		c.Stop(c.Nodes()...)
		c.Start(c.Nodes()...)
		c.Wait(c.Submit("def main(args): return 1", nil))
	}
	restoreInPlace(t, c, func() *reprisev1.GetClusterResponse {
		status, err := operator.Cluster{API: c.Client}.Status(t.Context())
		must(t, err)
		return status
	}, journals)
	for range 2 {
		c.Stop(c.Nodes()...)
		c.Start(slices.Concat(nodes(model.Worker, 1, 2), journals)...)
		c.Wait(c.Submit("def main(args): return 1", nil))
	}
}
