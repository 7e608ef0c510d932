package load

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

const (
	// parallelGrants is how many tokens are being made at once. Each waits for its gateway's next look at the tokens.
	parallelGrants = 2048
	// grantTime is how long one may take in that queue before another gateway is tried.
	grantTime = time.Second
)

func researcherName(number int) string { return "researcher-" + strconv.Itoa(number+1) }

// Enrol grants a new token to each of so many researchers, and returns their clients. They share the operator's connections.
func Enrol(ctx context.Context, operator *client.Client, researchers int) ([]*client.Client, error) {
	clients := make([]*client.Client, researchers)
	grants, ctx := errgroup.WithContext(ctx)
	grants.SetLimit(parallelGrants)
	for i := range clients {
		grants.Go(func() (err error) {
			clients[i], err = grant(ctx, operator, researcherName(i))
			return err
		})
	}
	return clients, grants.Wait()
}

func grant(ctx context.Context, operator *client.Client, user string) (*client.Client, error) {
	token := pki.NewToken()
	hash := pki.HashToken(token)
	if _, err := client.CallSlow(ctx, operator, grantTime, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: user, Hash: hash[:]}); err != nil {
		return nil, fmt.Errorf("making a token for %s: %w", user, err)
	}
	return operator.WithToken(token), nil
}
