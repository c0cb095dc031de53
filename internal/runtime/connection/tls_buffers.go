package connection

import (
	"bytes"
	"crypto/tls"
	"reflect"
)

// releaseTLSBuffers frees the empty buffers of secure. They keep the size of the client's hello, which is a third of a
// connection's memory, and crypto/tls has no method for it. If a later version has no such field, this does nothing.
func releaseTLSBuffers(secure *tls.Conn) (byteCount int) {
	value := reflect.ValueOf(secure).Elem()
	for index := range value.NumField() {
		field := value.Field(index)
		if field.Type() != reflect.TypeFor[bytes.Buffer]() {
			continue
		}
		if buffer := (*bytes.Buffer)(field.Addr().UnsafePointer()); buffer.Len() == 0 {
			byteCount += buffer.Cap()
			*buffer = bytes.Buffer{}
		}
	}
	return byteCount
}
