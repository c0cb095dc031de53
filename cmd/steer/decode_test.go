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
