package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/signon"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/device/simulated"
	"github.com/reprise-grid/reprise/internal/exec/gridhost"
	"github.com/reprise-grid/reprise/internal/exec/worker"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/horizon"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/journal/server"
	"github.com/reprise-grid/reprise/internal/journal/witness"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/test/tier"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// testCluster is three journal nodes, two workers and an agent in this process, on real sockets.
type testCluster struct {
	refusesNotices atomic.Bool

	t         testing.TB
	ca        *pki.Authority
	topology  *journalpb.Topology
	endpoints []string
	token     string
	gateways  []*Gateway
	provider  *signon.Provider
	log       *slog.Logger
	// archive is the gateways', or empty for a folder of each one's own.
	archive string
	// isolated is a node that hears nobody, and that nobody hears.
	isolated atomic.Uint32
	// lagging is a data lane that hears of no new epoch.
	lagging atomic.Uint32
	// deaf is a node that gets no replies from the others.
	deaf atomic.Uint32
	// forgetful has the relays lose the first reply of each cell, and say so.
	forgetful atomic.Bool
	// errands, while it is locked, keeps busy cells from coming back to their shards.
	errands  sync.RWMutex
	operator *client.Client
}

func startCluster(t testing.TB) *testCluster { return startClusterWith(t, nil, nil) }

// startClusterWith gives the gateways an identity provider and a log, either of which may be nil.
func startClusterWith(t testing.TB, provider *signon.Provider, log *slog.Logger, changes ...func(*testCluster)) *testCluster {
	tier.RealClock(t)
	c := &testCluster{t: t, provider: provider, log: log, ca: must(pki.NewAuthority()), token: pki.NewToken(), topology: &journalpb.Topology{Version: 1, Semantics: model.Semantics}}
	for _, change := range changes {
		change(c)
	}
	var ids []uint32
	var meshes, apis []net.Listener
	for i := range 3 {
		meshes, apis = append(meshes, must(net.Listen("tcp", "127.0.0.1:0"))), append(apis, must(net.Listen("tcp", "127.0.0.1:0")))
		ids, c.endpoints = append(ids, uint32(model.NodeOf(model.Journal, i+1))), append(c.endpoints, "https://"+apis[i].Addr().String())
		c.topology.Nodes = append(c.topology.Nodes, &journalpb.JournalNode{Id: ids[i], MeshAddress: meshes[i].Addr().String(), ApiAddress: apis[i].Addr().String()})
	}
	for range 3 {
		c.topology.Lanes = append(c.topology.Lanes, &journalpb.LaneConfig{Replicas: ids, Founders: ids})
	}
	for i, id := range ids {
		c.startJournal(model.NodeID(id), meshes[i], apis[i])
	}
	for i := range 2 {
		mesh, _ := c.startNode(pki.Identity{Node: model.NodeOf(model.Worker, i+1)}, nil)
		mesh.Spawn(actor.PortWitness, func(env actor.Env) actor.Actor {
			return witness.New(env, disk.NewMem(1), func() *journalpb.Topology { return c.topology })
		})
		mesh.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
			return worker.New(env, worker.Config{Topology: c.topology, Disk: disk.NewMem(1), Post: func(to actor.Addr, msg any) {
				c.errands.RLock()
				defer c.errands.RUnlock()
				mesh.Post(to, msg)
			}})
		})
	}
	driver := must(simulated.New(simulated.Config{Provider: "alpha", Quantum: 1}))
	t.Cleanup(func() { driver.Close() })
	mesh, _ := c.startNode(pki.Identity{Node: model.NodeOf(model.Agent, 1), Provider: "alpha"}, nil)
	mesh.Spawn(actor.PortMain, func(env actor.Env) actor.Actor { return agent.New(env, c.topology, driver) })

	c.operator = c.client(c.token, c.endpoints...)
	eventually(t, "a device", func() bool {
		devices, _ := client.Call(t.Context(), c.operator, client.API.ListDevices, &reprisev1.ListDevicesRequest{})
		return len(devices.GetDevices()) > 0
	})
	return c
}

func (c *testCluster) startNode(id pki.Identity, listener net.Listener) (*live.Node, *pki.Credentials) {
	credentials := must(c.ca.Credentials(id))
	mesh := must(live.Start(live.Config{
		TLS: credentials, Listener: listener, Log: slog.New(slog.DiscardHandler),
		Allow: func(from pki.Identity, to actor.Port, msg proto.Message) error {
			if cut := model.NodeID(c.isolated.Load()); cut == from.Node || cut == id.Node {
				return errors.New("isolated")
			}
			if _, markers := msg.(*meshpb.Markers); markers && to == actor.LanePort(model.LaneID(c.lagging.Load())) {
				return errors.New("lagging")
			}
			if _, ok := msg.(*meshpb.Replies); ok && id.Node == model.NodeID(c.deaf.Load()) {
				return errors.New("deaf")
			}
			if m, ok := msg.(*meshpb.Replies); ok && c.forgetful.Load() {
				all := replies.All(m.Packed)
				m.Packed = nil
				for r := range all {
					if r.Number == 1 {
						m.Lacks = uint64(r.Epoch)
					} else {
						m.Packed = r.Append(m.Packed)
					}
				}
			}
			return access.MeshPolicy(from, to, msg)
		},
	}))
	c.t.Cleanup(func() {
		if mesh.Close(); mesh.Err() != nil {
			c.t.Errorf("%s failed: %v", id.Node, mesh.Err())
		}
	})
	return mesh, credentials
}

