package commands

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive"
	"github.com/reprise-grid/reprise/internal/history/archive/restore"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/node"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/format"
	"github.com/reprise-grid/reprise/internal/replay"
)

type replayOptions struct {
	withoutCarried, relay bool
	from                  string
	through               uint64
	workers               int
	archive, lineage      string
	on                    []string
	// nodes are those that wrote the archive.
	nodes []*journalpb.JournalNode
}

func newReplayCommand() *cobra.Command {
	o := new(replayOptions)
	command := connected(&cobra.Command{
		Use:   "replay [JOB]",
		Short: "Run a job or the whole grid again, and compare it with the live run",
		Long: "Run a job again from the journal, and compare every record with the digests saved live.\n\n" +
			"Without a job, an operator replays the whole grid on this machine, and checks every\n" +
			"epoch's hash. No device is touched. The exit code is 1 if anything differs.",
		Example: "  reprise replay 7\n  reprise replay --from latest --workers 7 --json\n" +
			"  reprise replay --on 'ssh host1 reprise' --on 'ssh host2 reprise'",
		Args: cobra.MaximumNArgs(1),
	}, func(ctx context.Context, r remote, args []string) error {
		job, err := optionalID("job", args)
		if err != nil {
			return err
		} else if job == 0 {
			return o.replayGrid(ctx, r.printer, operator.History(r.api), origin{Cluster: r.api.Config()})
		}
		for _, name := range []string{"from", "through", "workers", "on", "relay", "without-carried"} {
			if r.command.Flags().Changed(name) {
				return fmt.Errorf("--%s is for a replay of the whole grid; leave out either it or the job", name)
			}
		}
		return replayJob(ctx, r, job)
	})
	online := command.RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		if o.archive == "" && o.lineage != "" {
			return errors.New("--lineage names one of an archive's histories; add --archive, or leave it out")
		} else if o.archive == "" {
			return online(command, args)
		} else if len(args) > 0 {
			return errors.New("--archive replays the whole grid; leave out the job")
		}
		return o.replayArchive(command.Context(), &printer{command})
	}
	flags := command.Flags()
	flags.StringVar(&o.archive, "archive", "", "replay the archive at this `folder or URL`, with no cluster running")
	flags.StringVar(&o.lineage, "lineage", "", "with --archive, the `ID` of the history to replay, if it holds several")
	flags.StringVar(&o.from, "from", "0", "the `checkpoint` to start at: its epoch, \"latest\", or 0 for the beginning")
	flags.Uint64Var(&o.through, "through", 0, "the last `epoch` (default: the latest)")
	flags.IntVar(&o.workers, "workers", 0, "share the jobs among `N` processes (default: among threads, one for each core)")
	// Shows that the journal's inputs alone give every hash. Off, as the grid then cannot run ahead on predictions, which are checked
	// anyway: set it for an audit. It is a check, with no gain to measure (journal/replay.md).
	flags.BoolVar(&o.withoutCarried, "without-carried", false, "read no carried bytes, not even to run ahead")
	flags.StringArrayVar(&o.on, "on", nil, "share the jobs among machines, each named by the `command` that runs reprise there; repeat it for each")
	// Lets machines replay with no token and no route to the history: set it for those. Off, as all inputs then pass through this
	// process, which took 22.5 s of CPU against 7.2 s for 45 s of corvane. That cost is measured, and no gain (journal/replay.md).
	flags.BoolVar(&o.relay, "relay", false, "with --on, read the history here and pass it on, for machines that cannot reach it or must not get your token")
	command.MarkFlagsMutuallyExclusive("on", "workers")
	return command
}

func replayJob(ctx context.Context, r remote, job uint64) error {
	began := time.Now()
	progress, end := r.progress("epochs verified")
	verdict, err := r.api.ReplayJob(ctx, job, func(p *reprisev1.ReplayJobResponse) { progress(p.EpochsVerified, p.EpochsTotal) })
	if end(); err != nil {
		return err
	}
	v := replayVerdict{subject: fmt.Sprintf("Job %d", job), verified: verdict.EpochsVerified, total: verdict.EpochsTotal, hash: verdict.Hash, began: began, basis: verdict.Basis}
	if len(verdict.Divergences) > 0 {
		v.divergence = verdict.Divergences[0]
	}
	return r.showVerdict(object("job", job), "", v)
}

