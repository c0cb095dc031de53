package direct

import (
	"encoding/json"
	"net/http"
	"strconv"

	"kiwara.example/steer/internal/edge/httpapi"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/client"
)

// shipLog does not retry, because the lines would be stale. They count no bytes, since the simulated PoPs have meters.
func (c *Client) shipLog(target *edgeTarget, records []polling.Record) {
	const typicalLineLength = 384
	lines := make([]byte, 0, len(records)*typicalLineLength)
	var cmcd []byte
	for index := range records {
		m := &records[index].Measurement
		status := "200"
		if m.ErrorCount > 0 {
			status = "503"
		}
		lines = c.tokens.AppendSigned(append(lines, `{"token":"`...), &records[index].State)
		lines = strconv.AppendFloat(append(lines, `","time":`...), float64(m.At)/1000, 'f', -1, 64)
		lines = append(append(lines, `,"pop":"`...), c.Topology.Pops[m.Path].Name...)
		lines = append(append(lines, `","status":`...), status...)
		cmcd = client.AppendCMCD(cmcd[:0], m)
		lines = append(appendEscapedCMCD(append(lines, `,"bytes":0,"cmcd":"`...), cmcd), "\"}\n"...)
	}
	_, body, err := c.callEdge(target, c.logShipper, target.baseURL+httpapi.CDNLogsPath, lines, http.StatusOK)
	var result struct{ Invalid int }
	if err == nil && (json.Unmarshal(body, &result) != nil || result.Invalid > 0) {
		err = newReplyError("the edge answered valid log lines with %.200q", body)
	}
	c.runLocked(func() { c.recordInvalidReply(err) })
}
