package archive

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	// Root is the lineage of all that earlier releases wrote. Its objects have no prefix.
	Root = "root"

	lineagePrefix = "lineage-"
	lineageBytes  = 8
)

// ErrSeveral marks an archive of whose histories only an operator can choose.
var ErrSeveral = errors.New("holds several histories")

// NewLineage draws a lineage's id from a source that never fails.
func NewLineage(random io.Reader) string {
	id := make([]byte, lineageBytes)
	if _, err := io.ReadFull(random, id); err != nil {
		panic(err)
	}
	return hex.EncodeToString(id)
}

func isDrawn(id string) bool {
	return len(id) == 2*lineageBytes && strings.Trim(id, "0123456789abcdef") == ""
}

// LineageOf returns the lineage in which a cluster of that name keeps its history.
func LineageOf(name *journalpb.ClusterName) string {
	if isDrawn(name.GetLineage()) {
		return name.Lineage
	}
	return Root
}

func prefixOf(lineage string) string {
	if lineage == Root {
		return ""
	}
	return lineagePrefix + lineage + "/"
}

// Lineage describes one of an archive's histories.
type Lineage struct {
	// Parent is empty unless the lineage goes on from one in the same archive.
	ID, Parent string
	// Leaf is unset if a descendant holds all of its history, so that nothing is given up by passing it over.
	Leaf   bool
	Origin *historypb.Origin
	// Epoch, Time and Hash are those with which a restore would end. They are zero if Problem says why there can be none.
	Epoch   model.Epoch
	Time    time.Time
	Hash    model.Hash
	Problem error
}

func (l Lineage) String() string {
	text := l.ID
	if l.Parent != "" {
		text += ", from " + l.Parent
	}
	if l.Problem != nil {
		return fmt.Sprintf("%s: %v", text, l.Problem)
	}
	return fmt.Sprintf("%s: through epoch %d, at %s", text, l.Epoch, l.Time.UTC().Format(time.RFC3339))
}

// lineageIDs lists the lineages that have begun in the archive. Of the root, a sweep may leave only the notes of its end.
func (a *Archive) lineageIDs(ctx context.Context) (ids []string, _ error) {
	names, err := a.list(ctx, "")
	for _, name := range names {
		if id, found := strings.CutPrefix(name, lineagePrefix); found && isDrawn(id) {
			ids = append(ids, id)
		} else if (name == originKey || strings.HasPrefix(name, "lane-") || name == endPrefix+"0") && !slices.Contains(ids, Root) {
			ids = append(ids, Root)
		}
	}
	return ids, err
}

// Lineages describes every history in the archive. Their order means nothing.
func (a *Archive) Lineages(ctx context.Context) ([]Lineage, error) {
	ids, err := a.lineageIDs(ctx)
	if err != nil {
		return nil, err
	}
	all := make([]Lineage, len(ids))
	for i, id := range ids {
		l := Lineage{ID: id, Leaf: true}
		if l.Origin, err = a.originOf(ctx, id); err != nil && !errors.Is(err, errDamaged) {
			return nil, a.unreadable(err)
		}
		if l.Origin.GetArchive() == "" {
			l.Parent = l.Origin.GetLineage()
		}
		all[i] = l
	}
	views := make([]view, len(all))
	for i := range all {
		kept, at, err := OpenAt(ctx, a.location, &historypb.Origin{Lineage: ids[i]})
		if err == nil {
			defer kept.Close()
			views[i] = view{kept, at}
			err = kept.describeEnd(ctx, at, &all[i])
		}
		all[i].Problem = err
	}
	passed := map[string][]string{}
	for i, heir := range all {
		// The count bounds a circle, which only objects that were moved by hand can make.
		for at, left := slices.Index(ids, heir.Parent), len(all); at >= 0 && left > 0; at, left = slices.Index(ids, all[at].Parent), left-1 {
			if ancestor := &all[at]; errors.Is(ancestor.Problem, ErrEmpty) {
				ancestor.Leaf = false
			} else if ancestor.Leaf && ancestor.Problem == nil && heir.Problem == nil && uint64(ancestor.Epoch) <= max(uint64(heir.Epoch), heir.Origin.Epoch) {
				continues, err := views[i].continues(ctx, views[at], *ancestor)
				if ancestor.Leaf = err != nil || !continues; IsLoss(err) {
					passed[heir.ID] = append(passed[heir.ID], ancestor.ID)
				}
			}
		}
	}
	return all, a.markSwept(ctx, all, passed)
}

func (a *Archive) describeEnd(ctx context.Context, at *historypb.Origin, l *Lineage) error {
	seal, _, err := a.SealOf(ctx, at, model.ControlLane, at.Epoch)
	if err == nil {
		l.Hash, err = a.HashOf(ctx, at, model.Epoch(at.Epoch))
	}
	if err == nil {
		l.Epoch, l.Time = model.Epoch(at.Epoch), time.Unix(0, int64(seal.Time))
	}
	return err
}

// choose returns the lineage that an operator has named, or else the only one whose history no other holds.
func (a *Archive) choose(ctx context.Context, named string) (string, error) {
	ids, err := a.lineageIDs(ctx)
	switch {
	case err != nil, slices.Contains(ids, named):
		return named, err
	case len(ids) == 0:
		return "", fmt.Errorf("archive %s %w; check its location", a.location, ErrEmpty)
	case len(ids) == 1 && named == "":
		return ids[0], nil
	}
	all, err := a.Lineages(ctx)
	if err != nil {
		return "", err
	}
	var (
		listing strings.Builder
		leaves  []string
	)
	for _, l := range all {
		if fmt.Fprint(&listing, "\n  ", l); l.Leaf {
			leaves = append(leaves, l.ID)
		}
	}
	if named != "" {
		return "", fmt.Errorf("archive %s %w of the lineage %q. It has:%s", a.location, ErrEmpty, named, &listing)
	} else if len(leaves) != 1 {
		return "", fmt.Errorf("archive %s %w; name one with --lineage:%s", a.location, ErrSeveral, &listing)
	}
	return leaves[0], nil
}
