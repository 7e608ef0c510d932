package access

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

func TestARequestDoesNotSitThroughTwoFailedLoads(t *testing.T) {
	type load struct {
		takes time.Duration
		err   error
	}
	failed := load{time.Second, connect.NewError(connect.CodeUnavailable, errors.New("no majority"))}
	slow := load{takes: 2 * time.Second}
	for name, c := range map[string]struct {
		loads        []load
		comes, waits time.Duration
		want         string
	}{
		"no majority":                    {[]load{failed, failed}, 100 * time.Millisecond, time.Second, "503"},
		"a majority that has come back":  {[]load{failed, {}}, 900 * time.Millisecond, 100 * time.Millisecond, "{operator true}"},
		"a slow majority":                {[]load{slow, slow}, time.Second / 2, 3500 * time.Millisecond, "{operator true}"},
		"a slow one, after an old fault": {[]load{failed, slow}, time.Minute, 2 * time.Second, "{operator true}"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := &fixture{}
				f.Tokens = NewTokens(pki.HashToken("boot"), func(context.Context) ([]*journalpb.Token, bool, error) {
					this := c.loads[min(f.loads, len(c.loads)-1)]
					f.loads++
					time.Sleep(this.takes)
					return nil, false, this.err
				})
				var running sync.WaitGroup
				defer running.Wait()
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				running.Go(func() { f.Run(ctx) })
				f.request()
				time.Sleep(c.comes)
				began := time.Now()
				expect(t, f.call("/", "boot"), c.want)
				expect(t, time.Since(began).String(), c.waits.String())
			})
		})
	}
}
