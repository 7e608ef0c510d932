package commands

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

func newLineagesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lineages ARCHIVE",
		Short: "List the histories in an archive",
		Long: "List the histories in an archive, with no cluster running. Each founding, recovery and restore begins one.\n\n" +
			"A lineage is continued if a later one holds all of its history. If several are not, a restore needs --lineage.",
		Example: "  reprise lineages /mnt/reprise\n  reprise lineages 's3://journal?region=eu-west-1' --json",
		Args:    cobra.ExactArgs(1),
	}
	out := newPrinter(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		if err := archive.CheckLocation(args[0]); err != nil {
			return err
		}
		kept, err := archive.Open(args[0])
		if err != nil {
			return err
		}
		defer kept.Close()
		all, err := kept.Lineages(command.Context())
		if err != nil {
			return err
		}
		objects, rows := []format.Object{}, newTable("LINEAGE", "PARENT", "CONTINUED", "LAST EPOCH", "SEALED", "PROBLEM")
		for _, l := range all {
			sealed, problem := l.Time.UTC().Format(time.RFC3339), ""
			if l.Problem != nil {
				sealed, problem = "", l.Problem.Error()
			}
			objects = append(objects, object("lineage", l.ID, "parent", l.Parent, "continued", !l.Leaf, "epoch", l.Epoch, "time", sealed, "problem", problem))
			rows.add(l.ID, l.Parent, !l.Leaf, nonZero(uint64(l.Epoch)), sealed, problem)
		}
		return out.result(object("lineages", objects), rows.String())
	}
	return command
}
