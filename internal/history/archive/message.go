package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/history/index"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

// readMessage reads a small object, which is a message and its checksum.
func (a *Archive) readMessage(ctx context.Context, key string, into proto.Message) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var object bytes.Buffer
	if err := a.store.Read(ctx, key, &object); err != nil {
		return err
	}
	data, size := object.Bytes(), object.Len()-4
	if size <= 0 || index.Checksum(data[:size]) != binary.LittleEndian.Uint32(data[size:]) {
		return damaged(key)
	}
	return proto.Unmarshal(data[:size], into)
}

// createMessage writes a small object unless it exists, and reads back whichever is there.
func (a *Archive) createMessage(ctx context.Context, key string, msg, stored proto.Message) error {
	return a.putMessage(ctx, key, msg, stored, false)
}

// ensureMessage is createMessage, and also replaces an object that is damaged.
func (a *Archive) ensureMessage(ctx context.Context, key string, msg, stored proto.Message) error {
	err := a.createMessage(ctx, key, msg, stored)
	if errors.Is(err, errDamaged) {
		return a.putMessage(ctx, key, msg, stored, true)
	}
	return err
}

func (a *Archive) putMessage(ctx context.Context, key string, msg, stored proto.Message, replace bool) error {
	if err := a.writeMessage(ctx, key, msg, replace); err != nil {
		return err
	}
	return a.readMessage(ctx, key, stored)
}

// writeMessage leaves the reading back to its caller.
func (a *Archive) writeMessage(ctx context.Context, key string, msg proto.Message, replace bool) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	data := model.Marshal(msg)
	if data = binary.LittleEndian.AppendUint32(data, index.Checksum(data)); replace {
		return a.store.Write(ctx, key, store.Bytes(data))
	}
	return a.store.Create(ctx, key, data)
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
