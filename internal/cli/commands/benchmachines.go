package commands

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/lab/bench"
	"github.com/reprise-grid/reprise/internal/lab/bench/machines"
	"github.com/reprise-grid/reprise/internal/lab/bench/rehearsal"
)

func newBenchMachineCommand() *cobra.Command {
	var (
		options machines.Options
		secret  string
	)
	command := benchCommand(func(ctx context.Context, o bench.Options) (_ *bench.Report, err error) {
		if options.Secret, err = os.ReadFile(secret); err != nil {
			return nil, err
		}
		options.Bench = o
		return machines.Run(ctx, options)
	})
	command.Use, command.Short = "bench-machine FILE", "Play this machine's part in a benchmark on separate machines"
	command.Long = "Run this on every machine, in any order within five minutes, with the same arguments but for --index.\n\n" +
		"Machine 0 founds a new cluster and runs the workload, as `reprise bench` does. Then come the journal nodes, the sites, and a\n" +
		"worker on each that is left; further workers go beside the journal nodes. They use ports 7400 to 7411, and must share their time.\n" +
		"Each leaves its log and its nodes' in --out, where machine 0 adds the report. A node that is killed starts again after 4 s."
	command.Example = "  reprise bench-machine workloads/corvane.json --machines g,j1,j2,j3,w1,w2,w3 --index 4 --secret secret --out run-1 --floor"
	flags := command.Flags()
	flags.StringSliceVar(&options.Hosts, "machines", nil, "the `names` or addresses of all the machines")
	flags.IntVar(&options.Index, "index", 0, "this machine's place among them, from 0")
	flags.StringVar(&secret, "secret", "", "a `FILE` of random bytes that all of them have, and nobody else")
	flags.StringVar(&options.Out, "out", "", "a new `DIR` for the results and logs")
	flags.Lookup("dir").Usage = "keep the nodes' data under `DIR` during the run (default: a temporary folder)"
	flags.Lookup("workers").Usage = "workers (default: one on each machine that is left, and at least 3)"
	flags.Lookup("sites").Usage = "run the providers on `N` of the machines (default: on machine 0)"
	for _, name := range []string{"machines", "index", "secret", "out"} {
		_ = command.MarkFlagRequired(name) // It fails only for an unknown flag.
	}
	oneMachine := []string{"cluster", "stations", "listen", "round-trip", "node-faults", "slow-by", "strike-lane", "strike-zone"}
	for _, name := range oneMachine {
		flags.Lookup(name).Hidden = true
	}
	command.PreRunE = func(*cobra.Command, []string) error {
		if at := slices.IndexFunc(oneMachine, flags.Changed); at >= 0 {
			return fmt.Errorf("--%s is only for `reprise bench`; on separate machines, cause delays and faults yourself, and pass --outside-faults", oneMachine[at])
		}
		return nil
	}
	return command
}

func newBenchRehearsalCommand() *cobra.Command {
	var (
		links rehearsal.Links
		count int
		out   string
	)
	command := &cobra.Command{
		Use:   "bench-rehearsal -- FILE [FLAG]...",
		Short: "Rehearse a benchmark on separate machines on this one",
		Long: "Run `reprise bench-machine FILE FLAG...` for each machine, in network namespaces with slow links between them.\n\n" +
			"The machines share this one's cores, memory and disk. It needs Linux and root.",
		Example: "  reprise bench-rehearsal --machines 9 --out run-1 -- workloads/corvane.json --scale 0.1 --duration 20 --replicas 5 --floor",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if count < 2 || count > rehearsal.MaxMachines || min(links.RoundTrip, links.Jitter) < 0 || links.MbitPerS != 0 && !(links.MbitPerS >= 1) {
				return fmt.Errorf("--machines must be from 2 to %d, --link-mbit 0 or at least 1, and no time negative", rehearsal.MaxMachines)
			}
			dir, err := os.MkdirTemp("", "reprise-rehearsal-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(dir)
			secret := filepath.Join(dir, "secret")
			binary, err := os.Executable()
			if err = errors.Join(err, os.WriteFile(secret, []byte(rand.Text()), 0o600)); err != nil {
				return err
			}
			all := rehearsed(count, binary, append([]string{"bench-machine", "--secret", secret, "--out", out}, args...))
			all[0].Stdout, all[0].Stderr = command.OutOrStdout(), command.ErrOrStderr()
			if err := rehearsal.Run(command.Context(), links, all); err != nil {
				return fmt.Errorf("%w; any logs are in %s", err, out)
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.IntVar(&count, "machines", 7, "how many, with the generator's")
	flags.DurationVar(&links.RoundTrip, "round-trip", 2*time.Millisecond, "the least round trip between two machines")
	flags.DurationVar(&links.Jitter, "jitter", time.Millisecond, "the most that is added to it at random")
	flags.Float64Var(&links.MbitPerS, "link-mbit", 1000, "the Mbit/s that each machine can send, and receive; 0 for no cap")
	flags.StringVar(&out, "out", "", "a new `DIR` for the results and all logs")
	_ = command.MarkFlagRequired("out") // It fails only for an unknown flag.
	return command
}

// rehearsed returns each machine's command. If each took every core for its own, they would stall one another at each collection.
func rehearsed(count int, binary string, args []string) []*exec.Cmd {
	hosts, all := make([]string, count), make([]*exec.Cmd, count)
	for i := range hosts {
		hosts[i] = rehearsal.Address(i).String()
	}
	for i := range all {
		all[i] = exec.Command(binary, slices.Concat(args, []string{"--machines", strings.Join(hosts, ","), "--index", strconv.Itoa(i)})...)
		if i > 0 {
			all[i].Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", max(2, 2*runtime.GOMAXPROCS(0)/count)))
		}
	}
	return all
}
