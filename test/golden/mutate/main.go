// Command mutate shows that the corpus catches changed rules. It changes one number of the
// VM, the cell or the grid at a time, builds that, and plays the corpus. From the project's root:
//
//	go run ./test/golden/mutate [-only PATTERN] [-jobs N]
//
// Each number is raised by 1, doubled and halved, until the corpus notices. The command fails
// if one survives all three. It skips those in survivors.txt, which says why no tape can notice them.
package main

import (
	"context"
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/test/golden/tape"
)

const (
	corpora = "test/golden/testdata/corpus/*.tar.zst"
	// playLimit ends a mutant that loops. It counts as caught, as the tests would hang too.
	playLimit = 5 * time.Minute
)

// changes are tried in turn.
var changes = []string{"+ 1", "* 2", "/ 2"}

//go:embed survivors.txt
var survivors string

func main() {
	only := flag.String("only", "", "try only the numbers whose names match")
	jobs := flag.Int("jobs", max(1, runtime.NumCPU()/2), "how many to try at once")
	// Checks one mutant. Off, as a plain run makes the mutants, and sets this for each. Gain not measured (journal/changing-rules.md).
	play := flag.Bool("play", false, "play the corpus with this build, and stop at the first difference")
	flag.Parse()
	log.SetFlags(0)
	var err error
	if *play {
		err = playCorpus()
	} else {
		err = tryAll(regexp.MustCompile(*only), *jobs)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// playCorpus takes the oldest version first, and in each, the light tapes.
func playCorpus() error {
	files, err := filepath.Glob(corpora)
	if len(files) == 0 {
		return errors.Join(errors.New("no corpus was found; run this from the project's root"), err)
	}
	for _, file := range files {
		tapes, err := tape.ReadCorpus(file)
		if err != nil {
			return err
		}
		light := slices.DeleteFunc(slices.Clone(tapes), tape.Tape.Heavy)
		for _, t := range append(light, slices.DeleteFunc(tapes, func(t tape.Tape) bool { return !t.Heavy() })...) {
			if err := t.Check(tape.Manner{Restored: !t.Heavy()}); err != nil {
				return fmt.Errorf("%s/%w", strings.TrimSuffix(filepath.Base(file), ".tar.zst"), err)
			}
		}
	}
	return nil
}

func tryAll(only *regexp.Regexp, jobs int) error {
	mutants, err := findMutants()
	if err != nil {
		return err
	}
	work, err := os.MkdirTemp("", "mutate-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(work)
	if caughtBy, err := try(work, mutants[0], "+ 0"); err != nil || caughtBy != "" {
		return fmt.Errorf("the corpus fails with nothing changed: %s (%w)", caughtBy, err)
	}

	var group errgroup.Group
	var mu sync.Mutex
	counts := map[string]int{}
	group.SetLimit(jobs)
	for _, m := range slices.DeleteFunc(mutants, func(m mutant) bool { return !only.MatchString(m.name) }) {
		group.Go(func() error {
			verdict, detail := judge(work, m)
			mu.Lock()
			defer mu.Unlock()
			counts[verdict]++
			fmt.Printf("%-14s %-34s %s\n", verdict, m.name, detail)
			return nil
		})
	}
	_ = group.Wait() // none returns an error
	fmt.Println(counts)
	if counts["SURVIVED"] > 0 {
		return fmt.Errorf("%d survivors are not explained", counts["SURVIVED"])
	}
	return nil
}

func judge(work string, m mutant) (verdict, detail string) {
	for line := range strings.Lines(survivors) {
		if names, reason, _ := strings.Cut(line, ":"); slices.Contains(strings.Fields(names), m.name) {
			return "explained", strings.TrimSpace(reason)
		}
	}
	verdict = "cannot build"
	for _, change := range changes {
		if caughtBy, err := try(work, m, change); caughtBy != "" {
			return "caught " + change, caughtBy
		} else if err == nil {
			verdict = "SURVIVED"
		}
	}
	return verdict, fmt.Sprintf("%s:%d", m.file, 1+strings.Count(string(m.source[:m.start]), "\n"))
}

// try returns what caught a mutant, or "" if nothing did. An error means that it could not be built.
func try(work string, m mutant, change string) (caughtBy string, err error) {
	folder, err := os.MkdirTemp(work, "")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(folder)
	source, overlay, binary := filepath.Join(folder, "mutant.go"), filepath.Join(folder, "overlay.json"), filepath.Join(folder, "mutant")
	if err := os.WriteFile(source, m.with(change), 0o600); err != nil {
		return "", err
	}
	if err := os.WriteFile(overlay, fmt.Appendf(nil, `{"Replace": {%q: %q}}`, m.file, source), 0o600); err != nil {
		return "", err
	}
	build := exec.Command("go", "build", "-overlay", overlay, "-ldflags", "-s -w", "-o", binary, "./test/golden/mutate")
	// Mutants would fill the user's cache with gigabytes.
	build.Env = append(os.Environ(), "GOCACHE="+filepath.Join(work, "cache"))
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, output)
	}
	ctx, cancel := context.WithTimeout(context.Background(), playLimit)
	defer cancel()
	if output, err := exec.CommandContext(ctx, binary, "-play").CombinedOutput(); err != nil {
		first, _, _ := strings.Cut(string(output), "\n")
		caughtBy = fmt.Sprintf("%.90s (%v)", first, err)
	}
	return caughtBy, nil
}
