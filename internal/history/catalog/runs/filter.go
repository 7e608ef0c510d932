package runs

import "math/bits"

// maxFiltered is the most tables that a run keeps a filter of, which then takes 8 MiB.
const maxFiltered = 4 << 20

// filter spares a run the look-ups of nearly all tables that it has no row of, such as that of a new request id.
// It is a Bloom filter that keeps each table's bits in one word.
type filter []uint64

func newFilter(tables []uint64) *filter {
	const tablesPerWord = 4
	f := make(filter, 1+len(tables)/tablesPerWord)
	for _, table := range tables {
		word, mask := f.place(table)
		f[word] |= mask
	}
	return &f
}

func (f *filter) place(table uint64) (word, mask uint64) {
	high, low := bits.Mul64(table^0x2d358dccaa6c78a5, 0x9e3779b97f4a7c15)
	hash := high ^ low
	word, _ = bits.Mul64(hash, uint64(len(*f)))
	return word, 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

// mayHave is true of every table if there is no filter.
func (f *filter) mayHave(table uint64) bool {
	if f == nil {
		return true
	}
	word, mask := f.place(table)
	return (*f)[word]&mask == mask
}
