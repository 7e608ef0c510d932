package archive

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// The notices of amendments are like a Board's, but may be many. So they lie in a folder for each lineage, and
// a lineage reads only those of the others, until it has noted in its own that it has heeded them.
const amendmentsFolder = "amendments/"

// knowsPrefix and another lineage name the note that a lineage has at some time heeded that one's.
const knowsPrefix = "knows-"

// amendmentName matches such a note, or a job's time of submission and a checksum, and no temporary file.
var amendmentName = regexp.MustCompile(`^(\d+|knows)-([0-9a-f]{16}|root)$`)

// Amendment is the notice of a change to a job that must outlast a recovery.
type Amendment struct {
	// Submitted tells the job from one that another history gave the same id.
	Submitted uint64
	// Change has the job's revision after it.
	Change *reprisev1.AmendJobRequest
	// Date is nil if the poster could not tell one.
	Date *historypb.NoticeDate
	// A reader is told whose it is, whether that is an ancestor, and whether its line of descent has yet to heed that lineage.
	Lineage            string
	Ancestor, Unheeded bool
}

// PostAmendments writes notices for the archive's reader, and calls posted with the index of each that is there.
func (a *Archive) PostAmendments(ctx context.Context, notices []Amendment, posted func(int)) error {
	ctx = store.Steady(ctx)
	if standing, err := a.readersStanding(ctx); !standing.Named {
		return cmp.Or(err, history.ErrBehind)
	}
	var steps []func() error
	for i, n := range notices {
		key := fmt.Sprintf("%s%s/%d-%016x", amendmentsFolder, a.Lineage(), n.Submitted, model.Checksum(model.Marshal(n.Change)))
		dated := proto.CloneOf(n.Change)
		dated.ProtoReflect().SetUnknown(model.Marshal(n.Date))
		steps = append(steps, func() error {
			err := a.ensureMessage(ctx, key, dated, new(reprisev1.AmendJobRequest))
			if err == nil {
				posted(i)
			}
			return err
		})
	}
	return a.togetherUpTo(NoticesAtOnce, steps)
}

// readersStanding is Belongs for the archive's reader, once that knows its lineage.
func (a *Archive) readersStanding(ctx context.Context) (Standing, error) {
	if a.reader == nil {
		return Standing{}, nil
	} else if a.reader.Blank() {
		return Standing{}, history.ErrBehind
	}
	return a.Belongs(ctx, a.reader)
}

// HeedAmendments calls heed with the notices of other lineages, unless it has succeeded with just those before, at any node.
// done tells heed whether it has by now.
func (a *Archive) HeedAmendments(ctx context.Context, heed func(notices []Amendment, done func() bool) error) error {
	ctx = store.Steady(ctx)
	if _, err := a.readersStanding(ctx); err != nil {
		return err
	}
	keys, err := a.amendmentKeys(ctx)
	line, known := a.line(), map[string]bool{}
	keys = slices.DeleteFunc(keys, func(key string) bool {
		other, isNote := strings.CutPrefix(path.Base(key), knowsPrefix)
		if isNote && slices.Contains(line, posterOf(key)) {
			known[other] = true
		}
		return isNote || posterOf(key) == a.Lineage()
	})
	if len(keys) == 0 {
		return err
	}
	heeded := fmt.Sprintf("%s%s/heeded-%016x", amendmentsFolder, a.Lineage(), model.Checksum([]byte(strings.Join(keys, " "))))
	done := func() bool {
		_, err := a.store.Written(ctx, heeded)
		return err == nil
	}
	if done() {
		return nil
	}
	notices, steps := make([]Amendment, len(keys)), make([]func() error, len(keys))
	for i, key := range keys {
		steps[i] = func() error {
			submitted, _ := leadingNumber(path.Base(key))
			poster := posterOf(key)
			n := &notices[i]
			*n = Amendment{Submitted: submitted, Change: new(reprisev1.AmendJobRequest), Lineage: poster, Ancestor: slices.Contains(line, poster), Unheeded: line != nil && !known[poster]}
			if err := a.readMessage(ctx, key, n.Change); IsLoss(err) {
				slog.Warn("the notice of an unshare or a hold cannot be read; repeat any that this history may have lost", "object", key)
			} else if err != nil {
				return a.unreadable(err)
			}
			if date := new(historypb.NoticeDate); proto.Unmarshal(n.Change.ProtoReflect().GetUnknown(), date) == nil && date.Epoch > 0 {
				n.Date = date
			}
			return nil
		}
	}
	if err := a.together(steps); err != nil {
		return err
	}
	notices = slices.DeleteFunc(notices, func(n Amendment) bool { return n.Change.Job == 0 })
	if err := heed(notices, done); err != nil || line == nil {
		return err
	}
	// Without these notes they are only heeded again.
	for _, key := range slices.CompactFunc(slices.Clone(keys), func(a, b string) bool { return posterOf(a) == posterOf(b) }) {
		_ = a.mark(ctx, path.Join(amendmentsFolder, a.Lineage(), knowsPrefix+posterOf(key)))
	}
	if len(notices) == len(keys) {
		_ = a.mark(ctx, heeded)
	}
	return nil
}

func posterOf(key string) string { return path.Base(path.Dir(key)) }

// line returns the reader's lineage and its ancestors, or nil if the node has yet to learn those.
func (a *Archive) line() []string {
	if a.reader == nil || a.reader.Origin() == nil {
		return nil
	}
	line := []string{a.Lineage()}
	for origin := a.reader.Origin(); origin != nil; origin = origin.Before {
		for _, ancestor := range append([]string{origin.Lineage}, origin.Ended...) {
			line = append(line, LineageOf(&journalpb.ClusterName{Lineage: ancestor}))
		}
	}
	return line
}

// amendmentKeys lists the notices and notes of all lineages, in order.
func (a *Archive) amendmentKeys(ctx context.Context) (keys []string, _ error) {
	lineages, err := a.list(ctx, amendmentsFolder)
	for _, lineage := range lineages {
		if lineage != Root && !isDrawn(lineage) {
			continue
		}
		names, err := a.list(ctx, amendmentsFolder+lineage+"/")
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if amendmentName.MatchString(name) {
				keys = append(keys, path.Join(amendmentsFolder, lineage, name))
			}
		}
	}
	slices.Sort(keys)
	return keys, err
}

// InheritAmendments copies the notices of the archive that a cluster is restored from.
func (a *Archive) InheritAmendments(ctx context.Context, from *Archive) error {
	keys, err := from.amendmentKeys(ctx)
	if err != nil {
		return err
	}
	var steps []func() error
	for _, key := range keys {
		steps = append(steps, func() error { return a.copyObject(ctx, from, key, key) })
	}
	return a.together(steps)
}
