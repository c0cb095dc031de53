package remote

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/runtime/clock"
)

// source is what one player process currently contributes to the sums of the PoPs.
type source struct {
	receivedAt clock.Millis
	demands    map[topology.PopID]*plant.Demand
	usages     map[topology.PopID]plant.Usage
}

// acceptPlayers serves connections until the listener is closed, and closes drained once they have all ended.
func (p *popProcess) acceptPlayers(ctx context.Context, drained chan<- struct{}) {
	defer close(drained)
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		connection, err := p.Listener.Accept()
		if err != nil {
			return
		}
		connections.Go(func() {
			defer connection.Close()
			defer context.AfterFunc(ctx, func() { connection.Close() })()
			if err := p.servePlayers(connection); !errors.Is(err, io.EOF) && ctx.Err() == nil {
				p.Logger.Warn("lost a player process", "address", connection.RemoteAddr(), "error", err)
			}
		})
	}
}

func (p *popProcess) servePlayers(connection net.Conn) error {
	s := &source{demands: map[topology.PopID]*plant.Demand{}, usages: map[topology.PopID]plant.Usage{}}
	defer func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.withdraw(s)
	}()
	decoder := gob.NewDecoder(connection)
	encoder := gob.NewEncoder(connection)
	for {
		var message playerMessage
		if err := decoder.Decode(&message); err != nil {
			return err
		}
		shares, err := p.applyMessage(s, &message)
		if err == nil && len(shares) > 0 {
			err = encoder.Encode(shareMessage{Time: message.Time, Shares: shares})
		}
		if err != nil {
			return err
		}
	}
}

// applyMessage returns the shares for the demands of message. They reflect the latest demand of every other player
// process, which may be one step old, so no process waits for another.
func (p *popProcess) applyMessage(s *source, message *playerMessage) (shares []int32, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	s.receivedAt = p.readClock()
	p.sources[s] = true
	for _, entry := range message.Demands {
		if err := p.checkPop(entry.Pop); err != nil {
			return nil, err
		}
		p.replaceDemand(s, entry.Pop, entry.Demand)
		shares = append(shares, p.pops[entry.Pop].demand.ComputeShare(p.world.Pops[entry.Pop].ComputeState(message.Time.Duration())))
	}
	for _, entry := range message.Usages {
		if err := p.checkPop(entry.Pop); err != nil {
			return nil, err
		}
		p.replaceUsage(s, entry.Pop, entry.Usage)
	}
	if len(message.Playlists) > 0 {
		p.caches.RecordDemand(message.Playlists)
	}
	return shares, nil
}

func (p *popProcess) checkPop(id topology.PopID) error {
	if int(id) >= len(p.pops) || p.pops[id] == nil {
		return fmt.Errorf("PoP %d is not simulated by PoP process %d: the processes differ in scenario or addresses", id, p.Index)
	}
	return nil
}

func (p *popProcess) replaceDemand(s *source, id topology.PopID, demand *plant.Demand) {
	if previous := s.demands[id]; previous != nil {
		p.pops[id].demand.Add(previous, -1)
	}
	s.demands[id] = demand
	if demand != nil {
		p.pops[id].demand.Add(demand, 1)
	}
}

func (p *popProcess) replaceUsage(s *source, id topology.PopID, usage plant.Usage) {
	pop := p.pops[id]
	previous := s.usages[id]
	s.usages[id] = usage
	pop.viewerCount += usage.ViewerCount - previous.ViewerCount
	pop.kbpsSum += usage.KbpsSum - previous.KbpsSum
	usage.ViewerCount = pop.viewerCount
	usage.KbpsSum = pop.kbpsSum
	pop.RecordUsage(usage)
}

// withdraw removes the demand and the viewers of s until its next message.
func (p *popProcess) withdraw(s *source) {
	for id := range s.demands {
		p.replaceDemand(s, id, nil)
	}
	for id := range s.usages {
		p.replaceUsage(s, id, plant.Usage{})
	}
	delete(p.sources, s)
}
