package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// Format 1 logged a file as raw pieces, and then a File without a name.
const pieceName, loggedName = Prefix + "blob", Prefix + "file"

// loggedFile is the pieces of the one that is arriving.
type loggedFile struct{ pieces []byte }

// add returns a file and its hash if the telemetry completes one. It takes only the last pieces, since an incarnation that died may have left some of another.
func (l *loggedFile) add(name string, value *reprisev1.Payload) (hash string, content []byte) {
	var file File
	if name == pieceName {
		l.pieces = append(l.pieces, value.GetRaw()...)
	} else if name == loggedName && json.Unmarshal([]byte(value.GetJson()), &file) == nil {
		l.keepLast(file.Size)
		content, l.pieces = l.pieces, nil
		hash = fmt.Sprintf("%x", sha256.Sum256(content))
	}
	return hash, content
}

func (l *loggedFile) keepLast(size int64) {
	l.pieces = l.pieces[max(int64(len(l.pieces))-max(size, 0), 0):]
}

// UnmarshalJSON also takes a bare hash, by which format 1 named a long answer.
func (f *File) UnmarshalJSON(text []byte) error {
	type plain File
	if bytes.HasPrefix(text, []byte(`"`)) {
		return json.Unmarshal(text, &f.SHA256)
	}
	return json.Unmarshal(text, (*plain)(f))
}
