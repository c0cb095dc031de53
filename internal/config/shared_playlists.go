package config

import (
	"io/fs"
	"net/url"
	"slices"
	"time"
)

// SharedPlaylists describes the packager from which the edges read playlists.
type SharedPlaylists struct {
	// Origin is the URL of the media root.
	Origin string `yaml:"origin,omitempty"`
	// StreamMaps are the paths below Origin of the stream maps that "steer manifest" writes.
	StreamMaps []string `yaml:"stream_maps,omitempty,flow"`
	// PublicationDelay is the least time from the end of a segment, by its EXT-X-PROGRAM-DATE-TIME, until a playlist lists it.
	PublicationDelay time.Duration `yaml:"publication_delay,omitempty"`
}

func (v *validator) validateSharedPlaylists() {
	for index, provider := range v.Providers {
		v.root.at("providers", index, "shared_playlists").require(!provider.SharedPlaylists || provider.Gate == "",
			"is for a provider without a gate; the gate rewrites the playlists itself")
	}
	if !slices.ContainsFunc(v.Providers, func(provider Provider) bool { return provider.SharedPlaylists }) {
		return
	}
	f, shared := v.root.at("shared_playlists"), v.SharedPlaylists
	origin, err := url.Parse(shared.Origin)
	f.at("origin").require(err == nil && origin.Host != "" && origin.User == nil && (origin.Scheme == "http" || origin.Scheme == "https"),
		"expected the http or https URL of the media root, without a user name, because a provider has shared_playlists")
	f.at("stream_maps").requireCount(len(shared.StreamMaps), 1, 2*maxChannelCount)
	for index, path := range shared.StreamMaps {
		f.at("stream_maps", index).require(fs.ValidPath(path), "%q is not a relative path below the origin, such as sport/streams.json", path)
	}
	requireRange(f.at("publication_delay"), shared.PublicationDelay, -time.Hour, time.Hour)
}
