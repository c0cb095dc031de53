package yamlfile

import (
	"cmp"
	"fmt"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
)

var (
	leadingZerosPattern = regexp.MustCompile(`^([-+]?)0[0_]*([0-9][0-9_]*)$`)
	decimalPattern      = regexp.MustCompile(`^-?[0-9]+(\.[0-9]+)?$`)
	timePattern         = regexp.MustCompile(`^(\d{4}-\d\d?-\d\d?)(?:[Tt ]+(\d\d?:\d\d?:\d\d?(?:\.\d+)?) *([Zz]|[-+]\d\d:\d\d)?)?$`)
	daysPattern         = regexp.MustCompile(`^(\d+(?:\.\d+)?)d(.*)$`)
)

// ParseDuration is time.ParseDuration in any letter case, with the leading unit d for 24 hours, as in 2d or 1d12h.
func ParseDuration(text string) (time.Duration, error) {
	converted := strings.ToLower(text)
	if match := daysPattern.FindStringSubmatch(converted); match != nil {
		dayCount, _ := strconv.ParseFloat(match[1], 64) // An overflow gives +Inf, which is refused below.
		converted = fmt.Sprintf("%fh%s", 24*dayCount, match[2])
	}
	duration, err := time.ParseDuration(converted)
	if err != nil {
		return 0, fmt.Errorf("expected a duration such as 30s, 5m, 1h30m or 2d, found %.64q", text)
	}
	return duration, nil
}

// normalizeNode prepares node, which is at path, for decoding into target. It rewrites the scalars that the library
// would misread, and refuses duplicate keys, for which the library takes quadratic time.
func (d *Document) normalizeNode(node *yaml.Node, path string, target reflect.Type) error {
	for target.Kind() == reflect.Pointer {
		target = target.Elem()
	}
	switch node.Kind {
	case yaml.ScalarNode:
		return d.normalizeScalar(node, path, target)
	case yaml.MappingNode:
		return d.normalizeMapping(node, path, target)
	case yaml.SequenceNode:
		if target.Kind() == reflect.Slice || target.Kind() == reflect.Array {
			target = target.Elem()
		}
		for index, item := range node.Content {
			if err := d.normalizeNode(item, path+"["+strconv.Itoa(index)+"]", target); err != nil {
				return err
			}
		}
	}
	return nil
}

// isNumberFragment reports whether the key at index of mapping is what follows the comma of a value such as 2,000 or 0,02.
func isNumberFragment(mapping *yaml.Node, index int) bool {
	key := mapping.Content[index].Value
	return mapping.Style&yaml.FlowStyle != 0 && index > 0 && key != "" && strings.Trim(key, "0123456789.") == ""
}

func (d *Document) normalizeMapping(node *yaml.Node, path string, target reflect.Type) error {
	lineByKey := map[string]int{}
	for index := 0; index < len(node.Content); index += 2 {
		key := node.Content[index]
		keyPath := strings.TrimPrefix(path+"."+key.Value, ".")
		if target.Kind() == reflect.Map {
			if err := d.normalizeNode(key, keyPath, target.Key()); err != nil {
				return err
			}
		}
		if isNumberFragment(node, index) && target.Kind() == reflect.Struct {
			return d.locateError(key.Line, FieldError{strings.TrimPrefix(path+"."+node.Content[index-2].Value, "."),
				"a comma ends the number; expected no separator of thousands, and a point before the decimals"})
		}
		if line, isDuplicate := lineByKey[key.Value]; isDuplicate {
			return d.locateError(key.Line, FieldError{keyPath, fmt.Sprintf("already defined at line %d", line)})
		}
		lineByKey[key.Value] = key.Line
		if valueType := findValueType(target, key.Value); valueType != nil {
			if err := d.normalizeNode(node.Content[index+1], keyPath, valueType); err != nil {
				return err
			}
		}
	}
	return nil
}

// findValueType returns the type into which the value of key in parent is decoded, or nil if there is none.
func findValueType(parent reflect.Type, key string) reflect.Type {
	switch {
	case key == "<<":
		return parent
	case parent.Kind() == reflect.Map:
		return parent.Elem()
	case parent.Kind() != reflect.Struct:
		return nil
	}
	for field := range parent.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		if options == "inline" {
			if found := findValueType(field.Type, key); found != nil {
				return found
			}
		} else if name == key {
			return field.Type
		}
	}
	return nil
}

func (d *Document) normalizeScalar(node *yaml.Node, path string, target reflect.Type) error {
	switch zero := reflect.Zero(target); {
	case target == reflect.TypeFor[time.Duration]():
		if duration, err := ParseDuration(node.Value); err == nil {
			node.SetString(duration.String())
		}
	case target == reflect.TypeFor[time.Time]():
		match := timePattern.FindStringSubmatch(node.Value)
		if match == nil {
			break
		}
		if match[3] == "" && d.zoneErr == nil {
			d.zoneErr = d.locateError(node.Line, fmt.Errorf(
				"%s: %q %w; expected a time such as 2030-06-01T20:00:00Z (UTC) or 2030-06-01T20:00:00+01:00", path, node.Value, ErrNoTimeZone))
		}
		node.Value = match[1] + "T" + cmp.Or(match[2], "00:00:00") + strings.ToUpper(cmp.Or(match[3], "Z"))
	case zero.CanInt() || zero.CanUint() || zero.CanFloat():
		// The library reads 0400 as octal.
		node.Value = leadingZerosPattern.ReplaceAllString(node.Value, "$1$2")
		if decimalPattern.MatchString(node.Value) {
			// A number may be quoted.
			node.Tag = ""
			node.Style = 0
		}
	}
	return nil
}
