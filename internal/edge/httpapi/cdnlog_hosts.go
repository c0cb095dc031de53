package httpapi

import (
	"bytes"
	"math"
	"net/url"
	"slices"
	"strings"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// hostIndex has the PoPs that have or had each host, in the order of their identifiers. A host is a key with and without its port.
type hostIndex map[string][]hostHolder

type hostHolder struct {
	pop topology.PopID
	// periods are those in which the PoP had the host.
	periods []hostPeriod
}

type hostPeriod struct {
	from, until clock.Millis
	isRetired   bool
}

// hostUse orders the PoPs that may have served a request to a host.
type hostUse int

const (
	hostUnused hostUse = iota
	hostOfRetiredPop
	hostInService
)

func newHostIndex(current *settings.Settings) hostIndex {
	formerByPop := map[string][]*message.FormerBaseURL{}
	for _, former := range current.GetMessage().GetFormerBaseUrls() {
		formerByPop[former.Pop] = append(formerByPop[former.Pop], former)
	}
	index := hostIndex{}
	for id, pop := range current.Topology.Deployment.Pops {
		var period hostPeriod
		for _, former := range formerByPop[pop.Name] {
			if until := clock.Millis(former.UntilMs); until != period.until {
				period = hostPeriod{period.until, until, former.WasRetired}
			}
			index.addPeriod(topology.PopID(id), former.Url, period)
		}
		for _, baseURL := range []string{pop.BaseURL, pop.SpareBaseURL} {
			index.addPeriod(topology.PopID(id), baseURL, hostPeriod{period.until, math.MaxInt64, pop.Retired})
		}
	}
	return index
}

// addPeriod must be called in the order of the PoPs.
func (index hostIndex) addPeriod(pop topology.PopID, baseURL string, period hostPeriod) {
	parsed, err := url.Parse(strings.ToLower(string(cutOrigin([]byte(baseURL)))))
	if err != nil || parsed.Host == "" {
		return
	}
	for _, host := range slices.Compact([]string{parsed.Host, parsed.Hostname()}) {
		holders := index[host]
		if len(holders) == 0 || holders[len(holders)-1].pop != pop {
			holders = append(holders, hostHolder{pop: pop})
		}
		last := &holders[len(holders)-1]
		last.periods = append(last.periods, period)
		index[host] = holders
	}
}

// findHolders takes a viewer's Host header, which may have any letter case, a final dot, and any port.
func (index hostIndex) findHolders(host []byte) []hostHolder {
	if holders, found := index[string(host)]; found {
		return holders
	}
	host = bytes.ToLower(host)
	if holders, found := index[string(host)]; found {
		return holders
	}
	if offset := bytes.LastIndexByte(host, ':'); offset > bytes.LastIndexByte(host, ']') {
		host = host[:offset]
	}
	return index[string(bytes.Trim(host, ".[]"))]
}

func (h hostHolder) getUse(at clock.Millis) hostUse {
	switch index := slices.IndexFunc(h.periods, func(period hostPeriod) bool { return period.from <= at && at < period.until }); {
	case index < 0:
		return hostUnused
	case h.periods[index].isRetired:
		return hostOfRetiredPop
	default:
		return hostInService
	}
}
