package model

// ZeroSeed stands for the seed 0, since the API takes 0 for the job's number. The Python client sends the same.
const ZeroSeed = 1 << 53
