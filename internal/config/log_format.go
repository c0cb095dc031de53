package config

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// DefaultLogFormatName names the format that pop.conf writes.
const DefaultLogFormatName = "steer"

// LogFieldNames are the values that steer reads from a log line.
var LogFieldNames = [...]string{
	"time", "date", "token", "url", "query", "cmcd", "pop", "host", "status", "bytes", "overhead_bytes", "kbps", "refusal", "request_id", "protocol",
}

// LogFormat describes a CDN's access log. A line is a row if the columns have names, and otherwise a JSON object.
type LogFormat struct {
	Name string `yaml:"name"`
	// Fields maps members of LogFieldNames to the log's own names. That of a nested JSON member is its path with dots.
	Fields map[string]string `yaml:"fields,flow"`
	// Columns names the columns of a row, unless the log has a #Fields line.
	Columns []string `yaml:"columns,omitempty,flow"`
	// Separator is the character between two columns. Empty means a tab.
	Separator string `yaml:"separator,omitempty"`
	// EscapesQuotes states whether the server escapes each quotation mark in a viewer's text, so that the others are its own.
	EscapesQuotes *bool `yaml:"escapes_quotes,omitempty"`
	// TimeZone is the IANA name of the zone of a time that names none.
	TimeZone string `yaml:"time_zone,omitempty"`
}

// HasQuoting reports whether quotation marks can enclose a separator. By default they can, unless it is a tab.
func (f *LogFormat) HasQuoting() bool {
	if f.EscapesQuotes != nil {
		return *f.EscapesQuotes
	}
	return f.Separator != "" && f.Separator != "\t"
}

var builtInLogFormats = []LogFormat{
	{Name: DefaultLogFormatName, Fields: map[string]string{
		"time": "time", "token": "token", "url": "path", "cmcd": "cmcd", "pop": "pop", "status": "status", "bytes": "bytes", "kbps": "kbps", "refusal": "refusal",
		"request_id": "request_id", "host": "host",
	}},
	{
		Name: "nginx", Separator: " ",
		Fields:  map[string]string{"time": "time_local", "url": "request", "status": "status", "bytes": "body_bytes_sent"},
		Columns: []string{"remote_addr", "-", "remote_user", "time_local", "request", "status", "body_bytes_sent"},
	},
	{
		Name: "cloudfront-realtime",
		Fields: map[string]string{
			"time": "timestamp", "url": "cs-uri-stem", "host": "cs-host", "status": "sc-status", "bytes": "sc-bytes", "request_id": "x-edge-request-id",
		},
		Columns: []string{"timestamp", "sc-status", "sc-bytes", "cs-host", "cs-uri-stem", "x-edge-request-id"},
	},
	{Name: "cloudfront-standard", Fields: map[string]string{
		"date": "date", "time": "time", "url": "cs-uri-stem", "query": "cs-uri-query", "host": "x-host-header", "status": "sc-status", "bytes": "sc-bytes",
		"request_id": "x-edge-request-id",
	}},
	{Name: "akamai", Fields: map[string]string{
		"time": "reqTimeSec", "url": "reqPath", "query": "queryStr", "cmcd": "cmcd", "host": "reqHost", "status": "statusCode",
		"bytes": "bytes", "overhead_bytes": "overheadBytes", "protocol": "proto", "request_id": "reqId",
	}},
}

// FindLogFormat returns the format with that name in any letter case. An entry of log_formats replaces a built-in one.
func (d *Deployment) FindLogFormat(name string) (LogFormat, bool) {
	for _, format := range slices.Concat(d.LogFormats, builtInLogFormats) {
		if strings.EqualFold(format.Name, name) {
			return format, true
		}
	}
	return LogFormat{}, false
}

func (v *validator) validateLogFormats() {
	names := newNameSet("log_formats")
	for index, format := range v.LogFormats {
		f := v.root.at("log_formats", index)
		names.define(f.at("name"), format.Name, index)
		f.at("separator").require(len(format.Separator) <= 1, "%q is not one character; omit it for a tab", format.Separator)
		_, err := time.LoadLocation(format.TimeZone)
		f.at("time_zone").require(err == nil && format.TimeZone != "Local", "%q is not an IANA time zone such as UTC", format.TimeZone)
		isMapped := map[string]bool{}
		for _, name := range slices.Sorted(maps.Keys(format.Fields)) {
			source := format.Fields[name]
			f.at("fields", name).require(slices.Contains(LogFieldNames[:], name), "is not one of %s", strings.Join(LogFieldNames[:], ", "))
			f.at("fields", name).require(!isMapped[source], "%q is already the source of another field", source)
			isMapped[source] = true
		}
		f.at("fields").require(format.Fields["time"] != "" && format.Fields["url"]+format.Fields["token"] != "", "requires time, and url or token")
	}
}
