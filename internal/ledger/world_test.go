package ledger_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/dispatch"
	"kiwara.example/steer/internal/edge/spendlimit"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/replica"
)

const (
	step = role.TickInterval
	// origin is the start of budget window 0, at which the audience appears.
	origin  = roletest.Start
	preRoll = 5 * clock.Second
)

const topKbps = 4500

type worldOptions struct {
	seed        uint64
	viewerCount int
	window      time.Duration
	// capKbps is the bitrate of viewerCount viewers on a standard path that spends the cap.
	capKbps float64
	// ledgerCount and shardCount are at least 1.
	ledgerCount, shardCount int
	edit                    func(*config.Deployment)
	// arePopsSilent is the initial isSilent of every PoP.
	arePopsSilent bool
	// kinds are given to the viewers in turn, with a token bucket. If it is empty, they are modules without one.
	kinds []player.Kind
}

type testEdge struct {
	name topology.NodeID
	// limiter is nil while the edge is dead.
	limiter  *spendlimit.SpendLimiter
	sessions map[uint64]*testSession
	clockID  player.ClockID
	skew     clock.Millis
	isPaused bool
	// settings is the installed version.
	settings  *settings.Settings
	startedAt clock.Millis
}

type testSession struct {
	charge     spendlimit.SessionCharge
	reportedAt clock.Millis
}

type testLedger struct {
	name topology.NodeID
	// core is nil while the ledger is dead.
	core *ledger.Ledger
	disk *disk.Disk
	// statuses has the newest status that the process has received from each edge.
	statuses map[topology.NodeID]*message.NodeStatus
}

type testPop struct {
	byteCount    int64
	epoch        uint64
	boundary     spending.BoundaryReadings
	isSilent     bool
	arrivalTimes []clock.Millis
	// delayed holds the readings of the last meterDelay.
	delayed      []*message.MeterReading
	capacityKbps int64
	// extraDelay adds to meterDelay.
	extraDelay clock.Millis
	// readingInterval is the time between two readings, or 0 for one second.
	readingInterval clock.Millis
	// distortCounter, which may be nil, maps byteCount to the value of a reading.
	distortCounter func(int64) int64
}

type packet struct {
	from, to  topology.NodeID
	payload   proto.Message
	deliverAt clock.Millis
}

// world runs real spend limiters, sellers and ledgers against model players and PoPs, in virtual time.
type world struct {
	t                      testing.TB
	random                 *rand.Rand
	now                    clock.Millis
	settings               *settings.Settings
	model                  *spending.CostModel
	segment, retryInterval clock.Millis
	edges                  []*testEdge
	shards                 []*testShard
	ledgers                []*testLedger
	pops                   []testPop
	viewers                []*viewer
	packets                []packet
	// bills is indexed by budget window, and billsBySecond by the seconds since origin.
	bills, billsBySecond []float64
	targetKbps           float64
	lastSessionID        uint64

	network    network
	meterDelay clock.Millis
	// isMeterDelayHidden gives each reading the time of its delivery.
	isMeterDelayHidden bool
	// isCut holds the nodes that exchange no message with a node that is not cut.
	isCut map[topology.NodeID]bool
	// lossRatio applies to messages and to replies to players. maxDelay applies to messages.
	lossRatio                        float64
	maxDelay                         clock.Millis
	areRepliesLost, redirectsPlayers bool
	// abandonsWholeSegments bills each move for a segment that had all but arrived.
	abandonsWholeSegments bool
	// headroom is what each PoP advertises. Only if enforcesHeadroom is set does it limit joins and moves.
	headroom         int
	enforcesHeadroom bool
	// ignoresWaste makes the players break the rule of wasteAccount.
	ignoresWaste bool
	// omitsBids keeps the shards from bidding, so they get no spend price.
	omitsBids bool
	kinds     []player.Kind
	// sizeFactor is the size of the next segments divided by their nominal size.
	sizeFactor float64
	// refusalCount counts the joins and moves that were refused for lack of money.
	refusalCount int
	// afterStep and beforeSend may be nil.
	afterStep  func()
	beforeSend func(proto.Message)
	// tickLedger is runLedger, unless a test measures that.
	tickLedger func(*testLedger)
	// propose returns the path and rung that the edge asks the limiter for.
	propose func(v *viewer) (topology.PopID, int)
}

