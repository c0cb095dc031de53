package fuzz

// OpenSeeds fail because of known issues, and have their own tests. They show no other bug.
var OpenSeeds = []uint64{247, 919, 949, 1866, 1886}
