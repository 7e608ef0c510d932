package record

import (
	"crypto/sha256"
	"encoding/hex"
	"io"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// KeptStrand has the saves of the files that a runner found in an ended script's folder.
const KeptStrand = MainStrand + "/save:kept"

// Named gathers the hashes of all the files that a job names, without holding its record.
type Named struct {
	// Read has those that its script reads, and Saved its outputs.
	Read, Saved map[string]bool
	// Chosen has the outputs that were not merely left on a runner.
	Chosen map[string]bool
}

// NewNamed starts with a manifest's.
func NewNamed(m *Manifest) *Named {
	n := &Named{Read: map[string]bool{}, Saved: map[string]bool{}, Chosen: map[string]bool{}}
	for _, file := range m.Files {
		n.Read[file.SHA256] = true
	}
	return n
}

// Add takes the job's next telemetry. It never fails.
func (n *Named) Add(response *reprisev1.LogsResponse) error {
	for _, block := range response.Blocks {
		for _, r := range block.Records {
			if e, isEntry := Decode(r.GetTelemetry()).(*Entry); isEntry {
				n.addEntry(e)
			}
		}
	}
	return nil
}

func (n *Named) addEntry(e *Entry) {
	into := n.Read
	if saved := e.Output(); saved != nil {
		if into = n.Saved; e.Strand != KeptStrand {
			n.Chosen[saved.SHA256] = true
		}
	}
	for _, file := range e.Files() {
		into[file.SHA256] = true
	}
}

// CopyChecked copies a file, and returns differs unless that had the hash.
func CopyChecked(to io.Writer, from io.Reader, hash string, differs error) error {
	sum := sha256.New()
	_, err := io.Copy(io.MultiWriter(to, sum), from)
	if err == nil && hex.EncodeToString(sum.Sum(nil)) != hash {
		return differs
	}
	return err
}
