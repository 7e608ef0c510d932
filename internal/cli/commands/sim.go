package commands

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/lab/lineages"
	"github.com/reprise-grid/reprise/internal/lab/sim"
)

type simReport struct {
	Seeds      int             `json:"seeds"`
	Violations int             `json:"violations"`
	Details    []sim.Violation `json:"details,omitempty"`
	sim.Coverage
	Lineages map[string]int `json:"lineages"`
}

func newSimCommand() *cobra.Command {
	var (
		first                         uint64
		count                         int
		verbose, asJSON, onlyLineages bool
	)
	command := &cobra.Command{
		Use:   "sim",
		Short: "Run whole clusters through seeded faults, and check the five promises",
		Long: "Run whole clusters through seeded faults on a fake clock, network and disk, and check the five promises.\n\n" +
			"Each seed also takes a cluster through recoveries and restores, and checks that its histories stay apart.\n" +
			"One seed always gives the same run.",
		Example: "  reprise sim --seeds 1000\n  reprise sim --first-seed 113 --seeds 1 --verbose",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if count < 1 || verbose && count > 1 {
				return errors.New("--seeds must be at least 1, and exactly 1 with --verbose")
			}
			var summary sim.Summary
			if !onlyLineages {
				summary = runSeeds(command, first, count, verbose)
			}
			histories := runLineages(command, first, count, verbose)
			for _, v := range histories.Violations {
				summary.Violations = append(summary.Violations, sim.Violation{Seed: v.Seed, Promise: sim.Promise(v.Rule), Detail: v.Detail})
			}
			for _, v := range summary.Violations {
				fmt.Fprintf(command.ErrOrStderr(), "seed %d breaks %s: %s\n", v.Seed, v.Promise, v.Detail)
			}
			report := simReport{max(summary.Seeds, histories.Seeds), len(summary.Violations), summary.Violations, summary.Coverage, histories.Coverage}
			if !asJSON {
				fmt.Fprintf(command.OutOrStdout(), "%d seeds, %d node faults, %d inputs checked, %d epochs replayed, %d recoveries, %d restores: %d violations\n",
					report.Seeds, report.Faults, report.Inputs, report.Epochs, report.Lineages["recoveries"], report.Lineages["restores"], report.Violations)
			} else if err := json.NewEncoder(command.OutOrStdout()).Encode(report); err != nil {
				return err
			}
			if report.Violations > 0 {
				return fmt.Errorf("a promise was broken; see how with `reprise sim --first-seed %d --seeds 1 --verbose`", report.Details[0].Seed)
			}
			return command.Context().Err()
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&first, "first-seed", 1, "the first seed")
	flags.IntVar(&count, "seeds", 100, "how many seeds to run")
	// Shows what a seed did. Off, as a sweep would drown in logs: set it to study one seed. Gain not measured (journal/simulator.md).
	flags.BoolVar(&verbose, "verbose", false, "show one seed's faults and its nodes' logs")
	// Makes a seed many times cheaper. Off, as the five promises then go unchecked: set it to sweep a change to recovery (journal/lineage-generator.md).
	flags.BoolVar(&onlyLineages, "only-lineages", false, "run only the recoveries and restores of each seed")
	// For scripts, and off for people. Gain not measured (journal/cli.md).
	flags.BoolVar(&asJSON, "json", false, "print one JSON object")
	return command
}

func runSeeds(command *cobra.Command, first uint64, count int, verbose bool) sim.Summary {
	if verbose {
		result := sim.Run(first, seedLog(command))
		return sim.Summary{Seeds: 1, Violations: result.Violations, Coverage: result.Coverage}
	}
	const progressEvery = 5 * time.Second
	next := time.Now().Add(progressEvery)
	return sim.RunSeeds(command.Context(), first, count, func(so sim.Summary) {
		if time.Now().After(next) {
			next = time.Now().Add(progressEvery)
			fmt.Fprintf(command.ErrOrStderr(), "%d of %d seeds, %d violations\n", so.Seeds, count, len(so.Violations))
		}
	})
}

func runLineages(command *cobra.Command, first uint64, count int, verbose bool) lineages.Summary {
	if verbose {
		return lineages.Run(command.Context(), first, seedLog(command))
	}
	return lineages.RunSeeds(command.Context(), first, count)
}

func seedLog(command *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
}
