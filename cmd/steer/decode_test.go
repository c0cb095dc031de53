package main

import (
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"kiwara.example/steer/internal/lab/require"
)

func TestArgumentsHaveTheValueThatWasTyped(t *testing.T) {
	type flags struct {
		Kbps    uint32
		Count   int
		Dollars float64
		Before  time.Time
		For     time.Duration
	}
	var actual flags
	parser, err := kong.New(&actual, kong.OptionFunc(registerDecoders))
	require.NoError(t, err)
	_, err = parser.Parse(strings.Fields("--kbps 01100 --count 25_000 --dollars 0400 --before 2030-06-01 --for 2d"))
	require.NoError(t, err)
	if expected := (flags{1100, 25_000, 400, time.Date(2030, 6, 1, 0, 0, 0, 0, time.UTC), 48 * time.Hour}); actual != expected {
		t.Errorf("parsed %+v, expected %+v", actual, expected)
	}
	for _, argument := range []string{"--kbps=-1", "--kbps=4294967296", "--count=1,000", "--dollars=NaN", "--dollars=inf", "--before=2030-06-01T20:00:00"} {
		if _, err := parser.Parse([]string{argument}); err == nil {
			t.Errorf("%s was accepted", argument)
		}
	}
}

func TestTimeArgumentNeedsOnlyMinutesAndAZone(t *testing.T) {
	var actual struct{ From time.Time }
	parser, err := kong.New(&actual, kong.OptionFunc(registerDecoders))
	require.NoError(t, err)
	for _, text := range []string{"2030-06-01T20:00Z", "2030-06-01 20:00:00z", "2030-06-01 21:00+01:00"} {
		if _, err := parser.Parse([]string{"--from", text}); err != nil || !actual.From.Equal(time.Date(2030, 6, 1, 20, 0, 0, 0, time.UTC)) {
			t.Errorf("%q gives %v and the error %v, expected 20:00 UTC", text, actual.From, err)
		}
	}
	for _, text := range []string{"2030-06-01T20:00", "2030-06-01 20:00:00"} {
		if _, err := parser.Parse([]string{"--from", text}); err == nil || !strings.Contains(err.Error(), "has no time zone") {
			t.Errorf("%q gives the error %v, expected one that names the time zone", text, err)
		}
	}
}

func TestOnlyAListFlagMayBeRepeated(t *testing.T) {
	for arguments, expectedError := range map[string]string{
		"drain --provider alpha --provider bravo --reason x":  "--provider takes one value, and is given more than once",
		"limit */*/* 1200 --channel=film --channel=sport":     "--channel takes one value, and is given more than once",
		"drain --provider alpha --reason x":                   "",
		"playlist-standby --edges a:1 --edges b:1 --state /x": "",
	} {
		parser, err := kong.New(&commandLine{}, kong.OptionFunc(registerDecoders))
		require.NoError(t, err)
		var actualError string
		if _, err := parser.Parse(strings.Fields(arguments)); err != nil {
			actualError = err.Error()
		}
		if actualError != expectedError {
			t.Errorf("steer %s gave the error %q, expected %q", arguments, actualError, expectedError)
		}
	}
}
