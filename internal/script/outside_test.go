package script

import (
	"reflect"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/client"
)

func TestASetBackScriptStartsNoWork(t *testing.T) {
	o := &outside{link: &link{job: 7}, setBack: true}
	for _, method := range strings.Fields("Submit RetryArray Continue Rerun Send ReleaseJob ConfirmJob") {
		// A call that is let through fails at its body.
		if _, err := o.call(t.Context(), &request{Name: method}); err == nil || !strings.Contains(err.Error(), "--allow-repeats") {
			t.Errorf("%s: %v", method, err)
		}
	}
	for _, method := range harmlessTwice {
		if _, found := reflect.TypeFor[client.API]().MethodByName(method); !found {
			t.Errorf("%s is no method", method)
		}
	}
}
