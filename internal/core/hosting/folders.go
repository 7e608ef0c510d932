package hosting

// KeepsFolders reports whether, under the semantics in force, a script's manifest has its inputs' times, and the hashes of the other
// files in its folders lie in a file that only its owner can read. Before, a runner dated the inputs anew, and the hashes were in the log.
func KeepsFolders(semantics uint32) bool { return semantics >= 7 }
