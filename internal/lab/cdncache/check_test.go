package cdncache

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestChecksFindEachWrongPlaylist(t *testing.T) {
	const endSequence = 100
	s := &stream{ladderKbps: []int{300, 600}, duration: 2 * time.Second, windowLength: 8, names: []string{"v0", "v1", audioName}}
	own := string(s.formatPlaylist(endSequence))
	cut := strings.Replace(own, "segment99", "#EXT-X-MAP:URI=\"../v0/init.mp4\"\n../v0/segment99", 1)
	for expected, bodies := range map[string][]string{
		"<nil>":                            {cut, cut},
		"the body starts with":             {"<html>"},
		`expected "segment95.m4s\n"`:       {strings.Replace(cut, "segment95", "segment96", 1)},
		`expected "segment99.m4s\n"`:       {strings.Replace(own, "segment99", "../v0/segment99", 1)},
		"it has the segments from":         {string(s.formatPlaylist(endSequence - maxMissingCount - 1))},
		"segment 99 is of v1, expected v0": {own},
		"was listed from v0":               {cut, own},
	} {
		record := &playlistRecord{rung: 1}
		var err error
		for _, body := range bodies {
			if err = s.checkReply(record, []byte(body), s.getStartTime(endSequence)); err == nil {
				err = s.checkCeilings(record, func(end time.Time) (kbps int64, isKnown bool) {
					return map[bool]int64{true: 600, false: 300}[end.Before(s.getStartTime(endSequence))], true
				})
			}
		}
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("the error is %v, expected %s", err, expected)
		}
	}
}
