package httpapi

import (
	"regexp"
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/player"
)

func TestBucketWithoutAGateIsAtLeastTheFloorWithItsReloads(t *testing.T) {
	channel := channelCatalog{limitsKbps: []uint32{300, 400, 900}, Channel: &topology.Channel{
		Ladder: topology.Ladder{300, 400, 900}, Encoding: config.Encoding{ReloadKbps: 200},
		Renditions: []topology.Rendition{{BucketKbps: 300}, {BucketKbps: 400}, {BucketKbps: 900}},
	}}
	for paysForReloads, expected := range map[bool][]string{false: {"900", "400", "300"}, true: {"900", "500", "500"}} {
		body := appendGrant(nil, &channel, player.Grant{Kbps: 900}, paysForReloads, 0)
		var rates []string
		for _, match := range regexp.MustCompile(`"bucket_kbps":(\d+)`).FindAllSubmatch(body, -1) {
			rates = append(rates, string(match[1]))
		}
		if !slices.Equal(rates, expected) {
			t.Errorf("the grant is %s, expected the bucket rates %v", body, expected)
		}
	}
}
