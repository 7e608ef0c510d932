package commands

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/format"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/internal/replay"
	"github.com/reprise-grid/reprise/internal/replay/evidence"
	"github.com/reprise-grid/reprise/internal/script/record"
)

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check an evidence file's signature, and replay its job offline",
		Long: "Check that a cluster signed an evidence file, and replay its job against the digests saved live.\n\n" +
			"No cluster is contacted. The key to trust comes from --key, or else from the client configuration,\n" +
			"and never from the file. The exit code is 1 if any byte was changed or any record differs,\n" +
			"if a faulty worker touched the job, or if the file lacks a job whose result it rests on.",
		Example: "  reprise verify vqe.evidence\n  reprise verify vqe.evidence --key \"$(jq -r .cluster_key client.json)\"",
		Args:    cobra.ExactArgs(1),
	}
	configFlag(command)
	keyFlag(command)
	// Lets the rest of a file be relied on. Off, as a result that was taken from a missing job is not proved: set it if you trust those
	// results. It has no gain to measure (journal/studies.md).
	partial := command.Flags().Bool("partial", false, "accept a file that lacks some of the jobs whose results it rests on")
	out := newPrinter(command)
	command.RunE = func(_ *cobra.Command, args []string) error {
		began := time.Now()
		verdict, err := out.verify(args[0], nil)
		if err != nil {
			return err
		}
		verdict.Job = record.WithOwnError(verdict.Job)
		text := describeJob(verdict.Job)
		text.detail("program", fmt.Sprintf("%x", verdict.Job.ProgramHash))
		if m := record.ManifestOf(verdict.Job.Spec); m != nil {
			for _, file := range m.Files {
				text.add("file", file.SHA256+"  "+file.Name)
			}
		}
		for _, name := range slices.Sorted(maps.Keys(verdict.Outputs)) {
			text.add("output", verdict.Outputs[name].SHA256+"  "+name)
		}
		if !client.Final(verdict.Job.State) {
			text.detail("covers", fmt.Sprintf("only the run through epoch %d", verdict.Through))
		}
		enough := *partial || len(verdict.Missing) == 0
		report := format.Message(verdict.Job).With("verified", enough && verdict.Divergence == nil && verdict.Job.Mismatch == nil).With("through_epoch", verdict.Through)
		if len(verdict.Outputs) > 0 {
			report = report.With("outputs", verdict.Outputs)
		}
		if verdict.Earlier+len(verdict.Missing) > 0 {
			report = report.With("earlier_jobs", verdict.Earlier).With("missing_jobs", append([]uint64{}, verdict.Missing...))
			text.detail("rests on", fmt.Sprintf("%d earlier jobs, which were replayed too, and returned what was taken from them", verdict.Earlier))
		}
		if len(verdict.Missing) > 0 {
			text.detail("not proved", fmt.Sprintf("the results of %d jobs that the file lacks, first job %d", len(verdict.Missing), verdict.Missing[0]))
		}
		replayed := verdictOf("The replay", verdict.Report, began)
		replayed.basis = record.ReplayBasis(verdict.Job)
		err = out.showVerdict(report, text.String()+"\nThe signature is the cluster's.\n", replayed)
		if verdict.Job.Mismatch != nil {
			err = errors.Join(err, fmt.Errorf("%s is not verified: %s", args[0], untrusted(verdict.Job)))
		}
		if !enough {
			err = errors.Join(err, fmt.Errorf("%s is not verified: it lacks job %d, which had expired or which the exporter could not read; --partial accepts that", args[0], verdict.Missing[0]))
		}
		return err
	}
	return command
}

func keyFlag(command *cobra.Command) {
	command.Flags().String("key", "", "for an evidence file, the cluster's public key, as cluster_key in client.json gives it")
}

// verify checks an evidence file against the keys that --key or --config give. watch may be nil.
func (p *printer) verify(path string, watch func(model.CellID) replay.Watcher) (verdict *evidence.Verdict, err error) {
	key, config := p.command.Flag("key"), p.command.Flag("config")
	keys, err := trustedKeys(key.Changed, key.Value.String(), config.Value.String())
	if err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	progress, end := p.progress("epochs verified")
	for _, key := range keys {
		if verdict, err = evidence.Watch(p.command.Context(), file, info.Size(), key, progress, watch); !errors.Is(err, evidence.ErrSignature) {
			break
		}
	}
	if end(); err != nil {
		return nil, fmt.Errorf("%s is not verified: %w", path, err)
	}
	return verdict, nil
}

func trustedKeys(given bool, text, configPath string) ([]ed25519.PublicKey, error) {
	if given {
		key, err := pki.ParseClusterKey(text)
		return []ed25519.PublicKey{key}, err
	}
	config, err := loadClientConfig(configPath)
	if err == nil && len(config.ClusterKey) == 0 {
		err = errors.New("the client configuration has no cluster_key")
	}
	if err != nil {
		return nil, fmt.Errorf("there is no key to trust; pass the cluster's with --key, or mend this: %w", err)
	}
	return config.ClusterKeys(), nil
}
