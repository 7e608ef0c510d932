package monitor

import (
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

func TestCredentialsAreAProblemBeforeTheyExpire(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, c := range []struct {
		own, authority int
		want           string
	}{
		{31, 31, ""},
		{29, 400, "agent-1: its certificate expires on 2030-01-30; run `reprise cluster renew agent-1`"},
		{400, 29, "agent-1: its authority expires on 2030-01-30; run `reprise cluster replace-authority`"},
	} {
		status := &reprisev1.NodeStatus{Node: "agent-1"}
		describeCredentials(status, pki.Summary{Expires: now.AddDate(0, 0, c.own), AuthorityExpires: now.AddDate(0, 0, c.authority)}, now)
		if got := strings.Join(status.Problems, "\n"); got != c.want || !status.CredentialsExpireAt.AsTime().Equal(now.AddDate(0, 0, min(c.own, c.authority))) {
			t.Errorf("%+v: %q, expiring at %v", c, got, status.CredentialsExpireAt.AsTime())
		}
	}
}
