package commands

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestNoFlagIsReadAsOctal(t *testing.T) {
	checked := 0
	for queue := []*cobra.Command{newRootCommand()}; len(queue) > 0; queue = append(queue[1:], queue[0].Commands()...) {
		queue[0].LocalFlags().VisitAll(func(flag *pflag.Flag) {
			kind := flag.Value.Type()
			if !strings.Contains(kind, "int") {
				return
			}
			checked++
			texts := map[string]string{"010": "10", "0_10": "10", "009": "9", "0": "0", "00": "0", "100": "100", "0x10": "16"}
			if strings.HasPrefix(kind, "int") {
				texts["-010"] = "-10"
			}
			for text, want := range texts {
				if err := flag.Value.Set(text); err != nil || flag.Value.String() != want {
					t.Errorf("%s --%s %s is read as %s, %v", queue[0].CommandPath(), flag.Name, text, flag.Value, err)
				}
			}
		})
	}
	if checked == 0 {
		t.Error("no flag takes a whole number")
	}
}
