package access

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

func TestWrongKeysAndUnknownTokensCostTheGridLittle(t *testing.T) {
	withTable(t, func(t *testing.T, f *fixture) {
		hash := pki.HashToken("login")
		expired := &journalpb.Token{User: "eve", Hash: hash[:], Expires: 1, Login: &journalpb.Login{RenewAt: 1}}
		f.edit(func() { f.saved = append(f.saved, expired) })
		var renewals atomic.Int64
		f.RenewBy(func(context.Context, string, string) (*journalpb.Token, error) {
			renewals.Add(1)
			return expired, nil
		})
		var calls sync.WaitGroup
		for range 2000 {
			calls.Go(func() {
				if got := f.call("/", "login+"+pki.NewRenewalKey()); got == "{eve false}" {
					t.Error("a wrong key is let in")
				} else if held, err := f.Look(t.Context(), pki.NewToken()); held != nil || err != nil {
					t.Errorf("an unknown token gives %v, %v", held, err)
				}
			})
		}
		began := time.Now()
		calls.Wait()
		f.edit(func() {
			if renewals.Load() > 50 || f.loads > 50 || time.Since(began) > 2*time.Second {
				t.Errorf("%d renewals and %d loads in %v", renewals.Load(), f.loads, time.Since(began))
			}
		})
	})
}
