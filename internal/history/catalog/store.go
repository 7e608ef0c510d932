package catalog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"iter"
	"maps"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	bolt "go.etcd.io/bbolt"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
)

var (
	// Jobs and faults are stored by id, each after a checksum.
	jobsBucket   = []byte("jobs")
	faultsBucket = []byte("faults")
	// readersBucket has an empty value for each job, under the name of its owner
	// and of all that it is shared with.
	readersBucket = []byte("readers")
	// metaBucket's sequence is the epoch through which the others are complete,
	// and timeKey holds the time of that epoch's seal.
	metaBucket = []byte("format-1")
	timeKey    = []byte("time")

	errDamaged = errors.New("the catalog is damaged, and is being built again")
)

// store is the catalog's file, and the changes that are not in it yet.
type store struct {
	db *bolt.DB
	// opened holds the epoch and time that the file had reached when it was opened.
	opened model.Seal
	jobs   map[uint64]*reprisev1.Job
	faults map[uint64]*reprisev1.Fault
}

// guarded runs an operation on the file. bbolt meets a damaged page with a panic
// or a memory fault, and a derived file must not take the node down.
func guarded(operation func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errDamaged, cause)
		}
	}()
	return operation()
}

func openStore(path string) (*store, error) {
	s := &store{jobs: map[uint64]*reprisev1.Job{}, faults: map[uint64]*reprisev1.Fault{}}
	err := guarded(func() (err error) {
		s.db, err = bolt.Open(path, 0o600, &bolt.Options{Timeout: time.Second})
		var (
			pathError *fs.PathError
			errno     syscall.Errno
		)
		if errors.As(err, &pathError) || errors.As(err, &errno) {
			return err
		}
		if err != nil {
			return fmt.Errorf("%w: %w", errDamaged, err)
		}
		return s.db.Update(func(tx *bolt.Tx) error {
			for _, name := range [][]byte{jobsBucket, faultsBucket, readersBucket, metaBucket} {
				if _, err := tx.CreateBucketIfNotExists(name); err != nil {
					return err
				}
			}
			if meta := tx.Bucket(metaBucket); meta.Sequence() > 0 {
				s.opened = model.Seal{Epoch: model.Epoch(meta.Sequence()), Time: model.Time(binary.BigEndian.Uint64(meta.Get(timeKey)))}
			}
			return nil
		})
	})
	if err != nil && s.db != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, err
}

func (s *store) close() error { return s.db.Close() }

func keyOf(prefix []byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(prefix), id)
}

// readerPrefix starts the keys of a researcher's jobs. A hash fits any name into a
// key, and two names that share one only cost a look at each other's jobs.
func readerPrefix(name string) []byte { return keyOf(nil, model.Checksum([]byte(name))) }

func encode(msg proto.Message) []byte {
	data := model.Marshal(msg)
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// save stores the changes, which reach through that seal.
func (s *store) save(seal model.Seal) error {
	err := guarded(func() error {
		return s.db.Update(func(tx *bolt.Tx) error {
			failures := []error{tx.Bucket(metaBucket).SetSequence(uint64(seal.Epoch))}
			put := func(bucket, key, value []byte) {
				if err := tx.Bucket(bucket).Put(key, value); err != nil {
					failures = append(failures, err)
				}
			}
			put(metaBucket, timeKey, keyOf(nil, uint64(seal.Time)))
			for _, id := range slices.Sorted(maps.Keys(s.jobs)) {
				job := s.jobs[id]
				put(jobsBucket, keyOf(nil, id), encode(job))
				for _, name := range append([]string{job.Owner}, job.GetSpec().GetSharedWith()...) {
					put(readersBucket, keyOf(readerPrefix(name), id), []byte{})
				}
			}
			for id, fault := range s.faults {
				put(faultsBucket, keyOf(nil, id), encode(fault))
			}
			return errors.Join(failures...)
		})
	})
	if err == nil {
		clear(s.jobs)
		clear(s.faults)
	}
	return err
}

// view reads the file with the unsaved changes laid over it. Its methods panic
// on damage, as bbolt's do.
type view struct {
	*store
	tx *bolt.Tx
}

func (s *store) view(read func(view)) error {
	return guarded(func() error {
		return s.db.View(func(tx *bolt.Tx) error {
			read(view{s, tx})
			return nil
		})
	})
}

func load[M any, P interface {
	*M
	proto.Message
}](bucket *bolt.Bucket, unsaved map[uint64]P, id uint64) P {
	if msg := unsaved[id]; msg != nil {
		return msg
	}
	value := bucket.Get(keyOf(nil, id))
	if value == nil {
		return nil
	}
	msg, size := P(new(M)), len(value)-crc32.Size
	if size < 0 || crc32.ChecksumIEEE(value[:size]) != binary.LittleEndian.Uint32(value[size:]) || proto.Unmarshal(value[:size], msg) != nil {
		panic("a value fails its checksum")
	}
	return msg
}

func (v view) job(id uint64) *reprisev1.Job { return load(v.tx.Bucket(jobsBucket), v.jobs, id) }

func (v view) fault(id uint64) *reprisev1.Fault { return load(v.tx.Bucket(faultsBucket), v.faults, id) }

// descending yields the ids under a prefix of a bucket together with all unsaved
// ones, from the one below before, or if that is 0, from the highest.
func (v view) descending(bucket, prefix []byte, unsaved iter.Seq[uint64], before uint64) iter.Seq[uint64] {
	if before == 0 {
		before = ^uint64(0)
	}
	return func(yield func(uint64) bool) {
		extra := slices.DeleteFunc(slices.Sorted(unsaved), func(id uint64) bool { return id >= before })
		cursor := v.tx.Bucket(bucket).Cursor()
		key, _ := cursor.Seek(keyOf(prefix, before))
		if key == nil {
			key, _ = cursor.Last()
		} else {
			key, _ = cursor.Prev()
		}
		for {
			// Ids count from 1, so 0 stands for the end of either list.
			var stored, fresh uint64
			if key != nil && bytes.HasPrefix(key, prefix) {
				stored = binary.BigEndian.Uint64(key[len(prefix):])
			}
			if len(extra) > 0 {
				fresh = extra[len(extra)-1]
			}
			id := max(stored, fresh)
			if id == 0 || !yield(id) {
				return
			}
			if stored == id {
				key, _ = cursor.Prev()
			}
			if fresh == id {
				extra = extra[:len(extra)-1]
			}
		}
	}
}
