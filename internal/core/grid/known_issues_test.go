package grid_test

import (
	"regexp"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/test/knownbug"
)

// Her window works for a second, and waits 20 for a successor.
func TestAWaitThatIsRefundedCountsAsNoUse(t *testing.T) {
	knownbug.Fails(t, "her use is 2[01]")
	log := play(t, `> agent 1 agent_start{provider:"p" devices{name:"p/0" domain:DOMAIN_QUANTUM} terms{}}; submit ada
> cell 1 book{id:1 device:"p/0" duration:60s}
> 1s
> agent 1 handover{devices:"p/0" through:1s windows{cell:1 id:1 next_command:2 idle_since:1s}}
> 20s
> agent 1.1 agent_start{provider:"p" devices{name:"p/0" domain:DOMAIN_QUANTUM} terms{}}
> cell 1 release{ids:1}
> cell 1 book{id:2 device:"p/0" duration:1s queued{since:21s}}
`, false)
	use, err := time.ParseDuration(regexp.MustCompile(`researcher_use=(\S+)`).FindStringSubmatch(log)[1])
	if must(t, err); use > 2*time.Second {
		t.Errorf("her use is %v", use)
	}
}
