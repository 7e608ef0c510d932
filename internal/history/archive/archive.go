// Package archive keeps the journal's closed segments in a folder or an
// S3-compatible store, so that logs can let them go.
//
// The order is what makes that safe. A segment's object is written, made durable
// and read back whole; only then is its receipt written; and a replica compacts
// its log only past segments that it has just read whole and found to match its
// own. Nothing sound is ever changed or deleted: a history that was given up stays
// beside the one that replaced it.
package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	lru "github.com/hashicorp/golang-lru/v2"
	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"
	_ "gocloud.dev/blob/s3blob" // Registers s3:// URLs.
	"gocloud.dev/gcerrors"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history"
	"github.com/reprise-grid/reprise/internal/history/index"
)

const (
	// requestTimeout bounds each request but those for a whole object.
	requestTimeout = time.Minute
	cachedReceipts = 256
	cachedFrames   = 8
	originKey      = "origin"
)

// ErrMissing marks a segment that the archive does not hold.
var ErrMissing = errors.New("not in the archive")

// errDamaged marks an object that is not as it was written.
var errDamaged = history.ErrDamaged

// Archive is an open archive. It is safe for concurrent use.
type Archive struct {
	location string
	// folder and watchdog are set if the archive is a folder.
	folder   string
	watchdog *watchdog
	receipts *lru.Cache[string, *historypb.Receipt]
	frames   *lru.Cache[frameID, [][]byte]
	// reader, if set, is the cluster that must own it.
	reader Cluster
	// If pinned is set, each lane has only as many forks as pins says.
	pinned bool
	pins   []uint32
	// named has the locations that origins have named on the way to this archive.
	named []string

	mu sync.Mutex
	// bucket is nil until the archive has been reached.
	bucket *store
	// found says that it has been seen to hold something, so that origin and parent are known.
	found  bool
	origin *historypb.Origin
	parent *Archive
	forks  map[model.LaneID][]*historypb.Fork
}

// Open returns the archive in a folder, or at an s3:// URL. It makes no request,
// so a node starts while its archive is down.
func Open(location string) (*Archive, error) {
	a := &Archive{location: location, forks: map[model.LaneID][]*historypb.Fork{}}
	switch {
	case strings.HasPrefix(location, "s3://"):
	case location == "" || strings.Contains(location, "://"):
		return nil, fmt.Errorf("archive %q is neither a folder nor an S3 URL; use a path, or s3://BUCKET?region=REGION", location)
	default:
		var err error
		if a.folder, err = filepath.Abs(location); err != nil {
			return nil, err
		}
		a.location, a.watchdog = a.folder, &watchdog{folder: a.folder}
	}
	// The only error is for a size that is not positive.
	a.receipts, _ = lru.New[string, *historypb.Receipt](cachedReceipts)
	a.frames, _ = lru.New[frameID, [][]byte](cachedFrames)
	return a, nil
}

// Location returns the archive's URL, or the absolute path of its folder.
func (a *Archive) Location() string { return a.location }

// IsFolder reports whether it is one. Its calls then end with ErrHung if it is silent, and need no time limit.
func (a *Archive) IsFolder() bool { return a.folder != "" }

// Close releases the archive's connections.
func (a *Archive) Close() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	var err error
	if a.parent != nil {
		err = a.parent.Close()
	}
	if a.bucket != nil {
		err = errors.Join(err, a.bucket.Close())
	}
	return err
}

// connect opens the bucket, and reads where the archive's history begins. It looks again
// each time while the archive is empty, since it may be a folder that is not mounted yet.
func (a *Archive) connect(ctx context.Context) error {
	a.mu.Lock()
	opened, found := a.bucket != nil, a.found
	a.mu.Unlock()
	if found {
		return nil
	}
	if !opened {
		if err := a.open(ctx); err != nil {
			return a.unreadable(err)
		}
	}
	if found, err := a.inUse(ctx); !found {
		return err
	}
	var parent *Archive
	origin := new(historypb.Origin)
	err := readMessage(ctx, a.bucket, originKey, origin)
	if err == nil {
		parent, err = openParent(origin, a.named)
	} else if errors.Is(err, ErrMissing) {
		origin, err = nil, nil
	}
	if err != nil {
		return a.unreadable(err)
	} else if err := a.Foreign(ctx); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.found {
		a.found, a.origin, a.parent = true, origin, parent
		clear(a.forks) // Those of the empty folder were none.
	}
	return nil
}