func newWorld(t testing.TB, options worldOptions) *world {
	deployment := roletest.NewDeployment()
	deployment.Budget = config.Budget{
		Window: options.window, Origin: origin.Time(),
		CapDollars: float64(options.viewerCount) * options.capKbps * 125 * options.window.Seconds() * 0.002 / 1e9,
	}
	deployment.Player.RetryInterval = 4500 * time.Millisecond
	deployment.Regions[0].ShardCount = max(1, options.shardCount)
	for index := 1; index < options.ledgerCount; index++ {
		deployment.Nodes = append(deployment.Nodes, config.Node{Name: fmt.Sprintf("ledger-%d", index+1), Role: config.RoleLedger})
	}
	if options.edit != nil {
		options.edit(deployment)
	}
	w := &world{
		t: t, random: rand.New(rand.NewPCG(options.seed, 1)), now: origin - preRoll, isCut: map[topology.NodeID]bool{},
		pops: make([]testPop, len(deployment.Pops)), targetKbps: options.capKbps,
		headroom: max(1, options.viewerCount/4), kinds: options.kinds, sizeFactor: 1,
	}
	for index := range w.pops {
		w.pops[index].isSilent = options.arePopsSilent
	}
	w.propose, w.tickLedger = w.followTarget, w.runLedger
	w.installSettings(settings.NewInitial(deployment))
	w.startNodes()
	w.runUntil(0)
	w.addViewers(options.viewerCount)
	return w
}

func (w *world) startNodes() {
	t := w.settings.Topology
	for _, name := range t.ListNodes(config.RoleEdge) {
		w.edges = append(w.edges, &testEdge{name: name})
		w.startEdge(w.edges[len(w.edges)-1])
	}
	for id, shard := range t.Shards {
		w.shards = append(w.shards, &testShard{id: topology.ShardID(id), leader: shard.Replicas[0]})
		w.startShard(w.shards[id])
	}
	for _, name := range t.ListNodes(config.RoleLedger) {
		l := &testLedger{name: name, disk: disk.New()}
		require.NoError(w.t, replica.Bootstrap(l.disk, "data", name, ledger.ListGroups(t)))
		w.ledgers = append(w.ledgers, l)
		w.startLedger(l)
		w.t.Cleanup(func() { w.stopLedger(l) })
	}
}

func (w *world) installSettings(updated *settings.Settings) {
	w.settings = updated
	w.model = spending.NewCostModel(updated.Topology)
	profile := updated.Topology.Deployment.Player
	w.segment = clock.FromDuration(profile.SegmentDuration)
	w.retryInterval = clock.FromDuration(profile.RetryInterval)
}

func (w *world) newEnvironment(self topology.NodeID, now clock.Millis) role.Environment {
	return role.Environment{
		Self: self, Incarnation: w.random.Uint64() | 1, StartedAt: now, Settings: w.settings, Logger: slog.New(slog.DiscardHandler),
		Send: func(to topology.NodeID, payload proto.Message) { w.send(self, to, payload) },
	}
}

func (w *world) startEdge(e *testEdge) {
	env := w.newEnvironment(e.name, w.now+e.skew)
	e.limiter = spendlimit.NewSpendLimiter(env)
	e.settings, e.startedAt = w.settings, env.StartedAt
	e.clockID = player.NewClockID(env.Incarnation)
	e.sessions = map[uint64]*testSession{}
}

