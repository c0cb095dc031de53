package spendlimit

import (
	"testing"

	"kiwara.example/steer/internal/protocol/message"
)

func TestAcknowledgedAdoptionsAreNotResent(t *testing.T) {
	l := &SpendLimiter{
		accepted:  &message.Allowance{Version: 2200, AcknowledgedAtMs: 2000},
		transfers: []transfer{{transferKey: transferKey{echoedAfter: 1500}}, {transferKey: transferKey{echoedAfter: 2000}}},
	}
	if adoptions := l.encodeTransfers(2500); len(adoptions) != 1 || adoptions[0].EchoedAfterMs != 2000 {
		t.Errorf("the adoptions are %v, expected only the one after the request of 2000 ms", adoptions)
	}
}
