package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

const (
	// PieceBytes is the size of the pieces in which a file is sent and stored.
	PieceBytes = 4 << 20
	// MaxFileBytes bounds one file, whose pieces one request must name.
	MaxFileBytes = 256 << 30
	piecesAtOnce = 4
	// After each roundBytes an upload asks again what is lacking, which keeps its earlier pieces from being collected.
	roundBytes = 256 << 20
	// mostSendings of one piece allow for holders that fail in turn.
	mostSendings = 8
)

// PieceName returns the name of a piece. It differs from a file's SHA-256, which is no secret.
func PieceName(data []byte) [sha256.Size]byte {
	sum := sha256.New()
	sum.Write([]byte("reprise piece\n"))
	sum.Write(data)
	return [sha256.Size]byte(sum.Sum(nil))
}

// Content is a file that has been read once, and can be given to jobs.
type Content struct {
	name   string
	from   io.ReaderAt
	layout *reprisev1.FileLayout
}

// NewContent reads a file, which must not change until it is saved. The name is for errors.
func NewContent(name string, from io.ReaderAt, size int64) (*Content, error) {
	if size > MaxFileBytes {
		return nil, fmt.Errorf("%s is over the %d GiB that one file may have; split it", name, MaxFileBytes>>30)
	}
	c, whole := &Content{name, from, &reprisev1.FileLayout{Size: uint64(size)}}, sha256.New()
	buffer := make([]byte, min(size, PieceBytes))
	for i := 0; int64(i)*PieceBytes < size; i++ {
		data, err := c.read(i, buffer)
		if err != nil {
			return nil, err
		}
		var beside sync.WaitGroup
		beside.Go(func() { whole.Write(data) })
		piece := PieceName(data)
		c.layout.Pieces = append(c.layout.Pieces, piece[:])
		beside.Wait()
	}
	c.layout.Sha256 = whole.Sum(nil)
	return c, nil
}

// SHA256 is in hexadecimal.
func (c *Content) SHA256() string { return hex.EncodeToString(c.layout.Sha256) }

// Under stores the content under a key in place of its hash. That is for what a script's record keeps outside its log.
func (c *Content) Under(key [sha256.Size]byte) *Content {
	c.layout.Sha256 = key[:]
	return c
}

// Size is in bytes.
func (c *Content) Size() int64 { return int64(c.layout.Size) }

func (c *Content) pieceSize(i int) int64 { return min(PieceBytes, c.Size()-int64(i)*PieceBytes) }

func (c *Content) changed() error {
	return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("%s changed while it was being saved; try again once it is complete", c.name))
}

func (c *Content) read(i int, buffer []byte) ([]byte, error) {
	data := buffer[:c.pieceSize(i)]
	if n, err := c.from.ReadAt(data, int64(i)*PieceBytes); n == len(data) {
		return data, nil
	} else if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return nil, c.changed()
}

const patiencePerFile = 100 * time.Millisecond

// Upload gives a script's job some files, and returns once a majority has them. It sends only the pieces that the job's owner has not
// sent before. progress, which may be nil, is told of those bytes.
func (c *Client) Upload(ctx context.Context, job uint64, progress func(done, total uint64), contents ...*Content) error {
	u := &upload{transfer: c.newTransfer(), job: job, progress: progress, sendings: map[string]int{}}
	request := &reprisev1.KeepFilesRequest{Job: job}
	for _, content := range contents {
		request.Files = append(request.Files, content.layout)
	}
	// Each researcher's files are paced, so a long list may wait behind others.
	patient := c.RetryingFor(c.retryFor + time.Duration(len(contents))*patiencePerFile)
	for ctx = inOneHistory(ctx); ; {
		kept, err := awaitRoom(ctx, c, func() (*reprisev1.KeepFilesResponse, error) {
			return CallSlow(ctx, patient, time.Second/2, API.KeepFiles, request)
		})
		if err != nil || len(kept.Lacking) == 0 {
			return err
		} else if err := u.round(ctx, contents, kept.Lacking); err != nil {
			return err
		}
	}
}

type upload struct {
	*transfer
	job      uint64
	progress func(done, total uint64)
	sendings map[string]int

	mu   sync.Mutex
	sent uint64
}

