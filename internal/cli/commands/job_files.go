package commands

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/platform/format"
	"github.com/reprise-grid/reprise/internal/script"
)

type filesOptions struct{ out outputFile }

func newFilesCommand() *cobra.Command {
	o := new(filesOptions)
	command := connected(&cobra.Command{
		Use:   "files JOB [NAME...] [--out FOLDER]",
		Short: "List a script's inputs and outputs, or fetch them",
		Long: "List the files of a Python script's job: its source, its inputs, and the outputs that it saved or left on a runner.\n\n" +
			"With --out, fetch the files that you name, or else all outputs. Each is checked against its hash in the journal.",
		Example: "  reprise files 12\n  reprise files 12 --out results\n  reprise files 12 fit.csv --out - | head",
		Args:    cobra.MinimumNArgs(1),
	}, forJob(o.run))
	o.out.addFlags(command, "the `FOLDER` to write them to, or - for standard output")
	return command
}

// jobFile is one with what it is to its job.
type jobFile struct {
	*reprisev1.ScriptFile
	role string
}

// filesOf lists outputs first, so that a name which an input has too means the output.
func filesOf(s *reprisev1.Script) (all []jobFile) {
	for _, file := range s.Outputs {
		all = append(all, jobFile{file, "output"})
	}
	for _, file := range s.Files {
		if file.Input {
			all = append(all, jobFile{file, "input"})
		} else {
			all = append(all, jobFile{file, "source"})
		}
	}
	return all
}

func (o *filesOptions) run(ctx context.Context, r remote, job uint64, names []string) error {
	summary, err := r.api.Script(ctx, job)
	if err != nil {
		return err
	}
	all := filesOf(summary)
	var chosen []jobFile
	for _, name := range names {
		at := slices.IndexFunc(all, func(f jobFile) bool { return f.Name == name })
		if at < 0 {
			return fmt.Errorf("job %d has no file %q; `reprise files %d` lists them", job, name, job)
		}
		chosen = append(chosen, all[at])
	}
	if len(names) == 0 {
		if chosen = all; o.out.path != "" {
			chosen = all[:len(summary.Outputs)]
		}
	}
	if o.out.path != "" {
		if err := o.fetch(ctx, r, job, chosen); err != nil || o.out.path == "-" {
			return err
		}
	}
	text, listed := newTable("NAME", "ROLE", "BYTES", "SHA-256"), []format.Object{}
	for _, f := range chosen {
		text.add(f.Name, f.role, f.Size, f.Sha256)
		listed = append(listed, object("name", f.Name, "role", f.role, "size", f.Size, "sha256", f.Sha256))
	}
	return r.result(object("job", job, "files", listed), text.String())
}

func (o *filesOptions) fetch(ctx context.Context, r remote, job uint64, files []jobFile) error {
	if len(files) == 0 {
		return fmt.Errorf("job %d has saved no outputs; name an input to fetch that", job)
	} else if o.out.path == "-" && (len(files) > 1 || r.json()) {
		return errors.New("standard output takes one file and nothing else; name one, and leave out --json")
	}
	report, end := r.bar("fetched")
	defer end()
	meter := &script.Meter{Report: report}
	for _, f := range files {
		if meter.Total += f.Size; !filepath.IsLocal(f.Name) {
			return fmt.Errorf("the file %q would lie outside its folder", f.Name)
		}
	}
	if stdout := r.command.OutOrStdout(); o.out.path == "-" {
		return r.api.Download(ctx, job, files[0].Sha256, io.MultiWriter(tame(stdout, stdout), meter))
	}
	var refused error
	for _, f := range files {
		target := outputFile{filepath.Join(o.out.path, f.Name), o.out.force}
		err := os.MkdirAll(filepath.Dir(target.path), 0o777)
		if err == nil {
			err = target.write(func(to *os.File) error { return r.api.Download(ctx, job, f.Sha256, io.MultiWriter(to, meter)) })
		}
		if connect.CodeOf(err) == connect.CodePermissionDenied { // The others may be shared.
			refused = errors.Join(refused, fmt.Errorf("%q is not fetched: %w", f.Name, err))
		} else if err != nil {
			return err
		}
	}
	return refused
}

// bar is progress for bytes that are being "saved", for example.
func (p *printer) bar(what string) (report func(done, total uint64), end func()) {
	return p.showProgress(func(done, total uint64) string {
		total = max(total, done, 1)
		return fmt.Sprintf("%s %d of %d MiB %s (%d%%)", drawBar(done, total), done>>20, total>>20, what, 100*done/total)
	})
}

func drawBar(done, total uint64) string {
	const width = 30
	return fmt.Sprintf("[%-*s]", width, strings.Repeat("#", int(width*done/total)))
}
