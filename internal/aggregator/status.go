package aggregator

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
)

// FillStatus adds the aggregator's part to the node's status.
func (a *Aggregator) FillStatus(_ clock.Millis, result *message.NodeStatus) {
	result.EventCount = a.EventCount()
}
