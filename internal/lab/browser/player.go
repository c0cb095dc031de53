package browser

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"github.com/chromedp/chromedp"
)

// ModuleKinds lists the players that the module supports. The kind "video.js" runs only without it.
var ModuleKinds = []string{"hls.js", "dash.js", "shaka-hls", "shaka-dash"}

// Specification describes a player. web/test/players.js reads it.
type Specification struct {
	Kind          string `json:"kind"`
	Region        string `json:"region"`
	WithoutModule bool   `json:"withoutModule"`
	// Restarts means that the page starts a new session after a fatal error.
	Restarts bool `json:"restarts"`
	// Variation is a key of variations in web/test/variations.js, "signed requests", or "".
	Variation string `json:"variation"`
}

func (s Specification) String() string {
	text := s.Kind
	if s.WithoutModule {
		text += " without the module"
	}
	if s.Variation != "" {
		text += " (" + s.Variation + ")"
	}
	return text
}

// Status is what a player's video element has done since its first frame.
type Status struct {
	// Token is the playback token of the current session.
	Token    string
	PlayedMs int64
	// PlayedMsByHeight splits PlayedMs by the height of the decoded picture.
	PlayedMsByHeight map[int]int64
	// StalledMs is the time in which the picture did not advance. StarvedMs is the part of it with under 1 s of buffer.
	StalledMs int64
	StarvedMs int64
	// DirectedAtMs is the Unix time at which the module last changed its pathway.
	DirectedAtMs int64
	// SocketMessageCount is the number of WebSocket messages that the page has received.
	SocketMessageCount int
	// FatalErrors lists the player's fatal errors, and the uncaught exceptions of the module.
	FatalErrors []string
}

func (s Status) String() string {
	return fmt.Sprintf("played %d ms, stalled %d ms, fatal errors %.200q", s.PlayedMs, s.StalledMs, fmt.Sprint(s.FatalErrors))
}

// Fetch is a finished request, as the browser's resource timing has it.
type Fetch struct {
	// Host has no port, and File is the last element of the path.
	Host, File  string
	StartedAtMs int64
	DurationMs  int64
	// Status is 0 if the request failed or was aborted.
	Status int
	// HasWrongSignature means that the variation "signed requests" has signed the URL for another host.
	HasWrongSignature bool
}

// GetStartTime returns StartedAtMs as a time.
func (f Fetch) GetStartTime() time.Time { return time.UnixMilli(f.StartedAtMs) }

// AddPlayerPage adds the page of StartPlayer, from the repository's webDirectory, to the demo's site.
func AddPlayerPage(site http.Handler, webDirectory string) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", site)
	for _, path := range []string{"/test/", "/demo/", "/failover.js"} {
		mux.Handle("GET "+path, http.FileServer(http.Dir(webDirectory)))
	}
	return mux
}

// Player is a page with one player.
type Player struct{ page context.Context }

// StartPlayer opens a player on the site at siteURL, which AddPlayerPage has extended.
func (b *Browser) StartPlayer(siteURL string, specification Specification) (*Player, error) {
	encoded, _ := json.Marshal(specification)
	name := fmt.Sprintf("player %d, %v", b.playerCount, specification)
	b.playerCount++
	page, err := b.OpenPage(name, siteURL+"/test/players.html?specification="+url.QueryEscape(string(encoded)))
	if err != nil {
		return nil, fmt.Errorf("start %v: %w", specification, err)
	}
	return &Player{page: page}, nil
}

// GetStatus returns the player's status now.
func (p *Player) GetStatus() (Status, error) {
	return chromedp.Run(p.page, chromedp.Evaluate[Status]("playerStatus"))
}

// ListFetches returns the player's finished requests, in the order of their start.
func (p *Player) ListFetches() ([]Fetch, error) {
	return chromedp.Run(p.page, chromedp.Evaluate[[]Fetch]("listFetches()"))
}

// SaveFetches writes the requests of each of players to directory/player-INDEX.log.
func SaveFetches(directory string, players []*Player) error {
	for index, player := range players {
		fetches, err := player.ListFetches()
		if err != nil {
			return err
		}
		var lines []byte
		for _, f := range fetches {
			lines = fmt.Appendf(lines, "%s %5d ms %3d %s %s\n", f.GetStartTime().Format("15:04:05.000"), f.DurationMs, f.Status, f.Host, f.File)
		}
		if err := os.WriteFile(filepath.Join(directory, fmt.Sprintf("player-%d.log", index)), lines, 0o644); err != nil {
			return err
		}
	}
	return nil
}

// RunScript runs JavaScript statements in the player's page, where video is its element.
func (p *Player) RunScript(statements string) error {
	_, err := chromedp.Run(p.page, chromedp.Evaluate[bool](statements+"; true"))
	return err
}
