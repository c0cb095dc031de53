package pki

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// ticketKeyPeriod is how long one key encrypts session tickets.
	ticketKeyPeriod = 6 * time.Hour
	// formerTicketKeyCount earlier keys still decrypt, so that a ticket outlasts the longest event.
	formerTicketKeyCount = 3
)

// ticketCodec encrypts and decrypts session tickets with the keys of one period that derive from source.
type ticketCodec struct {
	tls.Config
	source *secrets
	period int64
}

func newTicketCodec(source *secrets, period int64) *ticketCodec {
	// The first key encrypts. A peer whose clock is ahead already uses that of the next period.
	periods := []int64{period, period + 1}
	for age := range int64(formerTicketKeyCount) {
		periods = append(periods, period-1-age)
	}
	var ticketKeys [][sha256.Size]byte
	for _, key := range source.keys[DirectiveKey] {
		for _, keyPeriod := range periods {
			mac := hmac.New(sha256.New, key.Secret)
			fmt.Fprintf(mac, "steer session ticket %d", keyPeriod)
			ticketKeys = append(ticketKeys, [sha256.Size]byte(mac.Sum(nil)))
		}
	}
	codec := &ticketCodec{source: source, period: period}
	codec.SetSessionTicketKeys(ticketKeys)
	return codec
}

// ShareSessionTickets makes configuration resume the TLS sessions of every edge of the deployment, also after a restart.
// The ticket keys derive from DirectiveKey and the time, so they rotate without messages or state.
func (s *Store) ShareSessionTickets(configuration *tls.Config) {
	var cached atomic.Pointer[ticketCodec]
	getCodec := func() *ticketCodec {
		now := time.Now
		if configuration.Time != nil {
			now = configuration.Time
		}
		codec, source, period := cached.Load(), s.current.Load(), now().UnixNano()/int64(ticketKeyPeriod)
		if codec == nil || codec.source != source || codec.period != period {
			codec = newTicketCodec(source, period)
			cached.Store(codec)
		}
		return codec
	}
	configuration.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		return getCodec().EncryptTicket(state, session)
	}
	configuration.UnwrapSession = func(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
		return getCodec().DecryptTicket(ticket, state)
	}
}
