package admin

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/storage/durable"
)

func (s *server) setFreeze(ctx context.Context, request *struct{ Body FreezeRequest }) (FreezeResult, error) {
	if err := validateAttribution(request.Body.Author, request.Body.Reason); err != nil {
		return FreezeResult{}, err
	}
	t := s.host.GetSettings().Topology
	var contacts []topology.NodeID
	for _, node := range t.Deployment.Nodes {
		if isEdgeContact(t.Deployment, node) {
			contacts = append(contacts, topology.NodeID(node.Name))
		}
	}
	targets := s.listEndpoints(t, slices.Concat(contacts, t.ListNodes(config.RoleLedger))...)
	return broadcastFreeze(ctx, targets, listPools(t.Deployment), NodeFreezeRequest{FreezeRequest: request.Body, ForwardedFor: getCaller(ctx)}), nil
}

// broadcastFreeze dates order, and sends it to all targets, which pass it on to the members of pools.
func broadcastFreeze(ctx context.Context, targets []endpoint, pools []string, order NodeFreezeRequest) (result FreezeResult) {
	order.OrderedAt = time.Now()
	inForce, errs := callAll[NodeFreeze](ctx, targets, http.MethodPut, pathNodeFreeze, order)
	// An order that is dated after the reply which reports it was not given later; its sender's clock was ahead.
	newest := slices.MaxFunc(inForce, func(a, b NodeFreeze) int { return a.ChangedAt.Compare(b.ChangedAt) })
	if newest.ChangedAt.After(time.Now()) {
		order.OrderedAt = newest.ChangedAt.Add(time.Millisecond)
		inForce, errs = callAll[NodeFreeze](ctx, targets, http.MethodPut, pathNodeFreeze, order)
	}
	for index, target := range targets {
		node := NodeResult{Name: target.node.Name, Role: target.node.Role}
		if current := inForce[index]; errs[index] != nil {
			node.Error = errs[index].Error()
		} else if current.IsFrozen != order.IsFrozen {
			node.Error = "a newer order stays in force"
			result.SupersededBy = &current.Freeze
		}
		result.Nodes = append(result.Nodes, node)
	}
	result.Nodes = append(result.Nodes, listMemberResults(pools, inForce)...)
	return result
}

// dateOrder replaces a time in the future by the earliest one that overrules current. Such an order would otherwise
// overrule later ones that did not reach this node.
func dateOrder(orderedAtMs int64, now clock.Millis, current *message.Freeze) int64 {
	if clock.Millis(orderedAtMs) <= now+2*clock.MaxSkew {
		return orderedAtMs
	}
	return min(orderedAtMs, max(int64(now), current.GetChangedAtMs()+1))
}

// setNodeFreeze returns the order in force, which is another one if that is newer.
func (s *server) setNodeFreeze(ctx context.Context, request *struct{ Body NodeFreezeRequest }) (freeze NodeFreeze, err error) {
	body := request.Body
	if err := validateAttribution(body.Author, body.Reason); err != nil {
		return freeze, err
	}
	caller := getCaller(ctx)
	if body.ForwardedFor != (status.Caller{}) {
		caller.Credential = body.ForwardedFor.Credential + " via " + caller.Credential
		caller.SourceAddress = body.ForwardedFor.SourceAddress + " via " + caller.SourceAddress
	}
	var write *durable.Task
	s.host.Do(func(now clock.Millis, n *node.Node) {
		n.SetFreeze(&message.Freeze{
			ChangedAtMs: dateOrder(body.OrderedAt.UnixMilli(), now, n.GetFreeze()), Frozen: body.IsFrozen, Author: body.Author, Reason: body.Reason,
			Credential: caller.Credential, SourceAddress: caller.SourceAddress,
		})
		freeze.Freeze = status.NewFreeze(n.GetFreeze())
		write = n.GetLastWrite()
	})
	freeze.ConfirmedMembers, freeze.UnconfirmedMembers = s.waitForFreezeReceipts()
	if err := write.Wait(); err != nil {
		return freeze, huma.Error500InternalServerError("the order is in force, but the node could not store it: " + err.Error())
	}
	return freeze, nil
}
