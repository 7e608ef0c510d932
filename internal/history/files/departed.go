package files

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// departedPattern gives a claim's file its lane, its time and its latest, so that only those of one span are read.
// To rename it within its folder is atomic, and takes no room on a disk that lets it go for want of that.
const departedPattern = claimsFolder + "/%x.left-%d-%d-%d"

// departure is a claim whose files a node has left to the archive, while its segment may still lack its receipt.
type departure struct {
	id           hash
	lane         uint32
	time, latest int64
}

func (d departure) path() string { return fmt.Sprintf(departedPattern, d.id, d.lane, d.time, d.latest) }

// departures keeps them on disk, until their lane's archivers have gone on.
type departures struct {
	fs disk.FS

	mu   sync.Mutex
	left []departure
	// from is, by lane, where the span begins that was last asked about.
	from map[uint32]int64
}

// load reports whether a file is a departure.
func (d *departures) load(name string) bool {
	var one departure
	var id []byte
	if _, err := fmt.Sscanf(name, departedPattern, &id, &one.lane, &one.time, &one.latest); err != nil || copy(one.id[:], id) == 0 || one.path() != name {
		return false
	}
	d.left = append(d.left, one)
	return true
}

// add comes before a claim is dropped, which makes it durable. It needs the shelf's changing.
func (d *departures) add(c *claim) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	one := departure{c.id, c.Lane, c.Time, c.latest()}
	if one.latest < d.from[c.Lane] {
		return nil
	}
	err := d.fs.Rename(claimPath(c.id), one.path())
	if err == nil {
		d.left = append(d.left, one)
	}
	return unlessGone(err)
}

// within returns the claims of a span. It forgets the lane's earlier ones, as a segment is archived only after the receipt of the one before.
func (d *departures) within(span *historypb.ClaimSpan) (claims []*historypb.FileClaim, failure error) {
	d.mu.Lock()
	d.from[span.Lane] = span.From
	left := slices.Clone(d.left)
	d.mu.Unlock()
	gone := map[departure]bool{}
	for _, one := range left {
		if one.lane != span.Lane || one.time > span.Through {
			continue
		}
		if one.latest >= span.From {
			c, err := readClaim(d.fs, one.path())
			if err == nil {
				claims = append(claims, c)
				continue
			} else if !errors.Is(err, errBadClaim) && unlessGone(err) != nil {
				failure = err
				continue
			}
			// The other holders have one that is damaged here.
		}
		gone[one] = unlessGone(d.fs.Remove(one.path())) == nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.left = slices.DeleteFunc(d.left, func(one departure) bool { return gone[one] })
	return claims, failure
}

var errBadClaim = errors.New("a claim is damaged")

func readClaim(files disk.FS, name string) (*historypb.FileClaim, error) {
	data, err := disk.ReadChecked(files, name)
	if err != nil && !errors.Is(err, disk.ErrChecksum) {
		return nil, err
	}
	c := new(historypb.FileClaim)
	if err = errors.Join(err, proto.Unmarshal(data, c), checkLayouts(c.Files)); err != nil {
		return nil, fmt.Errorf("%w: %w", errBadClaim, err)
	}
	return c, nil
}

func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
