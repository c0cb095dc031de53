//go:build extended

package channels

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	"kiwara.example/steer/internal/edge/httpapi"
	"kiwara.example/steer/internal/gate/hls"
	"kiwara.example/steer/internal/runtime/pki"
)

const retryInterval = 2 * time.Second

// viewer is a standard player that takes the highest variant of its codec. It reports responses as CMCD events, and never
// fails over by itself, so only steering gets it off a dead CDN.
type viewer struct {
	*service
	stream             stream
	id                 int
	codec, device      string
	maxKbps            int
	session            httpapi.SessionResponse
	pathway, reloadURI string
	variantURLs        map[string]string
	bandwidthKbps      int
	pollAt, downloadAt time.Time
	downloadedAt       time.Time
	longestGap         time.Duration
	failureCount       int
}

func (v *viewer) sendRequest(method, url, body, token string) (int, []byte) {
	request, _ := http.NewRequest(method, url, strings.NewReader(body))
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := v.client.Do(request)
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer response.Body.Close()
	if response.TLS == nil {
		v.t.Errorf("%s was served without TLS", url)
	}
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, content
}

// joinSession does what the service's backend does.
func (v *viewer) joinSession(ctx context.Context) error {
	for ; ; time.Sleep(time.Second) {
		status, reply := v.sendRequest(http.MethodPost, fmt.Sprintf("https://%s/v1/sessions?session=%016x", v.edgeAddresses[0], v.id),
			fmt.Sprintf(`{"channel": %q, "device": %q, "max_kbps": %d}`, v.stream.name, v.device, v.maxKbps), v.readToken(pki.Backend))
		if status == http.StatusCreated {
			return json.Unmarshal(reply, &v.session)
		}
		if status != http.StatusTooManyRequests || ctx.Err() != nil {
			return fmt.Errorf("the session API answered %d %s", status, reply)
		}
	}
}

func (v *viewer) loadManifest() error {
	s := &v.session
	manifestURL, err := url.Parse(fmt.Sprintf("%ss/%s/%s/stream-%d.m3u8?token=%[2]s&pathway=%[5]s", s.BaseURL, s.Token, v.stream.name, s.ManifestKbps, s.Pathway))
	if err != nil {
		return err
	}
	status, content := v.sendRequest(http.MethodGet, manifestURL.String(), "", "")
	lines := hls.SplitLines(strings.NewReplacer("{$token}", s.Token, "{$pathway}", s.Pathway).Replace(string(content)))
	for index, line := range lines {
		tag := hls.ParseTag(line)
		bandwidth, _ := strconv.Atoi(tag.GetValue("BANDWIDTH"))
		if tag.Name == "#EXT-X-CONTENT-STEERING" {
			v.reloadURI = tag.GetValue("SERVER-URI")
			v.pathway = tag.GetValue("PATHWAY-ID")
		} else if strings.HasPrefix(tag.GetValue("CODECS"), v.codec) && bandwidth/1000 >= v.bandwidthKbps {
			variantURL, err := manifestURL.Parse(lines[index+1])
			if err != nil {
				return err
			}
			v.bandwidthKbps = bandwidth / 1000
			v.variantURLs[tag.GetValue("PATHWAY-ID")] = variantURL.String()
		}
	}
	// The relative pathway precedes those of the three PoPs.
	if len(v.variantURLs) != 4 {
		return fmt.Errorf("the manifest has status %d and no %s variant on each pathway:\n%s", status, v.codec, content)
	}
	return nil
}

func (v *viewer) pollEdge() error {
	_, content := v.sendRequest(http.MethodGet, v.reloadURI+"&_HLS_throughput=50000000&_HLS_pathway="+v.pathway, "", "")
	var reply struct {
		TTL       time.Duration
		ReloadURI string   `json:"RELOAD-URI"`
		Pathways  []string `json:"PATHWAY-PRIORITY"`
	}
	if json.Unmarshal(content, &reply) != nil {
		return fmt.Errorf("the steering reply is %s", content)
	}
	v.pollAt = time.Now().Add(reply.TTL * time.Second)
	v.reloadURI = reply.ReloadURI
	v.pathway = reply.Pathways[0]
	return nil
}

func (v *viewer) downloadMedia(pathway string) {
	directory, playlist := path.Split(v.variantURLs[pathway])
	suffix := "-1.m4s"
	if v.stream.partCount > 0 {
		suffix = "-part1.m4s"
	}
	url := directory + strings.TrimSuffix(playlist, ".m3u8") + suffix
	status, _ := v.sendRequest(http.MethodGet, fmt.Sprintf("%s?CMCD=br%%3D%d%%2Cot%%3Dv", url, v.bandwidthKbps), "", "")
	v.sendRequest(http.MethodPost, "https://"+v.edgeAddresses[0]+"/v1/cmcd?token="+v.session.Token,
		fmt.Sprintf("br=(%d),e=rr,ot=v,rc=%d,ts=%d,url=%q,v=2", v.bandwidthKbps, status, time.Now().UnixMilli(), url), "")
	if status != http.StatusOK {
		v.failureCount++
		v.downloadAt = time.Now().Add(retryInterval)
		return
	}
	v.sendRequest(http.MethodGet, directory+"audio"+suffix+"?CMCD=ot%3Da", "", "")
	v.downloadedAt = time.Now()
	v.downloadAt = v.downloadAt.Add(v.stream.getFileDuration())
}

func (v *viewer) playStream(ctx context.Context) error {
	err := v.joinSession(ctx)
	if err == nil {
		err = v.loadManifest()
	}
	v.downloadAt = time.Now()
	v.downloadedAt = time.Now()
	// As in a real player, a download that a gate holds does not delay the polls.
	pathways := make(chan string)
	var group sync.WaitGroup
	group.Go(func() {
		for pathway := range pathways {
			previous := v.downloadedAt
			if time.Now().After(v.downloadAt) {
				v.downloadMedia(pathway)
			}
			v.longestGap = max(v.longestGap, time.Since(previous)-v.stream.getFileDuration())
		}
	})
	for ; err == nil && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(v.pollAt) {
			err = v.pollEdge()
		}
		select {
		case pathways <- v.pathway:
		default:
		}
	}
	close(pathways)
	group.Wait()
	return err
}
