package client

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"net"
)

// These are defined in section 5 of RFC 8446.
const (
	recordHeaderSize = 5
	typeAlert        = 21
	typeHandshake    = 22
	typeApplication  = 23
	typeNewTicket    = 4
)

// recordCipher protects one direction of a TLS 1.3 connection with TLS_AES_128_GCM_SHA256.
type recordCipher struct {
	aead      cipher.AEAD
	sequence  uint64
	iv, nonce [12]byte
}

func newRecordCipher(secret []byte) recordCipher {
	expandLabel := func(label string, length int) []byte {
		info := append([]byte{0, byte(length), byte(len(label))}, label+"\x00"...)
		output, _ := hkdf.Expand(sha256.New, secret, string(info), length) // It fails only for a length above 8,160.
		return output
	}
	block, _ := aes.NewCipher(expandLabel("tls13 key", 16))
	aead, _ := cipher.NewGCM(block)
	return recordCipher{aead: aead, iv: [12]byte(expandLabel("tls13 iv", 12))}
}

func (c *recordCipher) takeNonce() []byte {
	c.nonce = c.iv
	binary.BigEndian.PutUint64(c.nonce[4:], binary.BigEndian.Uint64(c.iv[4:])^c.sequence)
	c.sequence++
	return c.nonce[:]
}

// sealRecord encrypts in place what follows the first recordHeaderSize bytes of record.
func (c *recordCipher) sealRecord(record []byte) []byte {
	record = append(record, typeApplication)
	header := binary.BigEndian.AppendUint16(append(record[:0], typeApplication, 3, 3), uint16(len(record)-recordHeaderSize+c.aead.Overhead()))
	return c.aead.Seal(header, c.takeNonce(), record[recordHeaderSize:], header)
}

// openRecord decrypts record in place, and returns its application data. An alert is io.EOF.
func (c *recordCipher) openRecord(record []byte) ([]byte, error) {
	content, err := c.aead.Open(record[recordHeaderSize:recordHeaderSize], c.takeNonce(), record[recordHeaderSize:], record[:recordHeaderSize])
	content = bytes.TrimRight(content, "\x00")
	if err != nil || len(content) == 0 {
		return nil, fmt.Errorf("%w: TLS record %d of %d bytes fails authentication or is empty", ErrInvalidReply, c.sequence-1, len(record))
	}
	switch contentType := content[len(content)-1]; {
	case contentType == typeApplication:
		return content[:len(content)-1], nil
	case contentType == typeAlert:
		return nil, io.EOF
	case contentType == typeHandshake && content[0] == typeNewTicket:
		return nil, nil
	default:
		return nil, fmt.Errorf("%w: a TLS record has the content type %d, expected application data", ErrInvalidReply, contentType)
	}
}

// getRecordSize returns the size of the first record of data, or recordHeaderSize if its header is incomplete.
func getRecordSize(data []byte) int {
	if len(data) < recordHeaderSize {
		return recordHeaderSize
	}
	return recordHeaderSize + int(binary.BigEndian.Uint16(data[3:]))
}

// recordConn replaces a tls.Conn after the handshake. That has kilobytes of buffers, which are not in the processor's cache
// when a message arrives.
type recordConn struct {
	*transport
	input, output recordCipher
	// ciphertext is the start of the next record.
	ciphertext []byte
}

// Read decrypts in buffer, which must have room for a whole record.
func (c *recordConn) Read(buffer []byte) (length int, err error) {
	for length == 0 && err == nil {
		if size := getRecordSize(c.ciphertext); max(size, len(c.ciphertext)) > len(buffer) {
			return 0, fmt.Errorf("%w: a TLS record has %d bytes, expected at most %d", ErrInvalidReply, size, len(buffer))
		}
		records := buffer[:copy(buffer, c.ciphertext)]
		if len(records) < getRecordSize(records) {
			var addedLength int
			addedLength, err = c.transport.Read(buffer[len(records):])
			records = buffer[:len(records)+addedLength]
		}
		for size := getRecordSize(records); err == nil && size <= len(records); size = getRecordSize(records) {
			var content []byte
			content, err = c.input.openRecord(records[:size])
			length += copy(buffer[length:], content)
			records = records[size:]
		}
		c.ciphertext = cloneRemainder(records)
	}
	return length, err
}

// Write sends data, which must be at most 16 KiB, as one record.
func (c *recordConn) Write(data []byte) (int, error) {
	buffer := buffers.Get().(*messageBuffer)
	defer buffers.Put(buffer)
	if _, err := c.transport.Write(c.output.sealRecord(append(buffer[:recordHeaderSize], data...))); err != nil {
		return 0, err
	}
	return len(data), nil
}

// handshakeConn passes on one record at a time, so that crypto/tls buffers nothing that follows the handshake.
type handshakeConn struct {
	net.Conn
	unread []byte
	// remainingLength is the part of the current record that crypto/tls has not read.
	remainingLength int
	// slot is held except during a read. It may be nil.
	slot *HandshakeSlot
}

func (h *handshakeConn) readTransport(buffer []byte) (int, error) {
	if h.slot != nil {
		h.slot.release()
		defer h.slot.acquire()
	}
	return h.Conn.Read(buffer)
}

func (h *handshakeConn) Read(buffer []byte) (int, error) {
	for len(h.unread) == 0 || h.remainingLength == 0 && len(h.unread) < recordHeaderSize {
		length, err := h.readTransport(buffer)
		if length == 0 {
			return 0, err
		}
		h.unread = append(h.unread, buffer[:length]...)
	}
	if h.remainingLength == 0 {
		h.remainingLength = getRecordSize(h.unread)
	}
	length := copy(buffer, h.unread[:min(len(h.unread), h.remainingLength)])
	h.unread = h.unread[length:]
	h.remainingLength -= length
	return length, nil
}

// keyLog maps the labels of a tls.Config's KeyLogWriter to their secrets.
type keyLog map[string][]byte

func (l keyLog) Write(line []byte) (_ int, err error) {
	fields := bytes.Fields(line)
	l[string(fields[0])], err = hex.AppendDecode(nil, fields[2])
	return len(line), err
}

// runHandshake makes c encrypt. With the slot of a cheap dialer, it drops the tls.Conn if the server has selected recordCipher's suite.
func (c *Conn) runHandshake(configuration *tls.Config, slot *HandshakeSlot) error {
	secrets := keyLog{}
	configuration.KeyLogWriter = secrets
	handshake := &handshakeConn{Conn: &c.transport, slot: slot}
	if slot != nil {
		slot.acquire()
		defer slot.release()
	}
	secure := tls.Client(handshake, configuration)
	err := secure.Handshake()
	c.Conn, handshake.slot = secure, nil
	if err == nil && slot != nil && secure.ConnectionState().CipherSuite == tls.TLS_AES_128_GCM_SHA256 {
		c.records = recordConn{
			transport: &c.transport, ciphertext: cloneRemainder(handshake.unread),
			input: newRecordCipher(secrets["SERVER_TRAFFIC_SECRET_0"]), output: newRecordCipher(secrets["CLIENT_TRAFFIC_SECRET_0"]),
		}
		c.Conn = &c.records
	}
	return err
}
