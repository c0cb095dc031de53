// Package cmcd parses Common Media Client Data, versions 1 and 2 (CTA-5004), in all of its transmission modes.
//
// The parser never rejects a record: a malformed member is dropped and counted, and the others are kept.
package cmcd

// Fields is a set of the optional members of a Record. An absent member is not zero.
type Fields uint16

// The members of a Record whose presence its zero value cannot express.
const (
	HasBitrate Fields = 1 << iota
	HasBuffer
	HasThroughput
	HasTimestamp
	HasRequestAge
	// Starved is the key bs: the buffer was empty at some time since the previous request.
	Starved
	// Urgent is the key su: the request is for startup, a seek or recovery from a stall.
	Urgent
	// NonRendered is the key nr: the player shows nothing of the content.
	NonRendered
	HasResponseCode
	// Resuming is the module's request to download again after a pause.
	Resuming
)

// Record holds the keys that steering uses. Its byte slices alias the parser's input or buffer.
//
// Of a version 2 list with one entry per track, a Record keeps the video entry or else the first untagged one.
type Record struct {
	// SessionID is the key sid, with its escape sequences unresolved.
	SessionID []byte
	// URL is the key url: the request that a response-received event describes.
	URL []byte
	// Event, State and ObjectType are the tokens of the keys e, sta and ot.
	Event, State, ObjectType []byte
	// TimestampMs is the key ts, on the player's clock.
	TimestampMs int64
	// BitrateKbps, BufferMs and ThroughputKbps are the keys br, bl and mtp.
	BitrateKbps, BufferMs, ThroughputKbps uint32
	// AggregateKbps is the key ab: the bitrate of video and audio together.
	AggregateKbps uint32
	// Version is the key v, or 0.
	Version uint32
	// ResponseCode is the key rc. With HasResponseCode, 0 means that the request got no response.
	ResponseCode uint32
	// ErrorCount is the number of codes in the key ec.
	ErrorCount uint32
	// RequestAgeMs and RequestBytes are the custom keys that describe the segment request in flight.
	RequestAgeMs, RequestBytes uint32
	// SegmentBytes and SegmentDownloadMs are the custom keys that describe the last completed video segment.
	SegmentBytes, SegmentDownloadMs uint32
	// CeilingKbps is the custom key that repeats X-CEILING-KBPS of the module's last directive.
	CeilingKbps uint32
	// OverheadKbps is the custom key with the rate at which the module downloads manifests.
	OverheadKbps uint32
	// KeyCount is the number of well-formed members, used or not. BadKeyCount is the number of dropped ones.
	KeyCount, BadKeyCount int
	Fields                Fields
}

// The custom keys that the browser module adds. Their values are numbers, which the standard requires to be strings.
const (
	keyRequestAge      = "com.kiwara-age"
	keyRequestBytes    = "com.kiwara-bytes"
	keySegmentBytes    = "com.kiwara-sb"
	keySegmentDownload = "com.kiwara-sd"
	keyResuming        = "com.kiwara-rs"
	keyCeiling         = "com.kiwara-cl"
	keyOverhead        = "com.kiwara-oh"
)

// Limits of values. A value beyond its limit is a bad key.
const (
	maxKnownVersion    = 2
	maxSessionIDLength = 64
	maxBitrateKbps     = 1_000_000
	maxDurationMs      = 3_600_000
	maxResponseCode    = 999
	maxTimestampMs     = 1 << 48
	maxUint32          = 1<<32 - 1
)

// DescribesVideo reports whether the record's br, bl and mtp can refer to the video track. Players give audio and
// text requests the values of those tracks.
func (r *Record) DescribesVideo() bool {
	switch string(r.ObjectType) {
	case "a", "c", "tt", "k":
		return false
	case "o":
		// A steering request has the values of the video, and a response of this type is a thumbnail or the like.
		return r.Fields&HasResponseCode == 0
	}
	return true
}

// IsNeededForPlayback reports whether a failure of the record's object says something about its delivery path. Captions
// and thumbnails are often missing, and keys come from other servers.
func (r *Record) IsNeededForPlayback() bool { return r.DescribesVideo() || string(r.ObjectType) == "a" }

// IsVersionKnown reports whether the keys have the meanings that this package knows.
func (r *Record) IsVersionKnown() bool { return r.Version <= maxKnownVersion }

