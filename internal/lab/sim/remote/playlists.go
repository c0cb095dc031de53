package remote

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/cdncache"
)

// probePath is followed by the index of a PoP.
const probePath = "/probe/"

// SetPackagerAddress makes the nodes of deployment read playlists from address, and probe the PoPs with shared playlists there.
func SetPackagerAddress(deployment *config.Deployment, address string) {
	deployment.SharedPlaylists.Origin = "http://" + address + "/"
	for index, pop := range topology.New(deployment).Pops {
		if pop.HasSharedPlaylists {
			deployment.Pops[index].ProbeURL = "http://" + address + probePath + strconv.Itoa(index)
		}
	}
}

func (o *Options) describeEdges(t *topology.Topology) cdncache.Edges {
	return cdncache.Edges{Topology: t, SecretsDirectory: o.SecretsDirectory, AlwaysTLS: o.AlwaysTLS}
}

// startCaches also serves the packager and the probes, if this process has their listener.
func (p *popProcess) startCaches(ctx context.Context) (err error) {
	if !p.Scenario.GetConditions().SharedPlaylists {
		return nil
	}
	if p.PackagerListener != nil {
		mux := http.NewServeMux()
		mux.Handle("/", cdncache.NewPackager(p.Scenario))
		mux.HandleFunc(probePath+"{pop}", p.answerProbe)
		server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}
		context.AfterFunc(ctx, func() { _ = server.Close() })
		go func() { _ = server.Serve(p.PackagerListener) }()
	}
	var pops []topology.PopID
	for id := range topology.PopID(len(p.pops)) {
		if p.pops[id] != nil && p.world.Topology.Pops[id].HasSharedPlaylists {
			pops = append(pops, id)
		}
	}
	p.caches, err = cdncache.NewCaches(ctx, p.Scenario, p.Origin, p.describeEdges(p.world.Topology), pops)
	return err
}

func (p *popProcess) answerProbe(writer http.ResponseWriter, request *http.Request) {
	pop, err := strconv.ParseUint(request.PathValue("pop"), 10, 31)
	if err != nil || int(pop) >= len(p.world.Pops) {
		http.NotFound(writer, request)
	} else if p.world.Pops[pop].ComputeState(max(p.readClock(), 0).Duration()).Down {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
}

func (p *playerProcess) followDecisions(ctx context.Context, t *topology.Topology) (err error) {
	if p.Scenario.GetConditions().SharedPlaylists {
		p.decisions, err = cdncache.FollowDecisions(ctx, p.describeEdges(t), p.audience.ListRegions())
	}
	return err
}

// exchangePlaylists gives the players their groups' decisions, and tells the PoPs which playlists they have needed.
func (p *playerProcess) exchangePlaylists() {
	if p.decisions == nil {
		return
	}
	p.audience.ApplyGroupUpdates(p.decisions.ListUpdates(p.audience.ListGroupSequences()))
	requests := p.audience.TakePlaylistRequests()
	for _, link := range p.links {
		message := &playerMessage{}
		for request := range requests {
			if slices.Contains(link.pops, request.Pop) {
				message.Playlists = append(message.Playlists, request)
			}
		}
		link.send(message)
	}
}
