package vm

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/linear"
)

func TestAPriceIsAboutWhatACensusCounts(t *testing.T) {
	m := scratchMachine()
	check := func(v Value, price int64, content []byte) {
		t.Helper()
		m.globals = []Value{v}
		if counted := m.count().bytes; price < counted || price > counted*3/2+valueBytes || price > MostPricePerByte*int64(len(content)) {
			t.Errorf("%.60s is priced at %d, and counts as %d", v.String(), price, counted)
		}
	}
	values := []Value{
		m.Tuple(m.Struct(NewShape("a", "longer"), Int(1), m.newArray(KindFloats, 100)), m.newComplex(linear.Complex{Im: 1}), Float(1)),
		m.Tuple(matrixValue(linear.Zeros(9, 9), true), rangeValue(span{1, 3, 9}), m.newDict(KindSet), True),
	}
	for _, element := range []string{`0`, `[]`, `{}`, `[[1.5]]`, `{"a":{"b":null},"c":"d"}`, `"a\\"`, `"[{,\",:"`, `"` + strings.Repeat("x", 100) + `"`} {
		text := []byte("[" + strings.Repeat(element+",", 99) + element + "]")
		v, err := m.FromJSON(text, Whole)
		if err != nil {
			t.Fatal(err)
		}
		check(v, PriceJSON(text, DefaultMemoryLimit), text)
		values = append(values, v)
	}
	for _, v := range values {
		encoded, err := m.AppendValue(nil, v)
		if err != nil {
			t.Fatal(err)
		}
		check(v, PriceValue(encoded, DefaultMemoryLimit), encoded)
	}
}

func FuzzPrices(f *testing.F) {
	f.Add([]byte(`{"a\`))
	f.Add([]byte{byte(KindMatrix), 2, 2, 1, byte(KindStruct), 1, 9})
	f.Fuzz(func(t *testing.T, data []byte) {
		if PriceValue(data, DefaultMemoryLimit) < 0 || PriceJSON(data, DefaultMemoryLimit) < 0 {
			t.Error("a price is negative")
		}
	})
}
