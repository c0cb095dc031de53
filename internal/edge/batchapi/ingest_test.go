package batchapi

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"

	"pgregory.net/rapid"

	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func keepVersion1Fields(grant player.Grant) player.Grant {
	return player.Grant{CeilingUntil: grant.CeilingUntil, Kbps: grant.Kbps, Clock: grant.Clock}
}

func TestPackedRecordsKeepEveryFieldOfVersion1(t *testing.T) {
	ranges := rapid.MakeConfig{Types: map[reflect.Type]*rapid.Generator[any]{
		reflect.TypeFor[clock.Millis]():   rapid.Map(rapid.Int64Range(0, 1<<timeBits-1), func(value int64) any { return clock.Millis(value) }),
		reflect.TypeFor[player.ClockID](): rapid.Map(rapid.Uint64(), func(value uint64) any { return player.NewClockID(value) }),
	}}
	rapid.Check(t, func(t *rapid.T) {
		report := rapid.MakeCustom[player.Report](ranges).Draw(t, "report")
		directive := rapid.MakeCustom[player.Directive](ranges).Draw(t, "directive")
		report = player.Report{
			Session: report.Session, Held: keepVersion1Fields(report.Held), HeldIssuedAt: report.HeldIssuedAt, HeldIssuedClock: report.HeldIssuedClock,
			ElapsedMs: report.ElapsedMs, Cohort: report.Cohort, BitrateKbps: report.BitrateKbps, ThroughputKbps: report.ThroughputKbps,
			BufferMs: report.BufferMs, RequestBytes: report.RequestBytes, RequestAgeMs: report.RequestAgeMs, Path: report.Path,
			ErrorCount: report.ErrorCount, Flags: report.Flags&(directFlags|player.Resuming) | player.NoBucket | player.StepsDown,
		}
		directive.Ceiling = keepVersion1Fields(directive.Ceiling)
		directive.MaxKbps, directive.MayDefer = 0, false
		var reportRecord [reportSize]byte
		var directiveRecord [directiveSize]byte
		var actualReport player.Report
		var actualDirective player.Directive
		packReport(&reportRecord, &report)
		unpackReport(&reportRecord, &actualReport)
		packDirective(&directiveRecord, &directive)
		unpackDirective(&directiveRecord, &actualDirective)
		if actualReport != report || actualDirective != directive {
			t.Fatalf("unpacked %+v and %+v", actualReport, actualDirective)
		}
	})
}

func echoSessions(reports []player.Report, directives []player.Directive) {
	for index := range reports {
		directives[index].IssuedAt = clock.Millis(reports[index].Session)
	}
}

func TestSendReportsSplitsLargeSlicesInOrder(t *testing.T) {
	server := httptest.NewServer(NewReportHandler(echoSessions))
	defer server.Close()
	reports := make([]player.Report, 2*MaxBatchReports+1)
	directives := make([]player.Directive, 2*MaxBatchReports+1)
	for index := range reports {
		reports[index].Session = uint64(index + 1)
	}
	if count, err := SendReports(t.Context(), server.Client(), server.URL, reports, directives); err != nil || count != len(reports) {
		t.Fatalf("%d reports answered, error %v", count, err)
	}
	for index, directive := range directives {
		if directive.IssuedAt != clock.Millis(index+1) {
			t.Fatalf("directive %d answers session %d", index, directive.IssuedAt)
		}
	}
}

func TestReportBodyIsTheSameInReadsOfAnySizeAndEndsWhenRevoked(t *testing.T) {
	reports := make([]player.Report, 50)
	expected := make([]byte, 50*reportSize)
	for index := range reports {
		reports[index] = player.Report{Session: uint64(index + 1), Flags: player.Stalled}
		packReport((*[reportSize]byte)(expected[index*reportSize:]), &reports[index])
	}
	source := &reportSource{parts: []Part{{Reports: reports[:2]}, {}, {Reports: reports[2:]}}, length: len(expected)}
	body, _ := source.openBody()
	if err := iotest.TestReader(body, expected); err != nil {
		t.Error(err)
	}
	body, _ = source.openBody()
	source.revoke()
	if data, err := io.ReadAll(body); len(data) > 0 || err == nil {
		t.Errorf("a revoked body gave %d bytes and the error %v", len(data), err)
	}
}

func TestMalformedBatchesAreRefused(t *testing.T) {
	handler := NewReportHandler(func([]player.Report, []player.Directive) { t.Error("the edge received a malformed batch") })
	for _, test := range []struct {
		contentType                string
		declaredLength, bodyLength int
		expected                   int
	}{
		{"application/json", reportSize, reportSize, http.StatusUnsupportedMediaType},
		{packedContentType, -1, reportSize, http.StatusLengthRequired},
		{packedContentType, (MaxBatchReports + 1) * reportSize, 0, http.StatusRequestEntityTooLarge},
		{packedContentType, reportSize + 1, reportSize + 1, http.StatusBadRequest},
		{packedContentType, 2 * reportSize, reportSize, http.StatusBadRequest},
	} {
		request := httptest.NewRequest(http.MethodPost, ReportsPath, bytes.NewReader(make([]byte, test.bodyLength)))
		response := httptest.NewRecorder()
		request.ContentLength = int64(test.declaredLength)
		request.Header.Set("Content-Type", test.contentType)
		handler.ServeHTTP(response, request)
		if response.Code != test.expected {
			t.Errorf("%+v: status %d", test, response.Code)
		}
	}
}

func TestBlockedEdgeRefusesBatchesAndRecovers(t *testing.T) {
	const requestCount = 2 * maxBufferedBatches
	unblock := make(chan struct{})
	handler := NewReportHandler(func([]player.Report, []player.Directive) { <-unblock })
	server := httptest.NewServer(handler)
	defer server.Close()
	results := make(chan error)
	sendReport := func() {
		_, err := SendReports(t.Context(), server.Client(), server.URL, make([]player.Report, 1), make([]player.Directive, 1))
		results <- err
	}
	for range requestCount {
		go sendReport()
	}
	for range requestCount - 1 {
		if err := <-results; err == nil || !strings.Contains(err.Error(), "503") {
			t.Errorf("error is %v, expected status 503", err)
		}
	}
	if first, second := handler.TakeQueueLoad(), handler.TakeQueueLoad(); first <= 1 || second != 0 {
		t.Errorf("the queue load is %v and then %v, expected more than 1 and then 0", first, second)
	}
	close(unblock)
	go sendReport()
	if err := errors.Join(<-results, <-results); err != nil {
		t.Error(err)
	}
}

func BenchmarkPackedBatchOverHTTP(b *testing.B) {
	server := httptest.NewServer(NewReportHandler(echoSessions))
	defer server.Close()
	reports := make([]player.Report, MaxBatchReports)
	directives := make([]player.Directive, MaxBatchReports)
	for b.Loop() {
		if _, err := SendReports(b.Context(), server.Client(), server.URL, reports, directives); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/MaxBatchReports, "ns/report")
}