// round sends the first of the pieces that are lacking.
func (u *upload) round(ctx context.Context, contents []*Content, names [][]byte) error {
	type part struct {
		*Content
		i int
	}
	lacking, total := map[string]bool{}, u.sent
	for _, name := range names {
		lacking[string(name)] = true
	}
	var parts []part
	for _, content := range contents {
		for i, name := range content.layout.Pieces {
			if !lacking[string(name)] {
				continue
			}
			if total-u.sent < roundBytes {
				if u.sendings[string(name)]++; u.sendings[string(name)] > mostSendings {
					return connect.NewError(connect.CodeUnavailable, errors.New("the cluster keeps losing parts of the file; `reprise cluster` shows what is unhealthy"))
				}
				parts = append(parts, part{content, i})
			}
			lacking[string(name)], total = false, total+uint64(content.pieceSize(i))
		}
	}
	sending, ctx := errgroup.WithContext(ctx)
	sending.SetLimit(piecesAtOnce)
	for _, p := range parts {
		sending.Go(func() error {
			if err := u.send(ctx, p.Content, p.i); err != nil {
				return err
			}
			u.mu.Lock()
			defer u.mu.Unlock()
			if u.sent += uint64(p.pieceSize(p.i)); u.progress != nil {
				u.progress(u.sent, total)
			}
			return nil
		})
	}
	return sending.Wait()
}

func (u *upload) send(ctx context.Context, content *Content, i int) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	data, err := content.read(i, make([]byte, content.pieceSize(i)))
	if err != nil {
		return err
	} else if name := PieceName(data); !bytes.Equal(name[:], content.layout.Pieces[i]) {
		return content.changed()
	}
	return u.persist(ctx, func(ctx context.Context, url string, moved func()) (_ bool, refused, _ error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPut, fmt.Sprintf("%s?job=%d", url, u.job), watchedReader{bytes.NewReader(data), moved})
		if err != nil {
			return false, err, nil
		}
		request.ContentLength = int64(len(data))
		body, err := Exchange(u.BulkHTTP(), request)
		if err == nil {
			err = body.Close()
		}
		return false, nil, err
	})
}

// Download writes the file of a job that has a SHA-256, given in hexadecimal. If a node fails, it goes on at another from where it was.
// It returns nil only if all that it wrote has that hash.
func (c *Client) Download(ctx context.Context, job uint64, hash string, to io.Writer) error {
	sum := sha256.New()
	err := c.download(ctx, job, hash, io.MultiWriter(to, sum))
	if err == nil && hex.EncodeToString(sum.Sum(nil)) != hash {
		return connect.NewError(connect.CodeDataLoss, fmt.Errorf("what came as job %d's file %s has another hash", job, hash))
	}
	return err
}

// DownloadKeyed is Download for a content that was stored Under a key. Only the node can check that.
func (c *Client) DownloadKeyed(ctx context.Context, job uint64, key [sha256.Size]byte, to io.Writer) error {
	return c.download(ctx, job, hex.EncodeToString(key[:]), to)
}

func (c *Client) download(ctx context.Context, job uint64, hash string, to io.Writer) error {
	written, buffer := 0, make([]byte, 256<<10)
	query := fmt.Sprintf("?job=%d&sha256=%s&offset=", job, url.QueryEscape(hash))
	return c.newTransfer().persist(inOneHistory(ctx), func(ctx context.Context, url string, moved func()) (gained bool, refused, _ error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint(url, query, written), nil)
		if err != nil {
			return false, err, nil
		}
		body, err := Exchange(c.BulkHTTP(), request)
		if err != nil {
			return false, nil, err
		}
		defer body.Close()
		for err == nil {
			filled := 0
			for n := 0; err == nil && filled < len(buffer); filled += n {
				n, err = watchedReader{body, moved}.Read(buffer[filled:])
			}
			if _, err := to.Write(buffer[:filled]); err != nil {
				return gained, err, nil
			}
			written, gained = written+filled, gained || filled > 0
		}
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return gained, nil, err
	})
}

// Script summarises the record of a Python script's job, and so lists its inputs and outputs.
func (c *Client) Script(ctx context.Context, job uint64) (*reprisev1.Script, error) {
	return awaitResult(ctx, c, API.GetScript, &reprisev1.GetScriptRequest{Job: job}, nil, (*reprisev1.GetScriptResponse).GetScript)
}
