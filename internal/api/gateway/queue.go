package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const defaultTrial = time.Hour

func sharesQuery() *journalpb.Query {
	return &journalpb.Query{Kind: &journalpb.Query_Shares{Shares: true}}
}

func checkShare(name string, share float64) error {
	if share >= grid.MinShare && share <= grid.MaxShare {
		return access.CheckName("name", name)
	}
	return fmt.Errorf("a share of %v is out of range; give one from 0.001 to 1,000,000, where 1 is the default", share)
}

// SetShare changes the share of a project or researcher, or the stated time that a researcher may hold.
func (g *Gateway) SetShare(ctx context.Context, r *connect.Request[reprisev1.SetShareRequest]) (*connect.Response[reprisev1.SetShareResponse], error) {
	req := r.Msg
	if err := operatorOnly(ctx, "set shares"); err != nil {
		return nil, err
	}
	var amounts error
	if req.Share == nil && req.Stated == nil {
		amounts = errors.New("nothing is to change; give a share, or a stated time")
	} else if req.Stated != nil && req.Stated.AsDuration() <= 0 {
		amounts = errors.New("the stated time must be above 0; the default is 24h")
	}
	if err := firstInvalid(checkShare(req.Name, *cmp.Or(req.Share, new(1.0))), amounts); err != nil {
		return nil, err
	}
	change := &journalpb.Allotment{Name: req.Name, Share: req.GetShare(), Stated: int64(req.Stated.AsDuration())}
	control := &journalpb.Control{Kind: &journalpb.Control_Allotment{Allotment: change}, Replaces: req.Replaces}
	return respond(&reprisev1.SetShareResponse{}, g.replace(ctx, "", grid.AllotmentName(req.Name), change, control))
}

// ListShares returns use against share, for the caller's projects. Of other projects, a researcher learns only the totals.
func (g *Gateway) ListShares(ctx context.Context, _ *connect.Request[reprisev1.ListSharesRequest]) (*connect.Response[reprisev1.ListSharesResponse], error) {
	all, err := g.uplink.Query(ctx, sharesQuery())
	visible := all
	if err == nil && access.CallerOf(ctx).Viewer() != "" {
		visible, err = g.query(ctx, sharesQuery())
	}
	if err != nil {
		return nil, err
	}
	return respond(&reprisev1.ListSharesResponse{Shares: standings(visible, all.Shares)}, nil)
}

func standings(visible *journalpb.Answer, all []*reprisev1.ShareUse) (list []*reprisev1.ShareStanding) {
	rivalsOf := func(u *reprisev1.ShareUse) string {
		if u.Researcher == "" {
			return ""
		}
		return u.Project
	}
	shares, uses := map[string]float64{}, map[string]float64{}
	for _, u := range all {
		shares[rivalsOf(u)] += u.Share
		uses[rivalsOf(u)] += float64(u.RecentUse.AsDuration())
	}
	listed := map[string]bool{}
	for _, u := range visible.Shares {
		listed[cmp.Or(u.Researcher, u.Project)] = true
		due, used := u.Share/max(shares[rivalsOf(u)], u.Share), float64(u.RecentUse.AsDuration())/max(uses[rivalsOf(u)], 1)
		if isWholeProject := u.Researcher == u.Project && due == 1; !isWholeProject {
			list = append(list, &reprisev1.ShareStanding{Use: u, Due: due, Used: min(used, 1)})
		}
	}
	stated := map[string]*durationpb.Duration{}
	for _, a := range visible.Allotments {
		if !listed[a.Name] {
			list = append(list, &reprisev1.ShareStanding{Use: &reprisev1.ShareUse{Project: a.Name, Share: a.Share}})
		}
		if a.Stated != int64(grid.DefaultStated) {
			stated[a.Name] = durationpb.New(time.Duration(a.Stated))
		}
	}
	for _, s := range list {
		s.Stated = stated[cmp.Or(s.Use.Researcher, s.Use.Project)]
	}
	return list
}

// TryShares runs the grid again on recorded requests, under other shares.
func (g *Gateway) TryShares(ctx context.Context, r *connect.Request[reprisev1.TrySharesRequest], stream *connect.ServerStream[reprisev1.TrySharesResponse]) error {
	last := cmp.Or(r.Msg.Last.AsDuration(), defaultTrial)
	if err := operatorOnly(ctx, "try other shares"); err != nil {
		return err
	} else if len(r.Msg.Shares) == 0 || last < 0 {
		return invalid("a trial needs at least one share, and its length cannot be negative")
	}
	for name, share := range r.Msg.Shares {
		if err := firstInvalid(checkShare(name, share)); err != nil {
			return err
		}
	}
	present, err := g.query(ctx, &journalpb.Query{})
	if err != nil {
		return err
	}
	session := g.debugger()
	progress := func() *reprisev1.TrySharesResponse { return &reprisev1.TrySharesResponse{Progress: session.Progress()} }
	return runReplay(ctx, g, g.records.whatIfs, stream, progress, func(ctx context.Context) (*reprisev1.TrySharesResponse, error) {
		trial, err := session.TryShares(ctx, r.Msg.Shares, last, model.Epoch(present.Epoch))
		return &reprisev1.TrySharesResponse{Trial: trial}, err
	})
}
