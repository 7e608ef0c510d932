package script

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/script/record"
)

func TestAScriptOutsideItsFolderIsNotRun(t *testing.T) {
	for _, main := range []string{"../../yours/tool.py", "/yours/tool.py"} {
		if _, err := new(host).run(t.Context(), nil, &record.Manifest{Main: main}, site{}); err == nil || !strings.Contains(err.Error(), "outside") {
			t.Errorf("%s gives %v", main, err)
		}
	}
}
