package cdnlog

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/valyala/fastjson/fastfloat"

	"kiwara.example/steer/internal/runtime/clock"
)

// Every date between 1973 and 5138 has a Unix time in this range in exactly one unit, so a timestamp's size gives its unit.
const (
	minUnixMillis = 1e11
	maxUnixMillis = 1e14
)

// timeLayout also matches a fraction after the seconds.
type timeLayout struct {
	text    string
	hasZone bool
}

var timeLayouts = listTimeLayouts()

func listTimeLayouts() []timeLayout {
	var layouts []timeLayout
	for _, local := range []string{
		"2006-01-02T15:04:05", time.DateTime, "02/Jan/2006:15:04:05", "2006/01/02 15:04:05", "Mon, 02 Jan 2006 15:04:05", "20060102T150405",
	} {
		for _, zone := range []string{"Z07:00", "Z0700", "Z07", " Z0700", " Z07:00", " -0700 MST", " UTC", " GMT", "UTC", "GMT", ""} {
			layouts = append(layouts, timeLayout{local + zone, zone != ""})
		}
	}
	return layouts
}

// timeParser holds the last time and its layout, which the next line usually repeats.
type timeParser struct {
	// location is that of a time without a zone, or nil.
	location    *time.Location
	date, text  []byte
	instant     clock.Millis
	layoutIndex int
}

// parseTime reads a Unix time in any unit from seconds to nanoseconds, or one of timeLayouts. date may be empty.
func (p *timeParser) parseTime(date, text []byte) (_ clock.Millis, err error) {
	if p.instant == 0 || !bytes.Equal(text, p.text) || !bytes.Equal(date, p.date) {
		p.date = append(p.date[:0], date...)
		p.text = append(p.text[:0], text...)
		p.instant, err = p.parseNewTime()
	}
	return p.instant, err
}

func (p *timeParser) parseNewTime() (clock.Millis, error) {
	number := fastfloat.ParseBestEffort(string(p.text))
	for _, millis := range [...]float64{number * 1e3, number, number / 1e3, number / 1e6} {
		if millis >= minUnixMillis && millis < maxUnixMillis {
			return clock.Millis(math.Round(millis)), nil
		}
	}
	text, location := string(p.text), p.location
	if len(p.date) > 0 {
		text, location = string(p.date)+" "+text, cmp.Or(location, time.UTC)
	}
	for offset := range timeLayouts {
		index := (p.layoutIndex + offset) % len(timeLayouts)
		layout, zone := timeLayouts[index], time.UTC
		if !layout.hasZone {
			zone = cmp.Or(location, zone)
		}
		instant, err := time.ParseInLocation(layout.text, text, zone)
		if err != nil {
			continue
		}
		p.layoutIndex = index
		if !layout.hasZone && location == nil {
			return 0, fmt.Errorf("time %q has no zone; set time_zone in the format", text)
		}
		return clock.FromTime(instant), nil
	}
	return 0, fmt.Errorf("time %q is neither a Unix time nor of a form such as %s or %s", text, time.RFC3339, commonLogTimeLayout)
}
