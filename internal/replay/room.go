package replay

import "context"

type roomKey struct{}

// NoRoomError is the error of a replay that its check stopped.
type NoRoomError struct{ error }

// WithRoom has the cells of every replay under the context call check as they work,
// with the bytes that they are about to allocate. An error ends the replay.
func WithRoom(ctx context.Context, check func(allocating int64) error) context.Context {
	return context.WithValue(ctx, roomKey{}, check)
}

// checkFor returns what a replay asks now and then to learn whether it may go on.
func checkFor(ctx context.Context) func(allocating int64) error {
	return func(allocating int64) error {
		if room, _ := ctx.Value(roomKey{}).(func(int64) error); room != nil {
			if err := room(allocating); err != nil {
				return NoRoomError{err}
			}
		}
		return ctx.Err()
	}
}

// CheckRoom asks the context's check for room, on behalf of a reader of the past that is not a replay.
func CheckRoom(ctx context.Context, allocating int64) error { return checkFor(ctx)(allocating) }
