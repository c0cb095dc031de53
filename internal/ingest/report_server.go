package ingest

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"kiwara.example/steer/internal/player"
)

const (
	// maxBufferedBatches bounds the memory of the requests in progress; further requests wait unread.
	maxBufferedBatches = 32
	// maxQueueDelay is the wait after which a batch is refused, because its reply would be too late to be of use.
	maxQueueDelay = 500 * time.Millisecond
	// transferTimeout bounds the time for which a slow client occupies a buffer.
	transferTimeout = 2 * time.Second
)

// ReportFunc writes one directive per report. It must not retain either slice.
type ReportFunc func(reports []player.Report, directives []player.Directive)

type batchBuffer struct {
	packed     []byte
	reports    []player.Report
	directives []player.Directive
}

type reportHandler struct {
	handleReports ReportFunc
	buffers       sync.Pool
	bufferSlots   chan struct{}
	// coreSlot lets one batch at a time compete for the edge's core, so that ticks and control messages wait for
	// one batch at most.
	coreSlot chan struct{}
}

// NewReportHandler returns the handler of POST ReportsPath. It does not check credentials.
func NewReportHandler(handleReports ReportFunc) http.Handler {
	return &reportHandler{
		handleReports: handleReports,
		buffers:       sync.Pool{New: func() any { return &batchBuffer{} }},
		bufferSlots:   make(chan struct{}, maxBufferedBatches),
		coreSlot:      make(chan struct{}, 1),
	}
}

func (h *reportHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if status, problem := checkBatchHeader(request); status != http.StatusOK {
		http.Error(writer, problem, status)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), maxQueueDelay)
	defer cancel()
	if !acquireSlot(ctx, writer, h.bufferSlots) {
		return
	}
	defer func() { <-h.bufferSlots }()
	buffer := h.buffers.Get().(*batchBuffer)
	defer h.buffers.Put(buffer)

	controller, deadline := http.NewResponseController(writer), time.Now().Add(transferTimeout)
	_, _ = controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline)
	if err := buffer.readReports(request.Body, int(request.ContentLength/reportSize)); err != nil {
		http.Error(writer, "read the body: "+err.Error(), http.StatusBadRequest)
		return
	}
	if !acquireSlot(ctx, writer, h.coreSlot) {
		return
	}
	h.handleReports(buffer.reports, buffer.directives)
	<-h.coreSlot
	buffer.writeDirectives(writer)
}

func checkBatchHeader(request *http.Request) (status int, problem string) {
	switch length := request.ContentLength; {
	case request.Header.Get("Content-Type") != packedContentType:
		return http.StatusUnsupportedMediaType, "Content-Type must be " + packedContentType
	case length < 0:
		return http.StatusLengthRequired, "Content-Length is required"
	case length > MaxBatchReports*reportSize:
		return http.StatusRequestEntityTooLarge, fmt.Sprintf("a batch may have at most %d reports", MaxBatchReports)
	case length%reportSize != 0:
		return http.StatusBadRequest, fmt.Sprintf("Content-Length %d is not a multiple of the record size %d", length, reportSize)
	default:
		return http.StatusOK, ""
	}
}

// acquireSlot takes one of slots, or answers 503 when ctx is done first.
func acquireSlot(ctx context.Context, writer http.ResponseWriter, slots chan<- struct{}) bool {
	select {
	case slots <- struct{}{}:
		return true
	case <-ctx.Done():
		writer.Header().Set("Retry-After", "1")
		http.Error(writer, "the edge is overloaded", http.StatusServiceUnavailable)
		return false
	}
}

func (b *batchBuffer) readReports(body io.Reader, count int) error {
	b.packed, b.reports, b.directives = resize(b.packed, count*reportSize), resize(b.reports, count), resize(b.directives, count)
	if _, err := io.ReadFull(body, b.packed); err != nil {
		return err
	}
	for index := range b.reports {
		unpackReport((*[reportSize]byte)(b.packed[index*reportSize:]), &b.reports[index])
	}
	clear(b.directives)
	return nil
}

func (b *batchBuffer) writeDirectives(writer http.ResponseWriter) {
	packed := b.packed[:len(b.directives)*directiveSize]
	for index := range b.directives {
		packDirective((*[directiveSize]byte)(packed[index*directiveSize:]), &b.directives[index])
	}
	writer.Header().Set("Content-Type", packedContentType)
	writer.Header().Set("Content-Length", strconv.Itoa(len(packed)))
	_, _ = writer.Write(packed)
}

// resize returns a slice of the given length with unspecified content, reusing the array of slice if it fits.
func resize[T any](slice []T, length int) []T { return slices.Grow(slice[:0], length)[:length] }
