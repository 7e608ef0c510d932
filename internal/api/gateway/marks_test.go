package gateway

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// postedTokens is a memory that keeps only notices.
type postedTokens chan *journalpb.Token

func (postedTokens) Keep([]*journalpb.Token)                 {}
func (postedTokens) Recall(bool) ([]*journalpb.Token, error) { return nil, nil }
func (postedTokens) Share()                                  {}
func (postedTokens) Unarchived() bool                        { return false }
func (p postedTokens) Post(t *journalpb.Token)               { p <- proto.CloneOf(t) }

func TestARevocationOfAUserThatEndsNoTokenIsRepeatedWhereItIsLacking(t *testing.T) {
	t.Parallel()
	c, other, ctx, posted := startCluster(t), startCluster(t), t.Context(), make(postedTokens, 100)
	for _, g := range c.gateways {
		g.Remember(posted)
	}
	call(t, c.operator, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{User: "ada"})
	if len(posted) == 0 {
		t.Fatal("it has no notice")
	} else if listed := call(t, c.operator, client.API.ListTokens, new(reprisev1.ListTokensRequest)).Tokens; slices.ContainsFunc(listed, (*reprisev1.TokenInfo).GetRevoked) {
		t.Errorf("the tokens are %v", listed)
	}
	notices := []*journalpb.Token{<-posted}
	for at, ends := range map[*testCluster]bool{c: false, other: true} {
		api, _ := at.researcher("ada")
		schedule := must(api.Submit(ctx, everySecond())).Id
		must(0, at.gateways[0].RevokeAgain(ctx, notices))
		if state := must(at.operator.Job(ctx, schedule)).State; (state != reprisev1.JobState_JOB_STATE_RUNNING) != ends {
			t.Errorf("the schedule is %v; the grid lacked the revocation: %t", state, ends)
		}
	}
}
