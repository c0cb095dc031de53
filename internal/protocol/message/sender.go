package message

import (
	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
)

// IsAuthorized reports whether a node of role sender may send payload to a node of role receiver.
func IsAuthorized(payload proto.Message, sender, receiver config.Role) bool {
	switch payload.(type) {
	case *EdgeHeartbeat, *EventBatch, *TokenRequests, *CreditRequest, *ChannelUsage:
		return sender == config.RoleEdge
	case *EdgeHealth:
		return sender == config.RoleEdge || isPoolRelay(sender) && receiver == config.RoleEdge
	case *Summary, *ShareRenewals:
		return sender == config.RoleAggregator
	case *Batch, *SummaryRequest, *CapacityBids, *SpendBid, *Credit, *SliceRequest:
		return sender == config.RoleController
	case *TokenGrants, *CapacityShares, *MeterReadings, *SharePriorities:
		return sender == config.RolePopAgent
	case *AgentHeartbeat, *AgentMirror, *AgentMirrorAck, *WitnessQuery, *WitnessReply:
		return sender == config.RolePopAgent && receiver == config.RolePopAgent
	case *SliceReply, *SpendPrice, *AggregatorMove:
		return sender == config.RoleLedger
	case *Settings:
		return sender == config.RoleLedger || receiver == config.RoleEdge || receiver == config.RoleLedger || sender == config.RoleController
	case *SettingsRequest:
		return receiver == config.RoleLedger || sender == config.RoleEdge || sender == config.RoleLedger || receiver == config.RoleController
	case *Freeze:
		return sender == config.RoleLedger || sender == config.RoleEdge && (receiver == config.RoleEdge || isPoolRelay(receiver)) ||
			isPoolRelay(sender) && receiver == config.RoleEdge
	case *LogChanges:
		return (sender == config.RoleEdge || sender == config.RoleLedger) && receiver == config.RoleLedger
	case *LogReceipt:
		return sender == config.RoleLedger
	case *NodeStatus:
		return receiver == config.RoleLedger
	case *ReplicaBatch:
		return sender == receiver && (sender == config.RoleController || sender == config.RoleLedger)
	default:
		return false
	}
}

// isPoolRelay reports whether the nodes of role pass health and freeze orders among the members of a pool.
func isPoolRelay(role config.Role) bool {
	return role == config.RolePopAgent || role == config.RoleController
}
