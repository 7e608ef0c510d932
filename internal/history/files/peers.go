package files

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/platform/serving"
)

const (
	peerPath = "/reprise.history.v1.Files/"
	// A node has questionPatience to answer from memory, and piecePatience where it needs its disk.
	questionPatience, piecePatience = time.Second, 20 * time.Second
	// A node that has failed is asked last, and not waited for, during avoidFor.
	avoidFor = 10 * time.Second
)

// Handler serves the other journal nodes. It checks no credentials.
func (s *Store) Handler() (path string, _ http.Handler) {
	routes := http.NewServeMux()
	serve(routes, "Keep", s.keepHere)
	serve(routes, "Find", s.findHere)
	serve(routes, "Stock", s.stock)
	serve(routes, "Adopt", s.adopt)
	serve(routes, "Span", s.span)
	for method, handle := range map[string]func(http.ResponseWriter, *http.Request) error{http.MethodPut: s.takePiece, http.MethodGet: s.givePiece} {
		routes.HandleFunc(method+" "+peerPath+"Piece", func(w http.ResponseWriter, r *http.Request) {
			if err := handle(w, r); err != nil {
				_ = connect.NewErrorWriter().Write(w, r, err) // It fails only if the caller has gone.
			}
		})
	}
	return peerPath, routes
}

func serve[Req, Res any](routes *http.ServeMux, name string, answer func(context.Context, *Req) (*Res, error)) {
	routes.Handle(peerPath+name, connect.NewUnaryHandlerSimple(peerPath+name, answer, serving.Options(serving.Unbounded)))
}

// ask has a node answer a request, as here does on this one.
func ask[Req, Res any](ctx context.Context, s *Store, node model.NodeID, patience time.Duration,
	name string, here func(context.Context, *Req) (*Res, error), request *Req,
) (*Res, error) {
	if node == s.config.Self {
		return here(ctx, request)
	}
	call, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	response, err := connect.NewClient[Req, Res](s.config.Client, s.urlOf(node, name), connect.WithAcceptCompression("gzip", nil, nil)).
		CallUnary(call, connect.NewRequest(request))
	if s.note(ctx, node, err); err != nil {
		return nil, err
	}
	return response.Msg, nil
}

func (s *Store) urlOf(node model.NodeID, name string) string {
	nodes := s.config.Topology().GetNodes()
	if at := slices.IndexFunc(nodes, func(n *journalpb.JournalNode) bool { return n.Id == uint32(node) }); at >= 0 {
		return "https://" + nodes[at].ApiAddress + peerPath + name
	}
	return peerPath + name // It has just been removed, and the request fails.
}

// note remembers whether a node has answered, unless its asker gave up first.
func (s *Store) note(ctx context.Context, node model.NodeID, err error) {
	if err == nil || connect.IsWireError(err) {
		s.failedAt.Delete(node)
	} else if ctx.Err() == nil || errors.Is(context.Cause(ctx), errStraggled) {
		s.failedAt.Store(node, time.Now())
	}
}

func (s *Store) avoids(node model.NodeID) bool {
	at, failed := s.failedAt.Load(node)
	return failed && time.Since(at.(time.Time)) < avoidFor
}

// movePiece sends one to a node, or fills one from there.
func (s *Store) movePiece(ctx context.Context, node model.NodeID, patience time.Duration, method string, query url.Values, sent, filled []byte) (err error) {
	defer func() { s.note(ctx, node, err) }()
	call, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request, err := http.NewRequestWithContext(call, method, s.urlOf(node, "Piece?"+query.Encode()), bytes.NewReader(sent))
	if err != nil {
		return err
	}
	body, err := client.Exchange(s.config.Client, request)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.ReadFull(body, filled)
	return err
}

func (p piece) query() url.Values { return url.Values{"piece": {fmt.Sprintf("%d-%x", p.size, p.name)}} }

func pieceIn(r *http.Request) (p piece, _ error) {
	var name []byte
	if _, err := fmt.Sscanf(r.URL.Query().Get("piece"), "%d-%x", &p.size, &name); err != nil || copy(p.name[:], name) == 0 || p.size < 1 || p.size > client.PieceBytes {
		return p, invalid("the request names no piece")
	}
	return p, nil
}

func (s *Store) takePiece(_ http.ResponseWriter, r *http.Request) error {
	p, err := pieceIn(r)
	if err != nil {
		return err
	}
	data, giveBack := borrow(p.size)
	defer giveBack()
	if _, err := io.ReadFull(r.Body, data); err != nil || !p.is(data) {
		return errGarbled
	}
	return s.putHere(r.Context(), r.URL.Query().Get("owner"), p, data, r.URL.Query().Has("alone"), r.URL.Query().Has("ended"))
}

func (s *Store) givePiece(w http.ResponseWriter, r *http.Request) error {
	p, err := pieceIn(r)
	if err != nil {
		return err
	}
	data, giveBack := borrow(p.size)
	defer giveBack()
	if err := s.shelf.read(p, data); errors.Is(err, errAbsent) {
		return connect.NewError(connect.CodeNotFound, err)
	} else if err != nil {
		return err
	}
	w.Header().Set("Content-Length", fmt.Sprint(p.size))
	_, _ = w.Write(data) // The asker may have gone.
	return nil
}
