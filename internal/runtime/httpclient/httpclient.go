// Package httpclient sends HTTP requests for which any status but 200 is an error.
package httpclient

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
)

// maxErrorBodyBytes is how much of a response an error quotes.
const maxErrorBodyBytes = 512

// StatusError is a response whose status is not 200.
type StatusError struct {
	StatusCode int
	text       string
}

func (e *StatusError) Error() string { return e.text }

// SendRequest returns the response if its status is 200, and otherwise a StatusError that quotes it.
func SendRequest(client *http.Client, request *http.Request, contentType string) (*http.Response, error) {
	request.Header.Set("Content-Type", contentType)
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
		return nil, &StatusError{response.StatusCode, fmt.Sprintf("POST %s: %s: %s", request.URL, response.Status, bytes.TrimSpace(text))}
	}
	return response, nil
}

// PostForJSON sends request, and decodes the body of a 200 response into result. Any other status is an error.
func PostForJSON(client *http.Client, request *http.Request, contentType string, result any) error {
	response, err := SendRequest(client, request, contentType)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(result)
}
