package commands

import (
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/node/config"
)

func TestInitUsesFiveReplicasWhereItCan(t *testing.T) {
	for args, want := range map[string]int{
		"a": 1, "a b c d": 3, "a b c d e": 5, "a b c d e f g": 5, "--replicas 3 a b c d e": 3,
		"x=a x=b y=c y=d z=e": 5, "x=a x=b x=c y=d z=e": 3, "--zones 3 a b c d e": 5,
	} {
		dir, command := t.TempDir(), newInitCommand()
		command.SetOut(io.Discard)
		command.SetArgs(append(strings.Fields(args), "--dir", dir))
		if err := command.Execute(); err != nil {
			t.Fatal(err)
		}
		if cluster, err := config.Load(filepath.Join(dir, config.FileName)); err != nil || cluster.Replicas != want {
			t.Errorf("init %s: got %+v, %v; want %d replicas", args, cluster, err, want)
		}
	}
}
