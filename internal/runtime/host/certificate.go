package host

import (
	"fmt"
	"time"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

// A certificate raises a warning, and then a critical finding, when it has less than these times left.
const (
	warningValidity  = 14 * 24 * time.Hour
	criticalValidity = 24 * time.Hour
)

// findFirstExpiry returns the certificate that expires first, of the node's own and its public one. If the public one
// cannot be read, it returns the node's own beside the error.
func (h *Host) findFirstExpiry() (name string, expiry time.Time, err error) {
	expiry = h.Secrets.GetCertificateExpiry()
	if h.PublicCertificate.CertificateFile == "" {
		return "node certificate", expiry, nil
	}
	publicExpiry, err := h.PublicCertificate.ReadExpiry()
	if err == nil && publicExpiry.Before(expiry) {
		return "public certificate", publicExpiry, nil
	}
	return "node certificate", expiry, err
}

// checkCertificates updates the finding about the certificates' expiry. It fails if the public one cannot be read.
func (h *Host) checkCertificates() error {
	name, expiry, err := h.findFirstExpiry()
	text := ""
	if time.Until(expiry) < warningValidity {
		text = fmt.Sprintf("has a %s that is valid only until %s", name, expiry.UTC().Format(time.RFC3339))
	}
	severity := status.Warning
	if time.Until(expiry) < criticalValidity {
		severity = status.Critical
	}
	h.Do(func(_ clock.Millis, n *node.Node) { n.SetProblem(status.KindCertificateExpiring, severity, text) })
	return err
}
