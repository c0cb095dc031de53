package ingest

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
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

// ReportHandler serves POST ReportsPath. It does not check credentials.
type ReportHandler struct {
	handleReports ReportFunc
	buffers       sync.Pool
	bufferSlots   chan struct{}
	// coreSlot lets one batch at a time compete for the edge's core, so that ticks and control messages wait for
	// one batch at most.
	coreSlot chan struct{}
	// longestWait is a time.Duration.
	longestWait atomic.Int64
}

// NewReportHandler returns a handler that passes one batch at a time to handleReports.
func NewReportHandler(handleReports ReportFunc) *ReportHandler {
	return &ReportHandler{
		handleReports: handleReports,
		buffers:       sync.Pool{New: func() any { return &batchBuffer{} }},
		bufferSlots:   make(chan struct{}, maxBufferedBatches),
		coreSlot:      make(chan struct{}, 1),
	}
}

func (h *ReportHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if status, problem := checkBatchHeader(request); status != http.StatusOK {
		http.Error(writer, problem, status)
		return
	}
	controller, deadline := http.NewResponseController(writer), time.Now().Add(maxQueueDelay+transferTimeout)
	_, _ = controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline)
	refuseAt := time.Now().Add(maxQueueDelay)
	if !h.acquireSlot(h.bufferSlots, refuseAt) {
		// An unread body would close the connection, and the next handshake costs more than reading it.
		_, _ = io.Copy(io.Discard, request.Body)
		refuseBatch(writer)
		return
	}
	defer func() { <-h.bufferSlots }()
	buffer := h.buffers.Get().(*batchBuffer)
	defer h.buffers.Put(buffer)
	if err := buffer.readReports(request.Body, int(request.ContentLength/reportSize)); err != nil {
		http.Error(writer, "read the body: "+err.Error(), http.StatusBadRequest)
		return
	}
	if !h.acquireSlot(h.coreSlot, refuseAt) {
		refuseBatch(writer)
		return
	}
	h.handleReports(buffer.reports, buffer.directives)
	<-h.coreSlot
	buffer.writeDirectives(writer)
}

// TakeQueueLoad returns the longest wait of a batch since the last call, divided by half of the wait at which a batch
// is refused. The result is at most 2.
func (h *ReportHandler) TakeQueueLoad() float64 {
	return 2 * min(float64(h.longestWait.Swap(0))/float64(maxQueueDelay), 1)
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

// acquireSlot takes one of slots, unless it would have to wait beyond refuseAt.
func (h *ReportHandler) acquireSlot(slots chan<- struct{}, refuseAt time.Time) (isAcquired bool) {
	select {
	case slots <- struct{}{}:
		return true
	default:
	}
	queuedAt := time.Now()
	timer := time.NewTimer(refuseAt.Sub(queuedAt))
	defer timer.Stop()
	select {
	case slots <- struct{}{}:
		isAcquired = true
	case <-timer.C:
	}
	// A concurrent store may replace a longer wait by one that ended at the same time, which is as good a measurement.
	if wait := int64(time.Since(queuedAt)); wait > h.longestWait.Load() {
		h.longestWait.Store(wait)
	}
	return isAcquired
}

func refuseBatch(writer http.ResponseWriter) {
	writer.Header().Set("Retry-After", "1")
	http.Error(writer, "the edge is overloaded", http.StatusServiceUnavailable)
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