func (c *testCluster) startJournal(id model.NodeID, meshPort, apiPort net.Listener) {
	fs := disk.NewMem(1)
	host := new(gridhost.Spawner)
	journal := must(server.Open(server.Config{ID: id, Topology: c.topology, Disk: fs, HostGrid: host.Spawn}))
	mesh, credentials := c.startNode(pki.Identity{Node: id}, meshPort)
	mesh.Spawn(actor.PortMain, journal.Start)
	history := must(keeper.Start(keeper.Config{
		Self: id, Dir: c.t.TempDir(), Journal: journal, Disk: fs, Changes: &host.Changes, Mesh: mesh,
		Client: &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.APIClient(), ForceAttemptHTTP2: true}},
	}))
	g := Start(Config{Node: mesh, Topology: c.topology, Bootstrap: pki.HashToken(c.token), History: history.Source(), Log: c.log})
	g.ServeHorizon(&horizon.Collector{Archive: must(archive.Open(cmp.Or(c.archive, c.t.TempDir()))), Source: history.Source(), Known: history.Horizon, Look: func(context.Context) {}, Read: context.Context.Err})
	c.postNotices(g)
	g.ServeLogins(c.provider)
	g.MountInternal(history.Handler(func() bool { return false }))
	c.gateways = append(c.gateways, g)
	served := make(chan error, 1)
	must(0, credentials.UseAPI(must(c.ca.IssueAPI())))
	go func() { served <- g.Serve(apiPort, credentials.APIServer()) }()
	// A call that waits for what an earlier failure has prevented must end too.
	stop := sync.OnceValue(g.Close)
	watchdog := time.AfterFunc(5*time.Minute, func() { c.t.Errorf("the test hangs, so %s stops: %v", id, stop()) })
	c.t.Cleanup(func() {
		watchdog.Stop()
		if err := errors.Join(stop(), <-served, history.Close()); err != nil {
			c.t.Error(err)
		}
	})
}

func (c *testCluster) client(token string, endpoints ...string) *client.Client {
	return must(client.New(client.Config{Endpoints: endpoints, CA: string(c.ca.Cert), Token: token}))
}

// researcher returns a client with a token of its own.
func (c *testCluster) researcher(name string) (*client.Client, *reprisev1.CreateTokenResponse) {
	created := call(c.t, c.operator, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: name})
	return c.client(created.Token, c.endpoints...), created
}

func call[Req, Res any](t testing.TB, c *client.Client, method client.Method[Req, Res], req *Req) *Res {
	t.Helper()
	response, err := client.Call(t.Context(), c, method, req)
	if err != nil {
		t.Fatal(err)
	}
	return response
}

func refused[Req, Res any](t testing.TB, want connect.Code, c *client.Client, method client.Method[Req, Res], req *Req) (text string) {
	t.Helper()
	_, err := client.Call(t.Context(), c, method, req)
	if connect.CodeOf(err) != want {
		t.Errorf("%T: got %v, want %v", req, err, want)
	}
	return fmt.Sprint(err)
}

func eventually(t testing.TB, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !ok(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited a minute for %s", what)
		}
	}
}

// whenAvailable repeats a step that prepares a test, for as long as its node says to. A call that is under test is made once.
func whenAvailable[T any](t testing.TB, attempt func() (T, error)) (result T, err error) {
	t.Helper()
	eventually(t, "the node to be available", func() bool {
		result, err = attempt()
		return connect.CodeOf(err) != connect.CodeUnavailable
	})
	return result, err
}

const echoProgram = `
def main(args):
    count = 0
    while True:
        m = recv()
        if m.kind == "finish":
            return count
        count += 1
        reply(m.origin, m.value, tag = m.tag)
`

func submit(t testing.TB, c *client.Client, source string) *reprisev1.Job {
	t.Helper()
	job, err := c.Submit(t.Context(), &reprisev1.SubmitRequest{Source: source})
	if err != nil || job.State == reprisev1.JobState_JOB_STATE_REFUSED {
		t.Fatalf("submitting: %v, %v", job, err)
	}
	return job
}

func jsonPayload(text string) *reprisev1.Payload {
	return &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: text}}
}

func message(job, seq uint64) *reprisev1.SendRequest {
	return &reprisev1.SendRequest{Session: "s", Messages: []*reprisev1.ClientMessage{{Job: job, Seq: seq, Payload: jsonPayload("1")}}}
}
