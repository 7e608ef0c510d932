package bench

import (
	"encoding/json"
	"strings"
	"testing"
	"time"
)

func TestAWaitWithoutSamplesIsNoNumber(t *testing.T) {
	r := &Report{RouteP99MS: ms(time.Microsecond)}
	encoded, err := json.Marshal(r)
	var text strings.Builder
	if err == nil {
		err = r.WriteText(&text)
	}
	for _, want := range []string{`"route_p99_ms":0.01,`, `"calm_route_p99_ms":null,`, `"outside_scope_p99_ms":null,`, "route p99 - ms"} {
		if all := string(encoded) + text.String(); err != nil || !strings.Contains(all, want) {
			t.Errorf("no %s in %s (%v)", want, all, err)
		}
	}
}
