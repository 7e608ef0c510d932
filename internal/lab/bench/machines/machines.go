package machines

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/reprise-grid/reprise/internal/lab/bench"
)

// patience is how long machines have to check in, and then again to found the cluster.
const patience = 5 * time.Minute

// Options are the same on every machine, but for Index.
type Options struct {
	Hosts  []string
	Index  int
	Secret []byte
	// Out takes this machine's results and logs. No two machines' files have the same name.
	Out string
	// Bench has the cluster's shape. Its Dir is the folder on whose disk the nodes' data lies during the run.
	Bench bench.Options
}

type machine struct {
	Options
	plan  Plan
	trust *tls.Config
	// dir is the cluster's folder.
	dir string
}

// Run plays one machine's part. Only machine 0 returns a report.
func Run(ctx context.Context, o Options) (report *bench.Report, err error) {
	m, shape := &machine{Options: o}, o.Bench.Shape
	if m.plan, err = NewPlan(o.Hosts, shape.Journals, shape.Replicas, o.Bench.Sites, shape.Workers); err != nil {
		return nil, err
	} else if o.Index < 0 || o.Index >= len(o.Hosts) {
		return nil, fmt.Errorf("--index must be from 0 to %d", len(o.Hosts)-1)
	} else if m.trust, err = trust(o.Secret); err != nil {
		return nil, err
	}
	log, err := m.openLog()
	if err != nil {
		return nil, err
	}
	defer log.Close()
	defer func() {
		if err != nil {
			fmt.Fprintln(stamped{log}, "failed:", err)
		}
	}()
	m.Bench.Progress = io.MultiWriter(stamped{log}, o.Bench.Progress)
	if o.Bench.Dir != "" {
		if err := os.MkdirAll(o.Bench.Dir, 0o755); err != nil {
			return nil, err
		}
	}
	if m.dir, err = os.MkdirTemp(o.Bench.Dir, "reprise-bench-"); err != nil {
		return nil, err
	}
	defer os.RemoveAll(m.dir)
	if o.Index == 0 {
		return m.lead(ctx)
	}
	return nil, m.follow(ctx)
}

func (m *machine) openLog() (log *os.File, err error) {
	if m.Out, err = filepath.Abs(m.Out); err == nil {
		err = os.MkdirAll(m.Out, 0o755)
	}
	if err == nil {
		log, err = os.OpenFile(filepath.Join(m.Out, fmt.Sprintf("machine-%d.log", m.Index)), os.O_CREATE|os.O_EXCL|os.O_WRONLY|os.O_APPEND, 0o644)
	}
	if errors.Is(err, os.ErrExist) {
		return nil, fmt.Errorf("%s has the results of an earlier run; give each run its own --out", m.Out)
	}
	return log, err
}

func (m *machine) say(format string, args ...any) {
	fmt.Fprintf(m.Bench.Progress, format+"\n", args...)
}

// stamped puts the time before each whole line that is written at once, so that the nodes' logs can be matched with it.
type stamped struct{ io.Writer }

func (s stamped) Write(text []byte) (int, error) {
	if len(text) < 2 || text[len(text)-1] != '\n' {
		return s.Writer.Write(text)
	}
	_, err := fmt.Fprintf(s.Writer, "%s %s", time.Now().UTC().Format("15:04:05.000"), text)
	return len(text), err
}