func (a *Archive) open(ctx context.Context) error {
	bucket, err := ask(ctx, a.watchdog, func() (*blob.Bucket, error) { return a.openBucket(ctx) })
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.bucket != nil {
		return bucket.Close()
	}
	a.bucket = &store{bucket, a.watchdog}
	return nil
}

// inUse reports whether the archive has any of the objects with which one begins.
func (a *Archive) inUse(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for _, key := range []string{ownerKey, originKey, segmentID{}.stem() + receiptSuffix} {
		if exists, err := a.bucket.Exists(ctx, key); err != nil {
			return false, a.unreadable(err)
		} else if exists {
			return true, nil
		}
	}
	return false, nil
}

// lineage returns the archive's origin and the archive that it names, or nil and nil.
func (a *Archive) lineage() (*historypb.Origin, *Archive) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.origin, a.parent
}

// openParent opens the archive that a cluster was restored from, as it was then.
func openParent(origin *historypb.Origin, named []string) (*Archive, error) {
	if slices.Contains(named, origin.Archive) {
		return nil, fmt.Errorf("a restored cluster's archive has taken the place of the one that it goes on from; move it elsewhere, and put the old one back at %s", origin.Archive)
	}
	parent, err := Open(origin.Archive)
	if err == nil {
		parent.named = append(slices.Clip(named), origin.Archive)
		parent.Pin(origin.Forks)
	}
	return parent, err
}

// create makes the archive's folder if it is missing. Readers never do.
func (a *Archive) create(ctx context.Context) error {
	if a.folder == "" {
		return nil
	}
	return a.watchdog.do(ctx, func() error { return os.MkdirAll(a.folder, 0o700) })
}

func (a *Archive) folderIsMissing(ctx context.Context) bool {
	_, err := ask(ctx, a.watchdog, func() (fs.FileInfo, error) { return os.Stat(a.folder) })
	return a.folder != "" && errors.Is(err, fs.ErrNotExist)
}

func (a *Archive) openBucket(ctx context.Context) (*blob.Bucket, error) {
	if a.folder == "" {
		return blob.OpenBucket(ctx, a.location)
	}
	return fileblob.OpenBucket(a.folder, &fileblob.Options{DirFileMode: 0o700, NoTempDir: true, Metadata: fileblob.MetadataDontWrite})
}

func (id segmentID) stem() string { return fmt.Sprintf("lane-%d/%012d.", id.lane, id.number) }

// place returns the archive that a segment belongs in, which is this one or one that the
// cluster was restored from, and what the names of its objects there begin with.
func (a *Archive) place(ctx context.Context, id segmentID) (holder *Archive, stem string, err error) {
	if err := a.connect(ctx); err != nil {
		return nil, "", err
	}
	origin, parent := a.lineage()
	if inherited := origin.GetSegments(); int(id.lane) < len(inherited) && id.number < inherited[id.lane] {
		return parent.place(ctx, id)
	}
	forks, err := a.forksOf(ctx, id.lane, false)
	stem = id.stem()
	if fork, _ := forkHolding(forks, id.number); fork > 0 {
		stem += fmt.Sprintf("fork-%d.", fork)
	}
	return a, stem, err
}

// Origin says what the archive's cluster was restored from, or is nil. It makes the archive's folder if need be.
func (a *Archive) Origin(ctx context.Context) (*historypb.Origin, error) {
	if err := a.create(ctx); err != nil {
		return nil, err
	}
	if err := a.connect(ctx); err != nil {
		return nil, err
	}
	origin, _ := a.lineage()
	return origin, nil
}

// SetOrigin makes an empty archive continue another. Nothing else may be using it.
func (a *Archive) SetOrigin(ctx context.Context, origin *historypb.Origin) error {
	if _, err := a.Origin(ctx); err != nil {
		return err
	}
	if a.origin == nil {
		if _, err := a.bucket.List(nil).Next(ctx); !errors.Is(err, io.EOF) {
			return errors.Join(fmt.Errorf("archive %s is not empty; give the restored cluster a new one", a.location), err)
		}
		stored := new(historypb.Origin)
		if err := a.createMessage(ctx, originKey, origin, stored); err != nil {
			return err
		}
		parent, err := openParent(stored, a.named)
		if err != nil {
			return err
		}
		a.found, a.origin, a.parent = true, stored, parent
	}
	if !proto.Equal(a.origin, origin) {
		return fmt.Errorf("archive %s belongs to a cluster restored from %s at epoch %d; use that restore's --from and configuration, or a new archive",
			a.location, a.origin.Archive, a.origin.Epoch)
	}
	return nil
}

