package durable_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/storage/durable"
)

const testFrameCount = 3

var testFrame = durable.AppendFrame(nil, &message.LogChanges{Incarnation: 9, Version: 7})

func TestEachFlippedBitIsDamageAndCostsOneFrame(t *testing.T) {
	for bit := range 8 * testFrameCount * len(testFrame) {
		content := bytes.Repeat(testFrame, testFrameCount)
		content[bit/8] ^= 1 << (bit % 8)
		if frames, err := durable.SplitFrames(content); !errors.Is(err, durable.ErrDamaged) || len(frames) != testFrameCount-1 {
			t.Errorf("bit %d gives %d frames and the error %v", bit, len(frames), err)
		}
	}
}

func TestUnfinishedWriteIsNoDamage(t *testing.T) {
	content := bytes.Repeat(testFrame, testFrameCount)
	for length := range len(content) + 1 {
		for _, zeroCount := range []int{0, 1, 100} {
			frames, err := durable.SplitFrames(slices.Concat(content[:length], make([]byte, zeroCount)))
			if err != nil || len(frames) != length/len(testFrame) {
				t.Errorf("%d bytes and %d zeros give %d frames and the error %v", length, zeroCount, len(frames), err)
			}
		}
	}
}
