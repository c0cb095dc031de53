package fuzz

import (
	"runtime/debug"
	"testing"
)

func BenchmarkSeed(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(GCPercent))
	for seed := uint64(1); b.Loop(); seed++ {
		if _, err := NewPlan(seed).Run(nil, nil); err != nil {
			b.Fatal(err)
		}
	}
}