// reading stops the S3 library from logging every read that comes without a
// checksum of the store's. All that is read has one of ours.
var reading = &blob.ReaderOptions{BeforeRead: func(as func(any) bool) error {
	var options *[]func(*s3.Options)
	if as(&options) {
		*options = append(*options, promptly, func(o *s3.Options) { o.DisableLogOutputChecksumValidationSkipped = true })
	}
	return nil
}}

// readMessage reads a small object, which is a message and its checksum.
func readMessage(ctx context.Context, bucket *store, key string, into proto.Message) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var object bytes.Buffer
	err := bucket.Download(ctx, key, &object, reading)
	if gcerrors.Code(err) == gcerrors.NotFound {
		return fmt.Errorf("%s is %w", key, ErrMissing)
	}
	if err != nil {
		return err
	}
	data, size := object.Bytes(), object.Len()-4
	if size <= 0 || index.Checksum(data[:size]) != binary.LittleEndian.Uint32(data[size:]) {
		return damaged(key)
	}
	return proto.Unmarshal(data[:size], into)
}

// readError is the failure of a request to the store.
type readError struct{ error }

func (e readError) Unwrap() []error { return []error{e.error, history.ErrNoArchive} }

func (a *Archive) unreadable(err error) error {
	return readError{fmt.Errorf("archive %s: %w", a.location, err)}
}

func damaged(key string) error {
	return fmt.Errorf("the archive's object %s %w; restore it from a backup", key, errDamaged)
}

// createMessage writes a small object unless it exists, and reads back whichever is there.
func (a *Archive) createMessage(ctx context.Context, key string, msg, stored proto.Message) error {
	return a.putMessage(ctx, key, msg, stored, false)
}

func (a *Archive) putMessage(ctx context.Context, key string, msg, stored proto.Message, replace bool) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	data := model.Marshal(msg)
	data = binary.LittleEndian.AppendUint32(data, index.Checksum(data))
	if err := a.createWhole(ctx, key, data, replace); err != nil && gcerrors.Code(err) != gcerrors.FailedPrecondition && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := a.sync(ctx, key); err != nil {
		return err
	}
	return readMessage(ctx, a.bucket, key, stored)
}

// createWhole syncs an object in a folder before it gets its name. Fileblob only renames, so a
// power cut could leave an empty object, which would count as damaged.
func (a *Archive) createWhole(ctx context.Context, key string, data []byte, replace bool) error {
	return a.watchdog.do(ctx, func() error { return a.writeWhole(ctx, key, data, replace) })
}

func (a *Archive) writeWhole(ctx context.Context, key string, data []byte, replace bool) error {
	ctx, discard := context.WithCancel(ctx)
	defer discard()
	var temporary *os.File
	object, err := a.bucket.NewWriter(ctx, key, &blob.WriterOptions{
		ContentType: contentType, IfNotExist: !replace, MaxConcurrency: 1,
		BeforeWrite: func(as func(any) bool) error {
			as(&temporary)
			return nil
		},
	})
	if err != nil {
		return err
	}
	if _, err = object.Write(data); err == nil && a.folder != "" {
		err = temporary.Sync()
	}
	if err == nil && a.folder != "" && !replace {
		// Fileblob looks and then renames, so of two processes each could read back its own.
		// A file system that has no links is left with that.
		if linked := os.Link(temporary.Name(), filepath.Join(a.folder, key)); linked == nil || errors.Is(linked, fs.ErrExist) {
			discard()
			object.Close()
			return linked
		}
	}
	if err != nil {
		discard()
	}
	return cmp.Or(err, object.Close())
}

const contentType = "application/octet-stream"

// sync makes an object in a folder durable, which fileblob does not. An S3 store
// has done so before it answers.
func (a *Archive) sync(ctx context.Context, key string) error {
	if a.folder == "" {
		return nil
	}
	for _, name := range []string{key, path.Dir(key), ".", ".."} {
		err := a.watchdog.do(ctx, func() error {
			file, err := os.Open(filepath.Join(a.folder, name))
			if err != nil {
				return err
			}
			return errors.Join(file.Sync(), file.Close())
		})
		if err != nil {
			return err
		}
	}
	return nil
}
