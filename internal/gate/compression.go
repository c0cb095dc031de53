package gate

import (
	"bytes"
	"compress/gzip"
	"regexp"
	"sync"
)

// minCompressedBytes exempts a playlist of a few segments, for which compression would save little.
const minCompressedBytes = 1024

// gzipCoding matches an Accept-Encoding header that has gzip with a weight above 0.
var gzipCoding = regexp.MustCompile(`(?i)(^|,)\s*gzip\s*(;\s*q=[0.]*[1-9][0-9.]*\s*)?(,|$)`)

var compressors = sync.Pool{New: func() any {
	compressor, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed)
	return compressor
}}

func acceptsGzip(acceptEncoding string) bool { return gzipCoding.MatchString(acceptEncoding) }

func compress(text string) []byte {
	compressor := compressors.Get().(*gzip.Writer)
	defer compressors.Put(compressor)
	var buffer bytes.Buffer
	compressor.Reset(&buffer)
	// A bytes.Buffer returns no error.
	_, _ = compressor.Write([]byte(text))
	_ = compressor.Close()
	return buffer.Bytes()
}
