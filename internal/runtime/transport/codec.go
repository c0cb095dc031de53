package transport

import (
	"errors"
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/link"
)

// frame is one gRPC message. Each envelope is three length-prefixed fields: the header, the payload's type name and
// the payload. The last two are empty in a clock probe.
type frame struct {
	envelopes []link.Envelope
	// byteCount is the encoded size, which the codec sets.
	byteCount int
}

// bufferPool has size classes up to 1 MiB. gRPC's default has none between 32 KiB and 1 MiB, where most
// batches fall, and it clears a whole buffer at each reuse.
var bufferPool = mem.NewTieredBufferPool(256, 1<<10, 4<<10, 16<<10, 32<<10, 64<<10, 128<<10, 256<<10, 512<<10, 1<<20)

// frameCodec encodes payloads straight into a pooled buffer; a wrapper message would copy each of them twice more.
type frameCodec struct{}

func (frameCodec) Name() string { return "steer-frame-v1" }

func (frameCodec) Marshal(value any) (mem.BufferSlice, error) {
	encoded := value.(*frame)
	size := 0
	for _, envelope := range encoded.envelopes {
		size += protowire.SizeBytes(proto.Size(envelope.Header)) +
			protowire.SizeBytes(len(proto.MessageName(envelope.Payload))) + protowire.SizeBytes(proto.Size(envelope.Payload))
	}
	buffer := bufferPool.Get(size)
	data := (*buffer)[:0]
	for _, envelope := range encoded.envelopes {
		var headerErr, payloadErr error
		data, headerErr = appendMessage(data, envelope.Header)
		data = protowire.AppendString(data, string(proto.MessageName(envelope.Payload)))
		data, payloadErr = appendMessage(data, envelope.Payload)
		if err := errors.Join(headerErr, payloadErr); err != nil {
			return nil, err
		}
	}
	*buffer = data
	encoded.byteCount = len(data)
	return mem.BufferSlice{mem.NewBuffer(buffer, bufferPool)}, nil
}

// appendMessage requires that proto.Size has been called on value.
func appendMessage(data []byte, value proto.Message) ([]byte, error) {
	options := proto.MarshalOptions{UseCachedSize: true}
	return options.MarshalAppend(protowire.AppendVarint(data, uint64(options.Size(value))), value)
}

func (frameCodec) Unmarshal(buffers mem.BufferSlice, value any) error {
	buffer := buffers.MaterializeToBuffer(bufferPool)
	defer buffer.Free()
	decoded := value.(*frame)
	data := buffer.ReadOnlyData()
	decoded.byteCount = len(data)
	for len(data) > 0 {
		var fields [3][]byte
		for index := range fields {
			field, length := protowire.ConsumeBytes(data)
			if length < 0 {
				return protowire.ParseError(length)
			}
			fields[index] = field
			data = data[length:]
		}
		envelope, err := decodeEnvelope(fields[0], protoreflect.FullName(fields[1]), fields[2])
		if err != nil {
			return err
		}
		decoded.envelopes = append(decoded.envelopes, envelope)
	}
	return nil
}

// decodeEnvelope turns a payload type of a later release into a clock probe, so that a rolling upgrade keeps its links.
func decodeEnvelope(header []byte, typeName protoreflect.FullName, payload []byte) (link.Envelope, error) {
	envelope := link.Envelope{Header: &message.LinkHeader{}}
	if err := proto.Unmarshal(header, envelope.Header); err != nil {
		return envelope, fmt.Errorf("decode a link header: %w", err)
	}
	if payloadType, err := protoregistry.GlobalTypes.FindMessageByName(typeName); err == nil {
		envelope.Payload = payloadType.New().Interface()
		if err := proto.Unmarshal(payload, envelope.Payload); err != nil {
			return envelope, fmt.Errorf("decode a %s: %w", typeName, err)
		}
	}
	return envelope, nil
}
