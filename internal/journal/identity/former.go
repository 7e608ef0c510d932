package identity

import (
	"crypto/sha256"
	"encoding/binary"
	"math/big"
	"strconv"
	"strings"
)

// FormerNumber returns the number by which release 09fbddb7 told clients of a lineage that it began, or "" for any other lineage.
func FormerNumber(lineage string) string {
	restore, recovery, recovered := strings.Cut(lineage, beforeRecovery)
	var number []byte
	if isRestoreWord(restore) {
		second, _, _ := strings.Cut(restore, "-")
		at, _ := strconv.ParseUint(second, 10, 32) // Without one, the digest was enough.
		digest := sha256.Sum256([]byte(restore))
		number = append(binary.BigEndian.AppendUint64(nil, at), digest[:8]...)
	} else if restore != "" || !recovered {
		return ""
	}
	last, _ := strconv.ParseUint(recovery, 10, 64) // It is 0 without a recovery.
	return new(big.Int).SetBytes(binary.BigEndian.AppendUint64(number, last)).String()
}
