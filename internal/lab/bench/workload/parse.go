package workload

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"strings"

	"github.com/reprise-grid/reprise/internal/platform/usertext"
)

// Load reads a file, scales it and validates the result.
func Load(path string, scale float64) (*Workload, error) {
	text, err := usertext.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w, err := Parse([]byte(text), scale)
	if err != nil {
		return nil, fmt.Errorf("%s is not a valid workload at scale %g: %w; see workloads/FORMAT.md", path, scale, err)
	}
	return w, nil
}

// Parse is Load for a file's content.
func Parse(text []byte, scale float64) (*Workload, error) {
	if !(scale > 0) {
		return nil, fmt.Errorf("the scale must be positive")
	}
	var w Workload
	var raw any
	// The format sets no bound on a seed. Its low 64 bits are used.
	file := struct {
		*Workload
		Seed big.Int `json:"seed"`
	}{Workload: &w}
	if err := cmp.Or(json.Unmarshal(text, &file), json.Unmarshal(text, &raw)); err != nil {
		return nil, err
	}
	w.Seed = file.Seed.And(&file.Seed, new(big.Int).SetUint64(math.MaxUint64)).Uint64()
	if err := checkFields(reflect.TypeFor[Workload](), "the file", raw); err != nil {
		return nil, err
	}
	for _, c := range w.Classes {
		c.OnFault = cmp.Or(c.OnFault, Retry)
	}
	w.Scale(scale)
	if err := w.validate(); err != nil {
		return nil, err
	}
	return &w, nil
}

// checkFields refuses what decoding lets through: nulls, negative numbers, and
// fields that are missing, unknown or in another case.
func checkFields(t reflect.Type, name string, raw any) error {
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	switch raw := raw.(type) {
	case nil:
		return fmt.Errorf("%s is null", name)
	case string:
		if raw == "" {
			return fmt.Errorf("%s is empty", name)
		}
	case float64:
		if raw < 0 {
			return fmt.Errorf("%s is negative", name)
		}
		if strings.HasSuffix(name, "_bytes") && (raw == 0 || int64(raw)%8 != 0) {
			return fmt.Errorf("%s must be a positive multiple of 8", name)
		}
	case []any:
		for i, element := range raw {
			if err := checkFields(t.Elem(), fmt.Sprintf("%s[%d]", name, i), element); err != nil {
				return err
			}
		}
	case map[string]any:
		for _, field := range reflect.VisibleFields(t) {
			key, optional := strings.CutSuffix(field.Tag.Get("json"), ",omitempty")
			value, present := raw[key]
			if field.Anonymous || optional && !present {
				continue
			}
			if !present {
				return fmt.Errorf("%s lacks %q", name, key)
			}
			if err := checkFields(field.Type, strings.TrimPrefix(name+"."+key, "the file."), value); err != nil {
				return err
			}
			delete(raw, key)
		}
		for key := range raw {
			return fmt.Errorf("%s has the unknown field %q", name, key)
		}
	}
	return nil
}