func (w *world) startLedger(l *testLedger) {
	env := w.newEnvironment(l.name, w.now)
	env.FileSystem = l.disk
	env.DataDirectory = "data"
	l.statuses = map[topology.NodeID]*message.NodeStatus{}
	var err error
	l.core, err = ledger.New(env)
	require.NoError(w.t, err)
}

func (w *world) stopLedger(l *testLedger) {
	if l.core != nil {
		require.NoError(w.t, l.core.Close())
		l.core = nil
	}
}

// findLeader returns nil if no ledger leads.
func (w *world) findLeader() *testLedger {
	for _, l := range w.ledgers {
		if l.core != nil && l.core.GetHost().CountLedGroups() > 0 {
			return l
		}
	}
	return nil
}

func (w *world) getWindow() topology.BudgetWindow { return w.settings.Topology.Windows.WindowAt(w.now) }

func (w *world) getStatus(window topology.BudgetWindow) ledger.WindowStatus {
	w.t.Helper()
	status, ok := w.findLeader().core.GetWindowStatus(window)
	if !ok {
		w.t.Fatalf("the leader has no status of window %d", window)
	}
	return status
}

// changeSettings commits an edit of the deployment. PoPs bill at its prices at once.
func (w *world) changeSettings(edit func(*config.Deployment)) {
	leader := w.findLeader().core
	draft, err := settings.NewDraft(leader.GetHistory().GetCurrent(), w.now, "operator", "test")
	require.NoError(w.t, err)
	edit(draft.Deployment)
	encoded, decoded, err := draft.Build()
	require.NoError(w.t, err)
	require.NoError(w.t, leader.ProposeSettings(w.now, encoded))
	w.installSettings(decoded)
}

// addViewers adds joiners.
func (w *world) addViewers(count int) {
	for range count {
		w.lastSessionID++
		w.viewers = append(w.viewers, &viewer{
			id: w.lastSessionID, edgeIndex: w.random.IntN(len(w.edges)), path: topology.NoPop,
			reportAt: w.now + clock.Millis(w.random.Int64N(int64(w.model.ReportInterval))),
		})
		v := w.viewers[len(w.viewers)-1]
		v.channel = topology.ChannelID(v.id / 7 % uint64(len(w.model.Topology.Channels)))
		v.segment = clock.FromDuration(v.getChannel(w).Player.SegmentDuration)
		v.maxBuffer = clock.FromDuration(v.getChannel(w).Player.MaxBuffer)
		if len(w.kinds) > 0 {
			v.kind = w.kinds[v.id/2%uint64(len(w.kinds))]
			v.hasBucket = true
		}
	}
}

func (w *world) followTarget(v *viewer) (topology.PopID, int) {
	path, _ := w.demandTopRung(v)
	return path, dispatch.SelectRung(v.getChannel(w).Ladder, uint32(w.targetKbps), v.getDither())
}

func (w *world) demandTopRung(v *viewer) (topology.PopID, int) {
	if v.path == topology.NoPop {
		return topology.PopID(v.id % 2), len(v.getChannel(w).Ladder) - 1
	}
	return v.path, len(v.getChannel(w).Ladder) - 1
}

func (w *world) send(from, to topology.NodeID, payload proto.Message) {
	if w.beforeSend != nil {
		w.beforeSend(payload)
	}
	if w.isCut[from] != w.isCut[to] || w.random.Float64() < w.lossRatio {
		return
	}
	w.packets = append(w.packets, packet{from, to, payload, w.now + clock.Millis(w.random.Int64N(int64(w.maxDelay)+1))})
}

func (w *world) sendToLedgers(from topology.NodeID, payload proto.Message) {
	for _, l := range w.ledgers {
		w.send(from, l.name, payload)
	}
}

// runUntil runs up to seconds after origin.
func (w *world) runUntil(seconds float64) {
	for ; w.now < origin+clock.Millis(seconds*1000); w.now += step {
		if w.now%clock.Second == 0 {
			w.readMeters()
		}
		w.deliverPackets()
		w.tickNodes()
		for _, v := range w.viewers {
			if w.now >= v.reportAt {
				v.reportAt += w.model.ReportInterval
				w.exchange(v)
			}
			if byteCount := v.advance(w); byteCount > 0 {
				w.bill(v.path, byteCount)
			}
		}
		if w.afterStep != nil {
			w.afterStep()
		}
	}
}

