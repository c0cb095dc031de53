package main

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"kiwara.example/steer/internal/config/yamlfile"
)

func registerDecoders(parser *kong.Kong) error {
	err := errors.Join(
		kong.TypeMapper(reflect.TypeFor[time.Time](), kong.MapperFunc(decodeTime)).Apply(parser),
		kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(decodeDuration)).Apply(parser))
	for _, example := range []any{0, int64(0), uint(0), uint16(0), uint32(0), uint64(0), 0.0} {
		err = errors.Join(err, kong.TypeMapper(reflect.TypeOf(example), kong.MapperFunc(decodeNumber)).Apply(parser))
	}
	return err
}

// decodeNumber replaces kong's decoders, which read 0400 as octal, and accept NaN.
func decodeNumber(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("number", &text); err != nil {
		return err
	}
	var number any
	var err error
	switch {
	case target.CanInt():
		number, err = strconv.ParseInt(strings.ReplaceAll(text, "_", ""), 10, target.Type().Bits())
	case target.CanUint():
		number, err = strconv.ParseUint(strings.ReplaceAll(text, "_", ""), 10, target.Type().Bits())
	default:
		number, err = strconv.ParseFloat(text, target.Type().Bits())
	}
	if float, _ := number.(float64); err != nil || math.IsNaN(float) || math.IsInf(float, 0) {
		return fmt.Errorf("expected a decimal number of type %s, found %q", target.Type(), text)
	}
	target.Set(reflect.ValueOf(number).Convert(target.Type()))
	return nil
}

// decodeTime replaces kong's decoder, whose error shows Go's layout string. A date means its start in UTC.
func decodeTime(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("time", &text); err != nil {
		return err
	}
	normalized := strings.Replace(strings.ToUpper(text), " ", "T", 1)
	for _, layout := range []string{time.DateOnly, time.RFC3339, "2006-01-02T15:04Z07:00"} {
		if instant, err := time.Parse(layout, normalized); err == nil {
			target.Set(reflect.ValueOf(instant))
			return nil
		}
		if _, err := time.Parse(layout, normalized+"Z"); err == nil {
			return fmt.Errorf("%q has no time zone; append Z for UTC, or an offset such as +01:00", text)
		}
	}
	return fmt.Errorf("expected a time such as 2030-06-01T20:00:00Z or a date such as 2030-06-01, found %q", text)
}

// decodeDuration replaces kong's decoder, which has no unit for days.
func decodeDuration(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("duration", &text); err != nil {
		return err
	}
	duration, err := yamlfile.ParseDuration(text)
	target.SetInt(int64(duration))
	return err
}
