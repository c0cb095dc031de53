package cdnlog

import (
	"strings"
	"testing"
	"time"
)

func TestEachSpellingOfATimeGivesTheSameInstant(t *testing.T) {
	parser := timeParser{location: time.FixedZone("", 2*3600)}
	for _, text := range []string{
		"1799377000", "2027-01-08T02:56:40Z", "2027-01-08T02:56:40+0000", "2027-01-08T03:56:40.000+01:00", "2027-01-07T21:56:40-05",
		"2027-01-08 02:56:40 UTC", "2027-01-08T02:56:40GMT", "2027-01-08 03:56:40 +0100 CET", "08/Jan/2027:08:26:40 +0530",
		"Fri, 08 Jan 2027 02:56:40 GMT", "20270108T025640Z", "2027-01-08 04:56:40,000", "2027/01/08 04:56:40",
	} {
		if actual, err := parser.parseTime(nil, []byte(text)); actual != trueTime {
			t.Errorf("time %q gives %d and error %v, expected %d", text, actual, err, trueTime)
		}
	}
}

func TestAmbiguousTimeIsRefusedWithTheCause(t *testing.T) {
	for text, cause := range map[string]string{
		"2027-01-08T02:56:40": "set time_zone", "2027-01-08 02:56:40 CST": "of a form such as", "01/08/2027 02:56:40": "of a form such as",
	} {
		if _, err := new(timeParser).parseTime(nil, []byte(text)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("time %q gives error %v, expected %q", text, err, cause)
		}
	}
}
