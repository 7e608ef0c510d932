package vm

// Limits on programs. Each is part of the semantics.
const (
	// MaxSourceBytes is the size of the largest source file.
	MaxSourceBytes = 1 << 20
	// MaxNesting is the depth of the deepest syntax tree.
	MaxNesting = 500
	// MaxNameBytes is the length of the longest identifier or struct field name.
	MaxNameBytes = 255
	// MaxCallDepth is the number of calls that one thread can have open.
	MaxCallDepth = 1000
	// MaxValueDepth is the deepest nesting of a value that can be compared,
	// hashed, printed, copied or encoded.
	MaxValueDepth = 200
	// MaxEncodedBytes is the size of the largest encoded value or message.
	MaxEncodedBytes = 16 << 20
	// MaxOpFuel is the most that one instruction may cost. Run never returns
	// within one, so this also bounds how far Run overdraws its fuel.
	MaxOpFuel = 1_000_000_000
	// DefaultMemoryLimit is a machine's limit on live data, in bytes, unless
	// its Config sets another.
	DefaultMemoryLimit = 256 << 20

	maxMemoryLimit  = 16 << 30
	maxRegisters    = 1 << 16             // per function
	maxInstructions = 16 * MaxSourceBytes // per function
	maxLiterals     = MaxSourceBytes
	maxScopes       = 20 // functions and comprehensions inside each other
	maxParams       = 255
	maxProbes       = 256 // honest keys need more with probability below 1e-20
)

// Logical sizes in bytes. They follow the real layout on 64-bit machines.
const (
	valueBytes  = 16
	objectBytes = 48
	entryBytes  = 56 // a dict entry and its share of the index
	dictBytes   = 80
	threadBytes = 128
	frameBytes  = 16
)

// Fuel prices, where one fuel is about a nanosecond. BenchmarkFuel compares
// them with real time.
const (
	fuelInstruction = 2
	fuelDivide      = 3  // on top of that
	fuelSlowPath    = 10 // an instruction that leaves the interpreter's inner loop
	fuelCall        = 10 // entering a function or a builtin
	fuelObject      = 40 // one allocation, before its bytes
	fuelSmallObject = 10 // in its place, for up to smallBytes; see rules.Set.HasShortCuts
	smallBytes      = 256
	fuelVisit       = 12 // one value in a traversal
	fuelProbe       = 6
	fuelCacheMiss   = 100 // touching a table too large for the cache
	fuelError       = 3000
	fuelFloatText   = 150
	bytesPerFuel    = 2                             // allocating, copying, comparing or hashing
	fuelNewWord     = 2                             // an element of a new array of up to cachedWords
	fuelAppend      = 2 * valueBytes / bytesPerFuel // growing copies each element about once more
	cachedWords     = 8 << 10
	wordsPerFuel    = 2 // adding up
)
