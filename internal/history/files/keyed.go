package files

import (
	"context"
	"fmt"
)

// ReadKeyed returns a file of at most so many bytes that was stored under a key, and not under its hash. Each piece is still checked.
func (f File) ReadKeyed(ctx context.Context, most int64) (content []byte, _ error) {
	if f.Size() > most {
		return nil, fmt.Errorf("job %d's file %x is over %d bytes", f.claim.Job, f.claim.Files[0].Sha256, most)
	}
	content = make([]byte, 0, f.Size())
	for p := range piecesOf(f.claim.Files[0]) {
		err := f.store.usePiece(ctx, f.claim, f.claim.Files[0], p, func(data []byte) error {
			content = append(content, data...)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return content, nil
}
