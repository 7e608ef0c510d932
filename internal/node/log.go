package node

import (
	"fmt"
	"io"
	"log/slog"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// NewLog returns a node's log: one JSON object on each line, with nodes and cells by name.
func NewLog(w io.Writer, id model.NodeID) *slog.Logger {
	return slog.New(slog.NewJSONHandler(w, &slog.HandlerOptions{ReplaceAttr: byName})).With("node", id)
}

func byName(_ []string, a slog.Attr) slog.Attr {
	switch v := a.Value.Any().(type) {
	case model.NodeID, model.CellID:
		return slog.String(a.Key, fmt.Sprint(v))
	case []model.NodeID:
		names := make([]string, len(v))
		for i, id := range v {
			names[i] = id.String()
		}
		return slog.Any(a.Key, names)
	}
	return a
}
