package history

import (
	"fmt"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Expired returns the error for a read of epochs through a horizon.
func Expired(horizon model.Epoch) error {
	return fmt.Errorf("the history through epoch %d %w", horizon, ErrExpired)
}
