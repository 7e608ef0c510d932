package monitor

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// renewWithin of its end, a certificate is a problem. The alert comes sooner.
const renewWithin = 30 * 24 * time.Hour

func describeCredentials(status *reprisev1.NodeStatus, s pki.Summary, now time.Time) {
	expires, what, remedy := s.Expires, "its certificate", "renew "+status.Node
	// A renewed certificate would end with its authority all the same.
	if !s.AuthorityExpires.After(expires) || s.AuthorityExpires.Sub(now) < renewWithin {
		what, remedy = "its authority", "replace-authority"
	}
	if s.AuthorityExpires.Before(expires) {
		expires = s.AuthorityExpires
	}
	status.TrustedAuthorities, status.IssuingAuthorities, status.CredentialsExpireAt = s.Trusted, s.Issuers, timestamppb.New(expires)
	status.CertificateEndsAt, status.JoinedKey = timestamppb.New(s.Ends), s.JoinedKey
	if expires.Sub(now) < renewWithin {
		status.Problems = append(status.Problems,
			fmt.Sprintf("%s: %s expires on %s; run `reprise cluster %s`", status.Node, what, expires.UTC().Format(time.DateOnly), remedy))
	}
}

func collectExpiry(s samples, status *reprisev1.NodeStatus) {
	s.with("holder", status.Node).gauge("credentials_expiry_timestamp_seconds",
		"When the first of a node's certificates, or their authority, expires.", uint64(max(0, status.CredentialsExpireAt.GetSeconds())))
}
