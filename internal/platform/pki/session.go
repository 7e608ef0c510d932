package pki

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// SessionAddress is how records name a client's session. It includes the user, so nobody can use or listen to another's.
func SessionAddress(user, session string) uint64 {
	sum := sha256.Sum256([]byte(user + "\x00" + session))
	return model.SessionAddress(binary.LittleEndian.Uint64(sum[:]))
}
