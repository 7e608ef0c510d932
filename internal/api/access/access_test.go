package access

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// fixture is a table over a grid that the test edits.
type fixture struct {
	*Tokens
	mu    sync.Mutex
	saved []*journalpb.Token
	down  bool
	loads int
}

func withTable(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{}
		f.Tokens = NewTokens(pki.HashToken("boot"), func(context.Context) ([]*journalpb.Token, bool, error) {
			f.mu.Lock()
			defer f.mu.Unlock()
			if f.loads++; f.down {
				return nil, false, connect.NewError(connect.CodeUnavailable, errors.New("no majority"))
			}
			return f.saved, false, nil
		})
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { f.Run(ctx) })
		f.save("ada's", "ada", false)
		test(t, f)
		cancel()
		running.Wait()
	})
}

func (f *fixture) edit(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

func (f *fixture) save(token, user string, revoked bool) {
	hash := pki.HashToken(token)
	f.edit(func() { f.saved = append(f.saved, &journalpb.Token{User: user, Hash: hash[:], Revoked: revoked}) })
}

// call returns the caller that a handler saw, or the status of the refusal.
func (f *fixture) call(path, token string, actFor ...string) string {
	r, w, seen := httptest.NewRequest(http.MethodPost, path, nil), httptest.NewRecorder(), ""
	r.Header.Set("Authorization", "Bearer "+token)
	for _, user := range actFor {
		r.Header.Set(UserHeader, user)
	}
	f.Authenticate(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		caller := CallerOf(r.Context())
		if seen = fmt.Sprintf("{%s %t}", caller.User, caller.Operator); caller.Job != 0 {
			seen = fmt.Sprint(caller)
		} else if path == "/stream" {
			<-r.Context().Done()
			seen = context.Cause(r.Context()).Error()
		}
	}), "/status").ServeHTTP(w, r)
	if seen == "" {
		return fmt.Sprint(w.Code)
	}
	return seen
}

func expect(t *testing.T, got, want string) {
	t.Helper()
	if got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestCallers(t *testing.T) {
	withTable(t, func(t *testing.T, f *fixture) {
		expect(t, f.call("/", "boot"), "{operator true}")
		expect(t, f.call("/", "boot", "zoë"), "{zoë false}")
		expect(t, f.call("/", "boot", ""), "400")
		expect(t, f.call("/", "ada's"), "{ada false}")
		expect(t, f.call("/", "ada's", "bob"), "403")
		expect(t, f.call("/", ""), "401")
		expect(t, f.call("/", "bob's"), "401")
		f.save("bob's", "bob", false)
		expect(t, f.call("/", "bob's"), "{bob false}")
	})
}

func TestRevocationEndsOpenCalls(t *testing.T) {
	withTable(t, func(t *testing.T, f *fixture) {
		time.AfterFunc(time.Minute, func() {
			f.save("boot", BootstrapUser, true)
			f.Changed()
		})
		expect(t, f.call("/stream", "boot"), ErrRevoked.Error())
		expect(t, f.call("/", "boot"), "401")
	})
}

func TestOpenCallsEndWithoutNewsOfARevocation(t *testing.T) {
	for want, change := range map[error]func(*fixture){
		ErrUnconfirmed: func(f *fixture) { f.edit(func() { f.down = true }) },
		ErrRevoked:     func(f *fixture) { f.save("ada's", "ada", true) },
	} {
		withTable(t, func(t *testing.T, f *fixture) {
			changeAt := time.Now().Add(time.Minute)
			time.AfterFunc(time.Minute, func() { change(f) })
			expect(t, f.call("/stream", "ada's"), want.Error())
			if after := time.Since(changeAt); after < 0 || after > trustAge {
				t.Errorf("it ended %v after the change", after)
			}
		})
	}
}

func TestMissedRevocationIsBounded(t *testing.T) {
	withTable(t, func(t *testing.T, f *fixture) {
		expect(t, f.call("/", "ada's"), "{ada false}")
		f.save("ada's", "ada", true)
		time.Sleep(trustAge)
		expect(t, f.call("/", "ada's"), "401")
	})
}

func TestNodeWithoutAMajorityServesOnlyStatus(t *testing.T) {
	withTable(t, func(t *testing.T, f *fixture) {
		expect(t, f.call("/", "ada's"), "{ada false}")
		f.edit(func() { f.down = true })
		time.Sleep(trustAge)
		expect(t, f.call("/", "ada's"), "503")
		expect(t, f.call("/status", "ada's"), "{ada false}")
		expect(t, f.call("/status", "guess"), "503")
	})
}

func TestUnknownTokensShareLoads(t *testing.T) {
	withTable(t, func(t *testing.T, f *fixture) {
		var calls sync.WaitGroup
		for i := range 1000 {
			calls.Go(func() { expect(t, f.call("/", fmt.Sprint(i)), "401") })
		}
		calls.Wait()
		time.Sleep(time.Hour)
		f.edit(func() { expect(t, fmt.Sprint(f.loads <= 3), "true") })
	})
}

func TestAgentSpeaksOnlyForItself(t *testing.T) {
	agent := pki.Identity{Node: model.NodeOf(model.Agent, 1), Provider: "alpha"}
	other := model.NodeOf(model.Agent, 2)
	offer := func(node model.NodeID, kind model.Kind, control *journalpb.Control) proto.Message {
		in := model.Input{Kind: kind, Source: model.SourceOf(node, 9), Seq: 1, Body: model.Marshal(control)}
		return &meshpb.Offer{Inputs: in.Append(nil)}
	}
	start := func(provider, device string) proto.Message {
		return offer(agent.Node, model.KindControl, &journalpb.Control{Kind: &journalpb.Control_AgentStart{
			AgentStart: &journalpb.AgentStart{Provider: provider, Devices: []*reprisev1.Device{{Name: device}}},
		}})
	}
	for name, c := range map[string]struct {
		msg     proto.Message
		allowed bool
	}{
		"own start":          {start("alpha", "alpha/q1"), true},
		"own results":        {offer(agent.Node, model.KindResults, nil), true},
		"a wish for replies": {&meshpb.Listen{}, true},
		"another provider":   {start("beta", "beta/q1"), false},
		"another's device":   {start("alpha", "alphabet/q1"), false},
		"another's results":  {offer(other, model.KindResults, nil), false},
		"a client message":   {offer(agent.Node, model.KindClient, nil), false},
		"a cancellation":     {offer(agent.Node, model.KindControl, &journalpb.Control{Kind: &journalpb.Control_Cancel{Cancel: 1}}), false},
		"a relay's replies":  {&meshpb.Replies{}, false},
		"a query":            {&meshpb.GridQuery{}, false},
		"a topology":         {&journalpb.Topology{Version: 9}, false},
	} {
		if err := MeshPolicy(agent, actor.PortMain, c.msg); (err == nil) != c.allowed {
			t.Errorf("%s: %v", name, err)
		}
	}
}
