package plant

import "math/bits"

// minSpareCapacity is the capacity up to which an array is reused however little of it was filled.
const minSpareCapacity = 256

// timerWheel holds viewer indices by the step at which they are due. Timers are never cancelled: the owner of the
// wheel ignores an index whose state no longer names that step.
type timerWheel struct {
	buckets [][]int32
	// spare holds the arrays of past buckets, so that memory follows the number of pending timers.
	spare [][]int32
	due   []int32
}

// newTimerWheel returns a wheel for timers that are at most maxDelay steps ahead.
func newTimerWheel(maxDelay int32) timerWheel {
	return timerWheel{buckets: make([][]int32, 1<<bits.Len32(uint32(maxDelay)))}
}

func (w *timerWheel) schedule(step, index int32) {
	bucket := &w.buckets[int(step)&(len(w.buckets)-1)]
	if *bucket == nil && len(w.spare) > 0 {
		*bucket, w.spare = w.spare[len(w.spare)-1], w.spare[:len(w.spare)-1]
	}
	*bucket = append(*bucket, index)
}

// takeDue removes and returns the indices due at step. The result is valid until the next call.
func (w *timerWheel) takeDue(step int32) []int32 {
	// An incident puts most timers in a few buckets, one after the other, which would leave every array at that size.
	if w.due != nil && cap(w.due) <= 4*len(w.due)+minSpareCapacity {
		w.spare = append(w.spare, w.due[:0])
	}
	bucket := &w.buckets[int(step)&(len(w.buckets)-1)]
	w.due, *bucket = *bucket, nil
	return w.due
}
