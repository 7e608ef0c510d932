// Package evidence writes and verifies the file that proves what one job did.
//
// The file is a ZIP archive followed by a trailer. It holds the job's program,
// the inputs of its cells, and the digests that were saved while it ran. The
// trailer signs every byte before it with the cluster's key. Verifying checks
// that signature before it parses anything, and then replays the job.
// docs/specification.md specifies the layout.
package evidence

import (
	"crypto"
	"crypto/ed25519"
	"encoding/json"
	"fmt"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	// Version is that of the layout. Every release reads all earlier ones, and writes the earliest that will do.
	Version = 2

	// The trailer is this text, the version in four digits, a line end, and the signature.
	trailerPrefix = "\nreprise-evidence "
	labelBytes    = len(trailerPrefix) + len("0001\n")
	trailerBytes  = labelBytes + ed25519.SignatureSize

	manifestName = "manifest.json"
	sourceName   = "program.star"
	bytecodeName = "program.bytecode"

	// maxRunBytes bounds one run of inputs or digests in a member. A run ends with
	// the first input that takes it past runBytes.
	runBytes    = 1 << 20
	maxRunBytes = runBytes + 2*model.MaxBody
)

// signing keeps a signature on evidence from being taken for any other that the key makes.
var signing = &ed25519.Options{Hash: crypto.SHA512, Context: "reprise evidence"}

func label(version int) string { return fmt.Sprintf("%s%04d\n", trailerPrefix, version) }

func inputsName(part int) string  { return fmt.Sprintf("parts/%d.inputs", part) }
func digestsName(part int) string { return fmt.Sprintf("parts/%d.digests", part) }

type manifest struct {
	// Job is a reprisev1.Job in protobuf's JSON.
	Job      json.RawMessage `json:"job"`
	Filename string          `json:"filename"`
	// Through is the job's last epoch, or if it was still running, the last that the file covers.
	Through model.Epoch `json:"through_epoch"`
}
