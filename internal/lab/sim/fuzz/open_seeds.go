package fuzz

// OpenSeeds fail because of known issues, and have their own tests. They show no other bug.
var OpenSeeds = []uint64{1597}
