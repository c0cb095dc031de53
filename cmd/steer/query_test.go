package main

import (
	"testing"
	"time"
)

func TestParseTime(t *testing.T) {
	now := time.Date(2030, 6, 2, 3, 0, 0, 0, time.FixedZone("east", 2*60*60))
	for text, expected := range map[string]string{
		"2030-06-01T20:15:00+01:00": "2030-06-01T19:15:00Z",
		"00:30:05":                  "2030-06-02T00:30:05Z",
		"23:50":                     "2030-06-01T23:50:00Z",
		"5m":                        "2030-06-02T00:55:00Z",
		"":                          "0001-01-01T00:00:00Z",
	} {
		if actual, err := parseTime(text, now); err != nil || actual.UTC().Format(time.RFC3339) != expected {
			t.Errorf("parseTime(%q) = %v, %v; expected %s", text, actual, err, expected)
		}
	}
	if _, err := parseTime("yesterday", now); err == nil {
		t.Error("parseTime accepted yesterday")
	}
}
