package client

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// distant is a gateway that answers after a round trip, and some noise.
type distant struct {
	API
	roundTrip atomic.Int64
}

func (d *distant) WhoAmI(context.Context, *connect.Request[reprisev1.WhoAmIRequest]) (*connect.Response[reprisev1.WhoAmIResponse], error) {
	time.Sleep(time.Duration(d.roundTrip.Load()) + rand.N(time.Millisecond))
	return connect.NewResponse(&reprisev1.WhoAmIResponse{}), nil
}

func TestBusyClientLeavesASlowGatewayAndOnlyThat(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct{ roundTrip, slowBy time.Duration }{{2 * ms, 5 * ms}, {2 * ms, 20 * ms}, {2 * ms, 200 * ms}, {20 * ms, 10 * ms}} {
		synctest.Test(t, func(t *testing.T) {
			c := &Client{cluster: &cluster{}, retryFor: defaultRetryFor}
			var apis []API
			for range 5 {
				gateway := &distant{}
				gateway.roundTrip.Store(int64(test.roundTrip))
				apis = append(apis, gateway)
			}
			c.endpoints.Store(&endpoints{apis: apis, standings: newStandings(len(apis))})
			c.announcePreference()
			callFor := func(d time.Duration) int32 {
				for end := time.Now().Add(d); time.Now().Before(end); {
					if _, err := Call(t.Context(), c, API.WhoAmI, &reprisev1.WhoAmIRequest{}); err != nil {
						t.Fatal(err)
					}
				}
				return c.preferred.Load()
			}
			if callFor(3*time.Second) != 0 {
				t.Errorf("%v: it left a gateway that is as fast as any", test)
			}
			apis[0].(*distant).roundTrip.Add(int64(test.slowBy))
			if moved := callFor(time.Second); moved == 0 || callFor(3*time.Second) != moved {
				t.Errorf("%v: after a second it used gateway %d, and later %d", test, moved, c.preferred.Load())
			}
			time.Sleep(time.Minute)
		})
	}
}