func (o *replayOptions) replayArchive(ctx context.Context, out *printer) error {
	if err := archive.CheckLocation(o.archive); err != nil {
		return err
	}
	archived, release, err := openArchive(ctx, o.archive, &historypb.Origin{Lineage: o.lineage})
	if err != nil {
		return err
	}
	defer release() //nolint:errcheck // The verdict stands.
	// Whoever asks for a stretch need not wait for all the rest to be read.
	if o.through == 0 && o.from == "0" {
		if givenUp, err := checkArchive(ctx, archived); err != nil {
			return err
		} else if givenUp != nil {
			fmt.Fprint(out.command.ErrOrStderr(), "A restore from this archive would need --partial. ", givenUp)
		}
	}
	if o.through == 0 {
		o.through = uint64(archived.End)
	}
	o.nodes = archived.Topology.GetNodes()
	return o.replayGrid(ctx, out, archived.Source(), origin{Archive: archived.Archive().Location(), At: archived.At})
}

func checkArchive(ctx context.Context, archived *keeper.Archived) (*restore.GivenUp, error) {
	scratch, err := os.MkdirTemp("", "reprise-check-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	dir, err := disk.OpenDir(scratch)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return restore.Check(ctx, archived, dir)
}

func (o *replayOptions) replayGrid(ctx context.Context, out *printer, src history.Source, where origin) error {
	node.PaceCollector(ctx)
	began := time.Now()
	options, err := o.placement(out.command.Flags().Changed("workers"))
	if err != nil {
		return err
	}
	if options.WithoutCarried = o.withoutCarried; len(o.on) > 0 && !o.relay {
		if options.Origin, err = json.Marshal(where); err != nil {
			return err
		}
	}
	head, err := src.Head(ctx)
	if err != nil {
		return err
	}
	from, err := o.checkpoint(ctx, src, head.Horizon)
	if err != nil {
		return err
	}
	// A checkpoint that was just taken has no hash after it yet, and a replay of nothing proves nothing.
	through := cmp.Or(model.Epoch(o.through), max(head.Chained, from+1))
	if o.through != 0 && (through <= from || through > head.Chained) {
		return fmt.Errorf("the last epoch, %d, must be after the checkpoint at %d, and hashes are saved only through %d", through, from, head.Chained)
	}
	progress, end := out.progress("epochs verified")
	options.From, options.Through, options.Progress, options.Nodes = from, through, progress, o.nodes
	report, err := replay.Grid(ctx, src, options)
	if end(); err != nil {
		return err
	}
	if report.From != from {
		fmt.Fprintf(out.command.ErrOrStderr(), "The checkpoint at epoch %d is lost or damaged, so the replay began at epoch %d.\n", from, report.From)
	}
	subject := fmt.Sprintf("The grid, from epoch %d through %d on %d workers", report.From, report.Through, options.Workers)
	return out.showVerdict(object("from_epoch", report.From, "through_epoch", report.Through, "workers", options.Workers,
		"logical_seconds", report.LogicalTime.Seconds(), "stretches", report.Stretches, "direct_bytes", report.DirectBytes), "", verdictOf(subject, report, began))
}

// placement says where the cells run. Threads are the default, since they need about half the processor time.
func (o *replayOptions) placement(inProcesses bool) (replay.Options, error) {
	if len(o.on) > 0 {
		options := replay.Options{Workers: len(o.on)}
		for _, command := range o.on {
			if strings.TrimSpace(command) == "" {
				return options, errors.New("--on needs a command, such as 'ssh HOST reprise'")
			}
			options.Machines = append(options.Machines, replay.Process([]string{"sh", "-c", "exec " + command + " " + replayWorkerCommand}))
		}
		return options, nil
	} else if !inProcesses {
		return replay.Options{Workers: runtime.GOMAXPROCS(0)}, nil
	} else if o.workers < 1 || o.workers > replay.MaxWorkers {
		return replay.Options{}, fmt.Errorf("--workers must be from 1 to %d", replay.MaxWorkers)
	}
	binary, err := os.Executable()
	return replay.Options{Workers: o.workers, Command: []string{binary, replayWorkerCommand}}, err
}

// checkpoint resolves --from.
func (o *replayOptions) checkpoint(ctx context.Context, src history.Source, horizon model.Epoch) (model.Epoch, error) {
	if o.from == "latest" {
		return history.CheckpointBefore(ctx, src, model.Epoch(math.MaxUint64))
	}
	wanted, err := strconv.ParseUint(o.from, 10, 63)
	if err != nil {
		return 0, fmt.Errorf("--from %q is neither an epoch nor \"latest\"; `reprise checkpoint --list` lists the epochs", o.from)
	} else if wanted == 0 {
		return horizon, nil
	}
	from, err := history.CheckpointBefore(ctx, src, model.Epoch(wanted+1))
	if err == nil && uint64(from) != wanted {
		err = fmt.Errorf("no checkpoint at epoch %d is kept for replay; use --from %d, or choose one from `reprise checkpoint --list`", wanted, from)
	}
	return from, err
}

// replayVerdict is the outcome of any replay.
type replayVerdict struct {
	subject         string
	verified, total uint64
	hash            []byte
	divergence      *reprisev1.Divergence
	began           time.Time
	basis           *reprisev1.Basis
}

func verdictOf(subject string, report *replay.Report, began time.Time) replayVerdict {
	return replayVerdict{subject, report.EpochsVerified, uint64(report.Through - report.From), report.Hash[:], report.Divergence, began, nil}
}

// showVerdict prints a verdict after what the command has to say itself, and fails on a divergence.
func (p *printer) showVerdict(report format.Object, text string, v replayVerdict) error {
	elapsed := time.Since(v.began).Round(time.Millisecond)
	report = append(report, object("epochs_verified", v.verified, "epochs_total", v.total, "divergences", 0, "first_divergence", nil,
		"hash", hex.EncodeToString(v.hash), "seconds", elapsed.Seconds())...)
	if v.basis != nil {
		report = report.With("basis", format.Message(v.basis))
	}
	d := v.divergence
	if d == nil {
		return p.result(report, fmt.Sprintf("%s%s: all %d epochs match, in %v.\nhash %x\n%s", text, v.subject, v.verified, elapsed, v.hash, describeBasis(v.basis)))
	}
	machine, selector := fmt.Sprintf("job %d, part %d", d.Job, d.Part), strconv.FormatUint(d.Job, 10)
	if d.Job == 0 {
		machine, selector = "the grid", "--grid-only"
	}
	text += fmt.Sprintf("%s: %d epochs match, and then record %d of %s differs.\nrecorded  %s\nreplayed  %s",
		v.subject, v.verified, d.Index, machine, format.Text(d.Recorded), format.Text(d.Replayed))
	return errors.Join(p.result(report.With("divergences", 1).With("first_divergence", format.Message(d)), text),
		fmt.Errorf("the replay diverges in epoch %d; `reprise logs %s --from %d --through %d` lists what was recorded", d.Epoch, selector, d.Epoch, d.Epoch))
}

func newCheckpointCommand() *cobra.Command {
	var list bool
	command := connected(&cobra.Command{
		Use:     "checkpoint",
		Short:   "Take a checkpoint of the whole grid, or list them",
		Long:    "Take a checkpoint of the whole grid, and print its epoch once a replay can start from it. Operators only.",
		Example: "  reprise replay --from $(reprise checkpoint)\n  reprise checkpoint --list",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, r remote, _ []string) error {
		if !list {
			epoch, err := operator.Checkpoint(ctx, r.api)
			if err != nil {
				return err
			}
			return r.result(object("epoch", epoch), fmt.Sprint(epoch))
		}
		epochs, err := operator.History(r.api).Checkpoints(ctx)
		if err != nil {
			return err
		}
		rows := newTable("EPOCH")
		for _, epoch := range epochs {
			rows.add(epoch)
		}
		return r.result(object("checkpoints", append([]model.Epoch{}, epochs...)), rows.String())
	})
	// Shows where a replay can start, and changes nothing. Off, as the command is for taking a checkpoint: set it to choose replay's
	// --from. Gain not measured (journal/cli.md).
	command.Flags().BoolVar(&list, "list", false, "list the checkpoints instead of taking one")
	return command
}