// SetResponseCode replaces the key rc.
func (r *Record) SetResponseCode(code uint32, isPresent bool) {
	r.ResponseCode = code
	r.Fields &^= HasResponseCode
	if isPresent {
		r.Fields |= HasResponseCode
	}
}

// setMember stores one member and reports whether its value has the type and range that its key requires.
func (r *Record) setMember(key, value []byte) bool {
	switch string(key) {
	case "bl":
		return r.setTrackValue(&r.BufferMs, HasBuffer, value, maxDurationMs)
	case "br":
		return r.setTrackValue(&r.BitrateKbps, HasBitrate, value, maxBitrateKbps)
	case "mtp":
		return r.setTrackValue(&r.ThroughputKbps, HasThroughput, value, maxUint32)
	case "bs":
		return r.setFlag(Starved, value)
	case "su":
		return r.setFlag(Urgent, value)
	case "e":
		return setToken(&r.Event, value)
	case "sta":
		return setToken(&r.State, value)
	case "ot":
		return setToken(&r.ObjectType, value)
	case "sid":
		// Each character of the identifier can take two bytes when escaped.
		return setString(&r.SessionID, value, 2*maxSessionIDLength)
	case "url":
		return setString(&r.URL, value, len(value))
	case "ts":
		timestamp, valid := parseNumber(value, maxTimestampMs)
		if valid {
			r.TimestampMs = timestamp
			r.Fields |= HasTimestamp
		}
		return valid
	case "rc":
		code, valid := parseNumber(value, maxResponseCode)
		r.SetResponseCode(uint32(code), valid)
		return valid
	case "ab":
		return r.setTrackValue(&r.AggregateKbps, 0, value, maxBitrateKbps)
	case "nr":
		return r.setFlag(NonRendered, value)
	case "v":
		return setNumber(&r.Version, value, maxUint32)
	case "ec":
		return r.setErrorCount(value)
	case keyRequestAge:
		return r.setTrackValue(&r.RequestAgeMs, HasRequestAge, trimQuotes(value), maxDurationMs)
	case keyRequestBytes:
		return setNumber(&r.RequestBytes, trimQuotes(value), maxUint32)
	case keySegmentBytes:
		return setNumber(&r.SegmentBytes, trimQuotes(value), maxUint32)
	case keySegmentDownload:
		return setNumber(&r.SegmentDownloadMs, trimQuotes(value), maxDurationMs)
	case keyCeiling:
		return setNumber(&r.CeilingKbps, trimQuotes(value), maxUint32)
	case keyOverhead:
		return setNumber(&r.OverheadKbps, trimQuotes(value), maxUint32)
	case keyResuming:
		r.Fields |= Resuming
	}
	return true
}

func (r *Record) setTrackValue(target *uint32, field Fields, value []byte, limit int64) bool {
	number, found, valid := selectVideoValue(value, limit)
	if found {
		*target = uint32(number)
		r.Fields |= field
	}
	return valid
}

func (r *Record) setFlag(field Fields, value []byte) bool {
	switch string(value) {
	case "?1", "true":
		r.Fields |= field
	case "?0", "false":
		r.Fields &^= field
	default:
		return false
	}
	return true
}

func (r *Record) setErrorCount(value []byte) bool {
	items, valid := unwrapList(value)
	if !valid {
		return false
	}
	r.ErrorCount = 0
	for item, rest := cutItem(items); len(item) > 0; item, rest = cutItem(rest) {
		r.ErrorCount++
	}
	return true
}

func setNumber(target *uint32, value []byte, limit int64) bool {
	number, valid := parseNumber(value, limit)
	if valid {
		*target = uint32(number)
	}
	return valid
}

// setToken also accepts a quoted token, which is how the JSON mode and some players write one.
func setToken(target *[]byte, value []byte) bool {
	value = trimQuotes(value)
	for _, character := range value {
		if character < 'a' || character > 'z' {
			return false
		}
	}
	*target = value
	return len(value) > 0
}

func setString(target *[]byte, value []byte, maxLength int) bool {
	unquoted, isString := unquote(value)
	if !isString || len(unquoted) > maxLength {
		return false
	}
	*target = unquoted
	return true
}

// trimQuotes returns the content of a string, and any other value as it is.
func trimQuotes(value []byte) []byte {
	if unquoted, isString := unquote(value); isString {
		return unquoted
	}
	return value
}
