package record

import (
	"encoding/json"
	"errors"

	"github.com/reprise-grid/reprise/internal/platform/decoded"
)

var manifestShape, noticesShape, endShape, leftShape = decoded.Of[Manifest](), decoded.Of[Notices](), decoded.Of[End](), decoded.Of[Left]()

// isBloated reports whether a text's lists would take more memory than those of any real one. A researcher can write
// each of these texts, and three bytes make an empty File of a hundred. The densest real list has words of one letter.
func isBloated(shape *decoded.Shape, text []byte) bool {
	const slack, perByte = 256 << 10, 5
	return shape != nil && shape.JSON(text) > slack+perByte*len(text)
}

// DecodeLeft first calls hold with the memory that the lists will take.
func DecodeLeft(text []byte, hold func(bytes int) error) (*Left, error) {
	if isBloated(leftShape, text) {
		return nil, errors.New("its runner did not write this list of files")
	} else if err := hold(leftShape.JSON(text)); err != nil {
		return nil, err
	}
	left := new(Left)
	return left, json.Unmarshal(text, left)
}