func (w *world) deliverPackets() {
	pending := w.packets
	w.packets = nil
	for _, p := range pending {
		if p.deliverAt > w.now {
			w.packets = append(w.packets, p)
		} else {
			w.deliver(p)
		}
	}
}

func (w *world) deliver(p packet) {
	if price, isPrice := p.payload.(*message.SpendPrice); isPrice && price.TargetKbps > 0 {
		w.targetKbps = price.TargetKbps
	}
	for _, l := range w.ledgers {
		if l.name == p.to && l.core != nil {
			l.receive(w.now, p.from, p.payload)
		}
	}
	for _, s := range w.shards {
		if s.leader == p.to && s.seller != nil {
			s.receive(w.now, p.from, p.payload)
		}
	}
	for _, e := range w.edges {
		if e.name == p.to && e.limiter != nil && !e.isPaused {
			w.deliverToEdge(e, p)
		}
	}
}

func (l *testLedger) receive(now clock.Millis, from topology.NodeID, payload proto.Message) {
	switch received := payload.(type) {
	case *message.NodeStatus:
		if received.CreatedAtMs > l.statuses[from].GetCreatedAtMs() {
			l.statuses[from] = received
		}
		l.core.Receive(now, from, &message.SettingsRequest{Version: received.SettingsVersion})
	case *message.Settings:
		l.core.RecoverSettings(now, received)
	default:
		l.core.Receive(now, from, payload)
	}
}

func (w *world) deliverToEdge(e *testEdge, p packet) {
	now := w.now + e.skew
	switch payload := p.payload.(type) {
	case *message.Credit:
		e.limiter.Accept(now, p.from, payload)
	case *message.Batch:
		e.limiter.RecordBatch(now, topology.ShardID(payload.Position.Shard), p.from, payload.BudgetConfirmed)
	case *message.SettingsRequest:
		w.send(e.name, p.from, e.settings.GetMessage())
	case *message.Settings:
		if payload.Version > e.settings.Version {
			decoded, err := settings.Decode(payload)
			require.NoError(w.t, err)
			e.settings = decoded
			e.limiter.Reconfigure(now, decoded)
		}
	}
}

func (w *world) tickNodes() {
	for _, l := range w.ledgers {
		if l.core == nil {
			continue
		}
		if w.now%nodestatus.Interval == 0 {
			l.core.ReconcileSettings(w.now, l.statuses)
		}
		w.tickLedger(l)
	}
	for _, s := range w.shards {
		if s.seller != nil {
			w.tickShard(s)
		}
	}
	for _, e := range w.edges {
		if e.limiter != nil && !e.isPaused {
			w.tickEdge(e)
		}
	}
}

func (w *world) runLedger(l *testLedger) {
	l.core.Tick(w.now)
	require.NoError(w.t, l.core.Flush(w.now))
}

func (w *world) tickEdge(e *testEdge) {
	now := w.now + e.skew
	if w.now%clock.Second == 0 {
		for id, s := range e.sessions {
			if e.limiter.Sweep(now, &s.charge) && w.now-s.reportedAt >= player.IdleTimeout {
				delete(e.sessions, id)
			}
		}
		e.limiter.FinishSweep()
		w.sendToLedgers(e.name, &message.NodeStatus{
			CreatedAtMs: int64(now), StartedAtMs: int64(e.startedAt), SettingsVersion: e.settings.Version, SettingsDigest: e.settings.GetDigest(),
			SettingsRevision: e.settings.GetRevision(), Edge: &message.EdgeStatus{Receipt: e.limiter.GetReceipt()},
		})
	}
	e.limiter.Tick(now)
}
