package gateway

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestRivalChangesThatLeaveAnArrayAsItIsAllReachItsMembers(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	api := c.client(c.token, c.endpoints[0])
	request := &reprisev1.SubmitRequest{Source: "def main(args): return 1", ItemsJson: "[{}]", Spec: &reprisev1.JobSpec{Array: &reprisev1.Array{}}}
	array := must(api.Wait(t.Context(), must(api.Submit(t.Context(), request)).Id)).Id
	member, names := array+1, []string{"bob", "carl", "dee"}
	for range 10 {
		must(api.Amend(t.Context(), &reprisev1.AmendJobRequest{Job: member, SharedWith: names}))
		var rivals sync.WaitGroup
		for name := range slices.Chunk(names, 1) {
			rivals.Go(func() {
				if _, err := api.Amend(t.Context(), &reprisev1.AmendJobRequest{Job: array, Unshare: name}); err != nil {
					t.Error(err)
				}
			})
		}
		rivals.Wait()
		if left := must(api.Job(t.Context(), member)).Spec.SharedWith; len(left) > 0 {
			t.Fatalf("the member is still shared with %v", left)
		}
	}
}

func TestAMemberWithItsArraysTagsBesideItsOwnCanBeUnshared(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	request := &reprisev1.SubmitRequest{Source: "def main(args): return 1", ItemsJson: "[{}]", Spec: &reprisev1.JobSpec{Array: &reprisev1.Array{}}}
	array := must(c.operator.Wait(t.Context(), must(c.operator.Submit(t.Context(), request)).Id)).Id
	for _, job := range []uint64{array + 1, array} {
		change := &reprisev1.AmendJobRequest{Job: job, SharedWith: []string{"bob"}, Tags: map[string]string{}}
		for n := range maxTags {
			change.Tags[fmt.Sprint(job, "-", n)] = ""
		}
		must(c.operator.Amend(t.Context(), change))
	}
	if left := must(c.operator.Amend(t.Context(), &reprisev1.AmendJobRequest{Job: array + 1, Unshare: []string{"bob"}})).Spec.SharedWith; len(left) > 0 {
		t.Errorf("it is still shared with %v", left)
	}
}
