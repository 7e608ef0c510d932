package founding

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb/journalpbconnect"
	"github.com/reprise-grid/reprise/internal/history/archive"
)

const (
	// callLimit outlasts a node's wait for its archive.
	callLimit = archiveLimit + 2*time.Second
	// statusLimit is how long lanes that may have begun get to show it, before the nodes are asked again.
	statusLimit = 4 * time.Second
)

// Step takes the founding as far as it can go now, by the right in the client.json at path. It returns what
// that waits for, which is empty once the file has no right left. Any number of callers may take steps at once.
func Step(ctx context.Context, api *client.Client, path string) (pending string, err error) {
	right, keptIn, err := Held(path)
	if right != nil {
		f := &founder{Right: right, keptIn: keptIn, api: api}
		pending, err = f.step(ctx)
		// A founder may have been lost, or replaced, since the lanes began.
		if (pending != "" || err != nil) && f.Right != nil && f.Lineage != "" && f.lanesHaveBegun(ctx) {
			pending, err = "", nil
		}
	}
	if err != nil || pending != "" {
		return pending, err
	}
	return "", GiveUp(path)
}

type founder struct {
	*Right
	keptIn string
	api    *client.Client
}

// answer is a founding node's.
type answer struct {
	*journalpb.FoundResponse
	url string
	err error
}

func (f *founder) step(ctx context.Context) (pending string, err error) {
	answers, taken := f.survey(ctx)
	// Another command may have spent the same right since this one read it.
	if now, _, err := Held(f.keptIn); now == nil {
		return "", err
	} else if now.Lineage != f.Lineage {
		return "another command is founding the cluster", nil
	}
	if taken {
		return "", nil
	}
	if failed := slices.IndexFunc(answers, func(a answer) bool { return a.err != nil }); failed >= 0 {
		return answers[failed].failure()
	}
	if f.Right, err = update(f.keptIn, spentOn(answers)); f.Right == nil {
		return "", err
	}
	f.keepReceipt()
	if slices.ContainsFunc(answers, func(a answer) bool { return a.ArchiveUnnamed }) {
		if a := f.call(ctx, answers[0].url, journalpb.FoundRequest_STEP_NAME_ARCHIVE); a.err != nil {
			return a.failure()
		}
		for _, a := range answers {
			if a = f.call(ctx, a.url, journalpb.FoundRequest_STEP_UNSPECIFIED); a.err != nil {
				return a.failure()
			} else if a.ArchiveUnnamed {
				return fmt.Sprintf("%s does not see the archive that %s has named; check that both have it mounted",
					model.NodeID(a.Node), model.NodeID(answers[0].Node)), nil
			}
		}
	}
	// They go in order, so that of two copies of a right, only the one that has the first node gets any.
	for _, a := range answers {
		if a.Begun {
			continue
		}
		if a = f.call(ctx, a.url, journalpb.FoundRequest_STEP_BEGIN); a.err != nil {
			return a.failure()
		}
	}
	return "the lanes have yet to begin; the journal nodes' logs say why", nil
}

func spentOn(answers []answer) func(*Right) *Right {
	return func(r *Right) *Right {
		if r.Lineage == "" {
			if r.hasReceipt() {
				return nil
			}
			r.Lineage = archive.NewLineage(rand.Reader)
			for _, a := range answers {
				r.Folders = append(r.Folders, a.Folder)
			}
		}
		return r
	}
}

// survey returns every founder's answer, in order, or if no endpoint answers, their errors.
func (f *founder) survey(ctx context.Context) (founders []answer, taken bool) {
	heard := f.ask(ctx, f.api.Config().Endpoints)
	first := slices.IndexFunc(heard, func(a answer) bool { return a.err == nil })
	if first < 0 {
		return heard, false
	}
	for _, node := range heard[first].Founders {
		url := "https://" + node.ApiAddress
		at := slices.IndexFunc(heard, func(a answer) bool { return a.GetNode() == node.Id })
		if at < 0 {
			at = slices.IndexFunc(heard, func(a answer) bool { return a.url == url && a.err != nil })
		}
		if at < 0 { // The endpoints may be those of a proxy.
			at, heard = len(heard), append(heard, f.ask(ctx, []string{url})...)
		}
		a := heard[at]
		if a.err != nil {
			a.url = model.NodeID(node.Id).String()
		}
		founders = append(founders, a)
	}
	return founders, slices.ContainsFunc(heard, func(a answer) bool { return a.GetTaken() })
}

func (f *founder) ask(ctx context.Context, urls []string) []answer {
	answers := make([]answer, len(urls))
	var asking sync.WaitGroup
	for i, url := range urls {
		asking.Go(func() { answers[i] = f.call(ctx, url, journalpb.FoundRequest_STEP_UNSPECIFIED) })
	}
	asking.Wait()
	return answers
}

func (f *founder) call(ctx context.Context, url string, step journalpb.FoundRequest_Step) answer {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	request := &journalpb.FoundRequest{Key: f.Key, Step: step, Lineage: f.Lineage, Folders: f.Folders, Names: f.lastNames()}
	response, err := journalpbconnect.NewFoundingServiceClient(f.api.HTTP(), url).Found(ctx, connect.NewRequest(request))
	if err != nil {
		return answer{url: url, err: err}
	}
	return answer{FoundResponse: response.Msg, url: url}
}

// failure tells what time may mend from a refusal.
func (a answer) failure() (pending string, _ error) {
	switch connect.CodeOf(a.err) {
	case connect.CodeFailedPrecondition, connect.CodePermissionDenied, connect.CodeUnimplemented:
	default:
		if !operator.Untrusted(a.err) {
			return fmt.Sprintf("a founding needs every journal node, and %s is not ready: %v", a.url, a.err), nil
		}
	}
	return "", fmt.Errorf("cannot found the cluster at %s: %w", a.url, a.err)
}

func (f *founder) lanesHaveBegun(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, statusLimit)
	defer cancel()
	status, err := operator.Cluster{API: f.api}.Status(ctx)
	return err == nil && !slices.ContainsFunc(status.Lanes, func(lane *reprisev1.LaneStatus) bool { return lane.Epoch == 0 })
}

// Awaited reports whether the client.json at path has a right, and every founder is ready for it. It spends nothing.
func Awaited(ctx context.Context, api *client.Client, path string) (bool, error) {
	right, _, err := Held(path)
	if right == nil {
		return false, err
	}
	answers, taken := (&founder{Right: right, api: api}).survey(ctx)
	return !taken && !slices.ContainsFunc(answers, func(a answer) bool { return a.err != nil }), nil
}
